//! The parents that this station has had to leave, and keeps away from for a while.

use std::collections::BTreeMap;

use crate::{Micros, MoveReason, SECOND, StationId};

/// How long a station stays away. It doubles each time that it has to leave the same parent again.
const FIRST_SPELL: Micros = 5 * SECOND;
const MAX_DOUBLINGS: u32 = 4;
const LONG_SPELL: Micros = 30 * SECOND;
/// This long after a spell has ended, the next one is a first spell again.
const FORGET_AFTER: Micros = 60 * SECOND;

#[derive(Clone, Copy)]
pub(super) struct ParentBackoff {
    until: Micros,
    count: u32,
    /// What the station was caught doing. There is nothing if it was only silent or slow.
    pub fault: Option<MoveReason>,
}

#[derive(Default)]
pub(crate) struct ParentBackoffs(BTreeMap<StationId, ParentBackoff>);

impl ParentBackoffs {
    /// Avoids `station` for a while. With a `fault`, even when there is no other parent at hand.
    pub fn add(&mut self, now: Micros, station: StationId, fault: Option<MoveReason>) {
        self.0.retain(|_, back_off| now < back_off.until + FORGET_AFTER);
        let back_off =
            self.0.entry(station).or_insert(ParentBackoff { until: now, count: 0, fault });
        if now >= back_off.until {
            let until = now + (FIRST_SPELL << back_off.count.min(MAX_DOUBLINGS));
            *back_off = ParentBackoff { until, count: back_off.count + 1, fault };
        }
        back_off.fault = back_off.fault.or(fault);
    }

    /// Avoids a station that has sent something wrong.
    pub fn add_liar(&mut self, now: Micros, station: StationId) {
        self.add(now, station, Some(MoveReason::BadMessage));
        self.prolong(now, station);
    }

    /// Lying and swallowing sums are no accidents, so they earn a long spell at once.
    pub fn prolong(&mut self, now: Micros, station: StationId) {
        self.0
            .entry(station)
            .and_modify(|back_off| back_off.until = back_off.until.max(now + LONG_SPELL));
    }

    /// The spell that `station` is in now, if any.
    pub(super) fn get(&self, now: Micros, station: StationId) -> Option<ParentBackoff> {
        self.0.get(&station).copied().filter(|back_off| now < back_off.until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spell_doubles_when_trouble_recurs_and_is_forgotten_when_it_does_not() {
        let (mut backoffs, parent) = (ParentBackoffs::default(), StationId(3));
        let mut spell_s = |from_s: i64| {
            backoffs.add(from_s * SECOND, parent, None);
            (from_s..).take_while(|at_s| backoffs.get(at_s * SECOND, parent).is_some()).count()
        };
        assert_eq!([0, 10, 30, 200].map(&mut spell_s), [5, 10, 20, 5]);
    }
}
