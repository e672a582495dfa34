//! One step of the council's optimiser on the coarse stream, and the change that it leads to.

use std::sync::Arc;

use relaywood_optim::{Params, Step, spread};

use crate::state::bound::longest_move;
use crate::state::replica::Fragment;
use crate::{Coarse, Corruption, Digest, Mark, Round, Seal, Start, Vector};

/// What a leader makes of a round's sum.
pub(crate) struct Led {
    /// What the seal must say.
    pub coarse: Coarse,
    /// The optimiser's next state.
    pub after: Option<Fragment>,
    /// The change with which the rounded weights follow it.
    pub change: Arc<Vector>,
    /// What it was worked out from: the seal's step, its unit and the digest of its sum.
    given: (Option<Step>, f32, Digest),
}

impl Led {
    /// For a change that no optimiser made. The council forgets the one that it had.
    pub fn without_optimiser(seal: &Seal, change: Vector) -> Led {
        let coarse = Coarse { change: change.digest(), optimiser: None, start: Start::Fresh };
        Led { coarse, after: None, change: change.into(), given: (None, seal.unit(), seal.sum) }
    }

    /// Checks a seal and its sum, as they have been decoded from the proposal's bytes.
    pub fn audit(&self, seal: &Seal, sum: &Vector) -> Result<(), Corruption> {
        let is_same = self.given == (seal.step, seal.unit(), sum.digest())
            && (seal.coarse, seal.sum) == (Some(self.coarse), self.given.2);
        if is_same { Ok(()) } else { Err(Corruption::Proposal) }
    }
}

/// The optimiser of one fragment, before a round.
pub(crate) struct Optimiser {
    pub params: Arc<Params>,
    /// There is none if it starts from the rounded weights.
    digest: Option<Digest>,
}

impl Optimiser {
    /// The state that was `kept`, or else one at rest at the rounded `weights`.
    pub fn new(kept: Option<&Fragment>, weights: &Params) -> Optimiser {
        let params = kept.map_or_else(|| weights.restarted().into(), |kept| kept.params.clone());
        Optimiser { params, digest: kept.map(|kept| kept.digest) }
    }

    pub fn is_fresh(&self) -> bool {
        self.digest.is_none()
    }

    /// The state after a seal. There is none of an optimiser that has yet to take a step.
    pub fn after(&self, seal: &Seal, sum: &Vector) -> Option<Fragment> {
        let Some(step) = seal.step else {
            let (digest, params) = (self.digest?, self.params.clone());
            return Some(Fragment { round: seal.round, digest, params, ancestor: (0, Round(0)) });
        };
        Some(Fragment::new(seal.round, self.params.stepped_unseen(&step, &sum.0, seal.unit())))
    }

    /// Takes a seal's step as the leader, who has nothing to check it against. So it is worked out twice,
    /// on two cores if it is long. A `norm_bound` of zero leaves the rounded `weights` as they are.
    pub fn lead(
        &self,
        (weights, mark): (&Params, &Mark),
        (seal, sum): (&Seal, &Vector),
        norm_bound: f32,
    ) -> Result<Led, Corruption> {
        let given = (seal.step, seal.unit(), seal.sum);
        let start = match (self.digest, mark.optimiser) {
            (Some(_), _) => Start::Kept,
            (None, None) => Start::Fresh,
            (None, Some(_)) => Start::Restarted,
        };
        let once = |()| {
            let after = self.after(seal, sum);
            let target = after.as_ref().map_or(&self.params, |after| &after.params);
            let change = weights.change_towards((&self.params, target), longest_move(norm_bound));
            let (change, optimiser) = (Vector(change), after.as_ref().map(|after| after.digest));
            let coarse = Coarse { change: change.digest(), optimiser, start };
            Led { coarse, after, change: change.into(), given }
        };
        let mut twice = spread::each(sum.0.len(), vec![(); 2], once);
        // Both would agree on the result of a corrupt input, so that is checked after them.
        let is_intact = match self.digest {
            Some(digest) => Digest::of_params(&self.params) == digest,
            None => *self.params == weights.restarted(),
        };
        is_intact.then_some(()).ok_or(Corruption::Fragment)?;
        let first = twice.swap_remove(0);
        if first.coarse == twice[0].coarse { Ok(first) } else { Err(Corruption::Arithmetic) }
    }
}
