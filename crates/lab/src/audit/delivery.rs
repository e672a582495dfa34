//! Promise 1, for time: an update reaches every live station within diameter plus repair time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rayon::prelude::*;
use relaywood_proto::{Round, UpdateId};
use serde::Serialize;

use super::records::NEVER;
use super::{Check, Evidence, Outages, rounds};
use crate::clock::{SECOND_US, seconds};
use crate::scenario::Kind;
use crate::stats::Spread;

/// Time allowed for disks and the machine's scheduler.
const MACHINE_S: f64 = 1.0;
/// Time allowed for noticing a failure and electing a leader, besides the round trips that it takes.
const DETECTION_S: f64 = 3.0;
const REPAIR_ROUND_TRIPS: f64 = 10.0;

/// The delivery bound is `calm_s + per_repair_s × repairs on the way`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Bound {
    /// The length of a round, as the scenario gives reason to expect it.
    pub round_s: f64,
    pub trip_s: f64,
    pub calm_s: f64,
    pub per_repair_s: f64,
}

/// By round: each station, and when it had that round's verdicts, the latest first.
fn arrivals(evidence: &Evidence) -> BTreeMap<Round, Vec<(usize, u64)>> {
    let of_round = |(round, _): (&Round, _)| {
        let times = evidence.records.stations.iter().map(|record| record.reached_us(*round));
        let mut times: Vec<_> = times.enumerate().collect();
        times.sort_by_key(|(_, at_us)| Reverse(*at_us));
        (*round, times)
    };
    evidence.records.chain.par_iter().map(of_round).collect()
}

/// The delivery times of all updates, and of those accepted around the start of a fault.
pub fn measure(evidence: &Evidence, outages: &Outages) -> (Spread, Spread) {
    let (records, arrivals) = (evidence.records, arrivals(evidence));
    let faults = evidence.seen.episodes.iter().map(|episode| episode.onset_us());
    let mut onsets_us: Vec<u64> = faults.collect();
    onsets_us.sort_unstable();
    let deliver = |(id, accepted_us): (UpdateId, u64)| {
        let (round, _) = records.verdicts.get(&id)?;
        let stayed =
            |station, at_us| at_us != NEVER && outages.is_clear(station, accepted_us, at_us);
        let origin = id.origin.index();
        if !stayed(origin, records.stations[origin].reached_us(*round)) {
            return None;
        }
        let (_, last_us) =
            arrivals[round].iter().find(|(station, at_us)| stayed(*station, *at_us))?;
        let next = onsets_us.partition_point(|onset| *onset < accepted_us - 3 * SECOND_US);
        let in_fault = onsets_us.get(next).is_some_and(|onset| *onset <= accepted_us + SECOND_US);
        Some((1e3 * seconds(accepted_us, *last_us), in_fault))
    };
    let times: Vec<(f64, bool)> = accepted(evidence).filter_map(deliver).collect();
    let in_faults = times.iter().filter(|(_, in_fault)| *in_fault);
    (times.iter().map(|(ms, _)| *ms).collect(), in_faults.map(|(ms, _)| *ms).collect())
}

fn accepted<'a>(evidence: &Evidence<'a>) -> impl ParallelIterator<Item = (UpdateId, u64)> + 'a {
    let updates = evidence.records.stations.par_iter().flat_map_iter(|record| &record.accepted);
    updates.map(|(id, update)| (*id, update.at_us))
}

impl Bound {
    /// An update waits at most a sweep for its round. It then crosses the tree, in and out again, and
    /// the council adds two hops. A hop takes at most its delay and one round, since a round is long
    /// enough for the busiest link to carry its vectors. An update may miss one round for no fault.
    fn new(evidence: &Evidence) -> Bound {
        let (round_s, rtt_s) = (rounds::expected_round_s(evidence), rounds::rtt_s(evidence));
        let sweep_s = f64::from(evidence.fragments) * round_s;
        let trip_s = sweep_s + rounds::hops(evidence) * (rtt_s / 2.0 + round_s);
        let per_repair_s = DETECTION_S + REPAIR_ROUND_TRIPS * rtt_s + trip_s;
        Bound { round_s, trip_s, calm_s: 2.0 * trip_s + MACHINE_S, per_repair_s }
    }

