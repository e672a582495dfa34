//! Promise 5: the final accuracy is within a point of the synchronous baseline's.

use super::{Check, Evidence};
use crate::baselines::MARGIN;

pub fn check(evidence: &Evidence) -> Check {
    let mut check = Check::new("accuracy", "accuracy is within 1 point of the baseline's");
    let Some(baseline) = evidence.baseline_accuracy else {
        return check.unchecked("the baseline was not run");
    };
    if evidence.accuracy < baseline - MARGIN {
        check.fail(format!("{:.2}% against {baseline:.2}%", evidence.accuracy));
    }
    check
}
