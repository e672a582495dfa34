//! This station's part in agreeing on seals. Most stations are outsiders, a few have seats, and one leads.

use bytes::Bytes;
use rand::Rng;

use super::takeover::{Outcome, Takeover};
use super::wire::{Body, CouncilMessage, Standing};
use super::{Circumstances, Council, Outsider, Progress, Promise, Testimony, founding_log, send};
use crate::config::MAX_ARREARS;
use crate::io::context::Context;
use crate::relay::Relay;
use crate::sealing::keeper::Keeper;
use crate::sealing::leader::{Briefing, Leader};
use crate::sealing::sealer::Sealer;
use crate::sealing::table::{Summary, Table};
use crate::state::follower::Follower;
use crate::state::term::generation;
use crate::{
    AdminCommand, Certificate, Chain, Event, File, Flip, FragmentId, Link, Message, Micros,
    Rejection, Round, Schedule, Seal, StationId, Ticket,
};

pub(crate) struct Consensus {
    seat: Option<Council>,
    outsider: Outsider,
    promise: Promise,
    takeover: Takeover,
    leader: Option<Leader>,
    keeper: Keeper,
    /// Whether the operator has just made this station the founder of an epoch. Only memory holds it, so
    /// that a station that loses its disk later can never found the same epoch again.
    founding: bool,
}

/// The council's seats, and how their links are. See [`Circumstances`] for each field.
pub(crate) struct Members {
    pub seats: Vec<StationId>,
    pub feeders: Vec<(StationId, StationId)>,
    pub round_trip: Micros,
    pub others_backing_off: Vec<StationId>,
    pub backing_off: bool,
}

/// How this station stands with the leader.
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    /// Whether the tree leads to one.
    pub is_rooted: bool,
    /// Whether it has caught up with one since it started.
    pub is_sure: bool,
}

fn take_seat(cx: &mut Context, records: &[Bytes]) -> Council {
    Council::new(cx.now, cx.me, cx.rng.random(), records, &mut cx.effects)
}

/// As a member, or an outsider.
impl Consensus {
    /// Takes a seat, if the disk has the log of one.
    pub fn open(
        cx: &mut Context,
        read: &mut dyn FnMut(File) -> Vec<Bytes>,
        first_start: bool,
    ) -> Consensus {
        let records = &read(File::Council);
        let seat = (!records.is_empty()).then(|| take_seat(cx, records).newly_founded(first_start));
        let promise = Promise::open(&read(File::Promise), &mut cx.effects);
        let (outsider, leader, keeper) = Default::default();
        let takeover = Takeover::new(cx.now);
        Consensus { seat, outsider, promise, takeover, leader, keeper, founding: false }
    }

    /// The earliest term that this station's disk still counts towards.
    pub fn promised(&self, follower: &Follower) -> u64 {
        self.promise.term(follower.epoch())
    }

    /// Whether `seal` is of a council that this station has just replaced. Its own first seal may be yet to come.
    pub fn has_replaced(&self, chain: &Chain, seal: &Seal) -> bool {
        let founded = self.seat().filter(|council| !council.founding(chain).is_empty());
        founded.is_some_and(|council| generation(seal.term) < generation(council.raft.last().term))
    }

    pub fn seat(&self) -> Option<&Council> {
        self.seat.as_ref()
    }

    /// Whether Raft takes our seals to this member, so that the tree need not.
    pub fn feeds(&self, member: StationId) -> bool {
        self.seat().is_some_and(|council| council.feeds(member))
    }

    /// Whether Raft still stands by what that member has acknowledged. After its restart, it does not.
    pub fn has_stored(&self, member: StationId) -> bool {
        self.seat().is_some_and(|council| council.has_stored(member))
    }

