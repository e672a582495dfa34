//! The leader's part: closing each round on time, and choosing the run's settings as it goes.
//!
//! Several proposals are in flight at once, so the sealer keeps its own chain and fragments as they
//! will be once those commit. If they never do, it is thrown away with the leadership.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::{COARSE_QUANT_STEP, Conditions, Move, Powers, Recipe, Survey, spread, tune};

use crate::config::{
    COARSE_BITS, KEPT_STEP_SHARE, MAX_ARREARS, MAX_OPENED, MAX_WINDOW, NOMINAL_BITS,
    ROUNDS_PER_COMMIT_LATENCY, TRIAL_ROUNDS,
};
use crate::relay::sums::{Open, Sum};
use crate::sealing::keeper::Keeper;
use crate::sealing::optimiser::{Led, Optimiser};
use crate::sealing::participation::Participation;
use crate::sealing::period::{self, Lasting, Needs};
use crate::sealing::table::Summary;
use crate::sealing::way_back::WayBack;
use crate::sealing::widths::Widths;
use crate::state::bound::bounded;
use crate::state::replay::{Proposal, audit};
use crate::state::replica::{Fragment, Replica};
use crate::timers::{FIRST_PERIOD, NEW_LEADER_WAIT};
use crate::wire::ids::{micros, seconds};
use crate::{
    Amendment, Chain, Corruption, Digest, Entry, FragmentId, Keys, MS, Micros, PackedManifest,
    Rejection, Report, Round, RoundParams, SECOND, Schedule, Seal, Settings, Signature, StationId,
    Vector, Verdict,
};

/// What the sealer reads from the rest of the node.
pub(crate) struct Desk<'a> {
    pub me: StationId,
    pub settings: &'a Settings,
    pub keys: &'a dyn Keys,
    pub replica: &'a Replica,
    pub keeper: &'a Keeper,
    pub report: &'a Report,
    pub summary: &'a Summary,
    pub planned_need: Micros,
    pub measured_need: Micros,
    pub worked: Micros,
    pub term: u64,
    pub stable: Round,
}

/// Where a proposal in flight leads.
struct Outcome {
    fragment: Fragment,
    outward: Arc<Vector>,
    /// The optimiser's state, if it is kept apart.
    optimiser: Option<Fragment>,
}

pub(crate) struct Sealer {
    tip: Chain,
    /// The first round that this leader has sealed, or will.
    pub first_round: Round,
    ahead: BTreeMap<Round, Outcome>,
    schedule: Schedule,
    /// No round is proposed before this, even if it is due.
    not_before: Micros,
    target_period: Micros,
    measured_need: Lasting,
    /// A running mean of the bytes that a round puts on an edge.
    round_bytes: f32,
    /// The same, for the exact sum. On the coarse stream that goes inward, and to the council.
    sum_bytes: f32,
    /// How many rounds have gone into those means. They start as guesses.
    measured: u32,
    /// The moment at which the training clock read zero.
    clock_zero: Micros,
    /// When a round last had a vector in it.
    fed_at: Micros,
    /// When the run was last training, or a round last named a trusted station's update.
    busy_at: Micros,
    /// The last round that had a higher cap, or may have had under another leader.
    cap_fell_at: Round,
    participation: Participation,
    powers: Powers,
    way_back: WayBack,
}

