//! The leader's choices, as pure functions of what the stations report.
//!
//! Time is counted in *lags*: the typical time from reading the model to the effect of that work.
//! Distance is counted against the norm that the weights would have if freshly initialised.
//! `docs/learning.md` explains the rules, and `journal/` how the constants were found.

use serde::{Deserialize, Serialize};

use crate::vector::{norm, sum_pairs};
use crate::{Params, Scale, Step, Survey};

const SHORTEST_SWEEP_S: f32 = 0.1;
const SWEEPS_PER_DELAY: f32 = 8.0;
/// The speed falls linearly to nearly nothing over this last share of the run.
const DECAY_SHARE: f32 = 0.5;
const COLDEST: f32 = 0.002;
/// In a long run the speed ends up falling with the root of the age, from this share of the first.
const LATE_SPEED: f32 = 0.2;
/// Under this share of the usual participation the pace falls, by this power, down to the slowest.
const FULL_PARTICIPATION: f32 = 0.85;
const PARTICIPATION_POWER: f32 = 4.0;
const SLOWEST_PACE: f32 = 0.02;
/// A lower participation becomes the usual one over this many lags, plus the run's age.
const PATIENCE: f32 = 20.0;
/// Participation is averaged over a lag, and at least this many sweeps: slow links deliver in lumps.
const PARTICIPATION_SWEEPS: f32 = 8.0;
/// Above this participation the rate is shared out.
const CROWDED_PARTICIPATION: f32 = 1.3;
/// The velocity's trend is taken over this many lags, if a lag is more than this many sweeps.
const TREND_DELAYS: f32 = 0.085;
const TREND_FROM: f32 = 3.0;
/// However faint the gradients get, the reach per lag stays within this many times the user's rate.
const MOST_REACH: f32 = 150.0;
/// A velocity far under the wanted speed raises the rate no faster than one this many times under.
const MOST_SHORTFALL: f32 = 4.0;
/// For a user of Adam: no weight moves faster than this many times their rate per lag, on average.
const MOST_ADAM_STEPS: f32 = 5.0;
/// As in Adam, gradients fainter than this are not scaled up.
const ADAM_EPSILON: f32 = 1e-8;
/// The L2 penalty per input at a loss of 1, this many rows and this rate for synchronous SGD.
const DECAY: f32 = 5e-05;
const DECAY_ROWS: f32 = 32_768.0;
const DECAY_RATE: f32 = 0.2;
/// A young model has nothing to overfit, so the penalty is phased in over this many lags.
const DECAY_AGE: f32 = 120.0;
/// Skewed gradients only cancel if none is shortened, so the clip is far above the usual norm.
const CLIP_NORMS: f32 = 4.0;
/// The quantisation step, against the root mean square of a station's update.
const QUANT_STEP: f32 = 1.0;
/// A model with more fragments than this is large: its sweep is set by the size of a sum.
const MANY_FRAGMENTS: u32 = 8;
/// What a large model's sum is held to, as a variance in quantisation steps. That takes 5.4 bits.
const SUM_VARIANCE: f32 = 100.0;
/// On a coarser grid than this, an update carries too little.
const COARSEST_QUANT_STEP: f32 = 6.0;

/// The shape of a run. Ages and spans are in lags, and speeds in natural norms per lag.
struct Recipe {
    speed: f32,
    warm_up: f32,
    /// From about this age on, the speed falls and the memory grows.
    prime: f32,
    slowing_power: f32,
    /// How long momentum remembers, at first.
    memory: f32,
    memory_power: f32,
    foresight: f32,
    /// The share of the memory that adds to the foresight.
    foresight_of_memory: f32,
    /// How long the rate takes to make up a shortfall in speed.
    response: f32,
    /// The weight of new sums in the preconditioning, per lag.
    refresh: f32,
}

const RELAYED: Recipe = Recipe {
    speed: 0.17,
    warm_up: 5.2,
    prime: 22.0,
    slowing_power: 1.0,
    memory: 4.0,
    memory_power: 0.83,
    foresight: 1.0,
    foresight_of_memory: 0.15,
    response: 0.47,
    refresh: 0.6,
};

const LOCKSTEP: Recipe = Recipe {
    speed: 0.18,
    warm_up: 3.7,
    prime: 21.0,
    slowing_power: 0.55,
    memory: 3.3,
    memory_power: 0.54,
    foresight: 0.05,
    foresight_of_memory: 0.024,
    response: 1.0,
    refresh: 0.06,
};

/// Tuning for synchronous training, as multiples of what suits it best in general.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lockstep {
    /// Multiplies the distance moved in a step.
    pub speed: f32,
    /// Multiplies the number of steps that momentum remembers.
    pub memory: f32,
}

