//! Measured delays, from which most waits are worked out.

use std::collections::VecDeque;

use crate::{MS, Micros};

/// The last few measurements of a delay.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recent {
    by_age: VecDeque<Micros>,
    /// The same samples. They are read far more often than they change.
    by_size: Vec<Micros>,
    pushed_at: Option<Micros>,
}

impl Recent {
    const KEPT: usize = 32;

    /// Samples this close together were held up by one stall, and only the last of them is kept.
    const BURST: Micros = 10 * MS;

    pub fn push(&mut self, now: Micros, sample: Micros) {
        let dropped = match self.pushed_at.filter(|at| now - at < Self::BURST) {
            Some(_) => self.by_age.pop_back(),
            None => {
                self.pushed_at = Some(now);
                (self.by_age.len() == Self::KEPT).then(|| self.by_age.pop_front()).flatten()
            }
        };
        if let Some(dropped) = dropped {
            self.by_size.remove(self.by_size.partition_point(|kept| *kept < dropped));
        }
        self.by_age.push_back(sample);
        self.by_size.insert(self.by_size.partition_point(|kept| *kept < sample), sample);
    }

    /// The sample that the share `quantile` of them do not exceed.
    pub fn quantile(&self, quantile: f32) -> Option<Micros> {
        let rank = self.by_size.len().checked_sub(1)? as f32 * quantile + 0.5;
        self.by_size.get(rank as usize).copied()
    }

    pub fn is_full(&self) -> bool {
        self.by_age.len() == Self::KEPT
    }

    pub fn latest(&self) -> Option<Micros> {
        self.by_age.back().copied()
    }

    /// The least of the last few samples. It follows a lasting change quickly, and ignores a stall.
    pub fn lately(&self) -> Option<Micros> {
        self.by_age.iter().rev().take(5).min().copied()
    }

    /// A figure that the next sample is unlikely to exceed. One stall does not move it.
    pub fn allowance(&self) -> Option<Micros> {
        self.allowance_for(0.9)
    }

    /// The same, for samples of which those above `quantile` are stalls and the rest are all usual.
    pub fn allowance_for(&self, quantile: f32) -> Option<Micros> {
        let (low, high) = (self.quantile(0.25)?, self.quantile(quantile)?);
        Some(high + (high - low) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn one_stall_does_not_move_the_allowance() {
        let mut delays = Recent::default();
        (0..31).for_each(|ping| delays.push(ping * 100 * MS, 40));
        (0..30).for_each(|waited| delays.push(13 * SECOND, 10 * SECOND - waited * 100 * MS));
        assert_eq!(delays.allowance(), Some(40));
    }
}
