//! The norm bound, and how it is shared out.
//!
//! A trainer reads the sealed weights plus a look-ahead. The learner holds each move of that sum to the
//! bound. A sealed step gets only a share of it, which leaves the look-ahead room to move too.

use relaywood_optim::{Params, Step, distance};

use crate::config::{BOUND_LEEWAY, STEP_SHARE};
use crate::{Rejection, Seal, Vector};

/// Even with the bound lifted, no step is so long that the weights could overflow.
const LONGEST: f32 = 1e15;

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
    let norm_bound = norm_bound.min(LONGEST);
    let mut step = if step.is_sane() { step } else { Step::default() };
    let (reach, limit) = (reach(&step, sum, unit), f64::from(BOUND_LEEWAY * norm_bound));
    if reach > limit {
        step = step.slowed((limit / reach) as f32);
    }
    for _ in 0..8 {
        if params.stride(&step, &sum.0, unit) <= BOUND_LEEWAY * STEP_SHARE * norm_bound {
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

/// Returns how far the weights moved, if `steps` sealed steps could have moved them that far.
pub(crate) fn check_move(
    (before, after): (&Params, &Params),
    steps: u64,
    norm_bound: f32,
) -> Result<f32, Rejection> {
    let moved = distance(before.weights(), after.weights());
    let (norm, limit) = (f64::from(moved), steps as f64 * f64::from(STEP_SHARE * norm_bound));
    // Storing a weight rounds it, which matters if the bound is tiny. No state on the way was longer
    // than this, and `after` has no say in it.
    let longest = || before.weights().iter().map(|w| f64::from(*w).powi(2)).sum::<f64>().sqrt();
    let rounding = || steps as f64 * (longest() + limit) * f64::from(f32::EPSILON);
    if moved.is_finite() && (moved == 0.0 || norm <= limit || norm <= limit + rounding()) {
        Ok(moved)
    } else {
        Err(Rejection::TooLarge { norm, limit })
    }
}

pub(crate) fn check_finite(params: &Params) -> Result<(), Rejection> {
    let is_finite = params.tensors().into_iter().flatten().all(|value| value.is_finite());
    if is_finite { Ok(()) } else { Err(Rejection::Malformed("a state that is not finite")) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_move_to_a_nan_or_an_infinity_is_within_any_bound() {
        let at = |weight| Params::new(vec![weight, 1.0]);
        for norm_bound in [1.0, f32::INFINITY] {
            assert_eq!(check_move((&at(0.0), &at(1.0)), 2, norm_bound), Ok(1.0));
            for wild in [f32::NAN, f32::INFINITY] {
                assert!(check_move((&at(0.0), &at(wild)), 2, norm_bound).is_err());
                assert!(check_move((&at(wild), &at(wild)), 2, norm_bound).is_err());
            }
        }
        assert!(check_move((&at(0.0), &at(1.01)), 2, 1.0).is_err());
        assert!(check_move((&at(0.0), &at(1e30)), 2, 1.0).is_err());
    }
}
