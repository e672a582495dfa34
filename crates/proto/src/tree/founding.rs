//! Choosing a run's first council and first sponsors.
//!
//! The choices are written into the genesis. So no station has to make them again, and a build that
//! would choose otherwise still starts from the same metadata.

use std::collections::BTreeSet;

use crate::config::{COARSE_BITS, MOST_REFINED_BITS, REFINED_BITS, REFINED_SHARE};
use crate::council::seats;
use crate::sealing::widths::{Rounding, Widths};
use crate::{Digest, Genesis, Plan, Roster, Settings, Sponsors, StationId};

/// The `settings` with which each station rounds as finely as is worthwhile. Finer rounding widens the sums,
/// which may lengthen a sweep. A quarter of its variance is worth a sweep that is a quarter longer.
pub(super) fn refined(settings: Settings, roster: &Roster, council: &[StationId]) -> Settings {
    let sweep = |settings: &Settings| {
        let plan = Plan::new(settings, roster, council, &BTreeSet::new());
        plan.forecast(settings, roster).sweep as f32
    };
    let cost = |settings: &Settings| {
        let rounding = Rounding::new(settings, roster);
        let variance: f32 = roster.iter().map(|(_, one)| rounding.variance(one.link_mbit)).sum();
        (sweep(settings) * variance.sqrt().cbrt()) as u64
    };
    let mut choices = vec![settings.clone()];
    for (refinement, _) in REFINED_BITS {
        let finer = Settings { refinement, ..settings.clone() };
        let Widths { values, sum, .. } = Widths::nominal(&finer, roster);
        if sum <= MOST_REFINED_BITS * values {
            let bits = COARSE_BITS * settings.layout.parameters as f32;
            let coarsest_mbit = Some(bits / (REFINED_SHARE * sweep(&finer)));
            choices.extend([finer.clone(), Settings { coarsest_mbit, ..finer }]);
        }
    }
    choices.into_iter().min_by_key(cost).unwrap_or(settings)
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
            settings = refined(settings, &roster, &council);
        }
        let plan = Plan::new(&settings, &roster, &council, &BTreeSet::new());
        let leaves = roster.iter().map(|(id, _)| id).filter(|id| !roster.is_trusted(*id));
        let parent = |leaf| plan.parent(leaf).or(council.first().copied());
        let sponsors = Sponsors::planned(leaves.filter_map(|leaf| Some((leaf, parent(leaf)?))));
        let initial = settings.first_params(weights).map(|p| Digest::of_params(&p));
        Genesis { name, initial: initial.collect(), settings, roster, council, sponsors }
    }
}
