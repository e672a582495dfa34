//! Telemetry: how any station can say how all of them are doing. See `docs/monitoring.md`.
//!
//! Now and then each station makes a *note* of some twenty bytes about itself. Notes travel inward, and
//! the leader sums them up in a *run summary*, which goes to everyone. The notes themselves go outward
//! only towards stations where somebody is looking. All of it leaves together with pings and heartbeats,
//! so it wakes nobody.

mod curve;
mod event_stats;
mod losses;
mod monitor;
mod note_store;
mod notes;
mod scalars;
mod status;

use std::collections::VecDeque;

pub use self::curve::Curve;
use self::event_stats::EventStats;
pub use self::event_stats::{Stopwatch, Timing};
pub use self::losses::{Losses, Overfitting};
pub use self::monitor::{Monitor, StationStatus};
pub(crate) use self::note_store::Source;
use self::note_store::{Cursor, Kind, NoteStore};
pub(crate) use self::notes::{AgedNote, Note};
pub use self::notes::{
    Bottleneck, Condition, Percentiles, Repair, RunSummary, StationMetrics, TelemetryMessage,
};
use self::scalars::Logged;
pub use self::scalars::{MAX_SCALAR_NAME, MAX_SCALARS, Scalars};
pub use self::status::Status;
use crate::config::{
    MAX_SUMMARIES, SCARCE_MBIT, TELEMETRY_BURST_SHARE, TELEMETRY_SHARE, TELEMETRY_TRICKLE_SHARE,
};
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::relay::Relay;
use crate::state::follower::Follower;
use crate::timers::{
    MIN_TELEMETRY_PERIOD, PING_INTERVAL, SLOW_DISK, SLOW_PING_INTERVAL, WATCH_FOR,
};
use crate::tree::Tree;
use crate::wire::ids::{micros, seconds};
use crate::{Chain, Event, Link, MS, Message, Metadata, Micros, Rejection, StationId};

/// About the size of a station's metrics on the wire.
const NOTE_BITS: f32 = 160.0;

pub(crate) fn millis(span: Micros) -> u32 {
    (span / MS).clamp(0, u32::MAX.into()) as u32
}

/// The time between one station's notes. Everyone's notes must fit in their share of any member's link,
/// since it may lead, and of any other link, since somebody there may look.
pub(crate) fn period(Metadata { roster, council, .. }: &Metadata) -> Micros {
    // A calm leaf pings, and so gets a batch, only every fourth ping interval.
    let share =
        |id| if council.contains(&id) { TELEMETRY_SHARE } else { TELEMETRY_BURST_SHARE / 8.0 };
    let rooms_mbit = roster.iter().map(|(id, station)| share(id) * station.link_mbit);
    let all_mbit = roster.0.len() as f32 * NOTE_BITS / 1e6;
    micros((all_mbit / rooms_mbit.fold(f32::INFINITY, f32::min)).min(600.0))
        .max(MIN_TELEMETRY_PERIOD)
}

/// How many notes may leave with one ping or heartbeat.
pub(crate) fn batch(link_mbit: f32) -> usize {
    ((TELEMETRY_BURST_SHARE * link_mbit * 1e6 * seconds(PING_INTERVAL) / NOTE_BITS) as usize)
        .clamp(4, 1000)
}

/// What one child has asked for, and has been sent.
#[derive(Default)]
pub(crate) struct Subscription {
    pub watching: bool,
    pub wants_curve: bool,
    cursor: Cursor,
    told_complete: bool,
    has_curve: bool,
    /// On a scarce link, when its next batch may go.
    next_batch_at: Micros,
    /// The number of the last run summary that it has no need of.
    run_summary: Option<u64>,
}

impl Subscription {
    /// How many notes may go to this child now, over a link of this speed. Even a trickle sends a
    /// note every `max_gap`, or the viewer would take healthy stations for silent ones.
    pub fn take_batch(&mut self, now: Micros, link_mbit: f32, max_gap: Micros) -> usize {
        if !self.watching || now < self.next_batch_at {
            return 0;
        }
        let notes = batch(link_mbit);
        if link_mbit < SCARCE_MBIT {
            let gap = (NOTE_BITS / (TELEMETRY_TRICKLE_SHARE * link_mbit)) as Micros;
            // A batch leaves only with a heartbeat. The time spent waiting for one is made up for.
            let due_at = self.next_batch_at.max(now - SLOW_PING_INTERVAL);
            self.next_batch_at = due_at + notes as Micros * gap.min(max_gap);
        }
        notes
    }
}

