//! What the operator hands to every station: a folder with the run, and its first weights.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use relaywood_proto::{Chain, Digest, Genesis, Metadata, SealedMetadata};
use serde::{Deserialize, Serialize};

use crate::disk::replace_file;
use crate::{Error, Result};

const RUN: &str = "run";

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
        let whole =
            bytes.split_first_chunk().filter(|(sum, body)| Digest::of_bytes(body).0 == **sum);
        let invitation = whole.and_then(|(_, body)| postcard::from_bytes(body).ok());
        invitation.ok_or_else(|| Error::bad_file(&path, "damaged, or made by another version"))
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        let body = postcard::to_stdvec(self).expect("the protocol's types always encode");
        let bytes = [&Digest::of_bytes(&body).0[..], &body].concat();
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
