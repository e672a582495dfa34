//! How many bits a round puts on each kind of edge.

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
        let (sum, outward) = match settings.is_coarse() {
            // One origin's update takes about a bit for each value.
            true => (COARSE_BITS + bits_for(stations as f32), COARSE_BITS),
            false => (NOMINAL_BITS, NOMINAL_BITS),
        };
        Widths::new(settings, values * sum, values * outward)
    }

    /// For a sum and an outward vector of these sizes. On the full stream they are one and the same.
    pub fn new(settings: &Settings, sum: f32, outward: f32) -> Widths {
        let entry = if settings.is_coarse() { sum + outward } else { outward };
        Widths { values: settings.layout.mean_len() as f32, sum, outward, entry }
    }

    /// What a round puts on the leader's link, in the busier direction. It takes sums from so many
    /// `children`, sends `seals` along the tree, and sends `entries` to members.
    pub fn at_leader(&self, children: usize, seals: usize, entries: usize) -> f32 {
        let down = children as f32 * self.of_branch(1, children);
        down.max(seals as f32 * self.outward + entries as f32 * self.entry)
    }

    /// The sum of a branch that has `branch` of the run's `stations`.
    pub fn of_branch(&self, branch: usize, stations: usize) -> f32 {
        let saved = self.values * bits_for(stations as f32 / branch.max(1) as f32);
        (self.sum - saved).max(self.sum.min(self.values * COARSE_BITS))
    }
}
