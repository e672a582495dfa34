//! Choosing a run's first council and first sponsors.
//!
//! The choices are written into the genesis. So no station has to make them again, and a build that
//! would choose otherwise still starts from the same metadata.

use std::collections::BTreeSet;

use crate::council::seats;
use crate::{Digest, Genesis, Plan, Roster, Settings, Sponsors, StationId};

impl Genesis {
    /// Founds a run. The council is chosen among the stations for which `present` holds; if that
    /// leaves seats empty, the running cluster fills them.
    pub fn new(
        name: String,
        settings: Settings,
        roster: Roster,
        weights: &[f32],
        present: impl Fn(StationId) -> bool,
    ) -> Genesis {
        let council = seats::founders(&settings, &roster, &present);
        let plan = Plan::new(&settings, &roster, &council, &BTreeSet::new());
        let leaves = roster.iter().map(|(id, _)| id).filter(|id| !roster.is_trusted(*id));
        let parent = |leaf| plan.parent(leaf).or(council.first().copied());
        let sponsors = Sponsors::planned(leaves.filter_map(|leaf| Some((leaf, parent(leaf)?))));
        let initial = settings.first_params(weights).map(|p| Digest::of_params(&p));
        Genesis { name, initial: initial.collect(), settings, roster, council, sponsors }
    }
}
