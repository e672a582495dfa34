//! On the coarse stream, the optimiser's state, which only the council's members keep.
//!
//! It is not part of the model. Each member steps it with the sums in Raft's entries, and each seal has
//! its digest, so a copy is either right or dropped. It is held in memory alone, and a member that lacks
//! some fetches it from the others in the background. A leader that lacks it *restarts* the optimiser
//! from the rounded weights, by a seal that says so.

use std::collections::BTreeMap;

use bytes::Bytes;
use relaywood_optim::Params;

use super::optimiser::Optimiser;
use super::sealer::Sealer;
use crate::config::{MAX_BACKLOG, MAX_WINDOW};
use crate::council::Council;
use crate::io::context::Context;
use crate::state::flips::flipped_params;
use crate::state::follower::Follower;
use crate::state::replay::Proposal;
use crate::state::replica::{Fragment, Replica};
use crate::timers::{KEEPER_PATIENCE, KEEPER_RETRY};
use crate::{Chain, FragmentId, Layout, Link, Message, Micros, Rejection, Round, Start, StationId};

/// A request that has not been answered.
#[derive(Clone, Copy)]
struct Request {
    donor: StationId,
    fragment: FragmentId,
    at: Micros,
}

#[derive(Default)]
pub(crate) struct Keeper {
    pub(super) states: BTreeMap<FragmentId, Fragment>,
    /// The last committed round that has been taken from the log.
    followed: Round,
    request: Option<Request>,
    /// When to ask next, or to give up on the request.
    due_at: Micros,
    /// The requests so far. Members take turns to answer them.
    requests: usize,
    /// The requests in a row that have brought nothing.
    failures: usize,
}

impl Keeper {
    /// A fragment's optimiser, if it is the one that `chain` names.
    pub fn get(&self, chain: &Chain, id: FragmentId) -> Option<&Fragment> {
        let mark = &chain.metadata().marks[id.index()];
        self.states.get(&id).filter(|state| mark.names_optimiser(state.digest))
    }