    /// This station claims to have come only as far as it could hand over.
    fn testimony(&self, follower: &Follower, footing: Footing) -> Testimony {
        let chain = follower.chain();
        // A fragment may be of the right round in another history, and the first weights are of no term.
        let is_ours = follower.replica().behind(chain).all(|(_, round)| round.is_some());
        let reached = follower.reached().filter(|round| is_ours && *round > Round(0));
        let (term, round) = chain.metadata().absent.changed_in;
        let sealed =
            reached.map(|round| Progress { term: chain.term(), round }).unwrap_or_default();
        // A model that trails is of no particular term, and `stable` speaks for it if it is no newer than that.
        let is_covered = sealed.round <= chain.stable() && sealed.round < chain.round();
        Testimony {
            sealed: if is_covered { Progress::default() } else { sealed },
            stable: Progress { term: chain.metadata().stable_term, round: chain.stable() },
            // Metadata alone has made nothing stable, and the council may have no way to get its model.
            recounted: Progress { term, round }.min(sealed),
            promised: self.promise.durable_term(follower.epoch()),
            has_leader: footing.is_rooted,
            is_sure: footing.is_sure && is_ours,
        }
    }

    fn standing(&self, follower: &Follower, footing: Footing) -> Standing {
        let testimony = self.testimony(follower, footing);
        self.seat()
            .map_or_else(|| self.outsider.standing(testimony), |seat| seat.standing(testimony))
    }

    pub fn handle_message(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        footing: Footing,
        peer: StationId,
        message: CouncilMessage,
    ) {
        // A station that has a leader helps no other council, which may be only an old disk's memory.
        let asked = message.asks_for_promise().filter(|_| !footing.is_rooted);
        if let Some(term) = asked {
            self.promise.make(follower.epoch(), term, &mut cx.effects);
        }
        let (chain, testimony) = (follower.chain(), self.testimony(follower, footing));
        let is_member = chain.metadata().council.contains(&peer)
            || self.seat().is_some_and(|council| council.members().any(|member| member == peer));
        match (message.0, &mut self.seat) {
            (Body::Canvass { nonce, term, is_fit }, _) => {
                self.takeover.handle_canvass(cx, follower, peer, (term, is_fit));
                let certificate =
                    asked.and_then(|_| Certificate::second(chain, peer, cx.me, &*cx.keys));
                let answer = Box::new((self.standing(follower, footing), certificate));
                send(peer, Body::Canvassed { nonce, answer }, &mut cx.effects);
            }
            (Body::Canvassed { nonce, answer }, seat) => {
                let (standing, certificate) = *answer;
                let theirs = standing.testimony.sealed;
                // Our own log brings the optimiser's state along, and the witness may be unable to relay.
                seat.iter_mut().for_each(|council| council.learn_seal(theirs));
                // A later history comes along the tree only if it is longer than ours, and never to a leader.
                if theirs.term > chain.term()
                    && (theirs.round <= chain.round() || self.leads())
                    && self.takeover.donors().contains(&peer)
                {
                    cx.effects.send(Link::Out(peer), Message::WantMetadata);
                }
                self.takeover.handle_answer(cx, chain, peer, (nonce, standing, certificate));
            }
            (body, Some(council)) if is_member => {
                council.handle_message(
                    cx.now,
                    (peer, CouncilMessage(body)),
                    testimony,
                    &mut cx.effects,
                );
            }
            (body, Some(council)) => {
                council.handle_stranger(
                    cx.now,
                    (peer, CouncilMessage(body)),
                    testimony,
                    &mut cx.effects,
                );
            }
            (body, None) => {
                self.outsider.answer(peer, &CouncilMessage(body), testimony, &mut cx.effects)
            }
        }
    }

    pub fn handle_synced(&mut self, cx: &Context, ticket: Ticket) {
        self.promise.handle_synced(ticket);
        if let Some(council) = &mut self.seat {
            council.handle_synced(cx.now, ticket);
        }
    }

    pub fn handle_disconnected(&mut self, cx: &Context, peer: StationId) {
        if let Some(council) = &mut self.seat {
            council.handle_disconnected(cx.now, peer);
        }
    }

    /// The old history's log has been erased.
    pub fn on_new_history(&mut self, now: Micros, founding: bool) {
        self.takeover = Takeover::new(now);
        (self.seat, self.outsider, self.founding) = (None, Outsider::default(), founding);
    }

    pub fn on_halt(&mut self) {
        (self.seat, self.leader, self.keeper) = Default::default();
    }

