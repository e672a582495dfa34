//! The one case in which a single lost disk may cost seals that were not stable.
//!
//! A council goes on with a bare majority when a member has been silent for some seconds, since that member
//! may be dead. If it is not, and another member has just forgotten a seal that only those two had, the
//! seal is abandoned. No protocol can tell the two apart.

use std::collections::BTreeMap;

use relaywood_proto::{Event, Link, MS, Message, Micros, StationId};

use crate::electorate::Electorate;
use crate::{Happening, World};

/// The five seconds that the docs give, less the clocks' drift and the time between two questions.
const SILENCE: Micros = 4750 * MS;

/// When each station started, and when each last had an answer from each other.
#[derive(Default)]
pub(crate) struct Answers {
    started_at: BTreeMap<StationId, Micros>,
    at: BTreeMap<(StationId, StationId), Micros>,
}

impl World {
    pub(crate) fn watch_for_absence(&mut self, station: StationId, what: &Happening) {
        let (now, answers) = (self.agenda.now(), &mut self.answers);
        match what {
            Happening::Started => drop(answers.started_at.insert(station, now)),
            Happening::Received(Link::Out(peer), Message::Council(_)) => {
                answers.at.insert((station, *peer), now);
            }
            Happening::Event(Event::Applied { .. }) => self.note_recovery(station),
            Happening::Sent { message: Message::Council(_), .. }
                if !self.damaged.is_empty() && !self.record.branches.may_abandon =>
            {
                self.record.branches.may_abandon = self.misses_a_member(station);
            }
            _ => {}
        }
    }

    /// Whether `asker` is out of Raft, and has long had no answer from some member, in a council that
    /// has stations outside it.
    fn misses_a_member(&self, asker: StationId) -> bool {
        let (council, long_ago) = (self.record.council(), self.now() - SILENCE);
        let is_silent = |member: &StationId| {
            *member != asker
                && self.answers.at.get(&(asker, *member)).is_none_or(|at| *at < long_ago)
        };
        // The newest seats may have no votes yet, and are then outside the council that is asked.
        let has_witness = |one: &Electorate| one.council.len() >= 3 && !one.is_council_alone();
        self.answers.started_at[&asker] < long_ago
            && council.iter().any(is_silent)
            && self.node(asker).is_some_and(|node| !node.status().voting)
            && self.record.electorates.all.iter().any(has_witness)
            && self.record.has_sat(asker)
    }
}
