//! Working out where a seal leads, and whose fault it is when that is not where the seal says.
//!
//! A seal carries the digests of the sum, the metadata and the fragment's state, so any station can check
//! its own work against it. A leader has nothing to check against, so it replays each of its proposals
//! from the encoded bytes before anyone else sees them. A flipped bit thus never reaches Raft's log.

use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::spread;
use serde::{Deserialize, Serialize};

use crate::state::replica::{Fragment, Replica};
use crate::{Chain, Corruption, Digest, Entry, Keys, Packed, Rejection, Seal, Vector, encode};

/// How a seal came to this station.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Route {
    Tree,
    Raft,
}

/// A seal and its vectors, as the logs hold them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub seal: Arc<Seal>,
    /// What goes outward with the seal: the sum, or on the coarse stream the change.
    pub outward: Packed,
    /// The sum on the coarse stream. Only the council's log has it.
    pub for_keepers: Option<Packed>,
}

impl Proposal {
    /// The proposal and then its hash, which a member can check without having the model.
    pub fn encode(&self) -> Bytes {
        let mut bytes = encode(self);
        bytes.extend(Digest::of_bytes(&bytes).0);
        bytes.into()
    }

    pub fn is_intact(bytes: &[u8]) -> bool {
        bytes.split_last_chunk().is_some_and(|(body, hash)| Digest::of_bytes(body).0 == *hash)
    }

    pub fn decode(bytes: &[u8]) -> Option<Proposal> {
        postcard::from_bytes(bytes).ok().filter(|_| Proposal::is_intact(bytes))
    }
}

/// One seal, and what it is to be carried out on.
#[derive(Clone, Copy)]
pub(crate) struct Replay<'a> {
    pub chain: &'a Chain,
    pub replica: &'a Replica,
    pub keys: &'a dyn Keys,
    /// The chain's next seal, or an older one that a fragment awaits.
    pub seal: &'a Arc<Seal>,
    /// The seal's outward vector.
    pub sum: Option<&'a Vector>,
    /// The fragment, if it awaits this seal.
    pub before: Option<&'a Fragment>,
    /// The state that the seal leads to, if that has been worked out already.
    pub after: Option<&'a Fragment>,
}

/// Where a seal leads.
pub(crate) struct Replayed {
    /// The chain and the seal's manifest, unless the seal is an old one.
    pub chain: Option<(Chain, Vec<Entry>)>,
    /// The fragment and how far its weights moved, if it took the step.
    pub fragment: Option<(Fragment, f32)>,
}

/// Why a seal could not be carried out.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Failure {
    /// The seal or its sum is not what the council signed.
    Unproven(Rejection),
    /// They are, and they do not lead from what we hold to where the seal says.
    Diverged(Rejection),
    /// The fault is in this station's memory or arithmetic.
    Corrupt(Corruption),
}

impl Replay<'_> {
    /// Changes nothing. If anything fails to match, we suspect ourselves before we blame the seal.
    pub fn run(self) -> Result<Replayed, Failure> {
        self.attempt().map_err(|failure| match self.check_inputs() {
            Err(part) => Failure::Corrupt(part),
            Ok(()) if (Replay { after: None, ..self }).attempt().is_ok() => {
                Failure::Corrupt(Corruption::Arithmetic)
            }
            Ok(()) => failure,
        })
    }

    fn check_inputs(&self) -> Result<(), Corruption> {
        self.chain.verify()?;
        self.before.map_or(Ok(()), Fragment::verify)
    }

    fn attempt(self) -> Result<Replayed, Failure> {
        let Replay { chain, replica, keys, seal, sum, before, after } = self;
        let manifest = match seal.round > chain.round() {
            true => chain.check_next(seal, keys).map(Some),
            false => chain.check_signature(seal, keys).map(|_| None),
        };
        let manifest = manifest.map_err(Failure::Unproven)?;
        if sum.is_some_and(|sum| sum.digest() != seal.outward()) {
            return Err(Failure::Unproven(Rejection::Mismatch("the seal's digest of the sum")));
        }
        let next = manifest.map(|manifest| Ok((chain.followed_by(seal, &manifest)?, manifest)));
        let stepped = before.zip(sum).map(|(before, sum)| replica.step(before, seal, sum, after));
        Ok(Replayed {
            chain: next.transpose().map_err(Failure::Diverged)?,
            fragment: stepped.transpose().map_err(Failure::Diverged)?,
        })
    }
}

/// A leader's check of its own proposal, which was worked out from `tip` and `before`. It gives the
/// chain that follows. On the coarse stream, `check_change` is given the seal and the sum.
pub(crate) fn audit(
    bytes: &[u8],
    (tip, before): (&Chain, &Fragment),
    replica: &Replica,
    keys: &dyn Keys,
    check_change: impl FnOnce(&Seal, &Vector) -> Result<(), Corruption> + Send,
) -> Result<Chain, Corruption> {
    let Proposal { seal, outward, for_keepers } =
        Proposal::decode(bytes).ok_or(Corruption::Proposal)?;
    let len = before.params.weights().len();
    let checked = |sum: &Packed| {
        sum.unpack(len).ok().filter(|sum| sum.checksum() == seal.checksum).ok_or(Corruption::Sum)
    };
    let replay = |outward: Vector| {
        let (seal, sum, before) = (&seal, Some(&outward), Some(before));
        let replay = Replay { chain: tip, replica, keys, seal, sum, before, after: None };
        let replayed = replay.attempt();
        // Both runs would agree on the result of a corrupt input, so the inputs are checked after them.
        replay.check_inputs()?;
        Ok(replayed.ok().and_then(|replayed| replayed.chain).ok_or(Corruption::Arithmetic)?.0)
    };
    let Some(sum) = for_keepers else { return replay(checked(&outward)?) };
    let change = || outward.unpack(seal.outward_len(tip.layout())).or(Err(Corruption::Proposal));
    let (chain, sum) =
        spread::both(len, || replay(change()?), || check_change(&seal, &checked(&sum)?));
    sum.and(chain)
}