    /// Follows the metadata, which says who has a seat.
    pub fn take_or_leave_seat(&mut self, cx: &mut Context, follower: &Follower) {
        let round = follower.chain().round();
        // The founder starts its Raft group once the model that it starts from is on its disk.
        if self.founding && follower.checkpointed() >= Some(round) {
            let log = founding_log(&[cx.me], round);
            cx.effects.replace(File::Council, log.clone());
            (self.seat, self.founding) = (Some(take_seat(cx, &log).newly_founded(true)), false);
        }
        let seated = follower.chain().metadata().council.contains(&cx.me);
        if seated && self.seat.is_none() {
            self.seat = Some(take_seat(cx, &std::mem::take(&mut self.outsider).records));
        }
        // Metadata that is older than the log may simply not know of the seat yet.
        if let Some(council) = self.seat.take_if(|c| {
            !seated && round >= c.committed_round() && c.founding(follower.chain()).is_empty()
        }) {
            self.outsider = council.leave(&mut cx.effects);
        }
        if self.seat.is_none() && !self.founding {
            self.keeper = Keeper::default();
        }
    }

    /// The round that checkpoints must cover before this member can go on, once they could.
    pub fn awaited_checkpoint(&self, follower: &Follower) -> Option<Round> {
        let round = self.seat()?.awaited_checkpoint()?;
        (follower.is_whole() && round <= follower.chain().round()).then_some(round)
    }

    /// The stations to keep connected, because they are being asked how far they have come.
    pub fn witnesses(&self) -> impl Iterator<Item = StationId> {
        self.seat()
            .map_or(&[][..], Council::witnesses)
            .iter()
            .chain(self.takeover.calling())
            .copied()
    }

    /// The stations to try as parents, wherever they are in the plan.
    pub fn donors(&self, now: Micros, is_orphan: bool) -> impl Iterator<Item = StationId> {
        self.takeover
            .donors()
            .iter()
            .copied()
            .chain(self.takeover.founder(now).filter(|_| is_orphan))
    }

    /// Founds a new council, if the old one is gone and enough stations agree. The model must be on the disk
    /// first, so this gives the round that checkpoints should cover.
    pub fn advance_takeover(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        footing: Footing,
    ) -> Option<Round> {
        let (chain, own) = (follower.chain(), self.standing(follower, footing));
        let leading = self.seat().and_then(Council::leading_term);
        let lacks_optimiser = self.missing_optimisers(chain) > 0;
        match self.takeover.advance(cx, follower, own, (leading, lacks_optimiser))? {
            Outcome::Promise(term) => self.promise.make(follower.epoch(), term, &mut cx.effects),
            Outcome::GiveWay => self.seat.as_mut()?.give_way(cx.now, &mut cx.effects),
            Outcome::Found(..) if follower.durable_round() < Some(chain.round()) => {
                return Some(chain.round());
            }
            Outcome::Found(term, amendments) => {
                let (who, start) = ((cx.me, cx.rng.random()), (term, chain.round()));
                self.seat = Some(Council::found(cx.now, who, start, amendments, &mut cx.effects));
                (self.outsider, self.takeover) = (Outsider::default(), Takeover::new(cx.now));
            }
        }
        None
    }

