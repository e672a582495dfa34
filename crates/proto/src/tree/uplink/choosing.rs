//! The choice of a parent, as a pure function.
//!
//! The candidates pass a filter, and those that remain are scored, as is the present parent. The station
//! moves only to one that outscores its parent, and the reason is the first part of the score that differs.

use std::cmp::Reverse;

use super::DESPERATE;
use crate::{Micros, MoveReason};

pub(super) fn x(name: &str) -> bool {
    static V: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("X").unwrap_or_default());
    V.split(',').any(|v| v == name)
}

/// How things stand with the present parent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Standing {
    /// Why the parent is of no use at all, if so.
    pub failed: Option<MoveReason>,
    /// How many rounds ahead of us a candidate must be to be worth a move, and what that would show.
    pub margin: Option<(i64, MoveReason)>,
    /// The parent's place among the candidates. A sound one at an earlier place is worth a move.
    pub place: usize,
    /// How long the station has been looking for another parent.
    pub searched: Micros,
}

/// What is known of a candidate that has answered, serves, and is no descendant of ours.
#[derive(Clone, Copy, Debug)]
pub(super) struct Prospect {
    /// Its place among the candidates. A last resort has none.
    pub place: Option<usize>,
    /// How many rounds it has stayed ahead of us.
    pub lead: i64,
    /// It has a path to the leader, and room on its link.
    pub sound: bool,
    pub keeps_up: bool,
    pub rooted: bool,
    /// Its answer came late. If both it and the parent are late, the trouble is likely at our end.
    pub late: bool,
    /// We had to leave it a short while ago.
    pub backoffs: bool,
    /// We caught it at fault.
    pub faulty: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    works: bool,
    ahead: bool,
    place: Reverse<usize>,
}

pub(super) fn choose<T>(
    parent: &Standing,
    candidates: impl Iterator<Item = (T, Prospect)>,
) -> Option<(T, MoveReason)> {
    let to_beat =
        Score { works: parent.failed.is_none(), ahead: false, place: Reverse(parent.place) };
    let (chosen, score) = candidates
        .filter(|(_, one)| one.hold_off(parent).is_some_and(|wait| parent.searched >= wait))
        .map(|(id, one)| (id, one.score(parent)))
        .min_by_key(|(_, score)| Reverse(*score))
        .filter(|(_, score)| *score > to_beat)?;
    let outrun = parent.margin.filter(|_| score.ahead).map(|(_, reason)| reason);
    Some((chosen, parent.failed.or(outrun).unwrap_or(MoveReason::BetterPlace)))
}

impl Prospect {
    fn hold_off(&self, parent: &Standing) -> Option<Micros> {
        let orphan = parent.failed == Some(MoveReason::Orphaned);
        if self.faulty && !orphan {
            return None;
        }
        let fed = self.rooted && self.lead >= 2;
        let one = x("one");
        let waits = [
            (!self.sound, 1),
            (self.place.is_none() && (!fed || x("nofed")), DESPERATE),
            (self.late && !orphan && !x("nolate"), if one { DESPERATE } else { 2 * DESPERATE }),
            (self.backoffs, if one || parent.failed.is_some() { DESPERATE } else { 3 * DESPERATE }),
            (self.faulty, DESPERATE * 13 / 10),
        ];
        Some(waits.iter().filter(|w| w.0).map(|w| w.1).max().unwrap_or(0))
    }

    fn score(&self, parent: &Standing) -> Score {
        let ahead = parent.margin.is_some_and(|(margin, _)| self.lead >= margin);
        let place = self
            .place
            .filter(|_| self.sound && self.keeps_up && !self.backoffs)
            .unwrap_or(usize::MAX);
        Score { works: true, ahead, place: Reverse(place) }
    }
}
