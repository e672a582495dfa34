//! The first exchange after the TLS handshake: which run this is, and whether the caller may join.

use std::io;

use relaywood_proto::{Digest, Metadata, PublicKey, StationId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// It changes whenever two builds could no longer understand each other.
const VERSION: u32 = 6;
/// The most that a caller can make a station buffer before it has been admitted.
pub const MAX_GREETING_LEN: usize = 1 << 10;

/// From the end that dialled. Its messages may follow at once, which saves a round trip.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    version: u32,
    run: Digest,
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
    pub fn new(run: Digest) -> Hello {
        Hello { version: VERSION, run }
    }

    /// Who is calling, if they belong here.
    pub fn admit(
        &self,
        key: &PublicKey,
        run: Digest,
        metadata: &Metadata,
    ) -> Result<Caller, String> {
        if self.version != VERSION {
            let theirs = self.version;
            return Err(format!("it speaks version {VERSION} of the protocol, and you {theirs}"));
        }
        if self.run != run {
            return Err(format!("it is in run {run:?}, and you are in run {:?}", self.run));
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
