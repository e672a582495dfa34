//! Keeping a place in the tree: pings, heartbeats, reports and changes of parent.

use relaywood_optim::Sample;

use super::Node;
use crate::relay::children::{Child, MARGIN};
use crate::tree::uplink::Situation;
use crate::wire::message::{MAX_DEPTH, MAX_REPORTED};
use crate::{
    EdgeId, Event, Heartbeat, Link, Message, Micros, MoveReason, Ping, Plan, Rejection, Report,
    Round, Row, SECOND, Schedule, StationId,
};

/// A partly trusted station is not believed to wait much longer for its seals than its parent does.
const LEAF_MAY_TRAIL: Micros = 3 * SECOND;

impl Node {
    pub(super) fn is_parent(&self, peer: StationId, edge: EdgeId) -> bool {
        self.uplink.parent().is_some_and(|parent| parent.station == peer && parent.edge == edge)
    }

    /// A leader rests by resigning, and until then has to serve.
    fn is_backing_off(&self) -> bool {
        self.congestion.is_backing_off(self.now) && self.leadership.is_none()
    }

    fn is_serving(&self) -> bool {
        self.chain.roster().may_relay(self.me)
            && self.replica.is_whole(&self.chain)
            && self.diverged.is_none()
            && !self.is_backing_off()
    }

    /// Our ancestors and then ourselves, and whether the first of them leads.
    pub(super) fn path(&self) -> (Vec<StationId>, bool) {
        let parent = self.uplink.parent().map(|parent| parent.station);
        let heard = parent.filter(|parent| !self.links.is_silent(self.now, *parent));
        match heard.and_then(|parent| self.links.answer(parent)).map(|answer| &answer.heartbeat) {
            Some(heartbeat) if heartbeat.path.len() < MAX_DEPTH => {
                ([&heartbeat.path[..], &[self.me]].concat(), heartbeat.rooted)
            }
            _ => (vec![self.me], self.leadership.is_some()),
        }
    }

    /// The length of round that this station's link needs, or zero if it asks for nothing.
    ///
    /// With a large model, parents keep over a sweep of seals. So a station that is under half a sweep
    /// behind, or is fetching fragments, can catch up in its link's spare time without slowing everyone.
    fn link_need(&self) -> Micros {
        let (layout, parent) = (self.chain.layout(), self.uplink.parent());
        let heartbeat = parent.and_then(|parent| self.links.answer(parent.station));
        let is_losing_ground = self.replica.is_whole(&self.chain)
            && heartbeat.is_some_and(|answer| answer.lead > i64::from(layout.fragments / 2 + 1));
        if layout.is_large() && !is_losing_ground { 0 } else { self.congestion.need() }
    }

    /// Puts this station's own row in its table, if one is due.
    pub(super) fn refresh_row(&mut self) {
        let parent = self.uplink.parent();
        let queueing = parent.map_or(0, |parent| self.links.queueing(parent.station));
        let row = Row {
            station: self.me,
            incarnation: self.incarnation(),
            sequence: 0,
            epoch: self.chain.metadata().admin.epoch(),
            round: self.chain.round(),
            term: self.chain.term(),
            durable: self.durable_round().unwrap_or_default(),
            drained: self.is_over() && self.outbox.is_drained(),
            sample: Sample { commit_latency_s: self.cadence.commit_latency_s(), ..self.sample },
            queueing: queueing.clamp(0, SECOND) as u32,
        };
        self.table.keep_own(self.now, row);
    }

    /// What this branch tells the leader, apart from its rows.
    pub(super) fn report(&self) -> Report {
        let adopted = self.rate_limiter.adopted(self.now).take(MAX_REPORTED);
        let mut report = Report {
            rows: Vec::new(),
            deserted: self.uplink.deserted().map(|relay| (relay, self.me)).into_iter().collect(),
            adopted: adopted.map(|leaf| (leaf, self.me)).collect(),
            spoiled: self.rate_limiter.has_seen_spoiled_sum(self.now),
            accused: self.rate_limiter.accused(self.now).take(MAX_REPORTED).collect(),
            longest_wait: self.cadence.wait(),
            link_need: self.link_need(),
        };
        self.children.present(self.now).for_each(|(_, child)| report.merge(&child.report));
        if self.congestion.is_choked(self.now) {
            // The children's needs are our doing, and will pass when they leave.
            report.link_need = self.link_need();
        }
        report
    }

