//! Signatures that cost nothing. Only a forger who has read this file could fake one.

use relaywood_proto::{Digest, Keys, PublicKey, Signature, StationId};

pub(crate) struct FakeKeys(pub StationId);

impl FakeKeys {
    pub fn public(&self) -> PublicKey {
        let mut key = [0; 32];
        key[..4].copy_from_slice(&self.0.0.to_le_bytes());
        PublicKey(key)
    }
}

impl Keys for FakeKeys {
    fn sign(&self, digest: &Digest) -> Signature {
        Signature([self.public().0, digest.0])
    }

    fn verify(&self, key: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
        signature.0 == [key.0, digest.0]
    }
}
