//! What can be seen of a run from outside the nodes. Checkers and traces both read this.

use std::fmt;
use std::sync::Arc;

use relaywood_proto::{
    Entry, Event, File, Flip, Flush, FragmentId, Link, Message, Micros, Remainder, Round, Seal,
    Verdict,
};

use crate::Harm;

/// The parts of a run, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Phase {
    /// Faults strike.
    Storm,
    /// They have ended, and the cluster repairs itself.
    Recovery,
    /// It has recovered, and must now run smoothly.
    Steady,
    /// The operator, if there is one, has commanded the end. The trainers still run.
    Closing,
    /// The trainers have stopped, and what they left must be sealed.
    Drain,
}

/// Something that happened at one station.
#[derive(Clone, Copy, Debug)]
pub enum Happening<'a> {
    /// It was started.
    Started,
    /// A fault struck it, to last until then.
    Struck(Harm, Micros),
    /// Its disk lost everything that was written from this time on.
    DiskLost(Micros),
    /// A bit flipped in it. If that was in a fragment, the round is the fragment's last.
    Flipped(Flip, Option<Round>),
    /// It began to write a checkpoint that does not match its digest.
    SavedCorrupt(File),
    /// The seal as of which its disk now holds the metadata and the whole model, if there is one.
    Stored(Option<&'a Arc<Seal>>),
    /// The operator made it the founder of a new council.
    Refounded,
    /// Its node asked for an update, and its trainer had work for one.
    Worked {
        /// What the node asked for.
        flush: Flush,
        /// The steps that have ended since the fragment's last update.
        steps: u32,
        /// The length of a round, as the station knows it. If that has just changed, the longer.
        round: Micros,
    },
    /// Its trainer handed over an update's fragment, base and values.
    Flush(FragmentId, Round, &'a [i32]),
    /// Its node reported something.
    Event(&'a Event),
    /// One of its connections opened, or closed.
    Linked(Link, bool),
    /// It sent a message.
    Sent {
        /// The connection.
        link: Link,
        /// The message.
        message: &'a Message,
        /// The message's size.
        bytes: usize,
        /// The earlier messages on that connection that have not arrived.
        backlog: usize,
    },
    /// It was handed a message.
    Received(Link, &'a Message),
    /// It began a write.
    Wrote {
        /// The file.
        file: File,
        /// The file's durable size.
        bytes: usize,
        /// The writes to it that are not synced yet.
        backlog: usize,
    },
}

impl Happening<'_> {
    /// Whether this is traffic to the network or the disk, of which there is a great deal.
    pub fn is_traffic(&self) -> bool {
        matches!(
            self,
            Happening::Sent { .. }
                | Happening::Received(..)
                | Happening::Wrote { .. }
                | Happening::Stored(_)
        )
    }
}

impl fmt::Display for Happening<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Happening::Flush(fragment, base, _) => {
                write!(f, "Flushed fragment {} base {base}", fragment.0)
            }
            Happening::Worked { flush, steps, .. } => {
                write!(f, "Worked {steps} steps: weight {} backlog {}", flush.weight, flush.backlog)
            }
            Happening::Event(event) => write_event(f, event),
            Happening::Linked(link, true) => write!(f, "Connected {}", name(*link)),
            Happening::Linked(link, false) => write!(f, "Disconnected {}", name(*link)),
            Happening::Sent { link, message, .. } => {
                write!(f, "  -> {} ", name(*link)).and_then(|()| write_message(f, message))
            }
            Happening::Received(link, message) => {
                write!(f, "  <- {} ", name(*link)).and_then(|()| write_message(f, message))
            }
            Happening::Stored(seal) => write!(f, "Stored {:?}", seal.map(|seal| seal.round)),
            other => write!(f, "{other:?}"),
        }
    }
}

fn name(link: Link) -> String {
    match link {
        Link::Out(peer) => format!("out:{peer}"),
        Link::In(peer) => format!("in:{peer}"),
    }
}

fn list(manifest: &[Entry]) -> String {
    let show = |entry: &Entry| match entry.verdict {
        Verdict::Full => entry.id.to_string(),
        verdict => format!("{} {verdict:?}", entry.id),
    };
    format!("[{}]", manifest.iter().map(show).collect::<Vec<_>>().join(", "))
}

fn write_event(f: &mut fmt::Formatter, event: &Event) -> fmt::Result {
    match event {
        Event::Accepted(update) => write!(f, "Accepted {} base {}", update.id, update.base),
        Event::Recovered(update) => write!(f, "Recovered {}", update.id),
        Event::Offered { round, manifest, .. } => write!(f, "Offered {round} {}", list(manifest)),
        Event::Sealed { id, round } => write!(f, "Sealed {id} {round:?}"),
        Event::Settled { id, outcome, .. } => write!(f, "Settled {id} {outcome:?}"),
        Event::Heard { from, round, manifest, .. } => {
            write!(f, "Heard {round} from {from} {}", list(manifest))
        }
        Event::Applied { seal, manifest, .. } => {
            let Round(horizon) = seal.horizon;
            write!(f, "Applied {} by {} horizon {horizon} ", seal.round, seal.signer)?;
            write!(f, "term {} stable {} ", seal.term, seal.stable)?;
            write!(f, "period {} {} {:?}", seal.period_us, list(manifest), seal.amendments)
        }
        other => write!(f, "{other:?}"),
    }
}

fn write_message(f: &mut fmt::Formatter, message: &Message) -> fmt::Result {
    match message {
        Message::Ping(ping) => write!(f, "Ping {:?}", ping.as_child.as_ref().map(|(edge, _)| edge)),
        Message::Parcel(parcel) => {
            write!(f, "Parcel {:?} {} {}", parcel.edge, parcel.round, list(&parcel.manifest))
        }
        Message::Sealed { edge, seal, remainder, .. } => {
            write!(f, "Sealed {edge:?} {} ", seal.round)?;
            match remainder {
                Remainder::Whole(_) => write!(f, "whole"),
                Remainder::Beyond { inward, .. } => write!(f, "beyond {inward}"),
                Remainder::Overtaking => write!(f, "overtaking"),
                Remainder::Withheld => write!(f, "withheld"),
            }
        }
        Message::Metadata { edge, seal, .. } => write!(f, "Metadata {edge:?} {}", seal.round),
        Message::Snapshot { edge, fragment, .. } => write!(f, "Snapshot {edge:?} {fragment:?}"),
        Message::Merged { edge, fragment, since, .. } => {
            write!(f, "Merged {edge:?} {fragment:?} since {since}")
        }
        Message::Optimiser { fragment, round, tensors } => {
            write!(f, "Optimiser {fragment:?} at {round} in {} tensors", tensors.len())
        }
        other => {
            let noise = ["Council(CouncilMessage(", "Raft(RaftMessage ", "Position ", "StationId"];
            let text = noise.iter().fold(format!("{other:?}"), |text, word| text.replace(word, ""));
            write!(f, "{text:.260}")
        }
    }
}
