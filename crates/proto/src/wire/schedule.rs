//! When rounds close, without synchronised clocks.
//!
//! The leader closes a round on its own clock. Each parent measures how long a child's messages take
//! to arrive, as its own clock at arrival minus the child's at sending. That figure holds the delay and
//! the clocks' offset together, so subtracting it gives the child a deadline on its own clock. Parcels
//! then reach each relay just before it must send, and no hop waits for a tick.

use serde::{Deserialize, Serialize};

use crate::timers::MAX_PERIOD;
use crate::{MS, Micros, Round};

/// The times by which a station must pass each round's sum inward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Some round.
    pub round: Round,
    /// When that round closes.
    pub at: Micros,
    /// The time from one round to the next.
    pub period: Micros,
    /// A shorter period for the rounds after some later one. It is announced because offers are sent
    /// ahead of time, and would miss a round that closed sooner than they expected.
    pub quickening: Option<(Round, Micros)>,
    /// How late a parcel can leave and still be sealed, if its way is as quick as usual. It is the sum
    /// of the margins in the deadlines from here to the leader.
    pub slack: Micros,
}

impl Schedule {
    /// The schedule from the quickening on.
    fn quickened(&self) -> Option<Schedule> {
        let (round, period) = self.quickening?;
        let at = Schedule { quickening: None, ..*self }.close(round);
        Some(Schedule { round, at, period, quickening: None, ..*self })
    }

    /// When `round` closes.
    pub fn close(&self, round: Round) -> Micros {
        if let Some(later) = self.quickened().filter(|later| round > later.round) {
            return later.close(round);
        }
        let rounds = (i128::from(round.0) - i128::from(self.round.0)).clamp(-1 << 24, 1 << 24);
        self.at + rounds as Micros * self.period
    }

    /// The first round that closes at `time` or later.
    pub fn first_open(&self, time: Micros) -> Round {
        if let Some(later) = self.quickened().filter(|later| time > later.at) {
            return later.first_open(time);
        }
        let rounds = (time - self.at + self.period - 1).div_euclid(self.period);
        Round(self.round.0.saturating_add_signed(rounds).max(1))
    }

    /// The shortest period that is in force or announced.
    pub(crate) fn shortest(&self) -> Micros {
        self.quickening.map_or(self.period, |(_, period)| period)
    }

    pub(crate) fn is_sane(&self) -> bool {
        let rounds = [self.round, self.quickening.map_or(self.round, |(round, _)| round)];
        (MS..=self.period).contains(&self.shortest())
            && self.period <= MAX_PERIOD
            && (0..=MAX_PERIOD).contains(&self.slack)
            && rounds.iter().all(|round| round.0 < 1 << 56)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_open_until_the_moment_it_closes() {
        let schedule =
            Schedule { round: Round(10), at: 5_000, period: 1_000, quickening: None, slack: 0 };
        assert_eq!(schedule.close(Round(8)), 3_000);
        let open = [2_999, 3_000, 3_001, 7_500].map(|time| schedule.first_open(time).0);
        assert_eq!(open, [8, 8, 9, 13]);
    }

    #[test]
    fn a_quickening_leaves_the_rounds_before_it_as_they_were() {
        let quickening = Some((Round(12), 100));
        let schedule =
            Schedule { round: Round(10), at: 5_000, period: 1_000, quickening, slack: 0 };
        assert_eq!([11, 12, 14].map(|round| schedule.close(Round(round))), [6_000, 7_000, 7_200]);
        assert_eq!([6_500, 7_001].map(|time| schedule.first_open(time).0), [12, 13]);
    }
}
