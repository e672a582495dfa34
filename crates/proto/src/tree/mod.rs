//! The tree: it keeps this station attached to a parent that works, and decides whether it takes children.
//!
//! This is policy. Any parent at all is safe, and a poor one only costs time.

pub(crate) mod congestion;
mod founding;
pub(crate) mod link_gauge;
pub(crate) mod links;
mod misses;
pub(crate) mod plan;
mod processor;
mod rebalancer;
pub(crate) mod uplink;

use self::congestion::Congestion;
use self::links::Links;
use self::misses::Misses;
use self::processor::Processor;
use self::rebalancer::Rebalancer;
use self::uplink::{Move, Situation, Uplink};
use crate::config::{MAX_DEPTH, QUEUEING_SHARE};
use crate::council::{Consensus, Council, Members};
use crate::guard::Guard;
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::origin::outbox::Outcome;
use crate::relay::{Load, Relay};
use crate::sealing::leader::TreePolicy;
use crate::sealing::widths::Widths;
use crate::state::follower::Follower;
use crate::state::replay::Route;
use crate::timers::PING_INTERVAL;
use crate::{
    Amendment, Chain, EdgeId, Heartbeat, Link, Message, Micros, MoveReason, Plan, Report, Roster,
    SECOND, Schedule, StationId,
};

pub(crate) struct Tree {
    plan: Plan,
    links: Links,
    uplink: Uplink,
    congestion: Congestion,
    misses: Misses,
    rebalancer: Rebalancer,
    /// Whether this station leads the council, and so needs no parent.
    is_root: bool,
    pub processor: Processor,
}

/// What a change of parent means for the other roles.
pub(crate) struct Moved {
    /// When each round closes here, according to the new parent.
    pub schedule: Option<Schedule>,
    /// Whether what went inward on the old edge should go again.
    pub may_resend: bool,
}

impl TreePolicy for Tree {
    fn planned_need(&self, roster: &Roster, widths: Widths) -> Micros {
        self.plan.busiest(roster, widths).time
    }

    fn leader_mbit(&self) -> f32 {
        self.plan.leader_mbit()
    }

    fn worked(&self) -> Micros {
        self.processor.per_round()
    }

    fn amendments(
        &mut self,
        now: Micros,
        tip: &Chain,
        report: &Report,
        is_alive: &dyn Fn(StationId) -> bool,
    ) -> Vec<Amendment> {
        self.rebalancer.review(now, (tip, &self.plan), report, is_alive)
    }
}

