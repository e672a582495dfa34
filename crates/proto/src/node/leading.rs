//! This station as a member of the council, and as its leader.

use bytes::Bytes;
use rand::Rng;

use super::Node;
use super::following::Whole;
use crate::council::sealer::{Desk, MAX_WINDOW, Sealer};
use crate::council::table::Summary;
use crate::council::{Circumstances, Council, Progress};
use crate::guard::Quarantines;
use crate::state::certificates;
use crate::state::replay::Proposal;
use crate::tree::congestion::Route;
use crate::tree::links::PING_INTERVAL;
use crate::tree::rebalancer::Rebalancer;
use crate::{
    AdminCommand, Amendment, Corruption, CouncilMessage, Event, Micros, MoveReason, Rejection,
    Report, Round, SECOND, Seal, StationId,
};

/// A station whose trainer has given no norm this long after it could start is taken to be only a relay.
const FIRST_STEP_WAIT: Micros = 10 * SECOND;

/// One term as the root of the tree.
pub(super) struct Leadership {
    term: u64,
    /// There is none until the chain has every seal of the earlier terms.
    sealer: Option<Sealer>,
    rebalancer: Rebalancer,
    /// After a pause, someone else may lead. That is ruled out once this round has committed.
    in_doubt_until: Round,
    /// The operator's command, until the next seal.
    pub command: Option<AdminCommand>,
    quarantines: Quarantines,
}

impl Node {
    pub(super) fn sealer(&self) -> Option<&Sealer> {
        self.leadership.as_ref()?.sealer.as_ref()
    }

    pub(super) fn sealer_mut(&mut self) -> Option<&mut Sealer> {
        self.leadership.as_mut()?.sealer.as_mut()
    }

    /// Stops vouching for the horizon, since a later leader may have moved it.
    pub(super) fn doubt_the_lead(&mut self) {
        if let Some(Leadership { sealer: Some(sealer), in_doubt_until, .. }) = &mut self.leadership
        {
            // A leader that stalls in every round must still be believed now and then. And before the
            // first round parameters nobody has offered anything.
            if self.chain.round() >= *in_doubt_until && sealer.tip().latest_round_params().is_some()
            {
                *in_doubt_until = sealer.tip().round() + 1;
            }
        }
    }

    pub(super) fn on_council(
        &mut self,
        peer: StationId,
        message: CouncilMessage,
    ) -> Result<(), Rejection> {
        if !self.chain.roster().is_trusted(peer) {
            // No offence: its metadata or ours may be from before a change in its trust.
            let reason = Rejection::Forbidden("council business from a partly trusted station");
            self.effects.reject(peer, reason);
            return Ok(());
        }
        let is_parent = self.uplink.parent().is_some_and(|parent| parent.station == peer);
        if let Some((sent_at, bytes)) = message.load().filter(|_| is_parent) {
            self.time_seal(sent_at, bytes, Route::Raft);
        }
        // If most members stop hearing a leader that they have caught out, they elect another.
        if message.claims_the_lead() && self.rate_limiter.has_offended(self.now, peer) {
            return Ok(());
        }
        let (seated, progress) = (self.chain.metadata().council.contains(&peer), self.progress());
        match &mut self.council {
            Some(council) if seated || council.members().any(|member| member == peer) => {
                council.handle_message(self.now, peer, message, &mut self.effects);
            }
            Some(council) => council.handle_stranger(peer, message, &mut self.effects),
            None => self.outsider.answer(peer, &message, progress, &mut self.effects),
        }
        Ok(())
    }

    /// How far this station has come, in a form that it could pass on.
    fn progress(&self) -> Progress {
        let reached = self.replica.reached().map(|round| round.min(self.chain.round()));
        reached.map_or_else(Progress::default, |round| Progress { term: self.chain.term(), round })
    }

