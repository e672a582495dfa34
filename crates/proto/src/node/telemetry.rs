//! This station's part in telemetry, and what it can tell an operator as a result.

use super::Node;
use crate::telemetry::{self, Note, Source, millis};
use crate::tree::links::PING_INTERVAL;
use crate::wire::ids::micros;
use crate::{
    Condition, Curve, Link, Message, Micros, Rejection, Repair, RunSummary, SECOND, StationId,
    StationMetrics, TelemetryMessage,
};

/// What telemetry says of one station.
#[derive(Clone, Debug, PartialEq)]
pub struct StationStatus {
    /// How it is doing.
    pub condition: Condition,
    /// The parent that the plan gives it, or none if that is the leader.
    pub planned_parent: Option<StationId>,
    /// Its latest metrics, and when it measured them.
    pub metrics: Option<(Micros, StationMetrics)>,
    /// Its latest repair, and when that ended.
    pub repair: Option<(Micros, Repair)>,
}

impl Node {
    /// Somebody is looking: have every station's notes sent here for the next few seconds. Returns
    /// whether they have arrived. Until they have, stations outside this branch may seem silent.
    pub fn watch(&mut self) -> bool {
        self.telemetry.watch(self.now);
        // A viewer can come before the first pass, when even this station has no note.
        let has_own_note = self.telemetry.metrics(self.me).is_some();
        has_own_note && (self.telemetry.complete || self.path().0.len() == 1)
    }

    /// What is known here of a station. It is current for this branch, and for all the others only
    /// while somebody [watches](Self::watch).
    pub fn station_status(&self, station: StationId) -> StationStatus {
        StationStatus {
            condition: self.condition_of(station),
            planned_parent: self.plan.parent(station),
            metrics: self.telemetry.metrics(station),
            repair: self.telemetry.repair(station).map(|(at, repair)| (at, repair.clone())),
        }
    }

    /// The last few minutes' run summaries, oldest first, each with when it arrived.
    pub fn bulletins(&self) -> impl DoubleEndedIterator<Item = &(Micros, RunSummary)> {
        self.telemetry.bulletins.iter()
    }

    /// The loss since the run began.
    pub fn curve(&self) -> &Curve {
        &self.telemetry.curve
    }

    /// When the newest seal arrived, or the station started.
    pub fn sealed_at(&self) -> Micros {
        self.applied_at
    }

    /// The station at the head of this one's path: the leader, if the path is rooted.
    pub fn path_head(&self) -> StationId {
        self.path().0[0]
    }

    /// How old a note or a run summary must be to mean that its sender is silent.
    pub fn silence_limit(&self) -> Micros {
        let hops = Micros::from(self.genesis.settings.min_diameter.max(10));
        3 * self.telemetry.period + hops * PING_INTERVAL
    }

    fn condition_of(&self, station: StationId) -> Condition {
        match self.telemetry.metrics(station) {
            _ if self.chain.metadata().quarantined.contains(&station) => Condition::Quarantined,
            Some((at, metrics)) if self.now - at < self.silence_limit() => metrics.condition,
            _ => Condition::Silent,
        }
    }

    fn link_mbit_to(&self, peer: StationId) -> f32 {
        let roster = self.chain.roster();
        roster.link_mbit(self.me).min(roster.link_mbit(peer))
    }

    /// Makes this station's note when it is due, and the run summary if it leads.
    pub(super) fn advance_telemetry(&mut self) {
        if self.now < self.telemetry.next_note_at {
            return;
        }
        let period = telemetry::period(self.chain.metadata());
        (self.telemetry.period, self.telemetry.next_note_at) = (period, self.now + period);
        let metrics = self.measure_metrics();
        self.telemetry.keep_own(self.now, self.me, Note::StationMetrics(metrics));

        // A new leader has yet to hear from the other branches.
        if self.leadership.is_some() && self.now - self.telemetry.leading_since > 2 * period {
            let stations = self.chain.roster().iter().map(|(id, _)| {
                (self.condition_of(id), self.telemetry.metrics(id).map(|(_, metrics)| metrics))
            });
            self.telemetry
                .add_run_summary(self.now, RunSummary::of(self.chain.elapsed_ms(), stations));
        }
    }

