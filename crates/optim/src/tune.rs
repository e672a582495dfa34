//! The leader's choices, as pure functions of what the stations report.

use crate::{Params, Scale, Step, Survey};

const SHORTEST_SWEEP_S: f32 = 0.1;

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
    /// Whether the slowest link sets the length of a sweep.
    pub link_bound: bool,
}

impl Conditions<'_> {
    /// The typical time from reading the model to the effect of that work.
    fn lag_s(&self) -> f32 {
        self.survey.loop_s(0.75) + self.survey.step_s(0.75) + self.sweep_s
    }
}

/// The step for the round whose mean update is `sum × unit`.
pub fn step(
    now: &Conditions,
    _previous: &Step,
    _params: &Params,
    _sum: &[i32],
    _unit: f32,
) -> Step {
    let lag_sweeps = now.lag_s() / now.sweep_s;
    let momentum = 1.0 - 0.2 / lag_sweeps;
    let left = (1.0 - now.elapsed_s / now.planned_s).clamp(0.02, 1.0);
    let reach = 5.0 * now.sync_rate / lag_sweeps * left;
    Step { rate: reach * (1.0 - momentum), momentum }
}

/// The grid and the clip: `None` until a norm is reported, and `current` until it is well off.
pub fn scale(now: &Conditions, current: Option<Scale>) -> Option<Scale> {
    let norm = now.survey.norm(0.75);
    let clip = 4.0 * norm;
    if norm == 0.0 || current.is_some_and(|scale| (0.6..1.6).contains(&(scale.clip / clip))) {
        return current;
    }
    Some(Scale { grid: norm / (now.fragment_len.max(1) as f32).sqrt(), clip })
}

/// The longest sweep that costs learning next to nothing.
pub fn sweep_s(survey: &Survey) -> f32 {
    ((survey.loop_s(0.5) + survey.step_s(0.5)) / 8.0).max(SHORTEST_SWEEP_S)
}

/// The default staleness bound, and the age at which updates are refused, in sweeps.
pub fn staleness_limits(now: &Conditions) -> (u32, u32) {
    let slowest_s = now.survey.loop_s(0.9) + now.survey.step_s(0.9);
    let bound = ((4.0 * slowest_s).max(10.0) / now.sweep_s).clamp(16.0, 1e6) as u32;
    let bound = bound.next_power_of_two();
    (bound, 8 * bound)
}
