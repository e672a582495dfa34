//! A station's Ed25519 key.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use relaywood_proto::{Digest, Keys, PublicKey, Signature};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::{Error, Result};

/// In PKCS #8, an Ed25519 key is these bytes and then its seed (RFC 8410).
const PKCS8_PREFIX: [u8; 16] =
    [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// The private key with which a station proves itself in TLS, and signs seals.
#[derive(Clone)]
pub struct Identity {
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

impl Identity {
    /// A new key.
    pub fn generate() -> Identity {
        Identity::from_seed(rand::random())
    }

    /// The key that a secret seed stands for.
    pub fn from_seed(seed: [u8; 32]) -> Identity {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Identity { seed, pair: Arc::new(pair) }
    }

    /// The key as the roster names it.
    pub fn public_key(&self) -> PublicKey {
        let mut key = [0; 32];
        key.copy_from_slice(self.pair.public_key().as_ref());
        PublicKey(key)
    }

    /// Writes the key to a new file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<()> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        file.and_then(|mut file| file.write_all(&self.pkcs8()).and_then(|()| file.sync_all()))
            .map_err(Error::disk("write the key to", path))
    }

    /// Reads a key, unless other users could read it too.
    pub fn load(path: &Path) -> Result<Identity> {
        let metadata = fs::metadata(path).map_err(Error::disk("read the key", path))?;
        if metadata.permissions().mode() & 0o077 != 0 {
            return Err(Error::bad_file(path, "other users can read this key: `chmod 600` it"));
        }
        let bytes = fs::read(path).map_err(Error::disk("read the key", path))?;
        let seed = bytes.strip_prefix(&PKCS8_PREFIX).and_then(|seed| seed.try_into().ok());
        seed.map(Identity::from_seed).ok_or_else(|| Error::bad_file(path, "not an Ed25519 key"))
    }

    pub(crate) fn pkcs8(&self) -> Vec<u8> {
        [&PKCS8_PREFIX[..], &self.seed].concat()
    }
}

/// TLS signs only longer messages, so neither use of the key can stand in for the other.
impl Keys for Identity {
    fn sign(&self, digest: &Digest) -> Signature {
        let mut halves = [[0; 32]; 2];
        halves.as_flattened_mut().copy_from_slice(self.pair.sign(&digest.0).as_ref());
        Signature(halves)
    }

    fn verify(&self, key: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, &key.0);
        key.verify(&digest.0, signature.0.as_flattened()).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_only_for_its_key_and_digest() {
        let (ours, theirs) = (Identity::generate(), Identity::generate());
        let digest = Digest::of_bytes(b"a seal");
        let signature = ours.sign(&digest);
        assert!(theirs.verify(&ours.public_key(), &digest, &signature));
        assert!(!theirs.verify(&theirs.public_key(), &digest, &signature));
        assert!(!theirs.verify(&ours.public_key(), &Digest::default(), &signature));
    }

    #[test]
    fn a_key_file_is_private_and_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let (path, identity) = (folder.path().join("key"), Identity::generate());
        identity.save(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(Identity::generate().save(&path).is_err());
        assert_eq!(Identity::load(&path).unwrap().public_key(), identity.public_key());

        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(Identity::load(&path).err().unwrap().to_string().contains("chmod 600"));
    }
}