    /// The fragments whose optimisers must be fetched.
    pub fn missing<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = FragmentId> + 'a {
        let marks = chain.layout().fragment_ids().zip(&chain.metadata().marks);
        let kept = marks.filter(|(_, mark)| mark.optimiser.is_some()).map(|(id, _)| id);
        kept.filter(|id| !self.states.contains_key(id))
    }

    /// Takes the steps that have committed, and asks for what is missing. The follower must not have
    /// been given those steps yet, since a restart begins from the weights before it.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        council: &Council,
        follower: &Follower,
        sealer: Option<&Sealer>,
    ) {
        let (chain, committed) = (follower.chain(), council.committed_round());
        if committed < self.followed {
            // The log has begun again, and may be of another history.
            let marks = &chain.metadata().marks;
            self.states.retain(|id, state| marks[id.index()].names_optimiser(state.digest));
        }
        for (_, proposal) in council.committed_since(self.followed) {
            self.follow((chain.layout(), follower.replica()), sealer, proposal);
        }
        self.followed = committed;
        self.ask(cx, council, chain);
    }

    /// Takes one committed proposal's step, or drops a state that it does not follow from.
    pub(super) fn follow(
        &mut self,
        (layout, replica): (&Layout, &Replica),
        sealer: Option<&Sealer>,
        proposal: &[u8],
    ) {
        let Some(Proposal { seal, for_keepers: Some(sum), .. }) = Proposal::decode(proposal) else {
            return;
        };
        let (id, Some(coarse)) = (layout.fragment_of(seal.round), seal.coarse) else { return };
        // A donor may be ahead of our log. Nobody is ahead of a leader's, unless in another history.
        if sealer.is_none() && self.states.get(&id).is_some_and(|state| state.round > seal.round) {
            return;
        }
        let is_named = |state: &Fragment| Some(state.digest) == coarse.optimiser;
        let kept = self.states.remove(&id);
        let known = sealer.and_then(|sealer| sealer.optimiser_after(seal.round));
        let known = [known, kept.as_ref()].into_iter().flatten().find(|state| is_named(state));
        let step = || {
            let before = match coarse.start {
                Start::Fresh | Start::Restarted => Optimiser::new(None, &replica.get(id)?.params),
                Start::Kept => {
                    kept.as_ref().map(|kept| Optimiser::new(Some(kept), &kept.params))?
                }
            };
            before.after(&seal, &sum.unpack(layout.len(id)).ok()?)
        };
        let is_due = coarse.optimiser.is_some() && seal.step.is_some_and(|step| step.is_sane());
        if let Some(state) = known.cloned().or_else(|| is_due.then(step).flatten()).filter(is_named)
        {
            self.states.insert(id, Fragment { round: seal.round, ..state });
        }
    }

    fn ask(&mut self, cx: &mut Context, council: &Council, chain: &Chain) {
        let missing: Vec<_> = self.missing(chain).collect();
        let is_lost = self.request.is_some_and(|one| !cx.effects.is_open(Link::Out(one.donor)));
        if missing.is_empty() || !is_lost && !cx.is_due(self.due_at) {
            return;
        }
        self.failures += usize::from(self.request.take().is_some());
        // The leader's link is the busiest, so it is asked only if another member could not help.
        let leader = chain.head().map(|seal| seal.signer).filter(|_| self.failures == 0);
        let is_open = |id: &StationId| *id != cx.me && cx.effects.is_open(Link::Out(*id));
        let mut donors: Vec<_> = council.members().filter(is_open).collect();
        if donors.len() > 1 {
            donors.retain(|id| Some(*id) != leader);
        }
        let Some(turn) = self.requests.checked_rem(donors.len()) else { return };
        // Once every member has failed to help with one fragment, it is the next one's turn.
        let (donor, fragment) =
            (donors[turn], missing[self.failures / donors.len() % missing.len()]);
        let mbit = chain.roster().link_mbit(donor).min(chain.roster().link_mbit(cx.me));
        let bits = 32 * Params::most_values(chain.layout().strips(fragment));
        self.due_at = cx.now + KEEPER_PATIENCE + (4.0 * bits as f32 / mbit).min(1e9) as Micros;
        (self.request, self.requests) =
            (Some(Request { donor, fragment, at: cx.now }), self.requests + 1);
        cx.effects.send(Link::Out(donor), Message::WantOptimiser(fragment));
    }

    /// Another member asks for a fragment's optimiser.
    pub fn handle_want(&self, cx: &mut Context, chain: &Chain, peer: StationId, id: FragmentId) {
        let (link, is_seated) = (Link::In(peer), chain.metadata().council.contains(&peer));
        let state = self.states.get(&id).filter(|_| is_seated && cx.effects.backlog(link) <= 1);
        let tensors = state.and_then(|state| cx.effects.require(state.tensors(chain.layout(), id)));
        let (round, tensors) =
            (state.map_or(Round(0), |state| state.round), tensors.unwrap_or_default());
        if cx.effects.backlog(link) < MAX_BACKLOG {
            cx.effects.send(link, Message::Optimiser { fragment: id, round, tensors });
        }
    }

    /// Another member has answered. What it sent is put to no use until a seal's digest has vouched for it.
    pub fn handle_state(
        &mut self,
        cx: &Context,
        (council, follower): (&Council, &Follower),
        peer: StationId,
        (id, round, tensors): (FragmentId, Round, &[Bytes]),
    ) -> Result<(), Rejection> {
        let Some(request) = self.request.take_if(|one| (one.donor, one.fragment) == (peer, id))
        else {
            return Ok(());
        };
        // The link is left alone for as long as it was busy.
        self.due_at = cx.now + (cx.now - request.at).min(KEEPER_PATIENCE);
        let layout = follower.chain().layout();
        let is_near = round.since(self.followed.max(follower.chain().round())) <= MAX_WINDOW;
        if !tensors.is_empty() && is_near && !self.states.contains_key(&id) {
            let state = Fragment::from_tensors(round, tensors, layout, id);
            let state = state.filter(|state| !state.params.is_rounded());
            self.states.insert(id, state.ok_or(Rejection::Malformed("an optimiser's state"))?);
            // Its own round's seal is among them, and checks it.
            let since = council.committed_since(Round(round.0.saturating_sub(1)));
            for (_, proposal) in since.into_iter().filter(|(at, _)| layout.fragment_of(*at) == id) {
                self.follow((layout, follower.replica()), None, proposal);
            }
        }
        if self.states.contains_key(&id) {
            self.failures = 0;
        } else {
            (self.failures, self.due_at) = (self.failures + 1, self.due_at + KEEPER_RETRY);
        }
        Ok(())
    }

    pub fn flip_bit(&mut self, id: FragmentId, bit: usize) -> Option<()> {
        let state = self.states.get_mut(&id)?;
        flipped_params(&state.params, bit).map(|params| state.params = params.into())
    }
}