/// Keeping a parent.
impl Tree {
    pub fn new(cx: &Context, chain: &Chain) -> Tree {
        let plan = Plan::of(cx.settings(), chain);
        Tree {
            links: Links::new(cx.settings().busy_time()),
            uplink: Uplink::new(cx.me, plan.choices(chain.roster(), cx.me)),
            congestion: Congestion::new(chain.layout()),
            misses: Misses::default(),
            rebalancer: Rebalancer::default(),
            is_root: false,
            processor: Processor::default(),
            plan,
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn replan(&mut self, cx: &Context, chain: &Chain) {
        self.plan = Plan::of(cx.settings(), chain);
        self.uplink.set_choices(self.plan.choices(chain.roster(), cx.me));
    }

    pub fn parent(&self) -> Option<(StationId, EdgeId)> {
        self.uplink.parent().map(|parent| (parent.station, parent.edge))
    }

    fn is_below(&self, station: StationId) -> bool {
        self.uplink.parent().is_some_and(|parent| parent.station == station)
    }

    /// Our ancestors and then ourselves, and whether the first of them leads.
    pub fn path(&self, cx: &Context) -> (Vec<StationId>, bool) {
        let heard = self.parent().filter(|(parent, _)| !self.links.is_silent(cx.now, *parent));
        match heard
            .and_then(|(parent, _)| self.links.answer(parent))
            .map(|answer| &answer.heartbeat)
        {
            Some(heartbeat) if heartbeat.path.len() < MAX_DEPTH => {
                ([&heartbeat.path[..], &[cx.me]].concat(), heartbeat.rooted)
            }
            _ => (vec![cx.me], self.is_root),
        }
    }

    /// Says where to move, if the parent has failed or a better one has answered.
    pub fn review_parent(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        place: Place,
        load: Load,
    ) -> Option<Move> {
        if self.is_root {
            return None;
        }
        let (progress_at, period, quiet) = match place.is_timed {
            true => (follower.progress_at(), place.period(), load.children == 0),
            false => (cx.now, 1, false),
        };
        let (chain, whole) = (follower.chain(), follower.is_whole());
        let lender = self.uplink.lender.take_if(|_| whole);
        if lender.is_some_and(|lender| self.is_below(lender)) {
            return Some(Move { to: None, reason: MoveReason::Released });
        }
        let is_slow = self.congestion.is_straggling() && !self.is_parent_slow();
        let situation = Situation { chain, progress_at, period, whole, quiet, is_slow };
        self.uplink.review(cx.now, &situation, &mut self.links, &mut cx.effects)
    }

    pub fn change_parent(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        to: Option<StationId>,
        reason: MoveReason,
    ) -> Moved {
        if let Some(old) = self.uplink.parent() {
            self.links.ping_soon(old.station);
        }
        if let Some(parent) = self.uplink.attach(cx.now, to) {
            let attach = Message::Attach { edge: parent.edge, round: chain.round() };
            cx.effects.send(Link::Out(parent.station), attach);
            self.links.ping_soon(parent.station);
        }
        self.congestion.on_new_parent();
        self.misses.forget();

        let heartbeat =
            to.and_then(|parent| self.links.answer(parent)).map(|answer| &answer.heartbeat);
        // If the old path still works, what is sent again comes twice, and spoils a sum. A leaf that did
        // that would look like a liar.
        let to_leader =
            heartbeat.is_some_and(|heartbeat| heartbeat.rooted && heartbeat.path.len() == 1);
        let may_resend =
            chain.roster().is_trusted(cx.me) && to_leader && reason != MoveReason::BetterPlace;
        Moved { schedule: heartbeat.and_then(|heartbeat| heartbeat.schedule), may_resend }
    }

    /// A station that may not relay has brought us its metadata. No relay may have the model that goes with it.
    pub fn borrow_from(&mut self, lender: StationId) {
        self.uplink.lender = Some(lender);
    }

    /// Keeps away from a station for a while.
    pub fn avoid(&mut self, cx: &Context, station: StationId, reason: MoveReason) {
        self.uplink.backoffs.add(cx.now, station, Some(reason));
    }

    pub fn on_wrong_message(&mut self, cx: &Context, sender: StationId) {
        self.uplink.backoffs.add_liar(cx.now, sender);
    }

    /// Turns from a parent under which our offers keep missing their rounds.
    pub fn on_outcome(
        &mut self,
        cx: &Context,
        chain: &Chain,
        outcome: Outcome,
        commit_latency_s: f32,
    ) {
        let parent = self.parent().map(|(parent, _)| parent);
        if outcome.sealed
            && let Some(culprit) = self.misses.culprit(parent)
        {
            self.uplink.backoffs.prolong(cx.now, culprit);
        }
        // In quarantine or behind a slow link, no other parent would do better.
        if outcome.sealed || chain.is_quarantined(cx.me) || self.congestion.is_slow() {
            self.misses.forget();
        } else if outcome.missed {
            let hops = self.path(cx).0.len();
            if let Some(suspect) = self.misses.note(cx.now, parent, hops, commit_latency_s) {
                self.avoid(cx, suspect, MoveReason::LostOffers);
            }
        }
    }

    pub fn on_lead(&mut self, cx: &mut Context, leads: bool) {
        (self.is_root, self.rebalancer) = (leads, Rebalancer::default());
        if !leads {
            // Entries that still wait are of no use, and may be why we no longer lead.
            self.links.hang_up_backlogged(cx.now, &mut cx.effects, |_| true);
        }
    }

    pub fn assert_invariants(&self, cx: &Context, place: Place) {
        assert_eq!(self.is_root, place.leads, "the root of the tree is not the leader");
        if let Some((parent, _)) = self.parent() {
            assert!(!self.is_root, "the leader has a parent");
            assert!(parent != cx.me, "a station is its own parent");
            let path = self.path(cx).0;
            assert!(!path[..path.len() - 1].contains(&cx.me), "a station stays in a cycle");
        }
    }
}

/// Pings and their answers.
impl Tree {
    pub fn handle_connected(&mut self, cx: &mut Context, peer: StationId) {
        if !self.links.handle_connected(peer) {
            cx.effects.hang_up(Link::Out(peer));
        }
    }

    pub fn handle_disconnected(&mut self, cx: &Context, peer: StationId) {
        self.links.handle_disconnected(cx.now, peer);
    }

    /// Whether the parent is about to be pinged. A report is worth gathering only then.
    pub fn owes_report(&self, cx: &Context) -> bool {
        self.parent().is_some_and(|(parent, _)| self.links.ping_is_due(cx.now, parent))
    }

    /// What this branch tells the leader, apart from its rows.
    pub fn report(
        &self,
        cx: &Context,
        chain: &Chain,
        origin: &Origin,
        relay: &Relay,
        guard: &Guard,
    ) -> Report {
        let mut report = Report {
            deserted: self.uplink.deserted().map(|relay| (relay, cx.me)).into_iter().collect(),
            longest_wait: origin.wait(self.congestion.is_straggling()),
            // A relay needs its sums until it has let its children go.
            slow_link: (self.congestion.is_slow() && relay.is_childless())
                .then(|| u32::try_from(self.congestion.gauge.seal_time()).unwrap_or(u32::MAX)),
            ..guard.report(cx, chain)
        };
        relay.present_children(cx).for_each(|child| report.merge(&child.report));
        report
    }

    /// Dials, pings and hangs up. Gives the parent, if a `report` has gone to it.
    pub fn send_pings(&mut self, cx: &mut Context, report: Option<Report>) -> Option<StationId> {
        let as_child = self.parent().zip(report);
        let as_child = as_child.map(|((parent, edge), report)| (parent, (edge, Box::new(report))));
        let reported_to = as_child.as_ref().map(|(parent, _)| *parent);
        self.links.advance(cx.now, &mut cx.effects, as_child);
        reported_to
    }

    /// What this station says of itself to any that is, or might become, its child.
    pub fn heartbeat(
        &self,
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        place: Place,
    ) -> Heartbeat {
        let (path, rooted) = self.path(cx);
        let horizon = origin.leaders_horizon();
        Heartbeat {
            sent_at: cx.now,
            echo: None,
            edge: None,
            round: follower.chain().round(),
            term: follower.chain().term(),
            serving: self.is_serving(cx, follower),
            congested: self.congestion.is_congested(cx.now) && !self.is_root,
            at_ease: self.processor.is_at_ease(),
            path,
            rooted,
            schedule: place.schedule,
            horizon: horizon.map(|(round, as_of)| (round, cx.now - as_of)),
        }
    }

    pub fn handle_heartbeat(
        &mut self,
        cx: &Context,
        follower: &Follower,
        peer: StationId,
        heartbeat: Heartbeat,
    ) {
        let round = follower.chain().round();
        if self.is_below(peer) {
            self.congestion.gauge.note_heartbeat(cx.now, heartbeat.sent_at);
        }
        self.links.handle_heartbeat(cx.now, peer, heartbeat, round);
    }

    /// Keeps in touch with the council, if this station has a seat on it, and says how its links are.
    pub fn watch_council(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        consensus: &Consensus,
        place: Place,
    ) -> Option<Members> {
        self.uplink.donors = consensus.donors(cx.now, place.parent.is_none()).collect();
        consensus.witnesses().for_each(|id| self.links.want(cx.now, id, 10 * PING_INTERVAL));
        let (council, roster, now) = (consensus.seat()?, chain.roster(), cx.now);
        // A member that is busy while most others are idle has a slow processor, and not a heavy task.
        let is_at_ease =
            |id: &&StationId| self.links.answer(**id).is_some_and(|a| a.heartbeat.at_ease);
        let council_ids = &chain.metadata().council;
        let is_outclassed = self.processor.sets_the_pace()
            && 2 * council_ids.iter().filter(is_at_ease).count() >= council_ids.len();
        let has_lost_pace = council.has_lost_pace(self.congestion.has_full_links);
        if (has_lost_pace || is_outclassed) && place.is_timed {
            self.congestion.back_off(now);
        }
        let mut seats = chain.metadata().council.clone();
        seats.sort_by(|a, b| roster.link_mbit(*b).total_cmp(&roster.link_mbit(*a)));
        let backs_off = |id: &StationId| {
            self.links.answer(*id).is_some_and(|a| a.heartbeat.congested && !a.heartbeat.serving)
        };
        let others_backing_off: Vec<_> = seats.iter().copied().filter(backs_off).collect();
        let answering = seats.iter().filter(|id| self.links.answer(**id).is_some()).count();
        if 2 * (others_backing_off.len() + usize::from(self.congestion.is_backing_off(now)))
            > answering + 1
        {
            self.congestion.carry_on(now);
        }
        let backing_off = self.congestion.is_backing_off(now) && seats.len() > 1;
        let mut round_trips = Vec::new();
        for peer in seats.iter().copied().chain(council.members()).filter(|id| *id != cx.me) {
            // The members' pings alone could fill a failing link.
            let is_congested = backing_off || others_backing_off.contains(&peer);
            self.links.want(
                now,
                peer,
                if is_congested { 10 * PING_INTERVAL } else { 2 * PING_INTERVAL },
            );
            round_trips.extend(self.links.round_trip(peer));
        }
        // Entries that wait for a spared member would only keep the seals off its link.
        let has_room = !self.congestion.has_full_links;
        self.links.hang_up_backlogged(now, &mut cx.effects, |id| has_room && council.spares(id));
        round_trips.sort_unstable();
        let usual = round_trips.get(round_trips.len() * 2 / 3);
        let round_trip =
            usual.map_or(0, |trip| *trip.min(&(5 * SECOND))) + cx.settings().busy_time();
        let feeders =
            seats.iter().filter_map(|id| Some((*id, self.feeder(now, *id, &seats)?))).collect();
        // Where links have room, a few members that the entries congest are spared them at once.
        let is_congested =
            |id: &StationId| self.links.answer(*id).is_some_and(|a| a.heartbeat.congested);
        let congested: Vec<_> = seats.iter().copied().filter(is_congested).collect();
        let are_few = 2 * congested.len() + 1 < seats.len() && has_room;
        let others_backing_off = if are_few { congested } else { others_backing_off };
        Some(Members { seats, feeders, round_trip, others_backing_off, backing_off })
    }

    /// The member that should pass the leader's entries on to this one: its parent, if that has a seat.
    fn feeder(&self, now: Micros, member: StationId, seats: &[StationId]) -> Option<StationId> {
        let [_, .., parent, _] = self.links.answer(member)?.heartbeat.path[..] else { return None };
        let is_fit = self.links.answer(parent).is_some() && !self.links.is_silent(now, parent);
        (self.plan.passes_entries() && seats.contains(&parent) && is_fit).then_some(parent)
    }
}

/// Whether this station's own link is fast enough.
impl Tree {
    /// Whether this station takes children. A leader backs off by resigning, and until then has to serve.
    /// So does an orphan: no seals are coming, and a council that has lost its disks may need its model.
    pub fn is_serving(&self, cx: &Context, follower: &Follower) -> bool {
        let chain = follower.chain();
        let is_able = match self.parent() {
            None => chain.may_lend(cx.me),
            Some(_) => chain.roster().may_relay(cx.me) && !self.congestion.is_backing_off(cx.now),
        };
        is_able && follower.is_whole() && !follower.has_diverged()
    }

    /// Something has come from the parent on the bulk lane. If it is a seal with its sum, it was `sent_at`.
    pub fn time_arrival(
        &mut self,
        cx: &Context,
        place: Place,
        route: Route,
        sent_at: Option<Micros>,
    ) {
        // Seals are timed against heartbeats, and on a slow link those wait too.
        let parent = place.parent().filter(|_| self.congestion.is_straggling());
        let waited = parent.map_or(0, |parent| self.links.queueing(parent));
        match sent_at.filter(|_| place.is_timed) {
            Some(sent_at) => self.congestion.note_seal(cx.now, sent_at - waited, route),
            None => self.congestion.gauge.note_other(cx.now),
        }
    }

    pub fn review_link(&mut self, cx: &Context, place: Place, load: Load, seat: Option<&Council>) {
        if place.is_timed {
            let is_sending = place.parent().is_some_and(|id| cx.effects.backlog(Link::Out(id)) > 0);
            self.congestion.note_sending(cx.now, is_sending);
            // If the last leader's link was too slow and so is ours, another election would hardly help.
            let is_choked = load.is_choked && !seat.is_some_and(Council::is_on_probation);
            self.congestion.review(cx.now, place, is_choked, self.is_parent_slow());
        }
    }

    /// Whether this station's link is too slow in either direction, or has lately been too slow to relay.
    pub fn has_slow_link(&self, cx: &Context, place: Place) -> bool {
        self.congestion.is_slow()
            || self.congestion.is_slow_inward(cx.now, place.period())
            || self.congestion.is_backing_off(cx.now)
    }

    fn is_parent_slow(&self) -> bool {
        let answer = self.parent().and_then(|(parent, _)| self.links.answer(parent));
        answer.is_some_and(|answer| answer.heartbeat.congested)
    }

    /// The shortest round that this station could keep up with. Pings that queue show that it, or its
    /// parent, is short of time. It is zero with no parent, or with one that would be counted twice.
    pub fn need(&self) -> Micros {
        self.parent().filter(|_| !self.is_parent_slow()).map_or(0, |(parent, _)| {
            let Congestion { gauge, has_full_links, .. } = &self.congestion;
            // On a link that is meant to be full, a ping waits behind one vector however long the round.
            let usual = if *has_full_links { gauge.seal_time() } else { 0 };
            let queueing = (self.links.queueing(parent) - usual).min(SECOND);
            let for_pings = (queueing as f32 / QUEUEING_SHARE) as Micros;
            gauge.need().max(for_pings).max(self.processor.per_round()).max(1)
        })
    }
}