    pub(super) fn advance_council(&mut self) {
        self.found_council();
        self.take_or_leave_seat();
        // A synchronous step's sums all queue at once, on any link.
        if self.council.as_ref().is_some_and(Council::has_lost_pace) && !self.is_in_lockstep() {
            self.congestion.back_off(self.now);
        }
        let progress = self.council.as_ref().map(|_| self.progress());
        self.uplink.donors.clear();
        if let Some((council, progress)) = self.council.as_mut().zip(progress) {
            self.uplink.donors.extend(council.donors());
            let roster = self.chain.roster();
            let mut seats = self.chain.metadata().council.clone();
            seats.sort_by(|a, b| roster.link_mbit(*b).total_cmp(&roster.link_mbit(*a)));
            let backs_off = |id: &StationId| {
                self.links
                    .answer(*id)
                    .is_some_and(|a| a.heartbeat.congested && !a.heartbeat.serving)
            };
            let others_backing_off: Vec<_> = seats.iter().copied().filter(backs_off).collect();
            if 2 * (others_backing_off.len()
                + usize::from(self.congestion.is_backing_off(self.now)))
                > seats.len()
            {
                self.congestion.carry_on(self.now);
            }
            let backing_off = self.congestion.is_backing_off(self.now) && seats.len() > 1;
            let mut round_trips = Vec::new();
            for peer in seats.iter().copied().chain(council.members()).filter(|id| *id != self.me) {
                // The members' pings alone could fill a failing link.
                let is_congested = backing_off || others_backing_off.contains(&peer);
                self.links.want(
                    self.now,
                    peer,
                    if is_congested { 10 * PING_INTERVAL } else { 2 * PING_INTERVAL },
                );
                round_trips.extend(self.links.round_trip(peer));
            }
            council
                .witnesses()
                .iter()
                .for_each(|id| self.links.want(self.now, *id, 2 * PING_INTERVAL));
            round_trips.sort_unstable();
            let round_trip = round_trips
                .get(round_trips.len() * 2 / 3)
                .map_or(0, |trip| *trip.min(&(5 * SECOND)));
            let relying: Vec<_> =
                self.children.iter().filter(|(_, c)| c.by_raft).map(|(id, _)| id).collect();
            let whole_at = self.replica.is_whole(&self.chain).then(|| self.chain.round());
            let reached = self.replica.reached().min(Some(self.chain.round()));
            let reached = reached.filter(|_| self.diverged.is_none());
            let durable = self.checkpoints.durable_round(self.chain.layout());
            if let Some(round) =
                council.awaited_checkpoint().filter(|round| Some(*round) <= whole_at)
            {
                self.checkpoints.hurry(self.now, round, self.chain.layout());
            }
            council.advance(
                self.now,
                &Circumstances {
                    seats: &seats,
                    chain: &self.chain,
                    progress,
                    reached,
                    durable,
                    round_trip: round_trip + self.genesis.settings.busy_time(),
                    relying: &relying,
                    others_backing_off: &others_backing_off,
                    backing_off,
                },
                &mut self.effects,
            );
        }
        self.apply_committed();
        self.reconcile_with_log();
        self.take_or_leave_lead();
    }

    fn take_or_leave_seat(&mut self) {
        let seated = self.chain.metadata().council.contains(&self.me);
        if seated && self.council.is_none() {
            let (records, nonce) = (std::mem::take(&mut self.outsider).records, self.rng.random());
            self.council =
                Some(Council::new(self.now, self.me, nonce, &records, &mut self.effects));
        }
        // Metadata that are older than the log may simply not know of the seat yet.
        let round = self.chain.round();
        if let Some(council) = self.council.take_if(|c| !seated && round >= c.committed_round()) {
            self.outsider = council.leave(&mut self.effects);
        }
    }

    /// Applies the seals that Raft has committed, unless the tree has brought them already.
    fn apply_committed(&mut self) {
        while let Some((round, bytes)) = self.council.as_mut().and_then(Council::peek_committed) {
            let is_next = round == self.chain.round() + 1;
            // A fragment that is behind is fetched as of the parent's seals, so we keep in step with those.
            let must_wait = !is_next || self.replica.behind(&self.chain).next().is_some();
            if round > self.chain.round() && must_wait {
                return;
            }
            if is_next || self.replica.awaits(round) {
                self.apply_proposal(round, &bytes);
            }
            self.council.iter_mut().for_each(Council::pop_committed);
        }
    }

