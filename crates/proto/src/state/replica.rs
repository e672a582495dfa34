//! A station's copy of the model, and the recent seals with which it helps others catch up.
//!
//! Each fragment moves on its own. It is *current* when it matches its mark in the metadata, and it can be
//! behind them (after a jump to newer metadata) or ahead (after a restart from an older checkpoint).

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::Params;

use crate::config::{RECENT_BYTES, RECENT_CHANGE_BYTES_PER_VALUE, RECENT_SWEEPS};
use crate::state::bound;
use crate::state::flips::flipped_params;
use crate::{
    Chain, Corruption, Digest, FragmentId, Layout, Packed, Rejection, Round, Seal, Vector,
};

/// One fragment's state after one of its rounds.
#[derive(Clone)]
pub(crate) struct Fragment {
    pub round: Round,
    pub digest: Digest,
    pub params: Arc<Params>,
    /// An epoch, and a round before this state that every later state of that epoch descends from too.
    pub ancestor: (u32, Round),
}

impl Fragment {
    pub fn new(round: Round, params: Params) -> Fragment {
        let digest = Digest::of_params(&params);
        Fragment { round, digest, params: Arc::new(params), ancestor: (0, Round(0)) }
    }

    /// Reverses [`tensors`](Self::tensors).
    pub fn from_tensors(
        round: Round,
        tensors: &[Bytes],
        layout: &Layout,
        id: FragmentId,
    ) -> Option<Fragment> {
        let len = layout.len(id);
        let floats = |bytes: &Bytes| {
            bytes.len().is_multiple_of(4).then(|| bytemuck::pod_collect_to_vec(bytes))
        };
        let params = match tensors {
            [points, description] => {
                let points = Packed(points.clone()).unpack(layout.change_len(id)).ok()?;
                Params::from_points(&points.0, floats(description)?, len)?
            }
            _ => Params::from_tensors(tensors.iter().map(floats).collect::<Option<_>>()?)?,
        };
        (params.weights().len() == len).then(|| Fragment::new(round, params))
    }

    /// Checks that the state still has its digest.
    pub fn verify(&self) -> Result<(), Corruption> {
        let is_intact = Digest::of_params(&self.params) == self.digest;
        if is_intact { Ok(()) } else { Err(Corruption::Fragment) }
    }

    /// A copy for the disk or for a neighbour. It is verified once it has been made.
    /// Rounded weights are coded, as the integers that they are, if that is shorter.
    pub fn tensors(&self, layout: &Layout, id: FragmentId) -> Result<Vec<Bytes>, Corruption> {
        let bytes = |tensor: &[f32]| Bytes::copy_from_slice(bytemuck::cast_slice(tensor));
        let points = self.params.is_rounded().then(|| self.params.points());
        let coded = points.map(|(points, strips)| vec![Vector(points).pack().0, bytes(strips)]);
        let coded = coded.filter(|coded| coded[0].len() < size_of_val(self.params.weights()));
        let tensors: Vec<_> =
            coded.unwrap_or_else(|| self.params.tensors().into_iter().map(bytes).collect());
        let digest = match tensors.len() {
            2 => Fragment::from_tensors(self.round, &tensors, layout, id).map(|copy| copy.digest),
            _ => Some(Digest::of_parts(tensors.iter().map(|bytes| &bytes[..]))),
        };
        let is_intact = digest == Some(self.digest);
        if is_intact { Ok(tensors) } else { Err(Corruption::Fragment) }
    }
}

/// A seal with its whole outward vector, which is coded only if somebody asks for it.
pub(crate) struct Sealed {
    pub seal: Arc<Seal>,
    plain: Option<Arc<Vector>>,
    packed: OnceCell<Packed>,
    bytes: usize,
}

impl Sealed {
    pub fn new(seal: Arc<Seal>, sum: &Arc<Vector>, packed: Option<Packed>) -> Sealed {
        let packed = packed.or_else(|| (sum.0.len() > 1 << 14).then(|| sum.pack()));
        let sum_bytes = packed.as_ref().map_or(5 * sum.0.len(), |packed| packed.0.len());
        Sealed {
            bytes: 512 + seal.manifest.0.len() + sum_bytes,
            seal,
            plain: packed.is_none().then(|| sum.clone()),
            packed: packed.map_or_else(OnceCell::new, OnceCell::from),
        }
    }

