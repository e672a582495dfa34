//! This station as an origin: when it flushes an update, when it offers, and what its trainer sees.

use super::Node;
use crate::io::effects::Effects;
use crate::origin::outbox::Outcome;
use crate::origin::weighing::{Pace, Weigher};
use crate::pacing::latency_gauge::LatencyGauge;
use crate::pacing::schedule::Recent;
use crate::relay::sums::Source;
use crate::wire::ids::{micros, seconds};
use crate::{
    Chain, Entry, Flush, FragmentId, Layout, MS, Micros, MoveReason, Output, Relaying, Round,
    RoundParams, SECOND, Schedule, StationId, Ticket, Vector, View,
};

/// A station leaves its parent when this many offers in a row have missed their rounds, and the
/// stations nearer the centre have had time to deal with it first.
const MISSES: u32 = 4;
const MISSING_PER_HOP: Micros = 300 * MS;
/// The greatest norm of any update, in quantisation steps, so that no value overflows.
const MAX_STEPS: f64 = (i32::MAX / 2) as f64;

/// Keeps a restarted station from offering until every offer that it has forgotten has been decided.
///
/// None of those was beyond the leader's horizon at the time of the start. A neighbour's own horizon
/// will not do, as the neighbour may be behind, so the leader's is passed along with its age.
pub(super) struct Fence {
    started_at: Micros,
    first_start: bool,
    /// The leader's horizon, and a time at or after which it was so.
    word: Option<(Round, Micros)>,
    /// The first such horizon from after our start.
    round: Option<Round>,
}

impl Fence {
    pub fn new(now: Micros, first_start: bool) -> Fence {
        Fence { started_at: now, first_start, word: None, round: None }
    }

    pub fn hear(&mut self, horizon: Round, as_of: Micros) {
        if self.word.is_none_or(|(_, known)| as_of > known) {
            self.word = Some((horizon, as_of));
        }
        if as_of >= self.started_at {
            // Any such horizon is safe, and the least is not at the mercy of one parent's word.
            self.round = Some(self.round.map_or(horizon, |round| round.min(horizon)));
        }
    }

    pub fn word(&self) -> Option<(Round, Micros)> {
        self.word
    }

    /// Whether `chain` has come as far as the leader had when we started.
    fn has_caught_up(&self, chain: &Chain) -> bool {
        self.round.is_some_and(|round| chain.horizon() >= round)
    }

    pub fn is_passed(&self, chain: &Chain) -> bool {
        self.first_start || self.round.is_some_and(|round| chain.round() >= round)
    }
}

/// Fires once for each round, at some time before it closes, however the schedule shifts.
struct Alarm {
    rang_at: Micros,
}

impl Alarm {
    /// Gives the round and the time that it was set for, if that has come.
    fn ring(
        &mut self,
        now: Micros,
        schedule: Schedule,
        lead: Micros,
        effects: &mut Effects,
    ) -> Option<(Round, Micros)> {
        let half = schedule.shortest() / 2;
        let round = schedule.first_open((self.rang_at + half).max(now - half) + lead);
        // While sealing is paused the schedule recedes as fast as time passes, and work must go on.
        let at = (schedule.close(round) - lead).min(now.max(self.rang_at + 3 * schedule.period));
        effects.is_due(now, at).then(|| {
            self.rang_at = at;
            effects.is_due(now, at + schedule.shortest());
            (round, at)
        })
    }
}

/// The rhythm of an origin's work.
pub(super) struct Cadence {
    flush: Alarm,
    close: Alarm,
    closed_at: Micros,
    pub weigher: Weigher,
    /// The latest update's write, and when its cut was due.
    logging: Option<(Ticket, Micros)>,
    logging_times: Recent,
    margin: Micros,
    latency_gauge: LatencyGauge,
    /// The offers in a row that have missed their rounds, when the first did, and our depth since.
    misses: Option<(u32, Micros, usize)>,
    /// The parent that we left for those misses, until an offer through another shows who was to blame.
    suspect: Option<StationId>,
}

impl Cadence {
    pub fn new(now: Micros, layout: &Layout) -> Cadence {
        Cadence {
            flush: Alarm { rang_at: now },
            close: Alarm { rang_at: now },
            closed_at: now,
            weigher: Weigher::new(layout),
            logging: None,
            logging_times: Recent::default(),
            margin: 2 * MS + layout.busy_time(),
            latency_gauge: LatencyGauge::default(),
            misses: None,
            suspect: None,
        }
    }

    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        if let Some((_, due_at)) = self.logging.take_if(|(logging, _)| *logging == ticket) {
            self.logging_times.push(now, now - due_at);
        }
    }

    /// How long before a round closes its update is flushed, so that it is just durable by then.
    fn lead(&self) -> Micros {
        self.logging_times.allowance().unwrap_or(10 * MS).min(10 * SECOND) + self.margin
    }

    /// From a cut to its seal's arrival, or zero if that is not known yet.
    pub fn commit_latency_s(&self) -> f32 {
        self.latency_gauge.get().map_or(0.0, |span| seconds(span + self.lead()))
    }

    /// From a round's close to its seal's arrival. A slow disk lengthens the commit latency, but not this.
    pub fn wait(&self) -> Micros {
        self.latency_gauge.get().unwrap_or(0)
    }

    pub fn just_closed(&self, now: Micros) -> bool {
        self.closed_at == now
    }

    pub fn forget_misses(&mut self) {
        self.misses = None;
    }
}

