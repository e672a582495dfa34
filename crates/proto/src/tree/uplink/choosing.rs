//! The choice of a parent, as a pure function.
//!
//! The candidates pass a filter, and the rest are scored. The station moves to the best of them if it
//! outscores the present parent. The reason for the move is the first part of the score that differs.

use std::cmp::Reverse;

use crate::config::CLEAR_LEAD;
use crate::timers::{PING_INTERVAL, URGENT_SEARCH};
use crate::{Micros, MoveReason};

/// How things stand with the present parent.
#[derive(Clone, Copy, Debug)]
pub(super) struct ParentStatus {
    /// Why any other parent would be better, if that is so.
    pub failed: Option<MoveReason>,
    /// How many rounds ahead of us a candidate must be to be worth a move, and what such a lead shows.
    pub margin: Option<(i64, MoveReason)>,
    /// A sound candidate is worth a move if its place in the plan comes before this.
    pub place: usize,
    /// For how long we have been looking for another parent. None while all is well.
    pub searched: Option<Micros>,
    /// Whether we lack fragments. Only a station that has reached our metadata can send them.
    pub lacks_fragments: bool,
}

/// A station that could be our parent: it answers, takes children, and is no descendant of ours.
#[derive(Clone, Copy, Debug)]
pub(super) struct CandidateStatus {
    /// Its place among our choices in the plan. A last resort has none.
    pub place: Option<usize>,
    /// How many rounds it is ahead of us.
    pub lead: i64,
    /// Whether it has a path to the leader.
    pub rooted: bool,
    /// Whether its link is too slow for more children.
    pub congested: bool,
    /// Whether it answered late. If the parent does too, the trouble is likely at our end.
    pub late: bool,
    pub past: Past,
}

/// What happened when a station was last our parent, unless its back-off has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Past {
    Clean,
    /// It was silent or slow.
    Left,
    /// It lied, or lost what we sent.
    Faulty,
}

/// Each part matters only if those before it are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    works: bool,
    is_ahead: bool,
    place: Reverse<usize>,
}

/// The candidate to move to, and why. Of equals, the parent comes first, and then the first in the list.
pub(super) fn choose<T>(
    parent: &ParentStatus,
    candidates: impl Iterator<Item = (T, CandidateStatus)>,
) -> Option<(T, MoveReason)> {
    let to_beat =
        Score { works: parent.failed.is_none(), is_ahead: false, place: Reverse(parent.place) };
    let (chosen, score) = candidates
        .filter(|(_, candidate)| candidate.is_eligible(parent))
        .map(|(station, candidate)| (station, candidate.score(parent)))
        .filter(|(_, score)| *score > to_beat)
        .min_by_key(|(_, score)| Reverse(*score))?;
    let outrun = parent.margin.filter(|_| score.is_ahead).map(|(_, reason)| reason);
    Some((chosen, parent.failed.or(outrun).unwrap_or(MoveReason::BetterPlace)))
}

impl CandidateStatus {
    fn is_sound(&self) -> bool {
        self.rooted && !self.congested && self.past == Past::Clean
    }

    /// The more there is against a candidate, the longer a search must have lasted before it is taken.
    fn is_eligible(&self, parent: &ParentStatus) -> bool {
        let is_orphan = parent.failed == Some(MoveReason::Orphaned);
        let searched_for = |time| parent.searched >= Some(time);
        // A member that hears seals when we do not is worth having at once: the leader may be at fault.
        let is_stopgap = self.place.is_none() && !(self.rooted && self.lead >= CLEAR_LEAD);
        // With no leader anywhere, newer metadata still says who has to be asked for one.
        let has_something = self.rooted || self.lead > 0 || parent.lacks_fragments;
        if is_stopgap && !has_something {
            false
        } else if self.past == Past::Faulty {
            // It is better than no parent, once the last resorts have had time to answer.
            is_orphan && searched_for(URGENT_SEARCH + 3 * PING_INTERVAL)
        } else if is_stopgap || self.past == Past::Left || self.late && !is_orphan {
            searched_for(URGENT_SEARCH)
        } else {
            self.is_sound() || parent.searched.is_some()
        }
    }

    fn score(&self, parent: &ParentStatus) -> Score {
        let keeps_up = self.lead >= if parent.lacks_fragments { 0 } else { -CLEAR_LEAD };
        Score {
            works: true,
            is_ahead: parent.margin.is_some_and(|(margin, _)| self.lead >= margin),
            place: Reverse(
                self.place.filter(|_| self.is_sound() && keeps_up).unwrap_or(usize::MAX),
            ),
        }
    }
}

#[cfg(test)]
mod tests;
