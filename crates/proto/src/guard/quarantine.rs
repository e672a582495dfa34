//! Quarantine: the record of each station's terms, and how the leader turns accusations into amendments.
//!
//! The record is in the metadata, so neither a change of parent nor a change of leader ends a term.
//! Quarantine loses nothing: the station's updates wait in its log, as if it were cut off.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::config::QUARANTINE_REPEATS;
use crate::timers::{FIRST_QUARANTINE, QUIET_BEFORE_RELEASE};
use crate::{Amendment, Chain, MS, Micros, Report, StationId};

/// A station's latest term.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Term {
    /// How many times it has been lengthened from the shortest.
    repeats: u32,
    /// When it began, in training time. There is none once it has ended.
    since_ms: Option<u64>,
}

impl Term {
    fn is_served(&self, elapsed_ms: u64) -> bool {
        let length_ms = (FIRST_QUARANTINE / MS) << (4 * self.repeats.min(QUARANTINE_REPEATS));
        self.since_ms.is_none_or(|since_ms| elapsed_ms.saturating_sub(since_ms) >= length_ms as u64)
    }
}

/// The stations that are in quarantine, or ever have been.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quarantines(BTreeMap<StationId, Term>);

impl Quarantines {
    pub(crate) fn holds(&self, station: StationId) -> bool {
        self.0.get(&station).is_some_and(|term| term.since_ms.is_some())
    }

    /// Whether the station is in a term that is longer than the shortest.
    pub(crate) fn holds_long(&self, station: StationId) -> bool {
        self.holds(station) && self.0[&station].repeats > 0
    }

    pub(crate) fn begin(&mut self, station: StationId, elapsed_ms: u64) {
        let repeats = self.0.get(&station).map_or(0, |last| last.repeats.saturating_add(1));
        self.0.insert(station, Term { repeats, since_ms: Some(elapsed_ms) });
    }

    pub(crate) fn convict(&mut self, station: StationId) {
        self.0.entry(station).and_modify(|term| term.repeats = term.repeats.max(1));
    }

    pub(crate) fn end(&mut self, station: StationId) {
        self.0.entry(station).and_modify(|term| term.since_ms = None);
    }
}

/// When the leader last heard each quarantined station accused, or first saw it in quarantine.
#[derive(Default)]
pub(crate) struct Judge(BTreeMap<StationId, Micros>);

impl Judge {
    /// Once training has `stopped`, terms are cut short, so that every log can drain.
    pub fn review(
        &mut self,
        now: Micros,
        tip: &Chain,
        report: &Report,
        stopped: bool,
    ) -> Vec<Amendment> {
        let (terms, mut amendments) = (&tip.metadata().quarantines, Vec::new());
        // A debt is paid off only by sweeps, so it must not keep a log from draining at the end.
        let overworked = if stopped { Vec::new() } else { report.work.overworked(tip) };
        let poisoners: BTreeSet<_> = report.convicted.iter().copied().chain(overworked).collect();
        let accused: BTreeSet<_> = report.accused.iter().chain(&poisoners).copied().collect();
        for station in accused.into_iter().filter(|id| tip.roster().get(*id).is_some()) {
            self.0.insert(station, now);
            let is_new = !terms.holds(station);
            if is_new {
                amendments.push(Amendment::Quarantine(station));
            }
            // Poison takes many updates to prove, and would do its harm again while that was done.
            let is_shortest = terms.0.get(&station).is_none_or(|term| term.repeats == 0);
            if poisoners.contains(&station) && (is_new || is_shortest) {
                amendments.push(Amendment::Convict(station));
            }
        }
        for (&station, term) in terms.0.iter().filter(|(_, term)| term.since_ms.is_some()) {
            let is_quiet = now - *self.0.entry(station).or_insert(now) > QUIET_BEFORE_RELEASE;
            if is_quiet && (stopped || term.is_served(tip.elapsed_ms())) {
                amendments.push(Amendment::Release(station));
            }
        }
        amendments
    }
}
