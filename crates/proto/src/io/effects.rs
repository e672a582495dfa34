//! The queue of outputs, shared by all the parts of a node.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::{
    Corruption, Event, File, Halt, Lane, Link, Message, Micros, Output, Rejection, StationId,
    Ticket, Write,
};

#[derive(Default)]
pub(crate) struct Effects {
    outputs: VecDeque<Output>,
    /// The earliest time at which some part has something to do.
    pub wake_at: Micros,
    /// The open connections, each with the number of bulk messages that have not left yet.
    pub backlogs: BTreeMap<Link, u32>,
    tickets: u64,
    halted: Option<Halt>,
}

impl Effects {
    /// Queues an output, unless the station has halted.
    pub fn push(&mut self, output: Output) {
        if self.halted.is_none() {
            self.outputs.push_back(output);
        }
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    /// Stops the station, as a crash would: whatever it had yet to write or send is dropped, and so is
    /// whatever its parts ask for later. Only the first cause counts.
    pub fn halt(&mut self, cause: Halt) {
        if self.halted.is_none() {
            self.outputs.retain(|output| matches!(output, Output::Event(_) | Output::HangUp(_)));
            let links = std::mem::take(&mut self.backlogs).into_keys();
            self.outputs.extend(links.map(Output::HangUp));
            self.event(Event::Halted(cause));
            self.halted = Some(cause);
        }
    }

    /// Halts if a check of our own memory has failed.
    pub fn require<T>(&mut self, checked: Result<T, Corruption>) -> Option<T> {
        checked.inspect_err(|part| self.halt(Halt::Corrupt(*part))).ok()
    }

    pub fn halted(&self) -> Option<Halt> {
        self.halted
    }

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
            self.push(Output::Send(link, message));
        }
    }

    /// Even a halted station hangs up on callers.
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
        self.push(Output::Write(Ticket(self.tickets), write));
        Ticket(self.tickets)
    }

    pub fn event(&mut self, event: Event) {
        self.push(Output::Event(event));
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
