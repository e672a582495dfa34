//! The names of things.

use std::fmt;
use std::ops::Add;

use relaywood_optim::spread;
use serde::{Deserialize, Serialize};

/// A reading of a station's own monotonic clock, or a span of it, in microseconds.
/// Clocks of different stations are never assumed to agree.
pub type Micros = i64;

/// One millisecond.
pub const MS: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;

pub(crate) fn seconds(span: Micros) -> f32 {
    span as f32 / SECOND as f32
}

pub(crate) fn micros(span_s: f32) -> Micros {
    (span_s * SECOND as f32) as Micros
}

/// A station's place in the roster. Places are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StationId(pub u32);

impl StationId {
    /// The id as an index into per-station tables.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for StationId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A numbered batch of updates to one fragment. Round 0 is the founding; the first seal is round 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Round(pub u64);

impl Round {
    /// How many rounds lie between `earlier` and this one; zero if it is not earlier.
    pub fn since(self, earlier: Round) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Round {
    type Output = Round;
    fn add(self, rounds: u64) -> Round {
        Round(self.0.saturating_add(rounds))
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A slice of the model. See [`Layout`](crate::Layout).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentId(pub u32);

impl FragmentId {
    /// The id as an index into per-fragment tables.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// One start of a station. It is random, because a counter would repeat on an old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u32);

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// The name of an update, unique for the whole run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UpdateId {
    /// The station that made it.
    pub origin: StationId,
    /// The start of that station during which it was made.
    pub incarnation: Incarnation,
    /// Counts from 0 within the incarnation.
    pub sequence: u32,
}

impl fmt::Display for UpdateId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}/{}", self.origin, self.incarnation, self.sequence)
    }
}

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The hash of some bytes.
    pub fn of_bytes(bytes: &[u8]) -> Digest {
        Digest::of_parts([bytes])
    }

    pub(crate) fn of_parts<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Digest {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            match spread::is_shared(part.len() / size_of::<f32>()) {
                true => hasher.update_rayon(part),
                false => hasher.update(part),
            };
        }
        Digest(*hasher.finalize().as_bytes())
    }

    /// The hash of a value's encoding.
    pub fn of<T: Serialize>(value: &T) -> Digest {
        Digest::of_bytes(&crate::encode(value))
    }

    /// The hash of a fragment's weights and optimiser state, as little-endian floats.
    pub fn of_params(params: &relaywood_optim::Params) -> Digest {
        Digest::of_parts(params.tensors().into_iter().map(bytemuck::cast_slice))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// A station's Ed25519 public key. It is both its TLS identity and what its seals are checked with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// An Ed25519 signature, in its two halves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);
