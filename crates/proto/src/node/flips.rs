//! Flipping a bit inside a node, as faulty hardware would. Only tests call this.

use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::Params;

use super::Node;
use crate::{FragmentId, Round};

/// Where a bit flips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flip {
    /// In a fragment's weights or optimiser state.
    Fragment(FragmentId),
    /// In the ledger.
    Ledger,
    /// In the ledger as a leader's proposals will leave it.
    ProposedLedger,
    /// In the total of an open round's sums.
    Sum,
    /// In an update that waits for its verdict.
    Update,
    /// In the newest proposal in a member's log.
    Proposal,
    /// In the result of each of the next few steps, in the same way every time.
    Steps(u32),
}

impl Node {
    /// Flips a bit, and says whether there was one to flip. Any `bit` will do: it wraps around.
    pub fn flip_bit(&mut self, place: Flip, bit: usize) -> bool {
        match place {
            Flip::Fragment(id) => self.replica.get_mut(id).and_then(|fragment| {
                fragment.params = Arc::new(flipped_params(&fragment.params, bit)?);
                Some(())
            }),
            Flip::Ledger => self.chain.flip_bit(bit),
            Flip::ProposedLedger => self.sealer_mut().and_then(|sealer| sealer.flip_bit(bit)),
            Flip::Sum => self.relay.iter_mut().find_map(|(_, open)| open.flip_bit(bit)),
            Flip::Update => self.outbox.flip_bit(bit),
            Flip::Proposal => self.council.as_mut().and_then(|council| council.flip_bit(bit)),
            Flip::Steps(count) => Some(()).inspect(|()| self.replica.glitch.set((count, bit))),
        }
        .is_some()
    }

    /// The round of this station's copy of a fragment, which may be behind the metadata or ahead of them.
    pub fn fragment_round(&self, id: FragmentId) -> Option<Round> {
        Some(self.replica.get(id)?.round)
    }
}

pub(crate) fn flip(bytes: &mut [u8], bit: usize) -> Option<()> {
    bytes[(bit / 8).checked_rem(bytes.len())?] ^= 1 << (bit % 8);
    Some(())
}

pub(crate) fn flipped(bytes: &[u8], bit: usize) -> Option<Bytes> {
    let mut bytes = bytes.to_vec();
    flip(&mut bytes, bit).map(|()| bytes.into())
}

/// Bits are counted through all the tensors, the weights first.
pub(crate) fn flipped_params(params: &Params, bit: usize) -> Option<Params> {
    let mut values = params.tensors().concat();
    flip(bytemuck::cast_slice_mut(&mut values), bit)?;
    let split = |tensor: &[f32]| values.drain(..tensor.len()).collect();
    Params::from_tensors(params.tensors().into_iter().map(split).collect())
}