impl Sealer {
    /// Takes over from whoever made `chain`'s newest seal, which was applied here at `applied_at`.
    /// Everyone has kept to the `old` schedule meanwhile, so the rounds that it has closed come at once.
    pub fn new(now: Micros, chain: &Chain, applied_at: Micros, old: Option<Schedule>) -> Sealer {
        let head = chain.head();
        let period = head.map_or(FIRST_PERIOD, |seal| Micros::from(seal.period_us));
        let round = chain.round() + 1;
        let bytes = |bits: f32| chain.layout().len(FragmentId(0)) as f32 * bits / 8.0;
        let is_coarse = head.is_some_and(|seal| seal.coarse.is_some());
        let at =
            old.map_or(now, |old| old.close(round)).clamp(now - MAX_ARREARS * period, now + period);
        let mut way_back = WayBack::default();
        way_back.follow(chain);
        Sealer {
            way_back,
            tip: chain.clone(),
            first_round: round,
            ahead: BTreeMap::new(),
            schedule: Schedule { round, at, period, quickening: None, slack: 0 },
            not_before: now + NEW_LEADER_WAIT,
            target_period: period,
            measured_need: Lasting::default(),
            round_bytes: bytes(if is_coarse { COARSE_BITS } else { NOMINAL_BITS }),
            sum_bytes: bytes(NOMINAL_BITS),
            measured: 0,
            clock_zero: applied_at - head.map_or(0, |seal| seal.elapsed_ms as Micros * MS),
            fed_at: now,
            busy_at: now,
            cap_fell_at: chain.horizon(),
            participation: Participation::default(),
            powers: Powers::default(),
        }
    }

    /// The chain as it will be when everything proposed has committed.
    pub fn tip(&self) -> &Chain {
        &self.tip
    }

    /// Its `round` is the next to be proposed, and `at` is when.
    pub fn schedule(&self) -> Schedule {
        self.schedule
    }

    /// When to try the next round.
    pub fn due_at(&self) -> Micros {
        self.schedule.at.max(self.not_before)
    }

    /// Schedules the next round as if the last had been sealed just now.
    pub fn forgive_arrears(&mut self, now: Micros) {
        self.schedule.at = now + self.schedule.period;
    }

    /// Puts off the next round. So many rounds of `arrears` are then made up for.
    pub fn postpone(&mut self, until: Micros, arrears: Micros) {
        self.not_before = until;
        self.schedule.at = self.schedule.at.max(until - arrears * self.schedule.period);
    }

    /// Whether the training time that was planned has passed.
    pub fn is_overtime(&self, now: Micros, settings: &Settings) -> bool {
        self.tip.is_overtime(seconds(now - self.clock_zero), settings)
    }

    /// For how long training has been over, and no trusted station has had an update sealed. The others
    /// do not count, as one could go on offering for ever.
    pub fn idle_for(&self, now: Micros) -> Micros {
        now - self.busy_at
    }

    /// Forgets fragments that the replica has caught up with.
    pub fn note_committed(&mut self, round: Round) {
        self.ahead.retain(|ahead, _| *ahead > round);
    }

    /// The state after one of our own seals, and its outward vector, so that neither is worked out twice.
    pub fn outcome(&self, seal: &Seal) -> Option<(Fragment, Arc<Vector>)> {
        let ahead = self.ahead.get(&seal.round).filter(|one| one.fragment.digest == seal.state)?;
        Some((ahead.fragment.clone(), ahead.outward.clone()))
    }

    /// The same, for the optimiser's state on the coarse stream.
    pub fn optimiser_after(&self, round: Round) -> Option<&Fragment> {
        self.ahead.get(&round)?.optimiser.as_ref()
    }

    /// Takes a fragment of the operator's checkpoint, if one is given, and says which is wanted next.
    pub fn take_checkpoint(
        &mut self,
        part: Option<(FragmentId, Vec<f32>)>,
    ) -> Result<Option<FragmentId>, Rejection> {
        part.map_or(Ok(()), |(id, weights)| self.way_back.take(&self.tip, id, weights))?;
        Ok(self.way_back.wanted(&self.tip))
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        self.tip.flip_bit(bit)
    }

