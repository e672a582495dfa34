//! When rounds close, without synchronised clocks.
//!
//! The leader closes a round on its own clock. Each parent measures how long a child's messages take
//! to arrive, as its own clock at arrival minus the child's at sending. That figure holds the delay and
//! the clocks' offset together, so subtracting it gives the child a deadline on its own clock. Parcels
//! then reach each relay just before it must send, and no hop waits for a tick.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{MS, Micros, Round, SECOND};

/// The longest round.
pub(crate) const MAX_PERIOD: Micros = 600 * SECOND;

/// The times by which a station must pass each round's sum inward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Some round.
    pub round: Round,
    /// When that round closes.
    pub at: Micros,
    /// The time from one round to the next.
    pub period: Micros,
}

impl Schedule {
    /// When `round` closes.
    pub fn close(&self, round: Round) -> Micros {
        let rounds = (i128::from(round.0) - i128::from(self.round.0)).clamp(-1 << 24, 1 << 24);
        self.at + rounds as Micros * self.period
    }

    /// The first round that closes at `time` or later.
    pub fn first_open(&self, time: Micros) -> Round {
        let rounds = (time - self.at + self.period - 1).div_euclid(self.period);
        Round(self.round.0.saturating_add_signed(rounds).max(1))
    }

    pub(crate) fn is_sane(&self) -> bool {
        (MS..=MAX_PERIOD).contains(&self.period) && self.round.0 < 1 << 56
    }
}

/// The last few measurements of a delay.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recent {
    by_age: VecDeque<Micros>,
    /// The same samples. They are read far more often than they change.
    by_size: Vec<Micros>,
}

impl Recent {
    const KEPT: usize = 32;

    pub fn push(&mut self, sample: Micros) {
        if self.by_age.len() == Self::KEPT
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.by_size.remove(self.by_size.partition_point(|kept| *kept < oldest));
        }
        self.by_age.push_back(sample);
        self.by_size.insert(self.by_size.partition_point(|kept| *kept < sample), sample);
    }

    /// The sample that the share `quantile` of them do not exceed.
    pub fn quantile(&self, quantile: f32) -> Option<Micros> {
        let rank = self.by_size.len().checked_sub(1)? as f32 * quantile + 0.5;
        self.by_size.get(rank as usize).copied()
    }

    /// A figure that the next sample is unlikely to exceed. One stall does not move it.
    pub fn allowance(&self) -> Option<Micros> {
        let (low, high) = (self.quantile(0.25)?, self.quantile(0.9)?);
        Some(high + (high - low) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_open_until_the_moment_it_closes() {
        let schedule = Schedule { round: Round(10), at: 5_000, period: 1_000 };
        assert_eq!(schedule.close(Round(8)), 3_000);
        let open = [2_999, 3_000, 3_001, 7_500].map(|time| schedule.first_open(time).0);
        assert_eq!(open, [8, 8, 9, 13]);
    }

    #[test]
    fn one_stall_does_not_move_the_allowance() {
        let mut delays = Recent::default();
        (0..31).for_each(|_| delays.push(40));
        delays.push(10_000_000);
        assert_eq!(delays.allowance(), Some(40));
    }
}
