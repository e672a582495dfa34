//! No fault makes one honest station take another for a liar, or halt for good.

use relaywood_proto::{Event, Halt, Rejection, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Phase, Record, Scenario};

const PROMISE: &str = "honest";

pub struct Honest {
    /// Stations whose trust the operator changes. Their rights differ between old metadata and new.
    reclassified: Vec<StationId>,
}

impl Honest {
    pub fn new(scenario: &Scenario) -> Honest {
        let changes = scenario.operator.iter().flat_map(|operator| &operator.changes_of_trust);
        Honest { reclassified: changes.map(|(_, station)| *station).collect() }
    }
}

impl Checker for Honest {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Happening::Event(Event::Rejected { peer, reason, .. }) = what {
            let over_rights = matches!(reason, Rejection::Forbidden(_));
            // Stations on two branches differ on what has been sealed, until one of them gives way.
            let fair = record.branches.switches > 0 && record.phase < Phase::Steady
                || record.is_liar(*peer)
                || record.is_liar(station)
                || over_rights && self.reclassified.contains(peer);
            require!(fair, "station {station} rejected a message from {peer}: {reason}");
        }
        if let Happening::Event(Event::Halted(cause)) = what {
            let is_flip = matches!(cause, Halt::Corrupt(_));
            require!(is_flip || record.is_liar(station), "station {station} halted: {cause}");
        }
        Ok(())
    }
}
