//! Promise 2: while some stations are struck, everyone else keeps stepping at normal speed.

use super::{Check, Evidence};

/// The share of their usual pace that bystanders must keep.
const KEPT_PACE: f64 = 0.95;
/// With fewer steps than this, where each step happens to fall outweighs the margin.
const MIN_STEPS: f64 = 500.0;

/// Gives the bystanders' step rate over their draw. With no fault, everyone is a bystander.
pub fn check(evidence: &Evidence) -> (f64, Check) {
    let mut check = Check::new("bystanders", "stations that no fault targets keep their pace");
    let watch = &evidence.seen.watch;
    let usual = watch.calm.rate().unwrap_or(1.0);
    let rate = watch.bystanders.rate().unwrap_or(usual);
    if evidence.scenario.protocol.lockstep.is_some() {
        return (rate, check.unchecked("synchronous training makes no such promise"));
    } else if watch.bystanders.allowed < MIN_STEPS {
        return (rate, check.unchecked("too few steps fell within faults"));
    }
    if rate < KEPT_PACE * usual.min(1.0) {
        check.fail(format!("{rate:.3} of their draw during faults, and {usual:.3} otherwise"));
    }
    (rate, check)
}