    /// When an update is due everywhere, given the sorted moments at which repairs began.
    fn due_us(&self, accepted_us: u64, repairs_us: &[u64]) -> u64 {
        let per_repair_us = micros(self.per_repair_s);
        let first =
            repairs_us.partition_point(|at_us| at_us.saturating_add(per_repair_us) < accepted_us);
        let mut due_us = accepted_us + micros(self.calm_s);
        for at_us in &repairs_us[first..] {
            if *at_us > due_us {
                break;
            }
            due_us += per_repair_us;
        }
        due_us
    }

    /// The spells for which the bound does not hold a station: its outages, its slow links and the
    /// lack of a quorum. Each is followed by as long again, and one bound, for catching up.
    pub(super) fn excuses(&self, evidence: &Evidence, outages: &Outages) -> Outages {
        let mut excuses = outages.clone();
        for episode in evidence.seen.episodes.iter().filter(|e| e.fault.kind == Kind::SlowLink) {
            episode.targets.iter().for_each(|station| excuses.0[*station].push(episode.span_us()));
        }
        let without_quorum = outages.without_quorum(evidence);
        for spells in &mut excuses.0 {
            spells.extend_from_slice(&without_quorum);
            for spell in spells {
                let grace_us = micros(self.calm_s + self.per_repair_s);
                spell.end =
                    spell.end.saturating_add(spell.end - spell.start).saturating_add(grace_us);
            }
        }
        excuses
    }
}

fn micros(span_s: f64) -> u64 {
    (span_s * 1e6) as u64
}

/// Checks every update at every station that was clear from its acceptance until it was due. One that
/// was late counts even if its origin, or the station, died afterwards.
pub fn check(evidence: &Evidence, outages: &Outages) -> (Bound, Check) {
    let mut check = Check::new("delivery", "updates reach every live station within the bound");
    let (bound, arrivals) = (Bound::new(evidence), arrivals(evidence));
    if evidence.scenario.protocol.lockstep.is_some() {
        return (bound, check.unchecked("synchronous training makes no such promise"));
    }
    let excuses = bound.excuses(evidence, outages);
    let repairs = evidence.seen.episodes.iter().filter(|episode| !episode.cut_off.is_empty());
    let mut repairs_us: Vec<u64> = repairs.flat_map(|e| [e.start_us, e.end_us]).collect();
    repairs_us.sort_unstable();

    let find_late = |(id, accepted_us): (UpdateId, u64)| {
        let (origin, due_us) = (id.origin.index(), bound.due_us(accepted_us, &repairs_us));
        let held = |station| excuses.is_clear(station, accepted_us, due_us);
        let unsealed = [(origin, NEVER)];
        let times = evidence.records.verdicts.get(&id).map_or(&unsealed[..], |v| &arrivals[&v.0]);
        let mut late = times.iter().take_while(|(_, at_us)| *at_us > due_us);
        let in_force = due_us < evidence.seen.end_us && held(origin);
        let (station, at_us) = late.find(|(station, _)| in_force && held(*station))?;
        Some((accepted_us, id, *station, *at_us, due_us))
    };
    let mut late: Vec<_> = accepted(evidence).filter_map(find_late).collect();
    late.sort_unstable();
    for (accepted_us, id, station, at_us, due_us) in late {
        let accepted_s = seconds(evidence.seen.go_us, accepted_us);
        let took_s = if at_us == NEVER { f64::INFINITY } else { seconds(accepted_us, at_us) };
        check.fail(format_args!(
            "{id}, accepted at {accepted_s:.1} s, took {took_s:.1} s to station {station}; \
             the bound was {:.1} s",
            seconds(accepted_us, due_us)
        ));
    }
    (bound, check)
}
