//! Virtual time, and what is due when.

use std::collections::BTreeMap;

use relaywood_proto::{File, Micros, StationId};

use crate::Fault;
use crate::network::{ConnectionId, End};

/// Something that the world will do.
#[derive(Debug)]
pub(crate) enum Action {
    /// Start a station, unless it is running.
    Start(StationId),
    /// See whether a station has input waiting, or a timer that has run out.
    Wake(StationId),
    /// End a trainer's step. The number is that of the start to which it belongs.
    Step(StationId, u32),
    /// Make a file's oldest unsynced write durable. The number is as for `Step`.
    Sync(StationId, u32, File),
    /// See whether a dial gets through.
    Handshake(ConnectionId),
    /// A bulk message has left this end.
    Leave(End),
    /// Hand over what this end has sent, as far as it has arrived.
    Deliver(End),
    /// Begin a fault.
    Inject(Box<Fault>),
    /// Have the operator change a station's trust.
    ChangeTrust(StationId),
    EndTraining(Micros),
    Steer(crate::Steer),
    /// Have the operator offer the leader a rollback's checkpoint.
    BringCheckpoint,
    /// Copy every disk, for a later fault to put back.
    CopyDisks,
}

/// Actions in order of time, and within one microsecond in the order in which they were added.
#[derive(Default)]
pub(crate) struct Agenda {
    now: Micros,
    added: u64,
    due: BTreeMap<(Micros, u64), Action>,
}

impl Agenda {
    pub fn now(&self) -> Micros {
        self.now
    }

    pub fn add(&mut self, at: Micros, action: Action) {
        self.added += 1;
        self.due.insert((at.max(self.now), self.added), action);
    }

    /// Moves time on to the next action, or to `limit` if there is none before then.
    pub fn advance(&mut self, limit: Micros) -> Option<Action> {
        let Some(next) = self.due.first_entry().filter(|next| next.key().0 <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.now = next.key().0;
        Some(next.remove())
    }
}