/// One station's part in telemetry.
#[derive(Default)]
pub(crate) struct Telemetry {
    note_store: NoteStore,
    event_stats: EventStats,
    period: Micros,
    next_note_at: Micros,
    /// When this station last took the lead.
    leading_since: Micros,
    /// The parent has been sent every note before this.
    inward: Cursor,
    /// Until when somebody at this station counts as looking.
    viewer_until: Micros,
    /// Whether the parent has been told that this branch is watching.
    subscribed: bool,
    /// Whether the parent has sent all its notes since then.
    complete: bool,
    run_summaries: VecDeque<(Micros, RunSummary)>,
    run_summary_count: u64,
    losses: Losses,
    /// The latest that this station's trainer has reported.
    pub validation_loss: Option<f32>,
    pub logged: Logged,
    /// Whether the curve reaches back before this station's start, as far as anyone's does.
    has_earlier_curve: bool,
}

fn link_mbit_to(cx: &Context, chain: &Chain, peer: StationId) -> f32 {
    chain.roster().link_mbit(cx.me).min(chain.roster().link_mbit(peer))
}

impl Telemetry {
    pub fn monitor<'a>(
        &'a self,
        cx: &'a Context,
        follower: &'a Follower,
        tree: &'a Tree,
    ) -> Monitor<'a> {
        Monitor { telemetry: self, cx, follower, tree }
    }

    /// Somebody is looking. Says whether every station's notes have arrived.
    pub fn watch(&mut self, cx: &Context, tree: &Tree) -> bool {
        self.viewer_until = cx.now + WATCH_FOR;
        // A viewer can come before the first pass, when even this station has no note.
        let has_own_note = self.metrics(cx.me).is_some();
        has_own_note && (self.complete || tree.path(cx).0.len() == 1)
    }

    /// Makes this station's note when it is due, and the run summary if it leads.
    pub fn advance(
        &mut self,
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        tree: &Tree,
        place: Place,
    ) {
        if cx.now < self.next_note_at {
            return;
        }
        let chain = follower.chain();
        let period = period(chain.metadata());
        (self.period, self.next_note_at) = (period, cx.now + period);
        let mut metrics = self.measure(cx, chain, origin, place);
        metrics.bottleneck = Telemetry::bottleneck(cx, origin, tree, place);
        metrics.condition =
            self.monitor(cx, follower, tree).own_condition(&metrics, origin.pace(cx, place));
        self.keep_own(cx.now, cx.me, Note::StationMetrics(metrics));
        if let Some(scalars) = self.logged.take(NOTE_BITS as usize / 8) {
            self.keep_own(cx.now, cx.me, Note::Scalars(scalars));
        }

        // A new leader has yet to hear from the other branches.
        if place.leads && cx.now - self.leading_since > 2 * period {
            let monitor = self.monitor(cx, follower, tree);
            let stations = chain.roster().iter().map(|(id, _)| {
                (monitor.condition_of(id), self.metrics(id).map(|(_, metrics)| metrics))
            });
            let run_summary = RunSummary::of(chain.elapsed_ms(), stations);
            let logged = chain
                .roster()
                .iter()
                .filter_map(|(id, _)| Some((chain.roster().is_trusted(id), self.scalars(id)?)));
            let scalars = scalars::mean(&Vec::from_iter(logged));
            self.add_run_summary(cx.now, RunSummary { scalars, ..run_summary });
        }
    }

    /// What part of this station cannot keep up. A busy processor makes the other two seem slow as well.
    pub fn bottleneck(
        cx: &Context,
        origin: &Origin,
        tree: &Tree,
        place: Place,
    ) -> Option<Bottleneck> {
        if tree.processor.is_full() {
            Some(Bottleneck::Processor)
        } else if origin.logging_time(cx.now) > SLOW_DISK + origin.pace(cx, place).sweep {
            Some(Bottleneck::Disk)
        } else {
            tree.has_slow_link(cx, place).then_some(Bottleneck::Link)
        }
    }

    fn measure(
        &mut self,
        cx: &Context,
        chain: &Chain,
        origin: &Origin,
        place: Place,
    ) -> StationMetrics {
        let (worst, sample) = (self.event_stats.read_worst(cx.now), origin.sample());
        let open = place.schedule.map(|schedule| schedule.first_open(cx.now));
        let narrow = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        StationMetrics {
            condition: Condition::Well,
            bottleneck: None,
            parent: place.parent(),
            lag_rounds: narrow(open.map_or(0, |open| open.since(chain.round() + 1))),
            waiting: origin.waiting() as u32,
            staleness: narrow(worst.age_rounds) / chain.layout().fragments,
            delivery_ms: worst.delivery_ms,
            step_ms: (sample.step_s * 1e3).ceil() as u32,
            loss: Some(sample.loss).filter(|loss| loss.is_finite()).unwrap_or(0.0),
            validation_loss: self.validation_loss,
            rejected: self.event_stats.rejected,
        }
    }

    /// Sends what should go with a ping to the parent.
    pub fn send_inward(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        relay: &Relay,
        parent: StationId,
    ) {
        let watched = relay.present_children(cx).any(|child| child.subscription.watching);
        let batch = batch(link_mbit_to(cx, chain, parent));
        if let Some(message) = self.inward(cx.now, watched, batch) {
            cx.effects.send(Link::Out(parent), Message::Telemetry(message));
        }
    }

    /// Sends what should go with a heartbeat to `peer`, if that is a child.
    pub fn send_outward(
        &self,
        cx: &mut Context,
        chain: &Chain,
        tree: &Tree,
        relay: &mut Relay,
        peer: StationId,
    ) {
        let Some(subscription) = relay.subscription(peer) else { return };
        let max_gap = self.period * 3 / 4 / chain.roster().0.len() as Micros;
        let is_head = subscription.watching && tree.path(cx).0.len() == 1;
        let batch = subscription.take_batch(cx.now, link_mbit_to(cx, chain, peer), max_gap);
        if let Some(message) = self.outward(cx.now, (peer, subscription), is_head, batch) {
            cx.effects.send(Link::In(peer), Message::Telemetry(message));
        }
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        relay: &mut Relay,
        place: Place,
        link: Link,
        message: TelemetryMessage,
    ) -> Result<(), Rejection> {
        let (source, notes) = match (link, message) {
            (Link::In(peer), TelemetryMessage::Inward { watching, wants_curve, notes }) => {
                if !chain.roster().is_trusted(peer) && notes.iter().any(|n| n.station != peer) {
                    // No offence: it may have been a relay until a seal that it has not seen yet.
                    cx.effects.reject(peer, Rejection::Forbidden("a leaf that reports for others"));
                    return Ok(());
                }
                let Some(subscription) = relay.subscription(peer) else { return Ok(()) };
                (subscription.watching, subscription.wants_curve) = (watching, wants_curve);
                (Source::Child(peer), notes)
            }
            (
                Link::Out(peer),
                TelemetryMessage::Outward { complete, notes, run_summary, curve },
            ) => {
                if !place.is_below(peer) {
                    return Ok(());
                }
                self.hear_complete(complete);
                curve.inspect(|curve| self.add_earlier_curve(curve));
                run_summary
                    .into_iter()
                    .for_each(|run_summary| self.add_run_summary(cx.now, run_summary));
                (Source::Parent, notes)
            }
            _ => return Err(Rejection::Forbidden("a message that does not go in that direction")),
        };
        let known = chain.roster().0.len();
        for aged in notes.into_iter().filter(|aged| aged.station.index() < known) {
            self.keep(cx.now, source, aged);
        }
        Ok(())
    }

    pub fn on_event(&mut self, cx: &Context, event: &Event) {
        let (now, me) = (cx.now, cx.me);
        if let Some(repair) = self.event_stats.note(now, event) {
            self.keep_own(now, me, Note::Repair(repair));
        }
        match event {
            // A fresh note also tells the new parent whether this branch is watching.
            Event::Parent { .. } => self.next_note_at = now,
            Event::Leading(true) => (self.leading_since, self.has_earlier_curve) = (now, true),
            _ => {}
        }
    }

    fn keep_own(&mut self, now: Micros, me: StationId, note: Note) {
        self.keep(now, Source::Own, AgedNote { station: me, age_ms: 0, note });
    }

    fn keep(&mut self, now: Micros, source: Source, aged: AgedNote) {
        self.note_store.keep(now, source, aged);
    }

    /// A station's latest metrics, and when it measured them.
    fn metrics(&self, station: StationId) -> Option<(Micros, StationMetrics)> {
        let (at, Note::StationMetrics(metrics)) =
            self.note_store.get(station, Kind::StationMetrics)?
        else {
            return None;
        };
        Some((at, *metrics))
    }

    /// What a station's trainer has last logged.
    fn scalars(&self, station: StationId) -> Option<&Scalars> {
        let (_, Note::Scalars(scalars)) = self.note_store.get(station, Kind::Scalars)? else {
            return None;
        };
        Some(scalars)
    }

    /// A station's latest repair, and when it ended.
    fn repair(&self, station: StationId) -> Option<(Micros, &Repair)> {
        let (at, Note::Repair(repair)) = self.note_store.get(station, Kind::Repair)? else {
            return None;
        };
        Some((at, repair))
    }

    fn add_run_summary(&mut self, now: Micros, run_summary: RunSummary) {
        self.losses.push(&run_summary);
        if self.run_summaries.len() == MAX_SUMMARIES {
            self.run_summaries.pop_front();
        }
        self.run_summaries.push_back((now, run_summary));
        self.run_summary_count += 1;
    }

    fn add_earlier_curve(&mut self, losses: &Losses) {
        self.losses.prepend(losses);
        self.has_earlier_curve = true;
    }

    /// Takes the parent's word on whether it has sent everything.
    fn hear_complete(&mut self, complete: bool) {
        self.complete |= complete && self.subscribed;
    }

    /// What should go to the parent with this ping.
    fn inward(&mut self, now: Micros, watched: bool, batch: usize) -> Option<TelemetryMessage> {
        let watching = watched || now < self.viewer_until;
        let changed = std::mem::replace(&mut self.subscribed, watching) != watching;
        self.complete &= watching;
        let notes = self.note_store.take(now, &mut self.inward, Source::Parent, batch);
        let is_news = changed || !notes.is_empty();
        is_news.then_some(TelemetryMessage::Inward {
            watching,
            wants_curve: !self.has_earlier_curve,
            notes,
        })
    }

    /// What should go to a child with this heartbeat. The head of a tree has no parent to wait
    /// for, so its own notes count as complete.
    fn outward(
        &self,
        now: Micros,
        (child, subscription): (StationId, &mut Subscription),
        is_head: bool,
        batch: usize,
    ) -> Option<TelemetryMessage> {
        let mut notes = Vec::new();
        if subscription.watching {
            notes =
                self.note_store.take(now, &mut subscription.cursor, Source::Child(child), batch);
        }
        let complete = subscription.watching
            && (is_head || self.complete)
            && self.note_store.is_at_end(subscription.cursor);
        let completed = complete && !subscription.told_complete;
        subscription.told_complete = complete;

        let is_new = subscription
            .run_summary
            .replace(self.run_summary_count)
            .is_some_and(|n| n < self.run_summary_count);
        let run_summary =
            self.run_summaries.back().filter(|_| is_new).map(|(_, latest)| latest.clone());
        let curve = self.has_earlier_curve && subscription.wants_curve && !subscription.has_curve;
        subscription.has_curve |= curve;
        let curve = curve.then(|| Box::new(self.losses.clone()));
        let is_news = completed || !notes.is_empty() || run_summary.is_some() || curve.is_some();
        is_news.then_some(TelemetryMessage::Outward { complete, notes, run_summary, curve })
    }

    pub fn assert_invariants(&self) {
        assert!(self.subscribed || !self.complete, "notes that nobody asked for count as complete");
    }
}
