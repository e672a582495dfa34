//! The checkpoint that a leader takes the run back to.
//!
//! The operator's command names it by a digest, and the operator then brings it to whoever leads. It is
//! held in memory alone. A leader that lacks any of it trains on as usual, so the run never waits for it.

use std::collections::BTreeMap;

use relaywood_optim::{Move, Params};

use crate::state::bound::longest_move;
use crate::{Chain, Corruption, Digest, FragmentId, Rejection, Rollback};

#[derive(Default)]
pub(crate) struct WayBack {
    /// The rollback that all of this belongs to.
    rollback: Option<Rollback>,
    /// Each fragment's weights, and their digest.
    parts: BTreeMap<FragmentId, (Vec<f32>, Digest)>,
    /// The rounds in a row whose fragments had arrived.
    arrivals: u32,
}

impl WayBack {
    /// Forgets a checkpoint that `tip` no longer asks for.
    pub fn follow(&mut self, tip: &Chain) {
        let rollback = tip.metadata().admin.pending_rollback();
        if self.rollback != rollback {
            *self = WayBack { rollback, ..WayBack::default() };
        }
    }

    /// The next fragment that the operator should bring.
    pub fn wanted(&self, tip: &Chain) -> Option<FragmentId> {
        self.rollback.and(tip.layout().fragment_ids().find(|id| !self.parts.contains_key(id)))
    }

    /// Takes one fragment's weights. Once it has them all, they must be those that the command named.
    pub fn take(
        &mut self,
        tip: &Chain,
        id: FragmentId,
        weights: Vec<f32>,
    ) -> Result<(), Rejection> {
        let Some(rollback) = self.rollback.filter(|_| self.wanted(tip) == Some(id)) else {
            return Ok(());
        };
        if weights.len() != tip.layout().len(id) || !weights.iter().all(|one| one.is_finite()) {
            return Err(Rejection::Malformed("a checkpoint's weights"));
        }
        let digest = Rollback::digest_of_part(&weights);
        self.parts.insert(id, (weights, digest));
        let digests = Vec::from_iter(self.parts.values().map(|(_, digest)| *digest));
        if self.wanted(tip).is_none() && Digest::of(&digests) != rollback.checkpoint {
            self.parts.clear();
            return Err(Rejection::Mismatch("the checkpoint that the command names"));
        }
        Ok(())
    }

    /// The move for the round after `tip`, if the run is going back, and whether it is the last.
    pub fn next(
        &mut self,
        tip: &Chain,
        from: &Params,
        norm_bound: f32,
    ) -> Result<Option<(Move, bool)>, Corruption> {
        let layout = tip.layout();
        let part = self.parts.get(&layout.fragment_of(tip.round() + 1));
        let Some((target, digest)) = part.filter(|_| self.wanted(tip).is_none()) else {
            return Ok(None);
        };
        let next = from.move_towards(target, longest_move(norm_bound));
        if Rollback::digest_of_part(target) != *digest {
            return Err(Corruption::Fragment);
        }
        self.arrivals = if next.has_arrived { self.arrivals + 1 } else { 0 };
        Ok(Some((next, self.arrivals == layout.fragments)))
    }
}