    /// Seals what is held for the next round, and gives the seal and the encoded [`Proposal`]. It waits
    /// for no branch. There is none if this station lacks the round's fragment.
    pub fn propose(
        &mut self,
        now: Micros,
        desk: &Desk,
        held: Option<&Open>,
        mut amendments: Vec<Amendment>,
    ) -> Result<Option<(Arc<Seal>, Bytes)>, Corruption> {
        let round = self.tip.round() + 1;
        let held = held.filter(|_| !self.tip.metadata().admin.closed);
        let id = self.tip.layout().fragment_of(round);
        let ahead = self.ahead.get(&self.tip.metadata().marks[id.index()].round);
        let before = ahead.map(|ahead| &ahead.fragment).or(desk.replica.current(&self.tip, id));
        let Some(before) = before.cloned() else { return Ok(None) };
        let kept = ahead.map_or(desk.keeper.get(&self.tip, id), |ahead| ahead.optimiser.as_ref());
        let optimiser = desk.settings.is_coarse().then(|| Optimiser::new(kept, &before.params));
        if self.tip.latest_round_params().is_none() {
            self.clock_zero = now;
        }

        // Exactly-once rests on this line, and on no origin's honesty or memory.
        let ledger = &self.tip.metadata().ledger;
        let unsealed = |sum: &&Sum| !sum.manifest.iter().any(|entry| ledger.contains(entry.id));
        let merged = held.and_then(|open| open.merge(open.branch().filter(unsealed)));
        let empty = |manifest| {
            let vector = Arc::new(Vector::zeros(self.tip.layout().len(id)));
            Sum { manifest, vector, checksum: 0, packed: None }
        };
        let mut sum = merged.unwrap_or_else(|| empty([].into()));
        let way_back = self.way_back.next(&self.tip, &before.params, desk.settings.norm_bound)?;
        if way_back.is_some() {
            let refused = |entry: &Entry| Entry { verdict: Verdict::ROLLED_BACK, ..*entry };
            sum = empty(sum.manifest.iter().map(refused).collect());
        }
        let Sum { manifest, vector, checksum, .. } = sum;
        let fed = manifest.iter().any(|entry| !matches!(entry.verdict, Verdict::Refused { .. }));
        let is_trusted = |entry: &Entry| self.tip.roster().is_trusted(entry.id.origin);
        if !self.is_overtime(now, desk.settings) || manifest.iter().any(is_trusted) {
            self.busy_at = now;
        }
        if fed {
            self.fed_at = now;
        }

        let conditions = self.conditions(now, desk, id);
        let new_round_params = self.new_round_params(desk.settings, &conditions);
        amendments.extend(new_round_params.map(Amendment::RoundParams));
        if new_round_params
            .zip(self.tip.latest_round_params())
            .is_some_and(|(new, old)| new.cap < old.cap)
        {
            self.cap_fell_at = self.tip.horizon();
        }
        let has_round_params = new_round_params.or(self.tip.latest_round_params()).is_some();
        let window = match desk.settings.lockstep {
            _ if !has_round_params => 0,
            Some(_) if !self.is_overtime(now, desk.settings) => u64::from(conditions.fragments),
            _ => self.window(desk.report),
        };
        let mut seal = Seal {
            round,
            previous: self.tip.head_digest(),
            manifest: PackedManifest::pack(&manifest, |origin| ledger.latest(origin)),
            stations: conditions.stations,
            round_params: self.tip.round_params(round),
            step: None,
            sum: vector.digest(),
            checksum,
            coarse: None,
            state: Digest::default(),
            metadata: Digest::default(),
            horizon: (round + window).clamp(self.tip.horizon(), self.tip.horizon() + MAX_OPENED),
            stable: desk.stable.max(self.tip.stable()),
            term: desk.term,
            elapsed_ms: ((now - self.clock_zero) / MS) as u64,
            period_us: self.schedule.period as u32,
            amendments,
            signer: desk.me,
            signature: Signature::default(),
        };
        if let Some((Move { stride, values, .. }, is_last)) = way_back {
            // It comes first, since a command in the same seal may call this rollback off.
            seal.amendments.insert(0, Amendment::RollBack { stride, is_last });
            self.powers = Powers::default();
            let (led, vector) = match Vector(values) {
                change if optimiser.is_some() => {
                    (Some(Led::without_optimiser(&seal, change)), vector)
                }
                values => (None, Arc::new(values)),
            };
            (seal.sum, seal.checksum) = (vector.digest(), vector.checksum());
            return self.complete(now, desk, seal, (&before, led), (&manifest, vector)).map(Some);
        }
        if fed
            || seal.round_params.is_some()
                && self.is_coasting(now, desk.settings, conditions.survey)
        {
            let progress = self.tip.metadata().marks[id.index()].progress;
            let expected = conditions.survey.updates_per_sweep(conditions.sweep_s);
            let updates = self.participation.count(&manifest, self.tip.roster(), expected);
            let is_fresh = optimiser.as_ref().is_some_and(Optimiser::is_fresh);
            let progress = if is_fresh { progress.restarted() } else { progress };
            let mut step = tune::step(&conditions, progress, updates);
            if let Some(factor) = self.tip.metadata().admin.rate_factor {
                (step.length, step.rate) = (factor * step.length, step.rate.times(factor));
            }
            let (mut state, mut bound) = (&before.params, desk.settings.norm_bound);
            if let Some(optimiser) = &optimiser {
                // Stations see only the iterate, so no average of it is kept.
                (state, bound, step.average_share) =
                    (&optimiser.params, KEPT_STEP_SHARE * bound, 1.0);
            }
            step.power = self.powers.note(id.index(), state);
            seal.step = Some(bounded(step, state, bound));
        }
        // The model is final once the run is closed, whatever remainder is left.
        let bound = if self.tip.metadata().admin.closed { 0.0 } else { desk.settings.norm_bound };
        let mark = &self.tip.metadata().marks[id.index()];
        let led = optimiser
            .map(|one| one.lead((&before.params, mark), (&seal, &vector), bound))
            .transpose()?;
        self.complete(now, desk, seal, (&before, led), (&manifest, vector)).map(Some)
    }

