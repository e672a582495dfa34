//! No fault makes one honest station take another for a liar, or halt for good.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use relaywood_proto::{Event, Halt, Node, Rejection, Round, Seal, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Phase, Record, Scenario};

const PROMISE: &str = "honest";

pub struct Honest {
    /// Stations whose trust the operator changes. Their rights differ between old metadata and new.
    reclassified: Vec<StationId>,
    /// Each station's newest seal.
    heads: BTreeMap<StationId, Arc<Seal>>,
    /// The stations that have no whole model in memory. One may restart, if its disk has the stable one.
    unwhole: BTreeSet<StationId>,
}

impl Honest {
    pub fn new(scenario: &Scenario) -> Honest {
        let changes = scenario.operator.iter().flat_map(|operator| &operator.changes_of_trust);
        Honest {
            reclassified: changes.map(|(_, station)| *station).collect(),
            heads: BTreeMap::new(),
            unwhole: BTreeSet::new(),
        }
    }

    /// Until one of them gives way, stations of two histories differ on what has been sealed. That never
    /// makes a sum or a snapshot too large.
    fn is_about_history(&self, record: &Record, pair: [StationId; 2], reason: &Rejection) -> bool {
        let is_astray = |id| self.heads.get(id).is_some_and(|head| !record.includes(head));
        match reason {
            Rejection::Forbidden(_) => record.branches.switches > 0,
            Rejection::Mismatch(_) => pair.iter().any(is_astray),
            _ => false,
        }
    }
}

impl Checker for Honest {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Happening::Event(Event::Rejected { peer, reason, .. }) = what {
            let over_rights = matches!(reason, Rejection::Forbidden(_));
            let fair = record.phase < Phase::Steady
                && self.is_about_history(record, [station, *peer], reason)
                || record.is_liar(*peer)
                || record.is_liar(station)
                || over_rights && self.reclassified.contains(peer);
            require!(fair, "station {station} rejected a message from {peer}: {reason}");
        }
        if let Happening::Event(Event::Halted(cause)) = what {
            let is_flip = matches!(cause, Halt::Corrupt(_));
            let saved = record.branches.stored.get(&station).map_or(Round(0), |seal| seal.round);
            let falls_back = *cause == Halt::Stranded
                && self.unwhole.contains(&station)
                && saved >= self.heads.get(&station).map_or(Round(0), |head| head.stable);
            require!(
                is_flip || falls_back || record.is_liar(station),
                "station {station} halted: {cause}"
            );
        }
        Ok(())
    }

    fn inspect(&mut self, record: &Record, station: StationId, node: &Node) -> Checked {
        match record.layout.fragment_ids().all(|id| node.params(id).is_some()) {
            true => self.unwhole.remove(&station),
            false => self.unwhole.insert(station),
        };
        self.heads.extend(node.chain().head().map(|head| (station, head.clone())));
        Ok(())
    }
}