    pub fn packed(&self) -> Packed {
        let pack = || self.plain.as_ref().map(|sum| sum.pack()).unwrap_or_default();
        self.packed.get_or_init(pack).clone()
    }
}

pub(crate) struct Replica {
    layout: Layout,
    norm_bound: f32,
    fragments: Vec<Option<Fragment>>,
    /// Copies that no seal follows from. They are kept only to measure the next snapshot against.
    aside: BTreeMap<FragmentId, Fragment>,
    /// For tests: how many of the next steps come out wrong, and in which bit.
    pub glitch: Cell<(u32, usize)>,
    /// Consecutive rounds.
    recent: VecDeque<Sealed>,
    recent_bytes: usize,
}

impl Replica {
    pub fn new(layout: Layout, norm_bound: f32, fragments: Vec<Option<Fragment>>) -> Replica {
        Replica {
            layout,
            norm_bound,
            fragments,
            aside: BTreeMap::new(),
            glitch: Cell::default(),
            recent: VecDeque::new(),
            recent_bytes: 0,
        }
    }

    pub fn get(&self, id: FragmentId) -> Option<&Fragment> {
        self.fragments.get(id.index())?.as_ref()
    }

    pub fn get_mut(&mut self, id: FragmentId) -> Option<&mut Fragment> {
        self.fragments.get_mut(id.index())?.as_mut()
    }

    pub fn set(&mut self, chain: &Chain, id: FragmentId, mut fragment: Fragment) {
        let metadata = chain.metadata();
        let mark = metadata.marks[id.index()];
        if (fragment.round, fragment.digest) == (mark.round, mark.state) {
            // Later seals may yet be abandoned.
            fragment.ancestor = (metadata.admin.epoch(), fragment.round.min(chain.stable()));
        }
        self.fragments[id.index()] = Some(fragment);
        self.aside.remove(&id);
    }

    /// Stops following the seals with our copy of a fragment, so that a snapshot is asked for.
    pub fn set_aside(&mut self, id: FragmentId) {
        self.aside.extend(self.fragments[id.index()].take().map(|fragment| (id, fragment)));
    }

    /// The copy of a fragment that a snapshot would replace.
    pub fn replaced(&self, id: FragmentId) -> Option<&Fragment> {
        self.get(id).or(self.aside.get(&id))
    }

    /// Checks that lawful seals could have led to a snapshot of the `epoch`. The way from our own copy
    /// goes back to their common ancestor, and forward from there.
    pub fn check_snapshot(
        &self,
        id: FragmentId,
        snapshot: &Fragment,
        epoch: u32,
    ) -> Result<(), Rejection> {
        bound::check_finite(&snapshot.params)?;
        let Some(ours) = self.replaced(id) else { return Ok(()) };
        if !ours.params.has_same_strips(&snapshot.params) {
            return Err(Rejection::Malformed("a snapshot with other shapes or rates"));
        }
        let ancestor = if ours.ancestor.0 == epoch { ours.ancestor.1 } else { Round(0) };
        let steps_to =
            |round: Round| round.0.abs_diff(ancestor.0).div_ceil(self.layout.fragments.into());
        let steps = steps_to(ours.round).saturating_add(steps_to(snapshot.round));
        bound::check_move((&ours.params, &snapshot.params), steps, self.norm_bound).map(drop)
    }

    /// The fragment, if it is as the metadata says.
    pub fn current(&self, chain: &Chain, id: FragmentId) -> Option<&Fragment> {
        let mark = chain.metadata().marks.get(id.index())?;
        self.get(id)
            .filter(|fragment| fragment.round == mark.round && fragment.digest == mark.state)
    }

    pub fn is_whole(&self, chain: &Chain) -> bool {
        self.layout.fragment_ids().all(|id| self.current(chain, id).is_some())
    }

