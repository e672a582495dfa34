//! The parents that this station has had to leave, and keeps away from for a while.

use std::collections::BTreeMap;

use crate::timers::backoff::Backoff;
use crate::timers::{AFTER_LEAVING, AFTER_MISCONDUCT};
use crate::{Micros, MoveReason, StationId};

#[derive(Clone, Copy)]
pub(super) struct ParentBackoff {
    backoff: Backoff,
    /// What the station was caught doing. There is nothing if it was only silent or slow.
    pub fault: Option<MoveReason>,
}

#[derive(Default)]
pub(crate) struct ParentBackoffs(BTreeMap<StationId, ParentBackoff>);

impl ParentBackoffs {
    /// Avoids `station` for a while. With a `fault`, even when there is no other parent at hand.
    pub fn add(&mut self, now: Micros, station: StationId, fault: Option<MoveReason>) {
        self.0.retain(|_, back_off| !back_off.backoff.is_forgotten(now));
        let fault = self.get(now, station).and_then(|back_off| back_off.fault).or(fault);
        let back_off =
            self.0.entry(station).or_insert(ParentBackoff { backoff: AFTER_LEAVING, fault });
        back_off.backoff.start(now);
        back_off.fault = fault;
    }

    /// Avoids a station that has sent something wrong.
    pub fn add_liar(&mut self, now: Micros, station: StationId) {
        self.add(now, station, Some(MoveReason::BadMessage));
        self.prolong(now, station);
    }

    /// Stays away for longer, now that the trouble is known to have been no accident.
    pub fn prolong(&mut self, now: Micros, station: StationId) {
        self.0
            .entry(station)
            .and_modify(|back_off| back_off.backoff.extend_to(now + AFTER_MISCONDUCT));
    }

    /// Why `station` is avoided, if it is now.
    pub(super) fn get(&self, now: Micros, station: StationId) -> Option<ParentBackoff> {
        self.0.get(&station).copied().filter(|back_off| back_off.backoff.is_waiting(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn a_fault_is_remembered_for_as_long_as_the_station_is_avoided() {
        let (mut backoffs, liar) = (ParentBackoffs::default(), StationId(3));
        backoffs.add_liar(0, liar);
        let mut fault_after_leaving = |at_s: i64| {
            backoffs.add(at_s * SECOND, liar, None);
            backoffs.get(at_s * SECOND, liar).unwrap().fault
        };
        assert_eq!([20, 40].map(&mut fault_after_leaving), [Some(MoveReason::BadMessage), None]);
    }
}