    /// What is believed of a child's report. A partly trusted one speaks only for itself, within limits.
    fn credible_part(&mut self, child: StationId, report: Report) -> Report {
        if self.chain.roster().is_trusted(child) {
            return report;
        }
        let (rows, of_others): (Vec<_>, _) =
            report.rows.into_iter().partition(|row| row.station == child);
        if !of_others.is_empty() {
            // No offence: it may have been a relay until a seal that it has not seen yet.
            self.effects.reject(child, Rejection::Forbidden("a leaf that reports for others"));
        }
        let longest_wait = report.longest_wait.min(2 * self.cadence.wait() + LEAF_MAY_TRAIL);
        Report { rows, longest_wait, ..Report::default() }
    }

    pub(super) fn send_heartbeat(&mut self, peer: StationId, echo: Option<Micros>) {
        let Some(guest) = self.children.guests.get(&peer) else { return };
        let (path, rooted) = self.path();
        let horizon = self.fence.word();
        let link_mbit = self.chain.roster().get(peer).map_or(f32::INFINITY, |peer| peer.link_mbit);
        let heartbeat = Heartbeat {
            sent_at: self.now,
            echo,
            edge: guest.child.as_ref().map(|child| child.edge),
            round: self.chain.round(),
            serving: self.is_serving(),
            congested: self.congestion.is_congested(self.now) && self.leadership.is_none(),
            path,
            rooted,
            schedule: self
                .schedule()
                .and_then(|ours| guest.schedule(ours, self.chain.layout(), link_mbit)),
            horizon: horizon.map(|(round, as_of)| (round, self.now - as_of)),
        };
        self.effects.send(Link::In(peer), Message::Heartbeat(heartbeat));
    }

    pub(super) fn on_ping(&mut self, peer: StationId, ping: Ping) -> Result<(), Rejection> {
        let Some(guest) = self.children.guests.get_mut(&peer) else { return Ok(()) };
        guest.note_ping(self.now, ping.sent_at);
        match (ping.as_child, &guest.child) {
            (Some((edge, report)), Some(child)) if child.edge == edge => {
                let mut report = self.credible_part(peer, *report);
                for row in std::mem::take(&mut report.rows) {
                    if row.station != self.me && self.chain.roster().get(row.station).is_some() {
                        self.table.keep(self.now, row);
                    }
                }
                if let Some(child) = self.children.get_mut(peer) {
                    child.report = report;
                }
                self.note_child(peer);
            }
            _ => self.children.release(peer, &mut self.effects),
        }
        self.send_heartbeat(peer, Some(ping.sent_at));
        self.send_telemetry_outward(peer);
        Ok(())
    }

    pub(super) fn on_attach(
        &mut self,
        peer: StationId,
        edge: EdgeId,
        round: Round,
    ) -> Result<(), Rejection> {
        let child = self.is_serving().then(|| Child::new(edge, round));
        self.children.guests.entry(peer).and_modify(|guest| guest.child = child);
        self.relay.forget_child(peer);
        Ok(())
    }

    pub(super) fn on_heartbeat(
        &mut self,
        peer: StationId,
        heartbeat: Heartbeat,
    ) -> Result<(), Rejection> {
        // It would look like news of every later edge, and end each as soon as it began.
        if heartbeat.echo > Some(self.now) {
            return Err(Rejection::Malformed("an answer to a ping that has not been sent"));
        }
        if self.uplink.parent().is_some_and(|parent| parent.station == peer) {
            match heartbeat.echo {
                Some(_) => self.schedule = heartbeat.schedule.or(self.schedule),
                None => self.take_new_schedule(heartbeat.schedule),
            }
            self.congestion.gauge.note_heartbeat(self.now, heartbeat.sent_at);
            if heartbeat.rooted
                && heartbeat.round <= self.chain.round() + 1
                && self.replica.is_whole(&self.chain)
            {
                self.congestion.note_in_step();
            }
            if let (Some(asked_at), Some((horizon, age))) = (heartbeat.echo, heartbeat.horizon) {
                self.fence.hear(horizon, asked_at - age);
            }
        }
        self.correct_leader(peer, &heartbeat);
        self.links.handle_heartbeat(self.now, peer, heartbeat, self.chain.round());
        Ok(())
    }

    /// Takes deadlines that come of a change nearer the centre.
    fn take_new_schedule(&mut self, new: Option<Schedule>) {
        let old = self.schedule;
        self.schedule = new.or(old);
        old.into_iter().for_each(|old| self.announce_schedule(old));
    }

