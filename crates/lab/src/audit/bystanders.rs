//! Promise 2: while some stations are struck, everyone else keeps stepping at normal speed.
//!
//! A trainer never waits, so its steps show only whether its own process is well. What shows a slow
//! protocol is how often those steps reach the model, as updates that are sealed.

use std::fmt;
use std::ops::Range;

use relaywood_proto::Verdict;
use serde::Serialize;

use super::{Bound, Check, Evidence, Outages};
use crate::clock::seconds;
use crate::faults::Episode;

/// The share of their usual steps that bystanders must keep.
const KEPT_STEPS: f64 = 0.95;
/// With fewer steps than this, where each step happens to fall outweighs the margin.
const MIN_STEPS: f64 = 500.0;
/// The share of their usual sealed updates that they must keep. It is lower, because a round is
/// allowed to grow a little when a repair has made the tree deeper.
const KEPT_UPDATES: f64 = 0.8;
/// Even with no fault, stations must have this share of the updates that the scenario allows sealed.
const LEAST_USUAL: f64 = 0.5;
/// Fewer updates than this, or fewer rounds, are too few to judge.
const MIN_UPDATES: f64 = 100.0;
const MIN_ROUNDS: f64 = 20.0;

/// The bystanders' sealed updates, over what their speeds and the expected length of a round allow.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct UpdateRate {
    /// While none of the scenario's faults is in force. Churn may be.
    pub usual: Option<f64>,
    /// In the fault that cost them most.
    pub in_worst_fault: Option<f64>,
}

impl fmt::Display for UpdateRate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let percent = |rate: Option<f64>| match rate {
            Some(rate) => format!("{:.0}%", 100.0 * rate),
            None => "too few to judge".to_owned(),
        };
        let (usual, worst) = (percent(self.usual), percent(self.in_worst_fault));
        write!(f, "of the expected updates: {usual} outside faults, {worst} in the worst fault")
    }
}

/// Gives the bystanders' steps over their draw, and their rate of sealed updates. With no fault,
/// everyone is a bystander. A station is none during its `excuses`.
pub fn check(evidence: &Evidence, bound: &Bound, excuses: &Outages) -> (f64, UpdateRate, Check) {
    let mut check = Check::new("bystanders", "stations that no fault targets keep their pace");
    let watch = &evidence.seen.watch;
    let usual_steps = watch.calm.rate().unwrap_or(1.0);
    let steps = watch.bystanders.rate().unwrap_or(usual_steps);
    let has_steps = watch.bystanders.allowed >= MIN_STEPS;
    if has_steps && steps < KEPT_STEPS * usual_steps.min(1.0) {
        check.fail(format!(
            "{steps:.3} of their draw during faults, and {usual_steps:.3} otherwise"
        ));
    }
    let updates = check_updates(evidence, &Meter::new(evidence, bound, excuses), &mut check);
    if evidence.scenario.protocol.lockstep.is_some() {
        let unjudged = Check::new(check.name, check.promise);
        check = unjudged.unchecked("synchronous training makes no such promise");
    } else if !has_steps && updates.in_worst_fault.is_none() && check.violations == 0 {
        check = check.unchecked("too few steps and updates fell within faults");
    }
    (steps, updates, check)
}

/// Judges each fault alone, so that harmless ones cannot hide a harmful one.
fn check_updates(evidence: &Evidence, meter: &Meter, check: &mut Check) -> UpdateRate {
    let faults = || evidence.seen.episodes.iter().filter(|episode| !episode.is_churn);
    let usual = meter.rate(&without(meter.training.clone(), faults().map(Episode::span_us)));
    if let Some(usual) = usual.filter(|usual| *usual < LEAST_USUAL) {
        check.fail(format!(
            "{usual:.2} of the expected updates were sealed, with no fault in force"
        ));
    }
    let reference = usual.map_or(1.0, |usual| usual.max(LEAST_USUAL));
    let mut in_worst_fault = None;
    for episode in faults() {
        let Some(rate) = meter.rate(&[episode.span_us()]) else { continue };
        in_worst_fault = Some(rate.min(in_worst_fault.unwrap_or(rate)));
        if rate < KEPT_UPDATES * reference {
            check.fail(format_args!(
                "{rate:.2} of their expected updates were sealed during the fault at {:.0} s, and \
                 {:.2} were needed",
                seconds(evidence.seen.go_us, episode.start_us),
                KEPT_UPDATES * reference
            ));
        }
    }
    UpdateRate { usual, in_worst_fault }
}

