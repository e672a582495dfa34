//! How many bits a round puts on each kind of edge.

use relaywood_optim::COARSE_QUANT_STEP;

use crate::Settings;
use crate::config::{COARSE_BITS, NOMINAL_BITS};

/// The sizes of a round's vectors, in bits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Widths {
    /// The number of values in each.
    pub values: f32,
    /// The exact sum of the whole run's updates.
    pub sum: f32,
    /// What a seal takes to each station.
    pub outward: f32,
    /// What an entry takes to each member of the council.
    pub entry: f32,
    /// One origin's update, on the coarse stream. Its quantisation step is chosen to make it this narrow.
    pub update: Option<f32>,
}

/// The bits that a sum gains by having `ratio` times as many terms, rounded down to an eighth. It is in
/// whole numbers, so that every machine makes the same plan.
fn bits_for(ratio: f32) -> f32 {
    ((ratio * ratio * ratio * ratio) as u128).max(1).ilog2() as f32 / 8.0
}

impl Widths {
    /// What is expected of a run of so many stations, before anything has been measured.
    pub fn nominal(settings: &Settings, stations: usize) -> Widths {
        let values = settings.layout.mean_len() as f32;
        let finer = settings.quant_step.map_or(1.0, |step| COARSE_QUANT_STEP / step);
        let (sum, outward) = match settings.is_coarse() {
            // One origin's update takes about a bit for each value.
            true => (COARSE_BITS + bits_for(stations as f32 * finer * finer), COARSE_BITS),
            false => (NOMINAL_BITS, NOMINAL_BITS),
        };
        Widths::new(settings, values * sum, values * outward)
    }

    /// For a sum and an outward vector of these sizes. On the full stream they are one and the same.
    pub fn new(settings: &Settings, sum: f32, outward: f32) -> Widths {
        let entry = if settings.is_coarse() { sum + outward } else { outward };
        let values = settings.layout.mean_len() as f32;
        let update = settings.is_coarse().then_some(sum.min(values * COARSE_BITS));
        Widths { values, sum, outward, entry, update }
    }

    /// What a round puts on the leader's link, in the busier direction. It takes sums from so many
    /// `children`, sends `seals` along the tree, and sends `entries` to members.
    pub fn at_leader(&self, children: usize, seals: usize, entries: usize) -> f32 {
        let down = children as f32 * self.of_share(children as f32);
        down.max(seals as f32 * self.outward + entries as f32 * self.entry)
    }

    /// The sum of a branch that has `branch` of the run's `stations`.
    pub fn of_branch(&self, branch: usize, stations: usize) -> f32 {
        match self.update {
            // Gradients that agree widen the whole sum, and leave each origin's update as it is.
            Some(update) if branch <= 1 => update,
            _ => self.of_share(stations as f32 / branch.max(1) as f32),
        }
    }

    /// The sum of one of so many equal `parts` of the run, if their gradients are independent.
    fn of_share(&self, parts: f32) -> f32 {
        (self.sum - self.values * bits_for(parts)).max(self.sum.min(self.values * COARSE_BITS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Stream;
    use crate::state::fixtures::genesis;

    #[test]
    fn a_wide_sum_does_not_make_one_origins_update_wide_on_the_coarse_stream() {
        let settings = Settings { stream: Stream::Coarse, ..genesis().settings };
        let values = settings.layout.mean_len() as f32;
        let widths = Widths::new(&settings, 7.0 * values, values);
        let bits = [1, 160, 640].map(|branch| widths.of_branch(branch, 640) / values);
        assert!((bits[0] - COARSE_BITS).abs() < 1e-6 && bits[1..] == [6.0, 7.0], "{bits:?}");
    }
}
