//! The follower: it applies seals to the metadata and the model, one by one, and fetches what it lacks.
//!
//! Nothing else changes the chain. `history` has the ways to move it other than by the next seal, and
//! `fetching` those to move a fragment.

mod fetching;
mod history;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use relaywood_optim::Params;

use self::history::Divergence;
use crate::config::MAX_OVERTAKING;
use crate::io::context::{Context, Place};
use crate::state::flips::flipped_params;
use crate::state::replay::{Failure, Proposal, Replay, Replayed, Route};
use crate::state::replica::{Fragment, Replica, Sealed};
use crate::state::storage::{Saved, Storage};
use crate::timers::{SPLIT_PATIENCE, STRANDED_AFTER};
use crate::{
    Amendment, Chain, Corruption, Digest, Entry, Event, Flip, FragmentId, Genesis, Halt, Link,
    Mark, Message, Micros, Packed, Rejection, Remainder, Round, SECOND, Seal, StationId, Ticket,
    Vector,
};

/// What the follower has to tell the other roles.
pub(crate) enum Change {
    /// The chain has taken its next seal.
    Applied(Applied),
    /// The chain has jumped to later metadata of the same history.
    Jumped,
    /// The run has gone on without our last seals, and the chain has joined it.
    Abandoned,
    /// The chain has entered a later epoch. If `founding`, this station is its council's first member.
    NewEpoch { founding: bool },
    /// The parent has left out a seal.
    SealSkipped,
    /// This station has sent metadata that cannot be checked yet.
    Unverifiable(StationId),
    /// This station's last seals are the ones that have been abandoned, and not ours.
    Outranked(StationId),
}

/// A seal that the chain has just taken.
pub(crate) struct Applied {
    pub seal: Arc<Seal>,
    pub manifest: Arc<[Entry]>,
    /// The round's sum, or its change on the coarse stream, unless the parent has withheld it.
    pub sum: Option<Whole>,
}

impl Applied {
    pub fn reshapes_tree(&self) -> bool {
        self.seal.amendments.iter().any(|amendment| {
            !matches!(
                amendment,
                Amendment::RoundParams(_)
                    | Amendment::Sponsor { .. }
                    | Amendment::Alarm
                    | Amendment::RollBack { .. }
                    | Amendment::Absent(_)
            )
        })
    }
}

/// A round's whole outward vector, with its coded form if it came that way.
pub(crate) struct Whole {
    pub vector: Arc<Vector>,
    pub packed: Option<Packed>,
    /// The state that it leads to, if this station made the seal.
    after: Option<Fragment>,
}

pub(crate) struct Follower {
    chain: Chain,
    replica: Replica,
    storage: Storage,
    /// While the seals that come do not follow ours.
    diverged: Option<Divergence>,
    /// When the chain last moved.
    applied_at: Micros,
    /// When the chain or a fragment last moved.
    progress_at: Micros,
    /// The fragments that the present parent has been asked for.
    asked: BTreeSet<FragmentId>,
    /// The marks that overtaking seals have replaced. A snapshot that is on its way is as of one of them.
    overtaken: VecDeque<(FragmentId, Mark)>,
    /// The last signed seal that did not replay.
    refused_seal: Option<Digest>,
    /// The epoch that the far end of each connection has announced. Silence means the first.
    epochs: BTreeMap<Link, u32>,
}

/// Starts the fragments that have no checkpoint from `weights`, where those are the run's first ones.
fn fill_from_first_weights(fragments: &mut [Option<Fragment>], genesis: &Genesis, weights: &[f32]) {
    let firsts = genesis.settings.first_params(weights).zip(&genesis.initial);
    for (slot, (params, digest)) in fragments.iter_mut().zip(firsts) {
        if slot.is_none() {
            *slot = Some(Fragment::new(Round(0), params)).filter(|first| first.digest == *digest);
        }
    }
}