    /// The newest round up to which no fragment lacks a step.
    pub fn reached(&self) -> Option<Round> {
        let awaited = |id| Some(self.layout.next_round(id, self.get(id)?.round));
        self.layout.fragment_ids().map(awaited).min().flatten().map(|round| Round(round.0 - 1))
    }

    /// The newest round that any fragment has had.
    pub fn newest(&self) -> Option<Round> {
        self.layout.fragment_ids().filter_map(|id| Some(self.get(id)?.round)).max()
    }

    /// The fragments that following the seals will not make current, with the rounds they have reached.
    pub fn behind(&self, chain: &Chain) -> impl Iterator<Item = (FragmentId, Option<Round>)> {
        self.layout.fragment_ids().filter_map(move |id| {
            let marked = chain.metadata().marks[id.index()].round;
            let round = self.get(id).map(|fragment| fragment.round);
            let in_hand = round > Some(marked) || self.current(chain, id).is_some();
            (!in_hand).then_some((id, round.filter(|round| *round < marked)))
        })
    }

    /// Whether `round` is the next one for its fragment.
    pub fn awaits(&self, round: Round) -> bool {
        let id = self.layout.fragment_of(round);
        self.get(id).is_some_and(|fragment| self.layout.next_round(id, fragment.round) == round)
    }

    /// The state after `seal`'s step, whatever the seal's digests say. A state at rest is hashed again
    /// too, so that every fragment is checked in every sweep.
    /// A change that makes no sense leaves the state as it was.
    pub fn stepped(&self, before: &Fragment, seal: &Seal, outward: &Vector) -> Fragment {
        let stepped = match before.params.is_rounded() {
            true if seal.step.is_none() && outward.0.iter().all(|value| *value == 0) => None,
            true => before.params.changed(&outward.0, 1),
            false => match seal.stride() {
                Some(stride) => Some(before.params.strode(stride, &outward.0)),
                None => seal.step.map(|step| before.params.stepped(&step, &outward.0, seal.unit())),
            },
        };
        let mut params = stepped.map_or_else(|| before.params.clone(), Arc::new);
        if let (count @ 1.., bit) = self.glitch.get() {
            self.glitch.set((count - 1, bit));
            params = flipped_params(&params, bit).map_or(params, Arc::new);
        }
        Fragment { round: seal.round, digest: Digest::of_params(&params), params, ..*before }
    }

    /// The state after `seal`'s step and how far the weights moved, if that matches the seal and is
    /// within the norm bound. The state `after` it may be known already.
    pub fn step(
        &self,
        before: &Fragment,
        seal: &Seal,
        sum: &Vector,
        after: Option<&Fragment>,
    ) -> Result<(Fragment, f32), Rejection> {
        bound::check_step(seal)?;
        if seal.coarse.is_some() != before.params.is_rounded() {
            return Err(Rejection::Malformed("a seal of the other stream"));
        }
        let after = after.cloned().unwrap_or_else(|| self.stepped(before, seal, sum));
        if after.digest != seal.state {
            return Err(Rejection::Mismatch("the seal's digest of the state"));
        }
        let moved = bound::check_move((&before.params, &after.params), 1, self.norm_bound)?;
        Ok((after, moved))
    }

    pub fn clear(&mut self) {
        *self =
            Replica::new(self.layout.clone(), self.norm_bound, vec![None; self.fragments.len()]);
    }

    /// Notes that the run goes on from `chain`'s newest seal, though that may not be stable yet.
    pub fn confirm(&mut self, chain: &Chain) {
        for id in chain.layout().fragment_ids() {
            if self.current(chain, id).is_some()
                && let Some(fragment) = self.get_mut(id)
            {
                fragment.ancestor = (chain.metadata().admin.epoch(), fragment.round);
            }
        }
    }

    /// Sets aside what came of seals that `chain` may not lead to.
    pub fn keep_current(&mut self, chain: &Chain) {
        for id in chain.layout().fragment_ids() {
            if self.current(chain, id).is_none() {
                self.set_aside(id);
            }
        }
        self.recent.clear();
        self.recent_bytes = 0;
    }

