//! What the operator hands to every station: a folder with the run, and its first weights.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use relaywood_proto::{Chain, Digest, Genesis, Metadata, STATE_VERSION, SealedMetadata};
use serde::{Deserialize, Serialize};

use crate::disk::replace_file;
use crate::{Error, Result, newest_version};

const RUN: &str = "run";
/// The file has this, the version of the state files, a digest of the rest, and the rest.
const MAGIC: &[u8] = b"rlywood";
const OTHER_VERSION: &str =
    "another release of Relaywood wrote it: install the one that the run's operator uses";

/// The run, as the operator last saw it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Invitation {
    pub genesis: Arc<Genesis>,
    /// The metadata at the time, which names the stations that have been added since the genesis.
    pub sealed_metadata: Option<SealedMetadata>,
}

impl Invitation {
    pub fn is_in(folder: &Path) -> bool {
        folder.join(RUN).exists()
    }

    /// The file of first weights. Only the founding council cannot do without it.
    pub fn weights_in(folder: &Path) -> PathBuf {
        folder.join("start.safetensors")
    }

    pub fn load(folder: &Path) -> Result<Invitation> {
        let path = folder.join(RUN);
        let bytes = fs::read(&path).map_err(Error::disk("read", &path))?;
        let version = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first);
        let Some((&STATE_VERSION, rest)) = version else {
            return Err(Error::bad_file(&path, OTHER_VERSION));
        };
        let whole =
            rest.split_first_chunk().filter(|(sum, body)| Digest::of_bytes(body).0 == **sum);
        let (_, body) = whole.ok_or_else(|| Error::bad_file(&path, "it is damaged"))?;
        let invitation: Invitation =
            postcard::from_bytes(body).map_err(|_| Error::bad_file(&path, OTHER_VERSION))?;
        let spoken = newest_version().check(invitation.metadata().admin.version);
        spoken.map(|()| invitation).map_err(|build| Error::bad_file(&path, build))
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        let body = postcard::to_stdvec(self).expect("the protocol's types always encode");
        let bytes = [MAGIC, &[STATE_VERSION], &Digest::of_bytes(&body).0, &body].concat();
        replace_file(&folder.join(RUN), |file| file.write_all(&bytes))
    }

    pub fn metadata(&self) -> Metadata {
        match &self.sealed_metadata {
            Some(sealed_metadata) => sealed_metadata.metadata.clone(),
            None => Chain::found(&self.genesis).metadata().clone(),
        }
    }
}

/// Copies a file, so that the copy is whole or absent.
pub(super) fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut source = fs::File::open(from).map_err(Error::disk("read", from))?;
    replace_file(to, |file| std::io::copy(&mut source, file).map(drop))
}
