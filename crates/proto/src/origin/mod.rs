//! The origin: it turns the trainer's work into logged updates, and offers each until it has its verdict.
//!
//! It is told when to flush and when to offer. What is safe to flush and to offer, it decides itself.

mod fence;
mod grain;
mod latency;
mod latency_gauge;
pub(crate) mod outbox;
pub(crate) mod view;
pub(crate) mod weighing;

use bytes::Bytes;
use rand::Rng;
use relaywood_optim::Sample;

use self::fence::Fence;
use self::grain::Grain;
use self::latency::Latency;
use self::outbox::{Outbox, Outcome};
use self::weighing::{Pace, Weigher};
use crate::guard::Guard;
use crate::io::context::{Context, Place};
use crate::relay::sums::{Sum, Sums};
use crate::sealing::widths::Rounding;
use crate::state::follower::Follower;
use crate::state::ledger::Released;
use crate::timers::FIRST_STEP_WAIT;
use crate::wire::ids::{micros, seconds};
use crate::{
    Chain, Entry, Flush, FragmentId, Heartbeat, Incarnation, Micros, Round, RoundParams, Ticket,
    Vector, View,
};

/// The greatest norm of any update, in quantisation steps, so that no value overflows.
const MAX_STEPS: f64 = (i32::MAX / 2) as f64;

pub(crate) struct Origin {
    outbox: Outbox,
    fence: Fence,
    weigher: Weigher,
    grain: Grain,
    latency: Latency,
    /// The trainer's latest step time, norm and loss.
    sample: Sample,
    /// When the trainer could first have begun a step.
    could_train_at: Option<Micros>,
}