    /// After a restart, the metadata or a fragment may be ahead of what the log knows to be committed. Until
    /// they meet, nobody can catch up from us, and the next commit may be waiting for just that.
    fn reconcile_with_log(&mut self) {
        let council = self.council.as_ref().filter(|_| !self.replica.is_whole(&self.chain));
        let proposals = council.map(Council::uncommitted).unwrap_or_default();
        // A proposal begins with its seal, and each seal names the one before.
        let seal_of = |(_, bytes): &(Round, Bytes)| postcard::from_bytes::<Seal>(bytes).ok();
        let seals: Vec<_> = proposals.iter().filter_map(seal_of).collect();
        let has_head = self.chain.head().is_some_and(|head| seals.contains(head));
        // A fragment that is ahead is from before our election, and a leader has all that was
        // committed by then.
        let is_stepped = |seal: &&Seal| {
            let fragment = self.replica.get(self.chain.layout().fragment_of(seal.round));
            fragment.is_some_and(|one| (one.round, one.digest) == (seal.round, seal.state))
        };
        let stepped = seals.iter().rfind(is_stepped).filter(|_| self.leadership.is_some());
        let newest = stepped.map(|seal| seal.round);
        for (round, bytes) in proposals {
            let fragment_lags =
                has_head && round <= self.chain.round() && self.replica.awaits(round);
            let metadata_lag = round == self.chain.round() + 1 && Some(round) <= newest;
            if fragment_lags || metadata_lag {
                self.apply_proposal(round, &bytes);
            }
        }
    }

    fn apply_proposal(&mut self, round: Round, bytes: &[u8]) {
        let proposal = Proposal::decode(bytes).ok_or(Corruption::Proposal);
        let Some(Proposal { seal, sum }) = self.effects.require(proposal) else { return };
        if self.note_divergence(&seal) {
            return;
        }
        let ours = self.sealer().filter(|_| seal.signer == self.me);
        let sum = match ours.and_then(|sealer| sealer.outcome(&seal)) {
            Some((after, vector)) => Ok(Whole { vector, packed: Some(sum), after: Some(after) }),
            None => self.unpack_whole(round, sum),
        };
        if let Err(reason) = sum.and_then(|sum| self.apply(seal, Some(sum), Route::Raft)) {
            self.effects.reject(self.me, reason);
        }
    }

    fn take_or_leave_lead(&mut self) {
        let term = self.council.as_ref().and_then(Council::leading_term);
        if self.leadership.as_ref().map(|leadership| leadership.term) != term {
            self.schedule = self.schedule();
            self.leadership = term.map(|term| Leadership {
                term,
                sealer: None,
                rebalancer: Rebalancer::default(),
                in_doubt_until: Round(0),
                command: None,
                quarantines: Quarantines::default(),
            });
            self.effects.event(Event::Leading(term.is_some()));
            if term.is_some() {
                self.change_parent(None, MoveReason::Leading);
            } else {
                // Entries that still wait are of no use, and may be why we no longer lead.
                self.links.hang_up_backlogged(self.now, &mut self.effects);
            }
            self.send_heartbeats();
        }
        let (Some(leadership), Some(council)) = (&mut self.leadership, &self.council) else {
            return;
        };
        match &mut leadership.sealer {
            Some(sealer) => {
                sealer.note_committed(self.chain.round());
                if self.chain.round() >= leadership.in_doubt_until {
                    self.fence.hear(sealer.tip().horizon(), self.now);
                }
            }
            None if council.is_established() && council.committed_round() == self.chain.round() => {
                leadership.sealer =
                    Some(Sealer::new(self.now, &self.chain, self.applied_at, self.schedule));
                self.send_heartbeats();
            }
            None => {}
        }
    }

    /// Tells everyone connected of a change, rather than have them wait for their next ping.
    fn send_heartbeats(&mut self) {
        for peer in self.children.guests.keys().copied().collect::<Vec<_>>() {
            self.send_heartbeat(peer, None);
        }
    }