/// What the leader knows when it makes a choice.
#[derive(Clone, Copy, Debug)]
pub struct Conditions<'a> {
    /// The stations' latest reports.
    pub survey: &'a Survey,
    /// The roster's size.
    pub stations: u32,
    /// The number of fragments in the model.
    pub fragments: u32,
    /// The parameters in one fragment.
    pub fragment_len: u32,
    /// The length of a sweep now.
    pub sweep_s: f32,
    /// The time trained so far.
    pub elapsed_s: f32,
    /// The time that the whole run is meant to take.
    pub planned_s: f32,
    /// The rate that suits synchronous SGD with momentum 0.9.
    pub sync_rate: f32,
    /// The rate that suits synchronous Adam, if that is the one that the user knows.
    pub adam_rate: Option<f32>,
    /// The quantisation step against the root mean square of an update, if the user has chosen it.
    pub quant_step: Option<f32>,
    /// Set if every round waits for every station. The survey's times are then ignored.
    pub lockstep: Option<Lockstep>,
}

impl Conditions<'_> {
    fn recipe(&self) -> Recipe {
        self.lockstep.map_or(RELAYED, |Lockstep { speed, memory }| Recipe {
            speed: speed * LOCKSTEP.speed,
            memory: memory * LOCKSTEP.memory,
            ..LOCKSTEP
        })
    }

    fn delay_sweeps(&self) -> f32 {
        let delay = self.survey.typical_delay_s() / self.sweep_s + 0.5;
        if self.lockstep.is_some() { 1.0 } else { delay.max(1.0) }
    }

    /// A round's updates, as a share of those that the whole roster would send.
    fn participation(&self, updates: u32) -> f32 {
        let expected = self.stations as f32 * self.survey.updates_per_sweep(self.sweep_s);
        if self.lockstep.is_some() { 1.0 } else { updates as f32 / expected.max(f32::MIN_POSITIVE) }
    }

    /// The quantisation step, against the root mean square of an update.
    fn quant_step(&self) -> f32 {
        // Rounding adds a variance of 1/6 to a wide update. One that is mostly zeros and ones has a
        // variance of its mean size, which is 0.8 of its root mean square.
        let each = SUM_VARIANCE / self.stations as f32;
        let steps = if each > 1.0 / 3.0 { (each - 1.0 / 6.0).sqrt() } else { each / 0.8 };
        let for_links = steps.recip().clamp(QUANT_STEP, COARSEST_QUANT_STEP);
        self.quant_step.unwrap_or(if self.fragments > MANY_FRAGMENTS {
            for_links
        } else {
            QUANT_STEP
        })
    }

    /// The L2 penalty per input. This optimiser gets much further than SGD does in the same time,
    /// so it would overfit where SGD just runs out of steps. Few rows and noisy labels call for more.
    /// A task that suits a high rate has faint inputs, and needs large weights.
    fn decay_per_input(&self) -> f32 {
        let Some(rows) = self.survey.typical_rows() else { return 0.0 };
        let scarcity = DECAY_ROWS / (rows * self.stations as f32);
        let noise = self.survey.typical_loss().min(2.0);
        let sharpness = (DECAY_RATE / self.sync_rate).min(16.0);
        DECAY * scarcity.min(scarcity.sqrt()) * (noise * sharpness).cbrt()
    }
}

/// What the tuner carries from one round of a fragment to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The lags trained so far.
    pub age: f32,
    /// The age at the preconditioning's last refresh.
    pub refreshed_at: f32,
    /// The rate for a round that holds the usual number of updates.
    pub rate: f32,
    /// The updates in recent rounds, as a share of those that the whole roster would send.
    pub participation: f32,
    /// The participation that the run has grown used to.
    pub usual_participation: f32,
}

impl Progress {
    /// Notes a round's participation, and returns the share of the usual pace that is wise.
    ///
    /// The stations that are left when others fall silent pull towards their own data, so the
    /// model waits for a while. In time it takes the smaller participation as usual, and goes on. A run
    /// starts by expecting everyone, as the first to report are the quick and the near.
    fn take_pace(&mut self, participation: f32, delay: f32) -> f32 {
        if self.age == 0.0 {
            (self.participation, self.usual_participation) = (participation, 1.0);
        }
        self.participation +=
            (participation - self.participation) / delay.max(PARTICIPATION_SWEEPS);
        let fading = 1.0 - 1.0 / (delay * (PATIENCE + self.age));
        self.usual_participation =
            (self.usual_participation * fading).max(self.participation.min(1.0));
        let share = self.participation
            / (FULL_PARTICIPATION * self.usual_participation).max(f32::MIN_POSITIVE);
        share.powf(PARTICIPATION_POWER).clamp(SLOWEST_PACE, 1.0)
    }

    /// How much of the preconditioning to replace now. Refreshes get rarer as the model settles.
    fn take_refresh(&mut self, per_delay: f32) -> f32 {
        let (gap, maturity) = (self.age - self.refreshed_at, 1.0 + self.age / 30.0);
        if gap < 0.15 * maturity {
            return 0.0;
        }
        self.refreshed_at = self.age;
        (gap * (per_delay / maturity).max(1.0 / self.age)).min(1.0)
    }
}

/// What the schedule asks of one round.
struct Aim {
    /// The distance to move.
    speed: f32,
    most_reach: f32,
    /// How many sweeps momentum remembers.
    memory: f32,
}