    /// Lets Raft act. The members that are `relying` get their seals from it alone.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        footing: Footing,
        members: &Members,
        relying: &[StationId],
    ) {
        let testimony = self.testimony(follower, footing);
        let Some(council) = &mut self.seat else { return };
        if let Some(term) = council.asks_for_promise() {
            self.promise.make(follower.epoch(), term, &mut cx.effects);
        }
        // A fragment may be on the disk before its metadata. Without the seals between, it cannot be led from.
        let known = follower.chain().round().max(council.logged_round());
        let is_in_step = !follower.has_diverged() && follower.replica().newest() <= Some(known);
        let around = Circumstances {
            seats: &members.seats,
            chain: follower.chain(),
            testimony,
            reached: follower.reached().filter(|_| is_in_step),
            durable: follower.checkpointed(),
            logged: follower.durable_round().filter(|_| cx.settings().is_coarse()),
            round_trip: members.round_trip,
            relying,
            feeders: &members.feeders,
            others_backing_off: &members.others_backing_off,
            backing_off: members.backing_off,
            lacks_optimiser: self.keeper.missing(follower.chain()).next().is_some(),
        };
        council.advance(cx.now, &around, &mut cx.effects);
        if cx.settings().is_coarse() {
            self.keeper.advance(
                cx,
                council,
                follower,
                self.leader.as_ref().and_then(Leader::sealer),
            );
        }
    }

    /// Another member asks for the optimiser's state for a fragment.
    pub fn handle_want_optimiser(
        &self,
        cx: &mut Context,
        chain: &Chain,
        peer: StationId,
        id: FragmentId,
    ) {
        self.keeper.handle_want(cx, chain, peer, id);
    }

    /// Another member has sent that state, as of some round.
    pub fn handle_optimiser(
        &mut self,
        cx: &Context,
        follower: &Follower,
        peer: StationId,
        state: (FragmentId, Round, &[Bytes]),
    ) -> Result<(), Rejection> {
        let Some(council) = &self.seat else { return Ok(()) };
        self.keeper.handle_state(cx, (council, follower), peer, state)
    }

    /// For how many fragments this member lacks the optimiser's state.
    pub fn missing_optimisers(&self, chain: &Chain) -> usize {
        self.seat().map_or(0, |_| self.keeper.missing(chain).count())
    }

    /// The next committed proposal that the follower can take, and that the tree has not brought already.
    pub fn next_committed(&mut self, follower: &Follower) -> Option<(Round, Bytes)> {
        let (council, chain, replica) = (self.seat.as_mut()?, follower.chain(), follower.replica());
        loop {
            let (round, proposal) = council.peek_committed()?;
            let is_next = round == chain.round() + 1;
            // A fragment that is behind is fetched as of the parent's seals, so we keep in step with those.
            let must_wait = !is_next || replica.behind(chain).next().is_some();
            if round > chain.round() && must_wait {
                return None;
            }
            council.pop_committed();
            if is_next || replica.awaits(round) {
                return Some((round, proposal));
            }
        }
    }

    /// After a restart, the metadata or a fragment may be ahead of what the log knows to be committed. Until
    /// they meet, nobody can catch up from us, and the next commit may be waiting for just that.
    pub fn proven_committed(&self, follower: &Follower) -> Proven {
        let (chain, council) = (follower.chain(), self.seat().filter(|_| !follower.is_whole()));
        let proposals = council.map(Council::uncommitted).unwrap_or_default();
        // A proposal begins with its seal, and each seal names the one before.
        let seal_of = |(_, bytes): &(Round, Bytes)| postcard::from_bytes::<Seal>(bytes).ok();
        let seals: Vec<_> = proposals.iter().filter_map(seal_of).collect();
        // A fragment that is ahead is from before our election, and a leader has all that was
        // committed by then.
        let is_stepped = |seal: &&Seal| {
            let fragment = follower.replica().get(chain.layout().fragment_of(seal.round));
            fragment.is_some_and(|one| (one.round, one.digest) == (seal.round, seal.state))
        };
        Proven {
            has_head: chain.head().is_some_and(|head| seals.contains(head)),
            stepped: seals.iter().rfind(is_stepped).filter(|_| self.leads()).map(|seal| seal.round),
            proposals: proposals.into_iter(),
        }
    }

    pub fn flip_bit(&mut self, place: Flip, bit: usize) -> Option<()> {
        match place {
            Flip::ProposedLedger => self.sealer_mut()?.flip_bit(bit),
            Flip::Optimiser(id) => self.keeper.flip_bit(id, bit),
            _ => self.seat.as_mut()?.flip_bit(bit),
        }
    }

    pub fn assert_invariants(&self, chain: &Chain) {
        let term = self.seat().and_then(Council::leading_term);
        assert_eq!(self.leader.as_ref().map(Leader::term), term, "the leader's term is not Raft's");
        assert!(self.seat.is_none() || self.outsider.records.is_empty(), "a station has two logs");
        self.leader.iter().for_each(|leader| leader.assert_invariants(chain));
    }
}