    /// Tells the branch at once if keeping to the `old` schedule would do harm: its offers would miss
    /// their rounds, or go to rounds that are now far off. Other changes wait for each station's ping.
    pub(super) fn announce_schedule(&mut self, old: Schedule) {
        let Some(new) = self.schedule() else { return };
        let round = new.first_open(self.now);
        if new.close(round) + MARGIN < old.close(round) || new.period > old.period * 5 / 4 {
            for child in self.children.iter().map(|(id, _)| id).collect::<Vec<_>>() {
                self.send_heartbeat(child, None);
            }
        }
    }

    pub(super) fn change_parent(&mut self, to: Option<StationId>, reason: MoveReason) {
        if let Some(old) = self.uplink.parent() {
            self.links.ping_soon(old.station);
        }
        let heartbeat =
            to.and_then(|parent| self.links.answer(parent)).map(|answer| &answer.heartbeat);
        let schedule = heartbeat.and_then(|heartbeat| heartbeat.schedule);
        // If the old path still works, what is sent again comes twice, and spoils a sum. A leaf that did
        // that would look like a liar.
        let trusted = self.chain.roster().is_trusted(self.me);
        let to_leader =
            heartbeat.is_some_and(|heartbeat| heartbeat.rooted && heartbeat.path.len() == 1);
        self.relay.forget_parent(trusted && to_leader && reason != MoveReason::BetterPlace);
        if let Some(parent) = self.uplink.attach(self.now, to) {
            let attach = Message::Attach { edge: parent.edge, round: self.chain.round() };
            self.effects.send(Link::Out(parent.station), attach);
            self.links.ping_soon(parent.station);
        }
        self.take_new_schedule(schedule);
        self.asked.clear();
        self.table.resend(self.now);
        self.congestion.gauge.forget_clock();
        self.cadence.forget_misses();
        if !trusted {
            self.budgets.forget(self.me);
        }
        self.effects.event(Event::Parent { parent: to, reason });
        self.stirred = true;
    }

    /// Works out the plan again, after a change in the metadata.
    pub(super) fn replan(&mut self) {
        let metadata = self.chain.metadata();
        self.plan = Plan::new(
            &self.genesis.settings,
            &metadata.roster,
            &metadata.council,
            &metadata.demoted,
        );
        self.uplink.set_choices(self.plan.choices(&metadata.roster, self.me));
        self.table.replan(metadata);
        // They may have dialled before we knew that we are no relay.
        for guest in self.children.guests.keys().copied().collect::<Vec<_>>() {
            self.correct_roster(Link::In(guest));
        }
    }

    pub(super) fn advance_tree(&mut self) {
        let whole = self.replica.is_whole(&self.chain);
        let (waiting, children) =
            self.children.note_backlogs(self.now, self.period(), &self.effects);
        // A synchronous step's sums all queue at once, on any link.
        if !self.is_in_lockstep() {
            // When sums wait for most of the children at once, or both inward and outward, the slow link
            // is ours and not theirs.
            let waits = |link| (2..u32::MAX).contains(&self.effects.backlog(link));
            let both_ways = self.uplink.parent().is_some_and(|p| waits(Link::Out(p.station)))
                && self.children.iter().any(|(id, _)| waits(Link::In(id)));
            self.congestion
                .note_choking(self.now, both_ways || waiting >= 2 && 2 * waiting > children);
        }
        if !self.is_serving() {
            self.children.release_all(&mut self.effects);
        }
        if self.leadership.is_none() {
            // Synchronous seals come in bursts after long waits, which is no parent's fault.
            let (progress_at, period) = match self.is_in_lockstep() {
                true => (self.now, 1),
                false => (self.progress_at, self.period()),
            };
            let quiet = children == 0 && !self.is_in_lockstep();
            let situation = Situation { chain: &self.chain, progress_at, period, whole, quiet };
            if let Some(change) =
                self.uplink.review(self.now, &situation, &mut self.links, &mut self.effects)
            {
                self.change_parent(change.to, change.reason);
            }
        }
        let parent = self.uplink.parent();
        let due = parent.filter(|parent| self.links.ping_is_due(self.now, parent.station));
        let as_child = due.map(|parent| {
            self.refresh_row();
            let report = Report { rows: self.table.take_unsent(), ..self.report() };
            (parent.station, (parent.edge, Box::new(report)))
        });
        self.links.advance(self.now, &mut self.effects, as_child);
        if let Some(parent) = due {
            self.send_telemetry_inward(parent.station);
        }
    }
}
