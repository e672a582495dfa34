//! How long a round has reason to be, given the scenario's links, delays, speeds and model.
//!
//! Nothing here looks at the rounds that were sealed. A limit built from those would grow with
//! whatever slowed them.

use super::Evidence;

/// The protocol never aims for a shorter sweep than this, or a shorter round than that.
const SHORTEST_SWEEP_S: f64 = 0.1;
const SHORTEST_ROUND_S: f64 = 0.02;
/// A sweep may take this share of the time from a gradient to its effect.
const SHARE_OF_LAG: f64 = 1.0 / 8.0;
/// A round may take this share of the time from a round's close to its seal's arrival.
const SHARE_OF_LATENCY: f64 = 1.0 / 24.0;
/// Sums may fill this share of the busiest link.
const SHARE_OF_LINK: f64 = 2.0 / 3.0;
/// What a seal takes besides its sum and a byte for each station.
const SEAL_BYTES: f64 = 400.0;

/// The longer of the scenario's round trips.
pub fn rtt_s(evidence: &Evidence) -> f64 {
    evidence.scenario.stations.rtt_ms.into_iter().fold(0.0, f64::max) / 1e3
}

/// The hops to the leader and out again, of which the council adds two.
pub fn hops(evidence: &Evidence) -> f64 {
    evidence.seen.watch.diameters.iter().copied().fold(0.0, f64::max) + 2.0
}

/// The longest round that the scenario gives a reason for. Its faults give none.
pub fn expected_round_s(evidence: &Evidence) -> f64 {
    let scenario = evidence.scenario;
    if let Some(round_ms) = scenario.protocol.round_ms {
        return f64::from(round_ms) / 1e3;
    }
    let (stations, fragments) = (scenario.stations.count as f64, f64::from(evidence.fragments));
    // One update takes about three bits a value, and a sum of n is the root of n times as wide.
    let sum_bits = evidence.parameters as f64 / fragments * (3.0 + stations.log2() / 2.0);
    let transfer_s = (sum_bits + 8.0 * (SEAL_BYTES + stations)) / (evidence.bottleneck_mbit * 1e6);
    let latency_s = hops(evidence) * (rtt_s(evidence) / 2.0 + transfer_s);

    let mut steps_s: Vec<f64> = scenario.draws().iter().map(|d| 1.0 / d.steps_per_s).collect();
    steps_s.sort_by(f64::total_cmp);
    let (median_step_s, slowest_step_s) = (steps_s[steps_s.len() / 2], steps_s[steps_s.len() - 1]);
    let for_learning_s = (SHARE_OF_LAG * (latency_s + median_step_s)).max(SHORTEST_SWEEP_S);
    // A limit that is given in sweeps stretches them, until the slowest station fits well inside it.
    let limit = scenario.limits.staleness_bound.or(scenario.limits.refuse_after);
    let for_limit_s = limit.filter(|sweeps| *sweeps > 2).map_or(0.0, |sweeps| {
        1.25 * (latency_s + slowest_step_s) / f64::from(sweeps - (sweeps / 2).min(3))
    });
    let for_delays_s =
        (for_learning_s.max(for_limit_s) / fragments).max(SHARE_OF_LATENCY * latency_s);
    for_delays_s.max(transfer_s / SHARE_OF_LINK).max(SHORTEST_ROUND_S)
}
