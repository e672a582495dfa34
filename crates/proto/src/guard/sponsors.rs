//! Who may take a partly trusted station's offers.
//!
//! A leaf with two parents could be paid two budgets, and could put one update into two sums, of which
//! one must then be dropped whole. Tying each leaf to one *sponsor* prevents both. But a new sponsor
//! has to wait until every round that the old one could have taken is sealed, and that wait was the
//! slowest part of a repair.
//!
//! So a leaf is free to use any parent until there is reason to doubt it. It is *tied* to its sponsor
//! while it changes parent too often, and every leaf is tied for a while after a sum has been spoiled.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::config::{ALARM_ROUNDS, FREE_MOVES, ROUNDS_PER_MOVE};
use crate::{Round, StationId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sponsor {
    station: StationId,
    /// Other parents may have taken the leaf's offers up to this round.
    shared_through: Round,
    /// The round by which the leaf's moves so far will have been earned.
    paid_by: Round,
}

/// The part of the metadata that names each partly trusted station's parent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sponsors {
    of: BTreeMap<StationId, Sponsor>,
    alarm_until: Round,
}

impl Sponsors {
    /// The sponsors before any round, from pairs of a leaf and its planned parent.
    pub(crate) fn planned(pairs: impl Iterator<Item = (StationId, StationId)>) -> Sponsors {
        let first = |station| Sponsor { station, shared_through: Round(0), paid_by: Round(0) };
        let of = pairs.map(|(leaf, parent)| (leaf, first(parent))).collect();
        Sponsors { of, alarm_until: Round(0) }
    }

    /// The leaf's sponsor.
    pub fn of(&self, leaf: StationId) -> Option<StationId> {
        self.of.get(&leaf).map(|sponsor| sponsor.station)
    }

    /// Whether `parent` may take `leaf`'s offers when `sealed` is the newest round.
    pub fn allow(&self, parent: StationId, leaf: StationId, sealed: Round) -> bool {
        let is_sole =
            |sponsor: &Sponsor| sponsor.station == parent && sponsor.shared_through <= sealed;
        self.is_free(leaf, sealed) || self.of.get(&leaf).is_some_and(is_sole)
    }

    /// Whether any parent may take `leaf`'s offers. If not, it is tied.
    pub fn is_free(&self, leaf: StationId, sealed: Round) -> bool {
        let has_moves = |one: &Sponsor| one.paid_by.since(sealed) <= FREE_MOVES * ROUNDS_PER_MOVE;
        !self.is_alarmed(sealed) && self.of.get(&leaf).is_some_and(has_moves)
    }

    /// Whether every leaf is tied.
    pub fn is_alarmed(&self, sealed: Round) -> bool {
        sealed < self.alarm_until
    }

    pub(crate) fn raise_alarm(&mut self, round: Round) {
        self.alarm_until = round + ALARM_ROUNDS;
    }

    /// Names a new sponsor in the seal of `round`. Offers may have been made up to `horizon`.
    pub(crate) fn name(
        &mut self,
        leaf: StationId,
        station: StationId,
        round: Round,
        horizon: Round,
    ) {
        let saved = FREE_MOVES * ROUNDS_PER_MOVE;
        let new = match self.of.get(&leaf).copied() {
            // One search for a parent can pass through several. It costs one move and one wait.
            Some(old) if old.shared_through >= round => Sponsor { station, ..old },
            Some(old) => {
                let paid_by = (old.paid_by.max(round) + ROUNDS_PER_MOVE).min(round + 2 * saved);
                Sponsor { station, shared_through: horizon, paid_by }
            }
            // A newcomer starts with no moves saved, and so waits out what it did as a relay.
            None => Sponsor { station, shared_through: horizon, paid_by: horizon + saved },
        };
        self.of.insert(leaf, new);
    }

    pub(crate) fn forget(&mut self, leaf: StationId) {
        self.of.remove(&leaf);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAF: StationId = StationId(9);
    const PARENTS: [StationId; 2] = [StationId(0), StationId(1)];

    fn takers(sponsors: &Sponsors, sealed: u64) -> [bool; 2] {
        PARENTS.map(|parent| sponsors.allow(parent, LEAF, Round(sealed)))
    }

    #[test]
    fn a_leaf_that_keeps_changing_parent_is_tied_until_it_has_settled() {
        let mut sponsors = Sponsors::planned([(LEAF, PARENTS[0])].into_iter());
        for count in 1..=20 {
            let round = Round(10 * count);
            sponsors.name(LEAF, PARENTS[count as usize % 2], round, round + 5);
            assert_eq!(takers(&sponsors, round.0), [count < 10; 2], "after {count} moves");
        }
        assert_eq!(takers(&sponsors, 205), [true, false]);
        assert_eq!(takers(&sponsors, 200 + FREE_MOVES * ROUNDS_PER_MOVE), [true, true]);
    }

    #[test]
    fn during_an_alarm_a_new_sponsor_waits_out_the_open_rounds() {
        let mut sponsors = Sponsors::planned([(LEAF, PARENTS[0])].into_iter());
        sponsors.raise_alarm(Round(10));
        assert_eq!(takers(&sponsors, 10), [true, false]);
        sponsors.name(LEAF, PARENTS[1], Round(20), Round(25));
        assert_eq!([24, 25].map(|sealed| takers(&sponsors, sealed)), [[false; 2], [false, true]]);
        assert_eq!(takers(&sponsors, 10 + ALARM_ROUNDS), [true, true]);
    }
}
