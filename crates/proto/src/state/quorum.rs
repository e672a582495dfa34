//! How many stations make a seal stable, and how many must vouch for a council that has restarted.
//!
//! Both are majorities of the stations that may relay, less any that are [absent](crate::Absent). But the
//! members' word may be that of an old disk, so the two sets must also share a station *outside* the council.

use std::collections::BTreeSet;

use crate::{Metadata, Round, StationId};

#[derive(Default)]
pub(crate) struct Quorum {
    /// The fastest link first.
    outside: Vec<StationId>,
    /// Those that are not absent, inside the council and outside. While that changes there are two counts, and
    /// each must agree. A seat makes no station count, or a council that was cut off could make up a majority.
    counted: Vec<[Vec<StationId>; 2]>,
}

fn count(ids: &[StationId], test: impl Fn(StationId) -> bool) -> usize {
    ids.iter().filter(|id| test(**id)).count()
}

impl Quorum {
    pub fn new(metadata: &Metadata, council: &[StationId]) -> Quorum {
        let roster = &metadata.roster;
        let relays = roster.by_link().into_iter().filter(|id| roster.may_relay(*id));
        let (inside, outside) = relays.partition(|id| council.contains(id));
        Quorum::of(inside, outside, metadata.absent.sets())
    }

    pub fn of<'a>(
        inside: Vec<StationId>,
        outside: Vec<StationId>,
        absent: impl IntoIterator<Item = &'a BTreeSet<StationId>>,
    ) -> Quorum {
        let without = |absent: &BTreeSet<_>| {
            [&inside, &outside]
                .map(|ids| ids.iter().copied().filter(|id| !absent.contains(id)).collect())
        };
        Quorum { counted: absent.into_iter().map(without).collect(), outside }
    }

    pub fn outside(&self) -> &[StationId] {
        &self.outside
    }

    /// Whether no station outside the council counts, or soon will.
    pub fn is_council_alone(&self) -> bool {
        self.counted.iter().any(|[_, others]| others.is_empty())
    }

    /// How many of so many `others` outside the council must have a stable seal. In all but a small run,
    /// every majority has that many. If the roster has only one, the run must be able to do without it.
    fn holders_outside(&self, others: usize) -> usize {
        if self.outside.len() < 2 { 0 } else { others.div_ceil(3) }
    }

    fn is_met(
        &self,
        needed_outside: impl Fn(usize, usize) -> usize,
        counts: impl Fn(StationId) -> bool,
    ) -> bool {
        self.counted.iter().all(|[seats, others]| {
            let outside = count(others, &counts);
            outside >= needed_outside(seats.len(), others.len())
                && 2 * (outside + count(seats, &counts)) > seats.len() + others.len()
        })
    }

    /// Whether a seal is stable, given who has it on disk.
    pub fn is_stable(&self, holds: impl Fn(StationId) -> bool) -> bool {
        self.is_met(|_, others| self.holders_outside(others), holds)
    }

    /// The newest stable round, given how far each station's disk has come.
    pub fn stable_round(&self, durable: impl Fn(StationId) -> Round) -> Round {
        let mut rounds: Vec<_> =
            self.counted.iter().flatten().flatten().map(|id| durable(*id)).collect();
        rounds.sort_unstable();
        rounds.dedup();
        let stable = rounds.partition_point(|round| self.is_stable(|id| durable(id) >= *round));
        rounds[..stable].last().copied().unwrap_or_default()
    }

    /// Whether those who vouch include a holder of every stable seal.
    pub fn is_vouched(&self, vouches: impl Fn(StationId) -> bool) -> bool {
        let needed_outside = |seats: usize, others: usize| {
            let majority = (seats + others) / 2 + 1;
            let holders = self.holders_outside(others).max(majority.saturating_sub(seats));
            (others + 1 - holders.max(1)).min(others)
        };
        self.is_met(needed_outside, vouches)
    }

    /// Whether a stable seal could be with none but the stations that do not vouch, because some that do have
    /// forgotten it. Of each of those, `is_sure` says whether its disk is known not to be old.
    ///
    /// One in six of all may have lost theirs. If every station vouches, there is nobody left to wait for.
    pub fn may_be_forgotten(&self, is_sure: impl Fn(StationId) -> Option<bool>) -> bool {
        self.counted.iter().any(|[seats, others]| {
            let (all, both) = (seats.len() + others.len(), [&seats[..], others].concat());
            let silent = |ids| count(ids, |id| is_sure(id).is_none());
            let lost = |ids| count(ids, |id| is_sure(id) == Some(false)).min((all / 6).max(1));
            silent(&both) > 0
                && 2 * (silent(&both) + lost(&both)) > all
                && silent(others) + lost(others) >= self.holders_outside(others.len())
        })
    }

    /// The stations to leave out of the count from now on: those outside the council that are `away`.
    ///
    /// That must leave one, unless the roster has no other. Receipts would otherwise rest on the council's
    /// disks alone.
    pub fn absent(&self, away: impl Fn(StationId) -> bool) -> Option<BTreeSet<StationId>> {
        let absent: BTreeSet<_> = self.outside.iter().copied().filter(|id| away(*id)).collect();
        (absent.len() < self.outside.len().max(2)).then_some(absent)
    }
}