/// Proposals that the log does not know to be committed, with what our own state proves of them.
pub(crate) struct Proven {
    proposals: std::vec::IntoIter<(Round, Bytes)>,
    /// Whether the chain's newest seal is among them.
    has_head: bool,
    /// The newest of them that a fragment has had.
    stepped: Option<Round>,
}

impl Proven {
    /// The next that has committed, and that the metadata or a fragment still lacks.
    pub fn next(&mut self, follower: &Follower) -> Option<(Round, Bytes)> {
        let sealed = follower.chain().round();
        self.proposals.find(|&(round, _)| {
            let fragment_lags =
                self.has_head && round <= sealed && follower.replica().awaits(round);
            let metadata_lag = round == sealed + 1 && Some(round) <= self.stepped;
            fragment_lags || metadata_lag
        })
    }
}

/// As the leader.
impl Consensus {
    pub fn leads(&self) -> bool {
        self.leader.is_some()
    }

    pub fn sealer(&self) -> Option<&Sealer> {
        self.leader.as_ref()?.sealer()
    }

    pub fn sealer_mut(&mut self) -> Option<&mut Sealer> {
        self.leader.as_mut()?.sealer_mut()
    }

    /// If this station has won or lost the lead since the last call, whether it leads now.
    pub fn poll_lead(&mut self, cx: &mut Context) -> Option<bool> {
        let term = self.seat().and_then(Council::leading_term);
        (self.leader.as_ref().map(Leader::term) != term).then(|| {
            self.leader = term.map(|term| Leader::new(term, cx.now));
            cx.effects.event(Event::Leading(self.leads()));
            self.leads()
        })
    }

    /// Starts to seal, once the chain has every seal of the earlier terms. Says whether that is now.
    pub fn start_sealing(
        &mut self,
        cx: &Context,
        follower: &Follower,
        old: Option<Schedule>,
    ) -> bool {
        let (Some(leader), Some(council)) = (&mut self.leader, &self.seat) else { return false };
        let starts = leader.sealer().is_none()
            && council.is_established()
            && council.committed_round() == follower.chain().round();
        if starts {
            leader.start(Sealer::new(cx.now, follower.chain(), follower.applied_at(), old));
        }
        starts
    }

    /// Notes what has committed, and gives the horizon if this station is sure that it still leads.
    pub fn confirm_horizon(&mut self, chain: &Chain) -> Option<Round> {
        self.leader.as_mut()?.confirm_horizon(chain)
    }

    /// This process has not run for a while.
    pub fn on_pause(&mut self, chain: &Chain, length: Micros) {
        self.takeover.on_pause(length);
        self.leader.iter_mut().for_each(|leader| leader.on_pause(chain));
    }

    pub fn handle_command(
        &mut self,
        cx: &Context,
        chain: &Chain,
        command: AdminCommand,
    ) -> Result<(), Rejection> {
        command.check(chain.metadata(), &*cx.keys)?;
        let leader = self.leader.as_mut();
        leader
            .ok_or(Rejection::Forbidden("a command to a station that does not lead"))?
            .take_command(command);
        Ok(())
    }

    pub fn may_seal(&self, cx: &Context, chain: &Chain, table: &Table, summary: &Summary) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.may_seal(cx, chain, table, summary))
            && !self.seat().is_some_and(Council::must_hold_back)
    }

    /// Puts off the next round. If that is because entries queue, making up for it would only queue more.
    pub fn postpone(&mut self, until: Micros) {
        let arrears = if self.seat().is_some_and(Council::is_overrun) { 0 } else { MAX_ARREARS };
        self.sealer_mut().into_iter().for_each(|sealer| sealer.postpone(until, arrears));
    }

    /// Proposes the next round, with what the relay holds for it.
    pub fn seal(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        relay: &Relay,
        briefing: &mut Briefing,
    ) {
        if let (Some(leader), Some(council)) = (&mut self.leader, &mut self.seat) {
            leader.seal(cx, council, (follower, &self.keeper), relay, briefing);
        }
    }
}
