//! The leader's part in quarantine: it turns the branches' accusations into amendments.
//!
//! Quarantine is in the metadata, so it is in every station's record, and a change of parent does not
//! end it. It loses nothing: the station's updates wait in its log, as if it were cut off.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::QUARANTINE_REPEATS;
use crate::timers::{FIRST_QUARANTINE, QUIET_BEFORE_RELEASE};
use crate::{Amendment, Chain, Micros, Report, StationId};

#[derive(Default)]
struct History {
    times: u32,
    earliest_release: Micros,
    accused_at: Micros,
}

/// It is lost with the leadership, and the next leader starts everyone from a first term.
#[derive(Default)]
pub(crate) struct Quarantines(BTreeMap<StationId, History>);

impl Quarantines {
    /// Once training has `stopped`, terms are cut short, so that every log can drain.
    pub fn review(
        &mut self,
        now: Micros,
        tip: &Chain,
        report: &Report,
        stopped: bool,
    ) -> Vec<Amendment> {
        let mut amendments = Vec::new();
        // A debt is paid off only by sweeps, so it must not keep a log from draining at the end.
        let overworked = if stopped { Vec::new() } else { report.work.overworked(tip) };
        let accused: BTreeSet<_> = report.accused.iter().copied().chain(overworked).collect();
        for station in accused.into_iter().filter(|id| tip.roster().get(*id).is_some()) {
            let history = self.0.entry(station).or_default();
            history.accused_at = now;
            if !tip.is_quarantined(station) {
                history.earliest_release = now + (FIRST_QUARANTINE << (4 * history.times));
                history.times = QUARANTINE_REPEATS.min(history.times + 1);
                amendments.push(Amendment::Quarantine(station));
            }
        }
        for &station in &tip.metadata().quarantined {
            let inherited = History { times: 1, earliest_release: now, accused_at: now };
            let history = self.0.entry(station).or_insert(inherited);
            if now - history.accused_at > QUIET_BEFORE_RELEASE
                && (stopped || now >= history.earliest_release)
            {
                amendments.push(Amendment::Release(station));
            }
        }
        amendments
    }
}
