//! Choosing a run's first council and first sponsors.
//!
//! The choices are written into the genesis. So no station has to make them again, and a build that
//! would choose otherwise still starts from the same metadata.

use std::collections::BTreeSet;

use crate::config::{MOST_REFINED_BITS, REFINED_BITS};
use crate::council::seats;
use crate::sealing::widths::{Rounding, Widths};
use crate::{Digest, Genesis, Plan, Roster, Settings, Sponsors, StationId};

/// How much more finely fast links should round. That widens the sums, which may lengthen a sweep. A quarter
/// of the rounding's variance is worth a sweep that is a quarter longer.
pub(super) fn refinement(settings: &Settings, roster: &Roster, council: &[StationId]) -> u32 {
    let with = |refinement| Settings { refinement, ..settings.clone() };
    let is_narrow = |&refinement: &u32| {
        let Widths { values, sum, .. } = Widths::nominal(&with(refinement), roster);
        sum <= MOST_REFINED_BITS * values
    };
    let cost = |&refinement: &u32| {
        let settings = &with(refinement);
        let rounding = Rounding::new(settings, roster);
        let finer = roster.iter().map(|(_, station)| rounding.on_link(station.link_mbit).0);
        let variance: f32 = finer.map(|finer| 1.0 / (finer * finer) as f32).sum();
        let plan = Plan::new(settings, roster, council, &BTreeSet::new());
        (plan.forecast(settings, roster).sweep as f32 * variance.sqrt().cbrt()) as u64
    };
    let finer = REFINED_BITS.map(|(finer, _)| finer).into_iter().filter(is_narrow);
    [1].into_iter().chain(finer).min_by_key(cost).unwrap_or(1)
}

impl Genesis {
    /// Founds a run. The council is chosen among the stations for which `present` holds; if that
    /// leaves seats empty, the running cluster fills them.
    pub fn new(
        name: String,
        mut settings: Settings,
        roster: Roster,
        weights: &[f32],
        present: impl Fn(StationId) -> bool,
    ) -> Genesis {
        let council = seats::founders(&settings, &roster, &present);
        if settings.is_coarse() && settings.quant_step.is_none() && settings.lockstep.is_none() {
            settings.refinement = refinement(&settings, &roster, &council);
        }
        let plan = Plan::new(&settings, &roster, &council, &BTreeSet::new());
        let leaves = roster.iter().map(|(id, _)| id).filter(|id| !roster.is_trusted(*id));
        let parent = |leaf| plan.parent(leaf).or(council.first().copied());
        let sponsors = Sponsors::planned(leaves.filter_map(|leaf| Some((leaf, parent(leaf)?))));
        let initial = settings.first_params(weights).map(|p| Digest::of_params(&p));
        Genesis { name, initial: initial.collect(), settings, roster, council, sponsors }
    }
}