impl Node {
    /// The trainer's answer to [`Output::Flush`]. `base` is the oldest [`View::base`] of the work in it.
    ///
    /// # Panics
    /// If `values` is not as long as the fragment.
    pub fn handle_update(&mut self, now: Micros, flush: Flush, base: Round, values: Vec<i32>) {
        self.stir(now);
        assert_eq!(
            values.len(),
            self.chain.layout().len(flush.fragment),
            "an update of the wrong length"
        );
        // The station may have said since the cut that it has drained, and the run may close on that.
        if self.is_over() {
            return;
        }
        let ticket = self.outbox.log(&flush, base, Vector(values), &mut self.effects);
        let due_at = self.cadence.flush.rang_at;
        let heard = self.chain.round();
        self.cadence.weigher.note_update((flush.fragment, flush.weight), due_at, heard);
        self.cadence.logging.get_or_insert((ticket, due_at));
    }

    /// What the trainer needs for its next step on a fragment. There is none until the station has
    /// caught up after its start, or while the fragment is behind.
    pub fn view(&self, now: Micros, id: FragmentId) -> Option<View> {
        let fragment = self
            .replica
            .current(&self.chain, id)
            .filter(|_| self.fence.has_caught_up(&self.chain))?;
        let (layout, stations) = (self.chain.layout(), self.chain.roster().size());
        let next = layout.next_round(id, self.chain.round());
        let ours = self.relay.iter().filter(|(round, _)| layout.fragment_of(*round) == id);
        let heard = ours.filter_map(|(round, open)| {
            let unit = self.chain.round_params(round)?.scale.quant_step / stations as f32;
            Some((layout.age(next, round) + 1, open.total()?.clone(), unit))
        });
        // However long we have been cut off, the model has only been seen to move as far as the horizon.
        let reachable =
            self.schedule().map_or(next, |schedule| schedule.first_open(now + self.cadence.lead()));
        let reachable = reachable.min(self.chain.horizon()).max(next);
        let landing = layout.next_round(id, Round(reachable.0 - 1));
        let view = View {
            base: self.chain.round(),
            params: fragment.params.clone(),
            step: self.chain.metadata().marks[id.index()].step,
            heard: heard.collect(),
            lead_sweeps: (layout.age(next, landing) + 1) as f32,
            sweep_s: seconds(self.period()) * layout.fragments as f32,
            sealed_sweeps: u64::from(layout.age(Round(0), next + u64::from(layout.fragments - 1)))
                - 1,
            fragments: layout.fragments,
            norm_bound: self.genesis.settings.norm_bound,
        };
        Some(if self.is_in_lockstep() { view.without_lag() } else { view })
    }

    pub(super) fn advance_offers(&mut self) {
        if self.could_train_at.is_none()
            && self.fence.has_caught_up(&self.chain)
            && self.replica.is_whole(&self.chain)
        {
            self.could_train_at = Some(self.now);
        }
        if self.is_in_lockstep() {
            return self.offer_step();
        }
        let Some(schedule) = self.schedule() else { return };
        // With several fragments, an update that is a moment late waits a whole sweep.
        let spare = if self.chain.layout().fragments > 1 { schedule.period / 4 } else { 0 };
        let lead = self.cadence.lead() + spare;
        if let Some((round, at)) =
            self.cadence.flush.ring(self.now, schedule, lead, &mut self.effects)
        {
            let flush = self.flush(round, at);
            self.effects.extend(flush.map(Output::Flush));
        }
        if self.outbox.len() == 0 && self.children.iter().next().is_none() {
            // With nothing to send, the close is not worth waking for.
            self.cadence.close.rang_at = self.now - schedule.shortest() / 2;
        } else if let Some((round, _)) =
            self.cadence.close.ring(self.now, schedule, 0, &mut self.effects)
        {
            self.cadence.closed_at = self.now;
            self.offer(round);
        } else if self.genesis.settings.relaying == Relaying::Prompt {
            self.offer(schedule.first_open(self.now));
        }
    }

    pub(super) fn pace(&self) -> Pace {
        Pace {
            sweep: self.period() * Micros::from(self.chain.layout().fragments),
            step: micros(self.sample.step_s.clamp(0.0, 86_400.0)),
        }
    }