impl Origin {
    /// Starts a new incarnation, with the updates in the log's `records`.
    pub fn open(cx: &mut Context, chain: &Chain, records: &[Bytes]) -> Origin {
        let incarnation = Incarnation(cx.rng.random());
        let (mut outbox, first_start) = Outbox::open(cx.me, incarnation, records, &mut cx.effects);
        outbox.saved_ballot = Some(chain.ballot());
        outbox.settle(chain, &[], &mut cx.effects);
        Origin {
            outbox,
            fence: Fence::new(cx.now, first_start),
            weigher: Weigher::new(chain.layout()),
            grain: Grain::new(cx.settings().refinement),
            latency: Latency::new(chain.layout()),
            sample: Sample::default(),
            could_train_at: None,
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.outbox.incarnation()
    }

    /// Whether this station has never run before.
    pub fn has_caught_up(&self, chain: &Chain) -> bool {
        self.fence.has_caught_up(chain)
    }

    pub fn is_first_start(&self) -> bool {
        self.fence.is_first_start()
    }

    /// How many updates have had no verdict yet.
    pub fn waiting(&self) -> usize {
        self.outbox.len()
    }

    /// How many have had verdicts that are not final, because their seals are not stable yet.
    pub fn unstable(&self) -> usize {
        self.outbox.unstable()
    }

    /// Whether every update has had its final verdict.
    pub fn is_drained(&self) -> bool {
        self.outbox.is_drained()
    }

    /// The last update that has been let go, because its seal was stable.
    pub fn released(&self) -> &Released {
        self.outbox.released()
    }

    /// Whether an update to this fragment has been flushed, and not accepted yet.
    pub fn is_logging(&self, fragment: FragmentId) -> bool {
        self.outbox.is_logging(fragment)
    }

    /// Whether every offer that a restart has made this station forget has been decided.
    pub fn has_passed_fence(&self, chain: &Chain) -> bool {
        self.fence.is_passed(chain)
    }

    /// The leader's horizon, and a time at or after which it was so.
    pub fn leaders_horizon(&self) -> Option<(Round, Micros)> {
        self.fence.word()
    }

    pub fn sample(&self) -> Sample {
        self.sample
    }

    /// How long before a round closes its update is flushed, so that it is just durable by then.
    pub fn lead(&self) -> Micros {
        self.latency.lead()
    }

    /// How long an update takes to reach the disk, or the one that is on its way has taken so far.
    pub fn logging_time(&self, now: Micros) -> Micros {
        self.latency.logging_time(now)
    }

    /// From a flush to its seal's arrival, or zero if that is not known yet.
    pub fn commit_latency_s(&self) -> f32 {
        self.latency.commit_latency_s()
    }

    /// From a round's close to its seal's arrival. A slow disk lengthens the commit latency, but not this.
    pub fn wait(&self, has_slow_link: bool) -> Micros {
        self.latency.wait(has_slow_link)
    }

    /// Whether the trainer would have stepped by now, if there were one.
    pub fn has_had_time_to_step(&self, cx: &Context) -> bool {
        self.could_train_at.is_some_and(|at| cx.now - at > FIRST_STEP_WAIT)
    }

    /// Notes when the trainer can first be given the whole model.
    pub fn note_readiness(&mut self, cx: &Context, follower: &Follower) {
        if self.could_train_at.is_none()
            && self.fence.has_caught_up(follower.chain())
            && follower.is_whole()
        {
            self.could_train_at = Some(cx.now);
        }
    }

    /// What the trainer needs for its next step on a fragment, given the `sums` of the open rounds.
    pub fn view(
        &self,
        cx: &Context,
        follower: &Follower,
        sums: &Sums,
        place: Place,
        now: Micros,
        id: FragmentId,
    ) -> Option<View> {
        let chain = follower.chain();
        let (layout, stations) = (chain.layout(), chain.roster().size());
        // Once training has begun, a fragment that trails the seals is still newer than what the trainer has.
        let trailing = follower.trailing(id).filter(|_| self.could_train_at.is_some());
        let fragment =
            follower.fragment(id).or(trailing).filter(|_| self.fence.has_caught_up(chain))?;
        let next = layout.next_round(id, trailing.map_or(chain.round(), |fragment| fragment.round));
        let ours = sums.iter().filter(|(round, _)| layout.fragment_of(*round) == id);
        let heard = ours.filter_map(|(round, open)| {
            let unit = chain.round_params(round)?.scale.quant_step / stations as f32;
            Some((open.total()?.clone(), unit))
        });
        // However long we have been cut off, the model has only been seen to move as far as the horizon.
        let reachable =
            place.schedule.map_or(next, |schedule| schedule.first_open(now + self.lead()));
        let reachable = reachable.min(chain.horizon()).max(next);
        let landing = layout.next_round(id, Round(reachable.0 - 1));
        Some(View {
            base: chain.round().min(Round(next.0 - 1)),
            params: fragment.params.clone(),
            heard: heard.collect(),
            lead_sweeps: (layout.age(next, landing) + 1) as f32,
            sweep_s: seconds(place.period()) * layout.fragments as f32,
            sealed_sweeps: u64::from(layout.age(Round(0), next + u64::from(layout.fragments - 1)))
                - 1,
            fragments: layout.fragments,
            norm_bound: cx.settings().norm_bound,
        })
    }

    pub fn handle_sample(&mut self, cx: &Context, place: Place, sample: Sample) {
        self.sample = sample;
        self.weigher.note_step(cx.now, self.pace(cx, place));
    }

    /// The times that a sweep and a step take.
    pub fn pace(&self, cx: &Context, place: Place) -> Pace {
        Pace {
            sweep: place.period() * Micros::from(cx.settings().layout.fragments),
            step: micros(self.sample.step_s.clamp(0.0, 86_400.0)),
        }
    }

    /// What to ask of the trainer for `round`, when a flush is due `at`. Its work may also be left to wait.
    pub fn flush(
        &self,
        cx: &Context,
        follower: &Follower,
        place: Place,
        round: Round,
        at: Micros,
    ) -> Option<Flush> {
        let (chain, pace) = (follower.chain(), self.pace(cx, place));
        let layout = chain.layout();
        if !self.fence.is_passed(chain)
            || !self.outbox.has_room(layout)
            || chain.is_over(cx.settings())
            // Such updates would be stale when the term ended, and would hold up the run's close.
            || chain.metadata().quarantines.holds_long(cx.me)
        {
            return None;
        }
        let round_params = chain.round_params(round).or(chain.latest_round_params())?;
        let fragment = self.weigher.next_in_turn(layout.fragment_of(round), chain.round());
        let len = layout.len(fragment);
        let weight = self.weigher.weight(fragment, at, pace);
        let backlog = self.weigher.backlog(fragment, chain.round());

        // The other half of the cap is for a backlog, and for round parameters that tighten before the offer.
        // With the bound lifted the cap is only against overflow, and falls as fast as the quantisation step does.
        let share = if round_params.cap.is_finite() { 0.5 } else { 1.0 / 64.0 };
        // The cap holds for what is offered, so an update that is sure to be down-weighted has more room.
        let discount = round_params.weight(round_params.verdict(backlog as u32));
        let cap_steps =
            (share * round_params.cap_steps(chain.roster().size()) / discount).min(MAX_STEPS);
        let room = (cap_steps / round_params.clip_steps(len)) as f32;
        if self.weigher.may_wait(weight, backlog, room, self.outbox.len(), pace) {
            return None;
        }
        let mut scale = round_params.scale;
        if cx.settings().norm_bound.is_infinite() {
            scale.clip = f32::INFINITY;
        }
        scale.quant_step *= self.grain.multiple();
        let cap_steps = cap_steps / f64::from(self.grain.multiple());
        let clip_steps = RoundParams { scale, ..round_params }.clip_steps(len);
        let cap = cap_steps.min(clip_steps * f64::from(weight.max(1.0))) as f32 * scale.quant_step;
        Some(Flush { fragment, weight, backlog: backlog as u32, scale, cap })
    }

    /// What to ask of the trainer for `round`, when each sweep is exactly one step.
    pub fn flush_one_step(&self, chain: &Chain, round: Round) -> Option<Flush> {
        let round_params =
            chain.round_params(round).filter(|_| self.outbox.has_room(chain.layout()))?;
        let (fragment, scale) = (chain.layout().fragment_of(round), round_params.scale);
        let cap = round_params.cap_steps(chain.roster().size()) as f32 / 2.0;
        Some(Flush { fragment, weight: 1.0, backlog: 0, scale, cap: cap * scale.quant_step })
    }

    /// Logs the trainer's answer to a flush that was due at `due_at`.
    pub fn handle_update(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        flush: Flush,
        due_at: Micros,
        base: Round,
        values: Vec<i32>,
    ) {
        assert_eq!(
            values.len(),
            chain.layout().len(flush.fragment),
            "an update of the wrong length"
        );
        // The station may have said since the flush that it has drained, and the run may close on that.
        if chain.is_over(cx.settings()) {
            return;
        }
        let len = values.len() as f32;
        let ticket = self.outbox.log(&flush, base, Vector(values), &mut cx.effects);
        if cx.settings().refinement > 1 {
            let roster = chain.roster();
            let room = Rounding::new(cx.settings(), roster).room(roster.link_mbit(cx.me));
            self.grain.note(self.outbox.newest_bits() as f32 / (room * len));
        }
        self.weigher.note_update((flush.fragment, flush.weight), due_at, chain.round());
        self.latency.note_write(ticket, due_at);
    }

    pub fn handle_synced(&mut self, cx: &mut Context, ticket: Ticket) {
        self.outbox.handle_synced(ticket, &mut cx.effects);
        self.latency.handle_synced(cx.now, ticket);
    }

    /// Offers what is ready to `round`, if the parent or our own sealer would take it.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        guard: &mut Guard,
        place: Place,
        round: Round,
    ) -> Option<Sum> {
        let has_taker = match place.parent() {
            Some(parent) => chain.may_take(parent, cx.me),
            None => place.proposed.is_some_and(|proposed| round > proposed),
        };
        if !has_taker || !self.fence.is_passed(chain) {
            return None;
        }
        guard.within_own_budget(cx, chain, round, |budget_steps, effects| {
            self.outbox.offer(round, chain, budget_steps, effects)
        })
    }