    pub(super) fn advance_sealing(&mut self) {
        let Some((schedule, due_at)) = self.sealer().map(|s| (s.schedule(), s.due_at())) else {
            return;
        };
        let due = if self.is_in_lockstep() {
            // The schedule is kept current, or the usual rules would take over with arrears.
            let now = self.now;
            self.sealer_mut().into_iter().for_each(|sealer| sealer.forgive_arrears(now));
            self.refresh_row();
            self.step_is_due(schedule.round) && self.may_seal(&self.summary())
        } else {
            self.effects.is_due(self.now, due_at)
        };
        if !due {
            return;
        }
        self.stirred = true;
        self.refresh_row();
        let (report, summary) = (self.report(), self.summary());
        if !self.may_seal(&summary) {
            let until = self.now + PING_INTERVAL / 5;
            self.sealer_mut().into_iter().for_each(|sealer| sealer.postpone(until));
            return;
        }
        let mut amendments = self.amendments(&report, &summary);
        let term = self.leadership.as_ref().map_or(0, |leadership| leadership.term);
        amendments.extend(self.commanded_amendment(term));
        let stable = self.stable_round(term);
        let (Some(Leadership { sealer: Some(sealer), .. }), Some(council)) =
            (&mut self.leadership, &mut self.council)
        else {
            return;
        };
        let desk = Desk {
            me: self.me,
            settings: &self.genesis.settings,
            keys: &*self.keys,
            replica: &self.replica,
            report: &report,
            summary: &summary,
            bottleneck_mbit: self.plan.bottleneck_mbit(),
            term,
            stable,
        };
        let proposal = sealer.propose(self.now, &desk, self.relay.get(schedule.round), amendments);
        let Some(proposal) = self.effects.require(proposal) else { return };
        if !proposal.is_some_and(|(seal, bytes)| council.propose(&seal, bytes)) {
            council.resign();
        }
        self.announce_schedule(schedule);
    }

    /// What the stations' rows come to.
    pub(super) fn summary(&self) -> Summary {
        let has_waited = self.could_train_at.is_some_and(|at| self.now - at > FIRST_STEP_WAIT);
        self.table.summary(self.now, self.chain.roster(), has_waited)
    }

    /// A council that can reach under a third of the roster would train on those stations' data alone,
    /// and make everyone else's updates stale. Once training is over, what is left drains regardless.
    fn may_seal(&self, summary: &Summary) -> bool {
        // A command goes through in any case: it may be the one that removes the missing stations.
        let commanded =
            self.leadership.as_ref().is_some_and(|leadership| leadership.command.is_some());
        self.sealer().is_some_and(|sealer| {
            let in_reach = commanded || 3 * summary.reach >= self.chain.roster().size();
            let in_flight = sealer.tip().round().since(self.chain.round());
            in_flight < MAX_WINDOW / 4
                && (in_reach || sealer.is_overtime(self.now, &self.genesis.settings))
        })
    }

    fn amendments(&mut self, report: &Report, summary: &Summary) -> Vec<Amendment> {
        let recent_rounds = (10 * SECOND / self.period()).max(2) as u64;
        let (Some(Leadership { sealer: Some(sealer), rebalancer, quarantines, .. }), Some(council)) =
            (&mut self.leadership, &mut self.council)
        else {
            return Vec::new();
        };
        let tip = sealer.tip();
        let is_alive = |id| {
            let account = tip.metadata().ledger.account(id);
            self.children.guests.contains_key(&id)
                || account
                    .is_some_and(|account| tip.round().since(account.last_round) < recent_rounds)
        };
        let mut amendments = rebalancer.review(self.now, (tip, &self.plan), report, is_alive);
        let stopped = !sealer.is_coasting(self.now, &self.genesis.settings, &summary.survey);
        amendments.extend(quarantines.review(self.now, tip, &report.accused, stopped));
        // Seats change one at a time, each in the metadata before the next is thought of.
        if tip.metadata().council == self.chain.metadata().council
            && tip.metadata().admin == self.chain.metadata().admin
        {
            let is_fit = |id| is_alive(id) && !tip.metadata().demoted.contains(&id);
            let change = council.review_seats(self.now, (tip, &self.genesis.settings), &is_fit);
            if let Some(Amendment::Council(seats)) = &change {
                amendments.extend(certificates::for_newcomers(
                    seats,
                    tip.metadata(),
                    self.me,
                    &*self.keys,
                ));
            }
            amendments.extend(change);
        }
        amendments
    }
}