    /// Works out where a seal leads, signs it and checks it.
    fn complete(
        &mut self,
        now: Micros,
        desk: &Desk,
        mut seal: Seal,
        (before, led): (&Fragment, Option<Led>),
        (manifest, sum): (&[Entry], Arc<Vector>),
    ) -> Result<(Arc<Seal>, Bytes), Corruption> {
        let outward = led.as_ref().map_or(&sum, |led| &led.change).clone();
        seal.coarse = led.as_ref().map(|led| led.coarse);
        let step = || desk.replica.stepped(before, &seal, &outward);
        let pack = || (outward.pack(), seal.coarse.map(|_| sum.pack()));
        let (after, (packed, for_keepers)) = spread::both(sum.0.len(), step, pack);
        seal.state = after.digest;
        seal.metadata = Digest::of(&self.tip.metadata_after(&seal, manifest));
        seal.signature = desk.keys.sign(&seal.digest());
        let proposal = Proposal { seal: Arc::new(seal), outward: packed, for_keepers };
        let bytes = proposal.encode();
        let check_change =
            |seal: &_, sum: &_| led.as_ref().map_or(Ok(()), |led| led.audit(seal, sum));
        self.tip = audit(&bytes, (&self.tip, before), desk.replica, desk.keys, check_change)?;
        self.way_back.follow(&self.tip);
        let optimiser = led.and_then(|led| led.after);
        self.ahead.insert(after.round, Outcome { fragment: after, outward, optimiser });
        self.reschedule(now, desk, &proposal);
        if desk.settings.is_coarse() && desk.settings.layout.is_large() {
            // Overdue rounds would be sealed in one go, while their sums and everyone's pings lay unread.
            self.not_before = self.not_before.max(now + 1);
        }
        Ok((proposal.seal, bytes))
    }