    pub fn hear_horizon(&mut self, horizon: Round, as_of: Micros) {
        self.fence.hear(horizon, as_of);
    }

    pub fn handle_parents_heartbeat(&mut self, heartbeat: &Heartbeat) {
        if let (Some(asked_at), Some((horizon, age))) = (heartbeat.echo, heartbeat.horizon) {
            self.fence.hear(horizon, asked_at - age);
        }
    }

    /// Learns the fate of our offers from the seal that has just been applied.
    pub fn on_seal(
        &mut self,
        cx: &mut Context,
        chain: &Chain,
        place: Place,
        manifest: &[Entry],
    ) -> Outcome {
        let on_schedule = place.is_timed && self.fence.has_caught_up(chain);
        if let Some(schedule) = place.schedule.filter(|_| on_schedule) {
            self.latency.note_seal(cx.now, chain, schedule);
        }
        self.outbox.settle(chain, manifest, &mut cx.effects)
    }

    pub fn on_jump(&mut self, cx: &mut Context, chain: &Chain) {
        self.outbox.settle_after_jump(chain, false, &mut cx.effects);
    }

    pub fn on_new_history(&mut self, cx: &mut Context, chain: &Chain) {
        self.outbox.settle_after_jump(chain, true, &mut cx.effects);
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        self.outbox.flip_bit(bit)
    }

    pub fn assert_invariants(&self, chain: &Chain) {
        self.outbox.assert_invariants(chain, self.fence.is_passed(chain));
    }
}
