//! The first exchange after the TLS handshake: which run this is, and whether the caller may join.

use std::io;

use relaywood_proto::{Digest, Metadata, PublicKey, StationId, Version, WrongBuild};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::newest_version;

/// The most that a caller can make a station buffer before it has been admitted.
pub const MAX_GREETING_LEN: usize = 1 << 10;

/// From the end that dialled. Its messages may follow at once, which saves a round trip. Every
/// version's hello starts like this one, so that any two builds can tell each other what is wrong.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    /// The newest version that the caller speaks.
    newest: Version,
    run: Digest,
    /// The run's version, as far as the caller knows.
    version: Version,
}

/// From the end that was dialled: a welcome, or the reason why not.
pub type Answer = Result<(), String>;

/// Who has dialled.
#[derive(Clone, Copy)]
pub enum Caller {
    Station(StationId),
    Operator,
}

impl Hello {
    pub fn new(run: Digest, version: Version) -> Hello {
        Hello { newest: newest_version(), run, version }
    }

    /// Who is calling, if they belong here.
    pub fn admit(
        &self,
        key: &PublicKey,
        run: Digest,
        metadata: &Metadata,
    ) -> Result<Caller, String> {
        if self.run != run {
            return Err(format!("it is in run {run:?}, and you are in run {:?}", self.run));
        }
        let version = metadata.admin.version;
        if self.newest < version {
            return Err(WrongBuild { run: version, newest: self.newest }.to_string());
        }
        if newest_version() < self.version {
            return Err(format!(
                "its build is too old for version {} of the protocol",
                self.version
            ));
        }
        if metadata.admin.operator == Some(*key) {
            return Ok(Caller::Operator);
        }
        let roster = &metadata.roster;
        roster.find(key).map(Caller::Station).ok_or_else(|| {
            match roster.0.iter().any(|station| station.key == *key) {
                true => "you have been removed from the roster".to_owned(),
                false => "your key is not on the roster: ask the operator to add it".to_owned(),
            }
        })
    }
}

/// Sends a value, after its length.
pub async fn send(out: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
    out.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat()).await?;
    out.flush().await
}

/// Reverses [`send`], for a value of at most `max_len` bytes.
pub async fn receive<T: DeserializeOwned>(
    input: &mut (impl AsyncRead + Unpin),
    max_len: usize,
) -> io::Result<T> {
    let len = input.read_u32_le().await? as usize;
    if len > max_len {
        return Err(io::Error::other("a greeting that is too long"));
    }
    let mut body = vec![0; len];
    input.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(|_| io::Error::other("a greeting that does not decode"))
}
