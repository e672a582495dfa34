//! What each fault cost the stations that it did not target.

use std::ops::Range;

use serde::Serialize;

use super::records::NEVER;
use super::{Evidence, Outages};
use crate::clock::seconds;
use crate::faults::Episode;
use crate::scenario::{Attack, Kind};

/// One fault, and what followed.
#[derive(Clone, Debug, Serialize)]
pub struct Effect {
    pub kind: Kind,
    pub attack: Option<Attack>,
    pub target: String,
    pub is_churn: bool,
    pub start_s: f64,
    pub end_s: f64,
    pub stations: Vec<usize>,
    /// How many others had their path to the leader through those stations.
    pub cut_off: usize,
    /// Until the last of them heard updates again.
    pub repair_ms: Option<f64>,
    pub rounds_per_s: Option<f64>,
}

/// Rounds sealed each second of training.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RoundPace {
    /// While none of the scenario's faults is in force. Churn may be.
    pub usual: Option<f64>,
    pub in_faults: Option<f64>,
}

pub fn effects(evidence: &Evidence, outages: &Outages) -> Vec<Effect> {
    let (go_us, halt_us) = (evidence.seen.go_us, evidence.seen.halt_us);
    let effect = |episode: &Episode| {
        let span = episode.start_us.max(go_us)..episode.end_us.min(halt_us);
        let silences = episode.fault.kind != Kind::SlowLink
            && episode.fault.attack.is_none_or(|attack| attack == Attack::Drop);
        let repaired_us = silences.then(|| repaired_us(evidence, outages, episode)).flatten();
        Effect {
            kind: episode.fault.kind,
            attack: episode.fault.attack,
            target: episode.fault.target.to_string(),
            is_churn: episode.is_churn,
            start_s: seconds(go_us, span.start),
            end_s: seconds(go_us, span.end),
            stations: episode.targets.clone(),
            cut_off: episode.cut_off.len(),
            repair_ms: repaired_us.map(|at_us| 1e3 * seconds(episode.start_us, at_us)),
            rounds_per_s: rounds_per_s(evidence, &[span]),
        }
    };
    evidence.seen.episodes.iter().map(effect).collect()
}

/// When the last of the stations that the fault cut off heard updates again.
///
/// Seals that were already on their way prove nothing. So we go on to the first seal that holds an
/// update accepted after the fault, and take the end of the station's longest silence before it.
fn repaired_us(evidence: &Evidence, outages: &Outages, episode: &Episode) -> Option<u64> {
    let (records, start_us) = (evidence.records, episode.start_us);
    let is_new = |id| records.acceptance(id).is_some_and(|update| update.at_us > start_us);
    let mut later = records.chain.iter().filter(|(_, sealed)| sealed.at_us > start_us);
    let (proof, _) = later.find(|(_, sealed)| sealed.seal.manifest.iter().any(|e| is_new(e.id)))?;
    let heard_again = |station: &usize| {
        let record = &records.stations[*station];
        let heard = records.chain.range(..=proof).rev().map(|(round, _)| record.reached_us(*round));
        let mut heard: Vec<u64> = heard.take_while(|at_us| *at_us > start_us).collect();
        heard.push(start_us);
        let end_us = heard.windows(2).max_by_key(|pair| pair[0] - pair[1])?[0];
        let end_us = if end_us == NEVER { evidence.seen.end_us } else { end_us };
        outages.is_clear(*station, start_us, end_us).then_some(end_us)
    };
    episode.cut_off.iter().filter_map(heard_again).max()
}

pub fn round_pace(evidence: &Evidence) -> RoundPace {
    let (seen, mut calm, mut faulty) = (evidence.seen, Vec::new(), Vec::new());
    let mut at_us = seen.go_us;
    for episode in seen.episodes.iter().filter(|episode| !episode.is_churn) {
        let start_us = episode.start_us.clamp(at_us, seen.halt_us);
        let end_us = episode.end_us.clamp(start_us, seen.halt_us);
        calm.push(at_us..start_us);
        faulty.push(start_us..end_us);
        at_us = end_us;
    }
    calm.push(at_us..seen.halt_us);
    RoundPace { usual: rounds_per_s(evidence, &calm), in_faults: rounds_per_s(evidence, &faulty) }
}

fn rounds_per_s(evidence: &Evidence, spans: &[Range<u64>]) -> Option<f64> {
    let within = |at_us| spans.iter().any(|span| span.contains(at_us));
    let rounds = evidence.records.chain.values().filter(|sealed| within(&sealed.at_us)).count();
    let total_s: f64 = spans.iter().map(|span| seconds(span.start, span.end)).sum();
    (total_s > 0.0).then(|| rounds as f64 / total_s)
}