    /// Keeps a seal for stations that are behind. A station that `is_sought` by others keeps more changes.
    pub fn remember(&mut self, sealed: Sealed, is_sought: bool) {
        let follows =
            self.recent.back().is_some_and(|last| last.seal.round + 1 == sealed.seal.round);
        if !follows {
            self.recent.clear();
            self.recent_bytes = 0;
        }
        let state = self.get(self.layout.fragment_of(sealed.seal.round));
        let tensors = state.map(|state| state.params.tensors()).unwrap_or_default();
        let snapshot_bytes: usize = tensors.into_iter().map(size_of_val).sum();
        let merges = is_sought && sealed.seal.coarse.is_some();
        let each = if merges { RECENT_CHANGE_BYTES_PER_VALUE } else { 1 };
        self.recent_bytes += sealed.bytes;
        self.recent.push_back(sealed);
        let most = RECENT_SWEEPS * self.layout.fragments as usize;
        // A child that is sent a snapshot must then find the seals that came while it crossed the link.
        let least_bytes = 2 * snapshot_bytes;
        while self.recent.len() > 1
            && self.recent_bytes > least_bytes
            && (self.recent.len() > most
                || self.recent_bytes > RECENT_BYTES.max(each * self.layout.parameters))
        {
            self.recent_bytes -= self.recent.pop_front().map_or(0, |oldest| oldest.bytes);
        }
    }

    /// The seals that a rounded fragment has had since its round `since`, if they are all remembered.
    pub fn recall_since(&self, id: FragmentId, since: Round) -> Option<Vec<&Sealed>> {
        let ours = self.get(id).filter(|ours| ours.params.is_rounded() && ours.round > since)?;
        let rounds = self.layout.next_round(id, since).0..=ours.round.0;
        rounds.step_by(self.layout.fragments as usize).map(|at| self.recall(Round(at))).collect()
    }

    /// The one change that does to a rounded fragment what these, its last seals, did.
    pub fn merge(&self, id: FragmentId, missed: &[&Sealed]) -> Result<Packed, Corruption> {
        if let [only] = missed {
            return Ok(only.packed());
        }
        let fragment = self.get(id).ok_or(Corruption::Fragment)?;
        let mut intact = 0;
        let changes = missed.iter().filter_map(|sealed| {
            let change = sealed.packed().unpack(self.layout.change_len(id)).ok();
            let change = change.filter(|change| change.digest() == sealed.seal.outward())?;
            intact += 1;
            Some(change.0)
        });
        let merged = Vector(fragment.params.merge(changes)).pack();
        fragment.verify()?;
        if intact == missed.len() { Ok(merged) } else { Err(Corruption::Sum) }
    }

    pub fn recall(&self, round: Round) -> Option<&Sealed> {
        let place = round.0.checked_sub(self.recent.front()?.seal.round.0)?;
        self.recent.get(usize::try_from(place).ok()?)
    }
}

#[cfg(test)]
mod tests {
    use relaywood_optim::{Rate, deal};

    use super::*;
    use crate::state::fixtures::chain_at;

    const ONLY: FragmentId = FragmentId(0);

    fn state(round: u64, weight: f32) -> Fragment {
        Fragment::new(
            Round(round),
            Params::new(&[weight], &deal(&[[1, 1]], 1)[0], &Rate::Sgd(0.1).into()),
        )
    }

    #[test]
    fn a_snapshot_may_differ_from_our_copy_by_the_steps_that_are_not_stable_and_no_more() {
        let ours = state(9, 0.0);
        let chain = chain_at(ours.round, Round(7), |metadata| {
            (metadata.marks[0].round, metadata.marks[0].state) = (ours.round, ours.digest);
        });
        let mut replica = Replica::new(chain.layout().clone(), 1.0, vec![None]);
        replica.set(&chain, ONLY, ours);
        // Two steps back and two forward, each of at most half the bound.
        assert_eq!(replica.check_snapshot(ONLY, &state(9, 1.9), 0), Ok(()));
        assert!(replica.check_snapshot(ONLY, &state(9, 4.1), 0).is_err());
    }
}