    fn measure_metrics(&mut self) -> StationMetrics {
        let (worst, fragments) =
            (self.telemetry.event_stats.read_worst(self.now), self.chain.layout().fragments);
        let open = self.schedule().map(|schedule| schedule.first_open(self.now));
        let lag_rounds = open.map_or(0, |open| open.since(self.chain.round() + 1));
        let narrow = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        let mut metrics = StationMetrics {
            condition: Condition::Well,
            parent: self.uplink.parent().map(|parent| parent.station),
            lag_rounds: narrow(lag_rounds),
            waiting: self.outbox.len() as u32,
            staleness: narrow(worst.age_rounds) / fragments,
            delivery_ms: worst.delivery_ms,
            step_ms: (self.sample.step_s * 1e3).ceil() as u32,
            loss: Some(self.sample.loss).filter(|loss| loss.is_finite()).unwrap_or(0.0),
            rejected: self.telemetry.event_stats.rejected,
        };
        metrics.condition = self.own_condition(&metrics);
        metrics
    }

    fn own_condition(&self, metrics: &StationMetrics) -> Condition {
        let fragments = self.chain.layout().fragments;
        let bound = self
            .chain
            .latest_round_params()
            .map_or(u32::MAX, |round_params| round_params.staleness_bound);
        let sweep = self.period() * Micros::from(fragments);
        let usual_ms = self.bulletins().next_back().map_or(0, |(_, all)| all.delivery_ms[0]);
        let straggles =
            usual_ms > 0 && metrics.delivery_ms / 3 > usual_ms.max(millis(sweep.max(SECOND / 3)));
        let step = micros(self.sample.step_s.clamp(0.0, 86_400.0));
        let patience = 3 * (step + sweep) + 2 * SECOND;
        if !self.path().1 {
            Condition::CutOff
        } else if !self.replica.is_whole(&self.chain) {
            Condition::CatchingUp
        } else if metrics.lag_rounds / fragments > bound {
            Condition::Slow
        } else if self.telemetry.event_stats.accepted_at.is_none_or(|at| self.now - at > patience) {
            Condition::Idle
        } else if straggles || metrics.staleness > bound {
            Condition::Slow
        } else {
            Condition::Well
        }
    }

    pub(super) fn send_telemetry_inward(&mut self, parent: StationId) {
        let watched = self.children.present(self.now).any(|(_, child)| child.subscription.watching);
        if let Some(message) =
            self.telemetry.inward(self.now, watched, telemetry::batch(self.link_mbit_to(parent)))
        {
            self.effects.send(Link::Out(parent), Message::Telemetry(message));
        }
    }

    pub(super) fn send_telemetry_outward(&mut self, peer: StationId) {
        let max_gap = self.telemetry.period * 3 / 4 / self.chain.roster().0.len() as Micros;
        let watching = self.children.get_mut(peer).is_some_and(|child| child.subscription.watching);
        let is_head = watching && self.path().0.len() == 1;
        let link_mbit = self.link_mbit_to(peer);
        let Some(child) = self.children.get_mut(peer) else { return };
        let batch = child.subscription.take_batch(self.now, link_mbit, max_gap);
        if let Some(message) =
            self.telemetry.outward(self.now, (peer, &mut child.subscription), is_head, batch)
        {
            self.effects.send(Link::In(peer), Message::Telemetry(message));
        }
    }

    pub(super) fn on_telemetry(
        &mut self,
        link: Link,
        message: TelemetryMessage,
    ) -> Result<(), Rejection> {
        let (source, notes) = match (link, message) {
            (Link::In(peer), TelemetryMessage::Inward { watching, wants_curve, notes }) => {
                if !self.chain.roster().is_trusted(peer) && notes.iter().any(|n| n.station != peer)
                {
                    // No offence: it may have been a relay until a seal that it has not seen yet.
                    self.effects
                        .reject(peer, Rejection::Forbidden("a leaf that reports for others"));
                    return Ok(());
                }
                let Some(child) = self.children.get_mut(peer) else { return Ok(()) };
                (child.subscription.watching, child.subscription.wants_curve) =
                    (watching, wants_curve);
                (Source::Child(peer), notes)
            }
            (
                Link::Out(peer),
                TelemetryMessage::Outward { complete, notes, run_summary, curve },
            ) => {
                if self.uplink.parent().is_none_or(|parent| parent.station != peer) {
                    return Ok(());
                }
                self.telemetry.hear_complete(complete);
                curve.inspect(|curve| self.telemetry.add_earlier_curve(curve));
                run_summary
                    .into_iter()
                    .for_each(|run_summary| self.telemetry.add_run_summary(self.now, run_summary));
                (Source::Parent, notes)
            }
            _ => return Err(Rejection::Forbidden("a message that does not go in that direction")),
        };
        let known = self.chain.roster().0.len();
        for aged in notes.into_iter().filter(|aged| aged.station.index() < known) {
            self.telemetry.keep(self.now, source, aged);
        }
        Ok(())
    }
}