impl Aim {
    fn new(now: &Conditions, age: f32, pace: f32, natural_norm: f32) -> Self {
        let (recipe, delay) = (now.recipe(), now.delay_sweeps());
        let warming = (age / recipe.warm_up).min(1.0);
        let decay = ((1.0 - now.elapsed_s / now.planned_s) / DECAY_SHARE).clamp(COLDEST, 1.0);
        let heat = warming * decay * pace / delay;
        let maturity = 1.0 + age / recipe.prime;
        let slowing = maturity.powf(-recipe.slowing_power).max(LATE_SPEED / maturity.sqrt());
        let speed = recipe.speed * natural_norm * heat * slowing;
        let (speed, most_reach) = match now.adam_rate.map(|rate| MOST_ADAM_STEPS * rate * heat) {
            Some(each) => (speed.min(each * (now.fragment_len as f32).sqrt()), each / ADAM_EPSILON),
            None => (speed, MOST_REACH * now.sync_rate * heat),
        };
        let memory = (delay * recipe.memory * maturity.powf(recipe.memory_power)).clamp(1.0, 1e5);
        Self { speed, most_reach, memory }
    }
}

/// A round that the leader is about to seal.
#[derive(Clone, Copy, Debug)]
pub struct Gathered<'a> {
    /// The sum of its updates.
    pub sum: &'a [i32],
    /// The quantisation step over the roster's size, so that the mean update is `sum × unit`.
    pub unit: f32,
    /// How many of the updates have full weight.
    pub updates: u32,
}

/// The step for a round, given the fragment's `previous` step and its state.
///
/// The schedule sets how fast the weights should move. The rate rises while they are slower than
/// that, and a round that would make them faster is braked. So a sharp task, a long lag or a wrong
/// hint can slow learning, but cannot make it run away.
pub fn step(now: &Conditions, previous: &Step, params: &Params, round: Gathered) -> Step {
    let (recipe, delay, mut progress) = (now.recipe(), now.delay_sweeps(), previous.progress);
    let update = norm(round.sum) as f32 * round.unit;
    if update == 0.0 && progress.age == 0.0 {
        return *previous;
    }
    let participation = now.participation(round.updates);
    let pace = progress.take_pace(participation, delay);
    progress.age += pace / delay;
    let aim = Aim::new(now, progress.age, pace, params.preconditioner.natural_norm());

    let shortfall = (aim.speed / norm(&params.velocity) as f32).min(MOST_SHORTFALL);
    let wanted = match progress.rate {
        0.0 => aim.speed / update / delay,
        rate => rate * shortfall.powf((recipe.response * delay).recip().min(1.0)),
    };
    progress.rate = wanted.min(aim.most_reach / aim.memory);
    // A backlog is many old looks at one place, and must not drown what momentum remembers.
    let rate = progress.rate * (CROWDED_PARTICIPATION / progress.participation).min(1.0);
    let (momentum, gain) = (1.0 - 1.0 / aim.memory, rate * round.unit);
    let next_energy = sum_pairs(&params.velocity, round.sum, |v, s| {
        f64::from(momentum * v + gain * s as f32).powi(2)
    });
    let brake = (aim.speed / next_energy.sqrt() as f32).min(1.0);
    progress.rate *= brake;
    Step {
        rate: rate * brake,
        momentum: momentum * brake,
        refresh: if update > 0.0 { progress.take_refresh(recipe.refresh) } else { 0.0 },
        foresight: recipe.foresight * delay + recipe.foresight_of_memory * (aim.memory - 1.0),
        trend_momentum: if delay > TREND_FROM {
            1.0 - 1.0 / (1.0 + TREND_DELAYS * delay)
        } else {
            0.0
        },
        decay_per_input: now.decay_per_input() * (progress.age / DECAY_AGE).min(1.0),
        progress,
    }
}

/// The quantisation step and the clip: `None` until a norm is reported, and `current` until it is well off.
pub fn scale(now: &Conditions, current: Option<Scale>) -> Option<Scale> {
    let norm = now.survey.norm(0.75);
    let clip = CLIP_NORMS * norm;
    if norm == 0.0 || current.is_some_and(|scale| (0.6..1.6).contains(&(scale.clip / clip))) {
        return current;
    }
    Some(Scale {
        quant_step: now.quant_step() * norm / (now.fragment_len.max(1) as f32).sqrt(),
        clip,
    })
}

/// The longest sweep that costs learning next to nothing.
pub fn sweep_s(survey: &Survey) -> f32 {
    ((survey.commit_latency_s(0.5) + survey.step_s(0.5)) / SWEEPS_PER_DELAY).max(SHORTEST_SWEEP_S)
}

/// The default staleness bound, and the age at which updates are refused, in sweeps.
pub fn staleness_limits(now: &Conditions) -> (u32, u32) {
    let slowest_s = now.survey.commit_latency_s(0.9) + now.survey.step_s(0.9);
    let bound = ((4.0 * slowest_s).max(10.0) / now.sweep_s).clamp(16.0, 1e6) as u32;
    let bound = bound.next_power_of_two();
    (bound, 8 * bound)
}
