//! What the metadata says of a return to a checkpoint. The leader's part is in `sealing/way_back.rs`.
//!
//! No seal is undone. The weights are walked back by further seals, which every station checks,
//! logs and passes on like any others.

use serde::{Deserialize, Serialize};

use crate::{AdminState, Digest, Layout, Round};

/// The latest return to a checkpoint that the operator has commanded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The number of the command.
    pub command: u32,
    /// The [digest](Self::digest_of) of the checkpoint.
    pub checkpoint: Digest,
    /// The round after which the whole model was the checkpoint, once there has been one.
    pub arrived_at: Option<Round>,
}

impl Rollback {
    /// What a command calls these weights.
    pub fn digest_of(layout: &Layout, weights: &[f32]) -> Digest {
        let mut part = Vec::new();
        let digests = layout.fragment_ids().map(|id| {
            layout.gather(id, weights, &mut part);
            Rollback::digest_of_part(&part)
        });
        Digest::of(&Vec::from_iter(digests))
    }

    pub(crate) fn digest_of_part(weights: &[f32]) -> Digest {
        Digest::of_bytes(bytemuck::cast_slice(weights))
    }
}

impl AdminState {
    /// The rollback that has been commanded, if the model has yet to arrive.
    pub fn pending_rollback(&self) -> Option<Rollback> {
        self.rollback.filter(|rollback| rollback.arrived_at.is_none())
    }
}