    /// Momentum runs on through empty rounds, but not once the stations have stopped.
    pub fn is_coasting(&self, now: Micros, settings: &Settings, survey: &Survey) -> bool {
        let usual_gap = micros(survey.step_s(0.5).min(3600.0)) + self.sweep();
        !self.is_overtime(now, settings) && now - self.fed_at < 2 * SECOND + 2 * usual_gap
    }

    /// The sizes of the last few rounds' vectors.
    pub fn widths(&self, settings: &Settings) -> Widths {
        Widths::new(settings, self.tip.roster(), 8.0 * self.sum_bytes, 8.0 * self.round_bytes)
    }

    /// The time that a sweep takes at present.
    pub fn sweep(&self) -> Micros {
        self.schedule.period * Micros::from(self.tip.layout().fragments)
    }

    fn conditions<'a>(&self, now: Micros, desk: &Desk<'a>, id: FragmentId) -> Conditions<'a> {
        let planned_s = self.tip.planned_s(desk.settings).max(1e-3);
        let coarsest = desk.settings.is_coarse().then_some(COARSE_QUANT_STEP);
        let coarsest = desk.settings.quant_step.or(coarsest);
        let timed = Conditions {
            survey: &desk.summary.survey,
            stations: self.tip.roster().size(),
            fragments: self.tip.layout().fragments,
            fragment_len: self.tip.layout().len(id) as u32,
            sweep_s: seconds(self.sweep()),
            done: seconds(now - self.clock_zero) / planned_s,
            planned_s,
            from_scratch: desk.settings.from_scratch,
            rate: desk.settings.optimizer.rate,
            schedule: desk.settings.optimizer.schedule.as_ref(),
            recipe: if desk.settings.is_coarse() { Recipe::COARSE } else { Recipe::DEFAULT },
            quant_step: coarsest.map(|step| step / desk.settings.refinement as f32),
            synchronous: false,
        };
        // A synchronous run's first sweep is not a step.
        let taken = (self.tip.round().0 / u64::from(timed.fragments)).saturating_sub(1);
        desk.settings.lockstep.map_or(timed, |plan| plan.conditions(timed, taken))
    }

    /// Enough open rounds for the most distant station to reach one.
    fn window(&self, report: &Report) -> u64 {
        let reach = self.schedule.at + report.longest_wait * 5 / 4;
        // Restarts and tied leaves wait out the window, so one of long rounds is kept to a usual commit latency.
        let most =
            (30 * SECOND / self.schedule.period).max(ROUNDS_PER_COMMIT_LATENCY * 3 / 2) as u64;
        (self.schedule.first_open(reach).since(self.schedule.round) + 3).min(most).min(MAX_WINDOW)
    }

    /// Round parameters to announce, if they have changed enough and the last change has come into force.
    fn new_round_params(&self, settings: &Settings, now: &Conditions) -> Option<RoundParams> {
        if self.tip.metadata().round_params.len() > 1 {
            return None;
        }
        let current = self.tip.latest_round_params();
        let mut scale = tune::scale(now, current.map(|round_params| round_params.scale))?;
        if settings.refinement > 1 {
            // Origins round to small multiples of it, which must be floats too.
            scale.quant_step = f32::from_bits(scale.quant_step.to_bits() & !0 << 3);
        }
        let (bound, refuse_after) = tune::staleness_limits(now);
        let staleness_bound = settings
            .staleness_bound
            .unwrap_or(bound.min(settings.refuse_after.unwrap_or(u32::MAX)));
        let refuse_after = settings.refuse_after.unwrap_or(refuse_after.max(staleness_bound));

        // An update is clipped to half the cap. The slowest station's must fit.
        let slowest_weight = 2.0 + 2.0 * now.survey.step_s(0.98) / now.sweep_s;
        let wanted = 2.0 * scale.clip * slowest_weight;
        let cap_age = self.tip.layout().age(self.cap_fell_at, self.tip.round());
        let cap = match current.map(|round_params| round_params.cap) {
            _ if settings.norm_bound.is_infinite() => f32::INFINITY,
            Some(cap) if (0.6..1.2).contains(&(wanted / cap)) => cap,
            // An update that is logged already must fit for as long as it has its full weight.
            Some(cap) if wanted < cap && cap_age <= staleness_bound => cap,
            Some(cap) => wanted.max(0.75 * cap),
            None => wanted,
        };
        // Rounding to the quantisation step must not by itself carry an offer over the cap.
        let coarsest = scale.quant_step * settings.refinement as f32;
        let cap = cap.max(4.0 * coarsest * (now.fragment_len as f32).sqrt());
        Some(RoundParams { scale, cap, staleness_bound, refuse_after })
            .filter(|round_params| Some(*round_params) != current)
    }

    /// Sets the time of the next round.
    fn reschedule(&mut self, now: Micros, desk: &Desk, proposal: &Proposal) {
        let sum = proposal.for_keepers.as_ref().unwrap_or(&proposal.outward);
        self.measured = (self.measured + u32::from(!sum.0.is_empty())).min(TRIAL_ROUNDS);
        for (mean, vector) in
            [(&mut self.round_bytes, &proposal.outward), (&mut self.sum_bytes, sum)]
        {
            if !vector.0.is_empty() {
                let bytes = vector.0.len() + proposal.seal.manifest.0.len() + 400;
                *mean += (bytes as f32 - *mean) / (2 + self.measured.min(14)) as f32;
            }
        }
        let needs = Needs {
            survey: &desk.summary.survey,
            reach: desk.summary.reach,
            planned: desk.planned_need,
            worked: desk.worked,
            measured: match desk.settings.is_coarse() && desk.settings.layout.is_large() {
                true => self.measured_need.note(now, desk.measured_need),
                false => desk.measured_need,
            },
            present: self.schedule.period,
            is_untried: self.measured < TRIAL_ROUNDS,
        };
        let (wanted, _) = period::choose(desk.settings, needs);
        if (wanted - self.target_period).abs() > self.target_period / 12 {
            self.target_period = wanted;
        }
        let Schedule { round, at, mut period, mut quickening, slack } = self.schedule;
        if self.target_period > self.schedule.shortest() {
            // Restarts and tied leaves wait out the open rounds, so many of those must not become long.
            let needed = desk.report.longest_wait * 5 / 2 + 8 * self.target_period;
            let most = needed / self.tip.horizon().since(round).max(1) as Micros;
            // A round cannot be shortened once it has begun, so one wild report must not set its length.
            let most =
                if proposal.seal.round_params.is_some() { most.min(4 * period) } else { most };
            (period, quickening) = (period.max(self.target_period.min(most)), None);
        }
        if self.target_period < period {
            // The window's spare rounds are far more notice than is needed when rounds are long.
            // Nor is it given to a station that has fallen far behind the rest.
            let usual_wait = micros(desk.summary.survey.commit_latency_s(0.5));
            let notice = desk.report.longest_wait.min(4 * usual_wait) * 5 / 4 + SECOND;
            let rounds = self.window(desk.report).min(1 + (notice / period) as u64);
            let offered_up_to = self.tip.horizon().min(round + rounds);
            // One that was announced while delays were long is brought forward when they fall.
            quickening.take_if(|(after, _)| *after > offered_up_to);
            quickening.get_or_insert((offered_up_to, self.target_period));
        }
        if let Some((_, shorter)) = quickening.take_if(|(after, _)| *after <= round) {
            period = shorter;
        }
        // After a hiccup the old schedule, which everyone else has kept, is caught up with.
        let at = (at + period).max(now - MAX_ARREARS * period);
        self.schedule = Schedule { round: round + 1, at, period, quickening, slack };
    }
}

#[cfg(test)]
mod tests;