impl Metadata {
    /// Whether a seal would be stable, if just these stations had it on disk.
    pub fn is_stable_among(&self, holds: impl Fn(StationId) -> bool) -> bool {
        Quorum::new(self, &self.council).is_stable(holds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_vouch_and_those_who_hold_share_a_station_outside_the_council() {
        for (seats, others) in (1..=7).flat_map(|seats| (2..40).map(move |others| (seats, others)))
        {
            let ids = |range: std::ops::Range<u32>| range.map(StationId).collect();
            let all = seats + others;
            let quorum = Quorum::of(ids(0..seats), ids(seats..all), [&BTreeSet::new()]);
            // The whole council is in both sets, which take the others from opposite ends.
            let holders = (0..=others).find(|n| quorum.is_stable(|id| id.0 < seats + n));
            let vouchers =
                (0..=others).find(|n| quorum.is_vouched(|id| id.0 < seats || id.0 >= all - n));
            assert_eq!(holders.unwrap() + vouchers.unwrap(), others + 1, "{seats} and {others}");
            assert!(holders < Some(others), "one dead station would stop all receipts");
        }
    }

    #[test]
    fn while_the_absent_change_a_quorum_must_hold_with_both_sets() {
        let ids = |range: std::ops::Range<u32>| range.map(StationId).collect::<Vec<_>>();
        let (none, two) = (BTreeSet::new(), BTreeSet::from_iter(ids(5..7)));
        let quorum = |sets: &[&BTreeSet<_>]| Quorum::of(ids(0..3), ids(3..7), sets.to_vec());
        let verdicts = |holders: &[u32]| {
            [&[&none][..], &[&none, &two], &[&two]]
                .map(|sets| quorum(sets).is_stable(|id| holders.contains(&id.0)))
        };
        assert_eq!(verdicts(&[0, 1, 5, 6]), [true, false, false]);
        assert_eq!(verdicts(&[0, 1, 3]), [false, false, true]);
        assert_eq!(verdicts(&[0, 1, 3, 4]), [true; 3]);
    }

    #[test]
    fn a_seat_does_not_make_an_absent_station_count() {
        let ids = |range: std::ops::Range<u32>| range.map(StationId).collect::<Vec<_>>();
        let quorum = Quorum::of(ids(0..3), ids(3..7), [&BTreeSet::from_iter(ids(0..2))]);
        assert!(!quorum.is_stable(|id| [0, 1, 3, 4].contains(&id.0)));
        assert!(quorum.is_stable(|id| [2, 3, 4].contains(&id.0)));
    }

    #[test]
    fn the_last_of_several_stations_outside_the_council_always_counts() {
        let ids = |range: std::ops::Range<u32>| range.map(StationId).collect::<Vec<_>>();
        let quorum = |all| Quorum::of(ids(0..3), ids(3..all), [&BTreeSet::new()]);
        assert_eq!(quorum(5).absent(|_| true), None);
        assert_eq!(quorum(4).absent(|_| true), Some([StationId(3)].into()));
    }
}
