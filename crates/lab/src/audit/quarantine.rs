//! Only stations that have attacked are quarantined.

use std::collections::BTreeMap;
use std::ops::Range;

use relaywood_proto::Amendment;
use serde::Serialize;

use super::{Check, Evidence};
use crate::clock::seconds;
use crate::faults::OPEN;
use crate::scenario::Kind;

/// One station's time in quarantine.
#[derive(Clone, Debug, Serialize)]
pub struct Quarantine {
    pub station: usize,
    pub start_s: f64,
    /// None if it lasted beyond the end of the run.
    pub end_s: Option<f64>,
    /// Whether the lab had made the station attack by then.
    pub deserved: bool,
    #[serde(skip)]
    pub span_us: Range<u64>,
}

/// Every quarantine that the seals record.
pub fn list(evidence: &Evidence) -> Vec<Quarantine> {
    let (mut all, mut open) = (Vec::<Quarantine>::new(), BTreeMap::new());
    for sealed in evidence.records.chain.values() {
        let (at_us, at_s) = (sealed.at_us, seconds(evidence.seen.go_us, sealed.at_us));
        for amendment in &sealed.seal.amendments {
            match amendment {
                Amendment::Quarantine(id) => {
                    let station = id.index();
                    let deserved = evidence.seen.episodes.iter().any(|episode| {
                        episode.fault.kind == Kind::Hostile
                            && episode.start_us <= at_us
                            && episode.targets.contains(&station)
                    });
                    open.insert(*id, all.len());
                    let span_us = at_us..OPEN;
                    all.push(Quarantine { station, start_s: at_s, end_s: None, deserved, span_us });
                }
                Amendment::Release(id) => {
                    let Some(place) = open.remove(id) else { continue };
                    (all[place].end_s, all[place].span_us.end) = (Some(at_s), at_us);
                }
                _ => {}
            }
        }
    }
    all
}

pub fn check(evidence: &Evidence) -> (Vec<Quarantine>, Check) {
    let mut check = Check::new("quarantine", "no honest station is quarantined");
    let all = list(evidence);
    for Quarantine { station, start_s, .. } in all.iter().filter(|spell| !spell.deserved) {
        check.fail(format_args!("station {station} was quarantined at {start_s:.1} s"));
    }
    (all, check)
}