/// Counts the updates that were sealed, and those that could have been.
struct Meter<'a> {
    /// From when the first update was due until stepping stopped.
    training: Range<u64>,
    round_s: f64,
    /// The time that promise 1 allows for noticing each fault that cut stations off.
    repairs: Vec<Range<u64>>,
    excuses: &'a Outages,
    /// By station: the updates a second that it can make. It makes one a round if it steps each sweep.
    allowed_per_s: Vec<f64>,
    /// By station: when each of its updates was sealed, in order. A refusal does not count.
    sealed_us: Vec<Vec<u64>>,
}

impl<'a> Meter<'a> {
    fn new(evidence: &Evidence, bound: &Bound, excuses: &'a Outages) -> Meter<'a> {
        let (seen, draws) = (evidence.seen, evidence.scenario.draws());
        let mut sealed_us = vec![Vec::new(); draws.len()];
        for sealed in evidence.records.chain.values() {
            let entries = sealed.seal.manifest.iter();
            for entry in entries.filter(|e| !matches!(e.verdict, Verdict::Refused { .. })) {
                let times = sealed_us.get_mut(entry.id.origin.index());
                times.into_iter().for_each(|times| times.push(sealed.at_us));
            }
        }
        sealed_us.iter_mut().for_each(|times| times.sort_unstable());
        let repair_us = ((bound.per_repair_s - bound.trip_s) * 1e6) as u64;
        let repairs = seen.episodes.iter().filter(|episode| !episode.cut_off.is_empty());
        let fragments = f64::from(evidence.fragments);
        Meter {
            training: seen.go_us + (bound.calm_s * 1e6) as u64..seen.halt_us,
            round_s: bound.round_s,
            repairs: repairs
                .map(|episode| episode.start_us..episode.start_us + repair_us)
                .collect(),
            excuses,
            allowed_per_s: Vec::from_iter(
                draws.iter().map(|draw| (draw.steps_per_s * fragments).min(1.0 / bound.round_s)),
            ),
            sealed_us,
        }
    }

    /// What was sealed within `spans` over what was allowed, unless they are too short to tell.
    fn rate(&self, spans: &[Range<u64>]) -> Option<f64> {
        let Range { start, end } = self.training;
        let in_training = spans.iter().map(|span| span.start.max(start)..span.end.min(end));
        let spans = in_training.flat_map(|span| without(span, self.repairs.iter().cloned()));
        let (mut sealed, mut allowed, mut total_s) = (0, 0.0, 0.0);
        for span in spans {
            total_s += seconds(span.start, span.end);
            for (station, times) in self.sealed_us.iter().enumerate() {
                for part in without(span.clone(), self.excuses.0[station].iter().cloned()) {
                    let before = |at_us| times.partition_point(|sealed_us| *sealed_us < at_us);
                    sealed += before(part.end) - before(part.start);
                    allowed += self.allowed_per_s[station] * seconds(part.start, part.end);
                }
            }
        }
        let is_enough = allowed >= MIN_UPDATES && total_s >= MIN_ROUNDS * self.round_s;
        is_enough.then(|| sealed as f64 / allowed)
    }
}

/// The parts of `span` that no hole covers.
fn without(span: Range<u64>, holes: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut parts = vec![span];
    for hole in holes {
        let around = |part: Range<u64>| {
            [part.start..part.end.min(hole.start), part.start.max(hole.end)..part.end]
        };
        parts = parts.into_iter().flat_map(around).filter(|part| !part.is_empty()).collect();
    }
    parts.retain(|part| !part.is_empty());
    parts
}
