//! Entries that go from member to member, so that the leader's link need not carry a copy for each.
//!
//! Raft is none the wiser. The leader sends its append, without the entries' data, to a member that is
//! getting the same entries. That one fills them in from its log, and sends the append on in the leader's
//! name. The reply goes straight back. If anything is lost on the way, the leader probes the member
//! as it would after any loss, and probes are never passed on.

use std::collections::{BTreeMap, VecDeque};

use super::wire::{Body, Purpose, RaftMessage};
use super::{Council, send};
use crate::config::{FED_AHEAD, MAX_BACKLOG};
use crate::io::effects::Effects;
use crate::{Link, Micros, Round, StationId};

/// The most appends that wait for their entries.
const MAX_WAITING: usize = 256;

/// A member's part in feeding others.
#[derive(Default)]
pub(super) struct Passing {
    /// Appends without their data, oldest first, each with its leader and the member that it is for.
    waiting: VecDeque<(StationId, StationId, RaftMessage)>,
    /// The last round that each member has been passed, since it last started.
    pub passed: BTreeMap<StationId, Round>,
}

impl Council {
    /// On the leader: the member that should take the next append to `member`, if any. Both must be keeping up.
    pub(super) fn feeder(&self, member: StationId) -> Option<StationId> {
        let office = self.office.as_ref()?;
        let keeps_up = |id: StationId| {
            self.raft.replication(id).is_some_and(|progress| progress.is_streaming)
                && office
                    .pace
                    .received(id)
                    .is_some_and(|last| last + FED_AHEAD >= self.raft.last().index)
                && !self.spares(id)
        };
        office.feeders.get(&member).copied().filter(|feeder| keeps_up(*feeder) && keeps_up(member))
    }

    /// On the leader: how many members are getting their entries from it.
    pub fn fed_directly(&self) -> usize {
        let is_fed = |id| self.raft.replication(id).is_some_and(|progress| progress.is_streaming);
        self.members()
            .filter(|id| *id != self.me && is_fed(*id) && self.feeder(*id).is_none())
            .count()
    }

    /// The `leader` asks for an append to be filled in and sent `to` another member.
    pub(super) fn handle_pass(&mut self, leader: StationId, to: StationId, append: RaftMessage) {
        if self.passing.waiting.len() == MAX_WAITING {
            self.passing.waiting.pop_front();
        }
        self.passing.waiting.push_back((leader, to, append));
    }

    /// Sends on the appends whose entries have reached our log.
    pub(super) fn advance_passing(&mut self, now: Micros, effects: &mut Effects) {
        while let Some((_, _, append)) = self.passing.waiting.front() {
            let is_current = append.term >= self.raft.term();
            let last = append.entries.last().map(|entry| entry.position);
            if is_current && last > Some(self.log().last()) {
                return;
            }
            let Some((leader, to, append)) = self.passing.waiting.pop_front() else { return };
            let has_room = effects.backlog(Link::Out(to)) < 2 * MAX_BACKLOG;
            if let Some(append) = self.filled(now, append).filter(|_| is_current && has_room) {
                for entry in &append.entries {
                    if let Purpose::Seal(round) = entry.purpose {
                        self.passing.passed.insert(to, round);
                    }
                }
                send(to, Body::Passed { leader, append }, effects);
            }
        }
    }

    /// Two entries of one term and index are the same entry.
    fn filled(&self, now: Micros, mut append: RaftMessage) -> Option<RaftMessage> {
        for entry in &mut append.entries {
            let ours = self.log().get(entry.position.index)?;
            *entry = (ours.position == entry.position).then(|| ours.clone())?;
        }
        append.sent_at = append.sent_at.map(|_| now);
        Some(append)
    }

    /// Whether `member` has been passed every seal that we know to be committed.
    pub(super) fn has_passed_all(&self, member: StationId) -> bool {
        self.passing.passed.get(&member).is_some_and(|round| *round >= self.committed_round())
    }
}
