//! The norm bound, and how it is shared out.
//!
//! A trainer reads the sealed weights plus a look-ahead. The learner holds each move of that sum to the
//! bound. A sealed step gets only a share of it, which leaves the look-ahead room to move too.

use relaywood_optim::{Params, Step, distance};

use crate::{Rejection, Seal, Vector};

const STEP_SHARE: f32 = 0.5;
/// The share of a limit that is aimed for, so that rounding cannot cross it.
const LEEWAY: f32 = 0.99;

/// All that a round's sum will ever move the weights, momentum included.
fn reach(step: &Step, sum: &Vector, unit: f32) -> f64 {
    f64::from(step.reach()) * f64::from(unit) * sum.norm()
}

/// Slows a step from `params` until every station will find it within the norm bound.
pub(crate) fn bounded(
    step: Step,
    params: &Params,
    (sum, unit): (&Vector, f32),
    norm_bound: f32,
) -> Step {
    let mut step = if step.is_sane() { step } else { Step::default() };
    let (reach, limit) = (reach(&step, sum, unit), f64::from(LEEWAY * norm_bound));
    if reach > limit {
        step = step.slowed((limit / reach) as f32);
    }
    for _ in 0..8 {
        if params.stride(&step, &sum.0, unit) <= LEEWAY * STEP_SHARE * norm_bound {
            return step;
        }
        step = step.slowed(0.6);
    }
    // Momentum alone moves the weights less than the last step did.
    step.slowed(0.0)
}

pub(crate) fn check_reach(seal: &Seal, sum: &Vector, norm_bound: f32) -> Result<(), Rejection> {
    let Some(step) = &seal.step else { return Ok(()) };
    let (norm, limit) = (reach(step, sum, seal.unit()).abs(), f64::from(norm_bound));
    if step.is_sane() && norm <= limit { Ok(()) } else { Err(Rejection::TooLarge { norm, limit }) }
}

/// Returns how far the weights moved.
pub(crate) fn check_move(
    before: &Params,
    after: &Params,
    norm_bound: f32,
) -> Result<f32, Rejection> {
    let (moved, limit) = (distance(before.weights(), after.weights()), STEP_SHARE * norm_bound);
    // Storing a weight rounds it, which matters if the bound is tiny.
    let rounding = || after.weights().iter().map(|w| w * w).sum::<f32>().sqrt() * f32::EPSILON;
    if moved > limit && moved > limit + rounding() {
        return Err(Rejection::TooLarge { norm: moved.into(), limit: limit.into() });
    }
    Ok(moved)
}
