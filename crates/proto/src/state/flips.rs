//! Flipping a bit inside a node, as faulty hardware would. Only tests call this.

use bytes::Bytes;
use relaywood_optim::Params;

use crate::FragmentId;

/// Where a bit flips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flip {
    /// In a fragment's weights or optimiser state.
    Fragment(FragmentId),
    /// In the optimiser's state that a member keeps on the coarse stream.
    Optimiser(FragmentId),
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
