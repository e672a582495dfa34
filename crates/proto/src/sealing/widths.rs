//! How many bits a round puts on each kind of edge.

use relaywood_optim::COARSE_QUANT_STEP;

use crate::config::{
    COARSE_BITS, FEWEST_WITH_AN_ODD_LINK, NOMINAL_BITS, ODD_LINKS_ONE_IN, REFINED_BITS,
};
use crate::{Roster, Settings};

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
    /// How finely each origin rounds its updates, on the coarse stream.
    rounding: Option<Rounding>,
}

/// Origins' rounding goes in before the preconditioner, which magnifies it. So on the coarse stream each
/// rounds as finely as its own link allows, and only the slowest are held to half a bit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Rounding {
    coarsest_mbit: f32,
    refinement: u32,
}

impl Rounding {
    pub fn new(settings: &Settings, roster: &Roster) -> Rounding {
        let coarsest_mbit =
            slowest_mbit(settings, roster).min(settings.coarsest_mbit.unwrap_or(1e6));
        Rounding { coarsest_mbit, refinement: settings.refinement }
    }

    /// The bits for each value that an update may take on a link.
    pub fn room(self, mbit: f32) -> f32 {
        COARSE_BITS * (mbit / self.coarsest_mbit).max(1.0)
    }

    /// The most that it is expected to take. No station rounds more finely than the round does.
    fn bits(self, mbit: f32) -> f32 {
        let finest = REFINED_BITS.into_iter().rfind(|(finer, _)| *finer <= self.refinement);
        self.room(mbit).min(finest.map_or(COARSE_BITS, |(_, bits)| bits))
    }

    /// The variance that a link's station is expected to add, against that of the coarsest rounding.
    pub fn variance(self, mbit: f32) -> f32 {
        let share = COARSE_BITS / self.bits(mbit);
        share * share * share
    }
}

/// The slowest link that the rounds leave time for. On the coarse stream, a few that are under half as fast
/// as the next slowest do not count.
pub(crate) fn slowest_mbit(settings: &Settings, roster: &Roster) -> f32 {
    let mut links: Vec<_> = roster.iter().map(|(_, station)| station.link_mbit).collect();
    links.sort_by(f32::total_cmp);
    let may_skip = settings.is_coarse() && links.len() >= FEWEST_WITH_AN_ODD_LINK;
    let odd = if may_skip { (links.len() / ODD_LINKS_ONE_IN).max(1) } else { 0 };
    links.iter().copied().find(|mbit| 2.0 * mbit >= links[odd]).unwrap_or(1e6)
}

/// The bits that a sum gains by having `ratio` times as many terms, rounded down to an eighth. It is in
/// whole numbers, so that every machine makes the same plan.
fn bits_for(ratio: f32) -> f32 {
    ((ratio * ratio * ratio * ratio) as u128).max(1).ilog2() as f32 / 8.0
}

impl Widths {
    /// What is expected of a run, before anything has been measured.
    pub fn nominal(settings: &Settings, roster: &Roster) -> Widths {
        let (values, stations) = (settings.layout.mean_len() as f32, roster.size() as f32);
        let finer = settings.quant_step.map_or(1.0, |step| COARSE_QUANT_STEP / step);
        let update = Rounding::new(settings, roster).bits(f32::INFINITY);
        let (sum, outward) = match settings.is_coarse() {
            true => (update + bits_for(stations * finer * finer), COARSE_BITS),
            false => (NOMINAL_BITS, NOMINAL_BITS),
        };
        Widths::new(settings, roster, values * sum, values * outward)
    }

    /// For a sum and an outward vector of these sizes. On the full stream they are one and the same.
    pub fn new(settings: &Settings, roster: &Roster, sum: f32, outward: f32) -> Widths {
        let entry = if settings.is_coarse() { sum + outward } else { outward };
        let values = settings.layout.mean_len() as f32;
        let rounding = settings.is_coarse().then(|| Rounding::new(settings, roster));
        Widths { values, sum, outward, entry, rounding }
    }

    /// What a round puts on the leader's link, in the busier direction. It takes sums from so many
    /// `children`, sends `seals` along the tree, and sends `entries` to members.
    pub fn at_leader(&self, children: usize, seals: usize, entries: usize) -> f32 {
        let down = children as f32 * self.of_share(children as f32);
        down.max(seals as f32 * self.outward + entries as f32 * self.entry)
    }

    /// The sum of a branch that has `branch` of the run's `stations`, and whose head has this link.
    pub fn of_branch(&self, branch: usize, stations: usize, mbit: f32) -> f32 {
        match self.rounding {
            // Gradients that agree widen the whole sum, and leave each origin's update as it is.
            Some(rounding) if branch <= 1 => self.sum.min(self.values * rounding.bits(mbit)),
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
        let widths = Widths::new(&settings, &genesis().roster, 7.0 * values, values);
        let bits = [1, 160, 640].map(|branch| widths.of_branch(branch, 640, 500.0) / values);
        assert!((bits[0] - COARSE_BITS).abs() < 1e-6 && bits[1..] == [6.0, 7.0], "{bits:?}");
    }
}