impl Follower {
    pub fn new(cx: &mut Context, saved: Saved, weights: Option<&[f32]>) -> Follower {
        let Saved { chain, mut fragments, seal_log } = saved;
        let storage = Storage::new(cx, &chain, &fragments, seal_log);
        let settings = cx.settings();
        if let Some(weights) = weights.filter(|weights| weights.len() == settings.layout.parameters)
        {
            fill_from_first_weights(&mut fragments, &cx.genesis, weights);
        }
        Follower {
            chain,
            replica: Replica::new(settings.layout.clone(), settings.norm_bound, fragments),
            storage,
            diverged: None,
            applied_at: cx.now,
            progress_at: cx.now,
            asked: BTreeSet::new(),
            overtaken: VecDeque::new(),
            refused_seal: None,
            epochs: BTreeMap::new(),
        }
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// A fragment, unless it is catching up.
    pub fn fragment(&self, id: FragmentId) -> Option<&Fragment> {
        self.replica.current(&self.chain, id)
    }

    /// A fragment that lacks some of the sealed steps.
    pub fn trailing(&self, id: FragmentId) -> Option<&Fragment> {
        let marked = self.chain.metadata().marks.get(id.index())?.round;
        self.replica.get(id).filter(|fragment| fragment.round < marked)
    }

    /// Every fragment's state, unless any is catching up or is corrupt.
    pub fn verified_params(&self) -> Option<Vec<Arc<Params>>> {
        let verified = |id| {
            let fragment = self.fragment(id)?;
            fragment.verify().ok().map(|()| fragment.params.clone())
        };
        self.chain.layout().fragment_ids().map(verified).collect()
    }

    /// Whether every fragment is current.
    pub fn is_whole(&self) -> bool {
        self.replica.is_whole(&self.chain)
    }

    /// The newest round that the metadata and every fragment have reached.
    pub fn reached(&self) -> Option<Round> {
        self.replica.reached().min(Some(self.chain.round()))
    }

    /// Whether the run may have gone on without our last seals.
    pub fn has_diverged(&self) -> bool {
        self.diverged.is_some()
    }

    /// When the chain last moved.
    pub fn applied_at(&self) -> Micros {
        self.applied_at
    }

    /// When the chain or a fragment last moved.
    pub fn progress_at(&self) -> Micros {
        self.progress_at
    }

    /// The newest round that the checkpoints cover.
    pub fn checkpointed(&self) -> Option<Round> {
        self.storage.checkpointed(self.chain.layout())
    }

    /// The newest round as of which the disk holds the metadata and the whole model.
    pub fn durable_round(&self) -> Option<Round> {
        self.storage.durable_round(self.chain.layout())
    }

    /// A seal has come from the parent. `complete` adds the edge's tally to what is beyond it.
    pub fn handle_sealed(
        &mut self,
        cx: &mut Context,
        seal: Arc<Seal>,
        remainder: Remainder,
        complete: impl FnOnce(u32, Vector) -> Option<Vector>,
    ) -> Result<Option<Change>, Rejection> {
        let (round, next) = (seal.round, self.chain.round() + 1);
        if self.note_divergence(cx, &seal) || self.has_diverged() && round != next {
            return Ok(None);
        }
        if round > next {
            return Ok(Some(Change::SealSkipped));
        }
        if round < next && !self.replica.awaits(round) {
            return Ok(None);
        }
        if remainder == Remainder::Overtaking && round == next {
            let id = self.chain.layout().fragment_of(round);
            self.overtaken.push_front((id, self.chain.metadata().marks[id.index()]));
            self.overtaken.truncate(MAX_OVERTAKING as usize);
        }
        let sum = match remainder {
            Remainder::Whole(packed) => Some(self.unpack(&seal, packed)?),
            Remainder::Beyond { inward, rest } if round == next && seal.coarse.is_none() => {
                let rest = Arc::unwrap_or_clone(self.unpack(&seal, rest)?.vector);
                let vector =
                    complete(inward, rest).ok_or(Rejection::Mismatch("the edge's tally"))?;
                Some(Whole { vector: vector.into(), packed: None, after: None })
            }
            _ => None,
        };
        self.apply(cx, seal, sum, Route::Tree)
    }

    /// A proposal has committed. If it is our own, `outcome` may know its state and its sum already.
    pub fn handle_committed(
        &mut self,
        cx: &mut Context,
        proposal: &[u8],
        outcome: impl FnOnce(&Seal) -> Option<(Fragment, Arc<Vector>)>,
    ) -> Option<Change> {
        let proposal = Proposal::decode(proposal).ok_or(Corruption::Proposal);
        let Proposal { seal, outward: sum, .. } = cx.effects.require(proposal)?;
        if self.note_divergence(cx, &seal) {
            return None;
        }
        let sum = match (seal.signer == cx.me).then(|| outcome(&seal)).flatten() {
            Some((after, vector)) => Ok(Whole { vector, packed: Some(sum), after: Some(after) }),
            None => self.unpack(&seal, sum),
        };
        let change = sum.and_then(|sum| self.apply(cx, seal, Some(sum), Route::Raft));
        change.inspect_err(|reason| cx.effects.reject(cx.me, *reason)).ok()?
    }

    /// Takes the checkpoints forward through a seal that was logged after them. What does not replay
    /// is fetched from a neighbour, like any seal that is missing.
    pub fn replay_logged(
        &mut self,
        cx: &mut Context,
        Proposal { seal, outward, .. }: Proposal,
    ) -> Option<Change> {
        let is_missed = seal.round <= self.chain.round() && self.replica.awaits(seal.round);
        if !is_missed && seal.previous != self.chain.head_digest() {
            return None;
        }
        let sum = self.unpack(&seal, outward).ok()?;
        self.apply(cx, seal, Some(sum), Route::Tree).ok()?
    }

    /// Every seal in the log has been replayed.
    pub fn resume_logging(&mut self) {
        self.storage.resume(self.is_whole().then(|| self.chain.round()));
    }

    fn unpack(&self, seal: &Seal, packed: Packed) -> Result<Whole, Rejection> {
        let vector = packed.unpack(seal.outward_len(self.chain.layout()))?.into();
        Ok(Whole { vector, packed: Some(packed), after: None })
    }

    /// Carries out a seal that is the chain's next, or an older one that a fragment still awaits.
    /// Nothing changes unless everything checks.
    fn apply(
        &mut self,
        cx: &mut Context,
        seal: Arc<Seal>,
        sum: Option<Whole>,
        route: Route,
    ) -> Result<Option<Change>, Rejection> {
        let id = self.chain.layout().fragment_of(seal.round);
        let before = self.replica.get(id).filter(|_| self.replica.awaits(seal.round));
        let replay = Replay {
            chain: &self.chain,
            replica: &self.replica,
            keys: &*cx.keys,
            seal: &seal,
            sum: sum.as_ref().map(|sum| &*sum.vector),
            before,
            after: sum.as_ref().and_then(|sum| sum.after.as_ref()),
        };
        let is_unconfirmed = before.is_some() && self.fragment(id).is_none();
        let Replayed { chain, fragment } = match replay.run() {
            Ok(replayed) => replayed,
            Err(Failure::Unproven(reason)) => return Err(reason),
            Err(Failure::Corrupt(part)) => {
                cx.effects.halt(Halt::Corrupt(part));
                return Ok(None);
            }
            // The metadata does not vouch for our copy, which may be of a history that was given up.
            Err(Failure::Diverged(_)) if is_unconfirmed => {
                self.replica.set_aside(id);
                self.asked.remove(&id);
                return self.apply(cx, seal, sum, route);
            }
            Err(Failure::Diverged(reason)) => {
                self.refuse_seal(cx, &seal, route);
                return Err(reason);
            }
        };
        self.progress_at = cx.now;
        let manifest = chain.map(|(chain, manifest)| {
            (self.chain, self.applied_at, self.diverged) = (chain, cx.now, None);
            Arc::<[Entry]>::from(manifest)
        });
        if let Some((fragment, moved)) = fragment {
            self.set_fragment(id, fragment);
            cx.effects.event(Event::Stepped { round: seal.round, moved });
        }
        let Some(manifest) = manifest else { return Ok(None) };
        let sum_bytes = sum.as_ref().and_then(|sum| Some(sum.packed.as_ref()?.0.len()));
        cx.effects.event(Event::Applied {
            seal: seal.clone(),
            manifest: manifest.clone(),
            sum_bytes,
        });
        Ok(Some(Change::Applied(Applied { seal, manifest, sum })))
    }

    /// A fragment that is current has to be asked for afresh if the very next seal leaves it behind.
    fn set_fragment(&mut self, id: FragmentId, fragment: Fragment) {
        self.replica.set(&self.chain, id, fragment);
        if self.fragment(id).is_some() {
            self.asked.remove(&id);
        }
    }

    /// A signed seal does not replay on a state that we have verified, so we keep that state. The first
    /// time, it may be a lie of the parent's that never committed. If it has, nothing can follow.
    fn refuse_seal(&mut self, cx: &mut Context, seal: &Seal, route: Route) {
        let is_second_time = self.refused_seal.replace(seal.digest()) == Some(seal.digest());
        if is_second_time || route == Route::Raft {
            cx.effects.halt(Halt::BadSeal { round: seal.round, signer: seal.signer });
        }
    }

    /// Keeps the newest seal with its sum: on the disk, and for stations that are behind.
    pub fn keep(&mut self, sealed: Sealed, is_sought: bool) {
        if self.is_whole() {
            let (seal, outward) = (sealed.seal.clone(), sealed.packed());
            self.storage.log(&Proposal { seal, outward, for_keepers: None });
        }
        self.replica.remember(sealed, is_sought);
    }

    /// Has the checkpoints cover `round` as soon as they can.
    pub fn checkpoint(&mut self, cx: &Context, round: Round) {
        self.storage.hurry(cx.now, round, self.chain.layout());
    }

    pub fn handle_synced(&mut self, cx: &Context, ticket: Ticket) {
        self.storage.handle_synced(cx.now, ticket);
    }

    pub fn on_new_parent(&mut self) {
        self.asked.clear();
        self.overtaken.clear();
    }

    /// The model goes, to make room for the copy that a restart reads.
    pub fn on_halt(&mut self) {
        self.replica.clear();
    }

    /// Asks the parent for what is missing, and saves what is due.
    pub fn advance(&mut self, cx: &mut Context, place: Place, has_seat: bool) {
        // The other history may have been given up in its turn, and then nothing would settle the matter.
        self.diverged.take_if(|divergence| cx.is_due(divergence.seen_at + SPLIT_PATIENCE));
        if let Some((parent, edge)) = place.parent {
            self.asked.retain(|id| self.replica.current(&self.chain, *id).is_none());
            for (fragment, have) in self.replica.behind(&self.chain) {
                if self.asked.insert(fragment) {
                    cx.effects.send(Link::Out(parent), Message::Want { edge, fragment, have });
                }
            }
            // A station that has diverged asks for its parent's metadata until that settles the matter.
            if let Some(divergence) = self.diverged.as_mut().filter(|one| cx.is_due(one.ask_at)) {
                divergence.ask_at = cx.now + SECOND;
                cx.effects.send(Link::Out(parent), Message::WantMetadata);
            }
        }
        let is_stuck = place.parent.is_none() && cx.now - self.progress_at > STRANDED_AFTER;
        if is_stuck && self.storage.holds_fallback(cx.me, &self.chain, &self.replica) {
            cx.effects.halt(Halt::Stranded);
        }
        // Seals leave the council through its children, so those keep them from the first moment.
        let seats = &self.chain.metadata().council;
        let prompt = !has_seat && place.parent().is_some_and(|parent| seats.contains(&parent));
        self.storage.advance(cx, &self.chain, &self.replica, prompt);
    }

    pub fn flip_bit(&mut self, place: Flip, bit: usize) -> Option<()> {
        match place {
            Flip::Fragment(id) => {
                let fragment = self.replica.get_mut(id)?;
                fragment.params = Arc::new(flipped_params(&fragment.params, bit)?);
            }
            Flip::Steps(count) => self.replica.glitch.set((count, bit)),
            _ => self.chain.flip_bit(bit)?,
        }
        Some(())
    }

    pub fn assert_invariants(&self, cx: &Context, place: Place) {
        let round = self.chain.round();
        assert!(self.chain.stable() <= round, "a round is stable before it is sealed");
        assert!(self.durable_round() <= Some(round), "the disk is said to be ahead of the chain");
        assert!(self.checkpointed() <= Some(round), "the checkpoints are ahead of the chain");
        assert!(self.applied_at <= self.progress_at && self.progress_at <= cx.now);
        let mut behind = self.replica.behind(&self.chain);
        let is_fetching = place.parent.is_none() || behind.all(|(id, _)| self.asked.contains(&id));
        assert!(is_fetching, "a fragment is behind, and the parent has not been asked for it");
    }
}