    fn flush(&self, round: Round, at: Micros) -> Option<Flush> {
        if !self.fence.is_passed(&self.chain)
            || !self.outbox.has_room(self.chain.layout())
            || self.is_over()
        {
            return None;
        }
        let round_params = self.chain.round_params(round).or(self.chain.latest_round_params())?;
        let (layout, weigher) = (self.chain.layout(), &self.cadence.weigher);
        let fragment = weigher.next_in_turn(layout.fragment_of(round), self.chain.round());
        let len = layout.len(fragment);
        let weight = weigher.weight(fragment, at, self.pace());
        let backlog = weigher.backlog(fragment, self.chain.round());

        // The other half of the cap is for a backlog, and for round parameters that tighten before the offer.
        // With the bound lifted the cap is only against overflow, and falls as fast as the quantisation step does.
        let share = if round_params.cap.is_finite() { 0.5 } else { 1.0 / 64.0 };
        // The cap holds for what is offered, so an update that is sure to be down-weighted has more room.
        let discount = round_params.weight(round_params.verdict(backlog as u32));
        let cap_steps =
            (share * round_params.cap_steps(self.chain.roster().size()) / discount).min(MAX_STEPS);
        let room = (cap_steps / round_params.clip_steps(len)) as f32;
        if weigher.may_wait(weight, backlog, room, self.outbox.len(), self.pace()) {
            return None;
        }
        let mut scale = round_params.scale;
        if self.genesis.settings.norm_bound.is_infinite() {
            scale.clip = f32::INFINITY;
        }
        let clip_steps = RoundParams { scale, ..round_params }.clip_steps(len);
        let cap = cap_steps.min(clip_steps * f64::from(weight.max(1.0))) as f32 * scale.quant_step;
        Some(Flush { fragment, weight, backlog: backlog as u32, scale, cap })
    }

    pub(super) fn offer(&mut self, round: Round) {
        let has_taker = match self.uplink.parent().map(|parent| parent.station) {
            Some(parent) => self.chain.may_take(parent, self.me),
            None => self.sealer().is_some_and(|sealer| round > sealer.tip().round()),
        };
        let offered = self.relay.get(round).is_some_and(|open| open.holds_origin(self.me));
        if has_taker
            && !offered
            && self.fence.is_passed(&self.chain)
            && let Some(sum) = self.offer_within_budget(round)
        {
            self.relay.add(round, Source::Own, sum, &self.chain.metadata().ledger);
        }
    }

    /// Learns the fate of our offers from the seal that has just been applied.
    pub(super) fn settle_offers(&mut self, manifest: &[Entry]) {
        let on_schedule = self.fence.has_caught_up(&self.chain) && !self.is_in_lockstep();
        if let Some(schedule) = self.schedule().filter(|_| on_schedule) {
            // The rounds since this one were not all as long as the present ones may be. Taking them to
            // be would lengthen the commit latency, and that would lengthen the rounds again.
            let made = self.chain.head().map_or(0, |seal| Micros::from(seal.period_us));
            let trailing = schedule.first_open(self.now).since(self.chain.round() + 1);
            let closed_at = schedule.close(self.chain.round());
            let supposed = schedule.close(self.chain.round() + trailing) - closed_at;
            let span = self.now - closed_at - (supposed - made * trailing as Micros).max(0);
            self.cadence.latency_gauge.note(self.now, span, trailing);
        }
        let outcome = self.outbox.settle(&self.chain, manifest, &mut self.effects);
        self.judge_parent(&outcome);
    }

    /// Turns from a parent under which our offers keep missing their rounds.
    fn judge_parent(&mut self, outcome: &Outcome) {
        let parent = self.uplink.parent().map(|parent| parent.station);
        if let Some(suspect) = self.cadence.suspect.take_if(|_| outcome.sealed)
            && Some(suspect) != parent
        {
            self.uplink.backoffs.prolong(self.now, suspect);
        }
        // In quarantine, no other parent would do better.
        if outcome.sealed || self.chain.is_quarantined(self.me) {
            self.cadence.misses = None;
        } else if outcome.missed {
            // An ancestor that moves shortens our path, and its cure takes a loop to reach us.
            let (count, since, hops) = self.cadence.misses.unwrap_or((0, self.now, 0));
            let hops = hops.max(self.path().0.len());
            self.cadence.misses = Some((count + 1, since, hops));
            let patience =
                MISSING_PER_HOP * hops as Micros + micros(2.0 * self.cadence.commit_latency_s());
            if let Some(parent) = parent.filter(|_| count >= MISSES && self.now - since > patience)
            {
                self.uplink.backoffs.add(self.now, parent, Some(MoveReason::LostOffers));
                self.cadence.suspect = Some(parent);
            }
        }
    }
}
