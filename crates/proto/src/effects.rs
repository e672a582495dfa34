//! The queue of outputs, shared by all the parts of a node.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::{
    Event, File, Lane, Link, Message, Micros, Output, Rejection, StationId, Ticket, Write,
};

#[derive(Default)]
pub(crate) struct Effects {
    pub outputs: VecDeque<Output>,
    /// The earliest time at which some part has something to do.
    pub wake_at: Micros,
    /// The open connections, each with the number of bulk messages that have not left yet.
    pub backlogs: BTreeMap<Link, u32>,
    tickets: u64,
}

impl Effects {
    pub fn is_open(&self, link: Link) -> bool {
        self.backlogs.contains_key(&link)
    }

    /// A closed link counts as endlessly busy.
    pub fn backlog(&self, link: Link) -> u32 {
        self.backlogs.get(&link).copied().unwrap_or(u32::MAX)
    }

    /// Sends a message if the link is open.
    pub fn send(&mut self, link: Link, message: Message) {
        if let Some(backlog) = self.backlogs.get_mut(&link) {
            *backlog += u32::from(message.lane() == Lane::Bulk);
            self.outputs.push_back(Output::Send(link, message));
        }
    }

    pub fn hang_up(&mut self, link: Link) {
        self.backlogs.remove(&link);
        self.outputs.push_back(Output::HangUp(link));
    }

    pub fn append(&mut self, file: File, records: Vec<Bytes>) -> Ticket {
        self.write(Write { file, replace: false, records })
    }

    pub fn replace(&mut self, file: File, records: Vec<Bytes>) -> Ticket {
        self.write(Write { file, replace: true, records })
    }

    fn write(&mut self, write: Write) -> Ticket {
        self.tickets += 1;
        self.outputs.push_back(Output::Write(Ticket(self.tickets), write));
        Ticket(self.tickets)
    }

    pub fn event(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn reject(&mut self, peer: StationId, reason: Rejection) {
        self.event(Event::Rejected { peer, reason });
    }

    /// Whether `at` has come. If not, the node will be woken then.
    pub fn is_due(&mut self, now: Micros, at: Micros) -> bool {
        if now < at {
            self.wake_at = self.wake_at.min(at);
        }
        now >= at
    }
}
