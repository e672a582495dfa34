//! The norm bound, and how it is shared out.
//!
//! A trainer reads the sealed weights plus a look-ahead. The learner holds each move of that sum to the
//! bound. A sealed step gets only a share of it, which leaves the look-ahead room to move too.

use relaywood_optim::{Params, Step};

use crate::config::{BOUND_LEEWAY, STEP_SHARE};
use crate::{Rejection, Seal};

/// Even with the bound lifted, no step is so long that the weights could overflow.
const LONGEST: f32 = 1e15;

/// Slows a step from `params` until every station will find it within the norm bound.
pub(crate) fn bounded(step: Step, params: &Params, norm_bound: f32) -> Step {
    let step = if step.is_sane() { step } else { Step::default() };
    params.limited(step, longest_move(norm_bound))
}

/// The furthest that a leader lets one seal move the weights.
pub(crate) fn longest_move(norm_bound: f32) -> f32 {
    BOUND_LEEWAY * (STEP_SHARE * norm_bound.min(LONGEST))
}

pub(crate) fn check_step(seal: &Seal) -> Result<(), Rejection> {
    let is_sane = seal.step.is_none_or(|step| step.is_sane());
    if is_sane { Ok(()) } else { Err(Rejection::Malformed("a step that is out of range")) }
}

/// Returns how far the weights moved, if `steps` sealed steps could have moved them that far.
pub(crate) fn check_move(
    (before, after): (&Params, &Params),
    steps: u64,
    norm_bound: f32,
) -> Result<f32, Rejection> {
    let moved = before.distance(after);
    let (norm, limit) = (f64::from(moved), steps as f64 * f64::from(STEP_SHARE * norm_bound));
    // Storing a weight rounds it, which matters if the bound is tiny. No state on the way was longer
    // than this, and `after` has no say in it.
    let longest = || before.norm();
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
    use relaywood_optim::{Rate, deal};

    use super::*;

    #[test]
    fn no_move_to_a_nan_or_an_infinity_is_within_any_bound() {
        let (strips, sgd) = (deal(&[[2, 1]], 1).concat(), Rate::Sgd(0.1).into());
        let at = |weight| Params::new(&[weight, 1.0], &strips, &sgd);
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
