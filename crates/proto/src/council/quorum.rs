//! How many stations make a seal stable, and how many must vouch for a council that has restarted.
//!
//! Both are majorities of the stations that may relay. But the members' word may be that of an old disk,
//! so the two sets must also share a station *outside* the council.

use crate::{Metadata, Roster, Round, StationId};

#[derive(Default)]
pub(crate) struct Quorum {
    inside: Vec<StationId>,
    /// The fastest link first.
    outside: Vec<StationId>,
}

impl Quorum {
    pub fn new(roster: &Roster, council: &[StationId]) -> Quorum {
        let relays = roster.by_link().into_iter().filter(|id| roster.may_relay(*id));
        let (inside, outside) = relays.partition(|id| council.contains(id));
        Quorum { inside, outside }
    }

    #[cfg(test)]
    pub fn of_council_alone(council: &[StationId]) -> Quorum {
        Quorum { inside: council.to_vec(), outside: Vec::new() }
    }

    pub fn inside(&self) -> &[StationId] {
        &self.inside
    }

    pub fn outside(&self) -> &[StationId] {
        &self.outside
    }

    /// How many stations outside the council must have a stable seal. In all but a small run, every
    /// majority has that many. If there is only one, the run must be able to do without it.
    fn holders_outside(&self) -> usize {
        let others = self.outside.len();
        if others < 2 { 0 } else { others.div_ceil(3) }
    }

    fn is_met(&self, needed_outside: usize, counts: impl Fn(StationId) -> bool) -> bool {
        let count = |ids: &[StationId]| ids.iter().filter(|id| counts(**id)).count();
        let outside = count(&self.outside);
        outside >= needed_outside
            && 2 * (outside + count(&self.inside)) > self.inside.len() + self.outside.len()
    }

    /// Whether a seal is stable, given who has it on disk.
    pub fn is_stable(&self, holds: impl Fn(StationId) -> bool) -> bool {
        self.is_met(self.holders_outside(), holds)
    }

    /// The newest stable round, given how far each station's disk has come.
    pub fn stable_round(&self, durable: impl Fn(StationId) -> Round) -> Round {
        let mut rounds: Vec<_> =
            self.inside.iter().chain(&self.outside).map(|id| durable(*id)).collect();
        rounds.sort_unstable();
        rounds.dedup();
        let stable = rounds.partition_point(|round| self.is_stable(|id| durable(id) >= *round));
        rounds[..stable].last().copied().unwrap_or_default()
    }

    /// Whether those who vouch include a holder of every stable seal.
    pub fn is_vouched(&self, vouches: impl Fn(StationId) -> bool) -> bool {
        let (others, majority) =
            (self.outside.len(), (self.inside.len() + self.outside.len()) / 2 + 1);
        let holders = self.holders_outside().max(majority.saturating_sub(self.inside.len()));
        self.is_met((others + 1 - holders.max(1)).min(others), vouches)
    }
}

impl Metadata {
    /// Whether a seal would be stable, if just these stations had it on disk.
    pub fn is_stable_among(&self, holds: impl Fn(StationId) -> bool) -> bool {
        Quorum::new(&self.roster, &self.council).is_stable(holds)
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
            let quorum = Quorum { inside: ids(0..seats), outside: ids(seats..all) };
            // The whole council is in both sets, which take the others from opposite ends.
            let holders = (0..=others).find(|n| quorum.is_stable(|id| id.0 < seats + n));
            let vouchers =
                (0..=others).find(|n| quorum.is_vouched(|id| id.0 < seats || id.0 >= all - n));
            assert_eq!(holders.unwrap() + vouchers.unwrap(), others + 1, "{seats} and {others}");
            assert!(holders < Some(others), "one dead station would stop all receipts");
        }
    }
}
