//! What a [`Node`](crate::Node) asks of the world, and what it tells it.

pub(crate) mod context;
pub(crate) mod effects;
pub(crate) mod reason;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::Scale;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Entry, FragmentId, Halt, Message, MoveReason, PublicKey, Round, Seal, Signature,
    StationId, Update, UpdateId, Verdict,
};

/// A connection, named by its far end and by who dialled. There is at most one of each name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    /// We dialled: a parent, a fallback, or a fellow member of the council.
    Out(StationId),
    /// They dialled.
    In(StationId),
}

impl Link {
    /// The station at the far end.
    pub fn peer(self) -> StationId {
        match self {
            Link::Out(peer) | Link::In(peer) => peer,
        }
    }
}

/// The station's own key, and the means to check others' signatures.
pub trait Keys: Send {
    /// Signs with this station's key.
    fn sign(&self, digest: &Digest) -> Signature;
    /// Whether the holder of `key` signed `digest`.
    fn verify(&self, key: &PublicKey, digest: &Digest, signature: &Signature) -> bool;
}

/// A file on the station's disk. To the disk it is only a list of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum File {
    /// The station's own updates. This is the only copy of those that are not sealed yet.
    Outbox,
    /// A council member's votes and log.
    Council,
    /// A recent seal and the metadata as of it. Any neighbour can replace it.
    Metadata,
    /// A recent state of a fragment. Any neighbour can replace it.
    Fragment(FragmentId),
    /// One of the two files that hold the seals since those, with their sums.
    Seals(u8),
    /// The latest term for which the station has vouched.
    Promise,
}

impl File {
    /// The two files of seals.
    pub const SEALS: [File; 2] = [File::Seals(0), File::Seals(1)];
}

/// The file's name in the state folder.
impl fmt::Display for File {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            File::Outbox => write!(f, "outbox"),
            File::Council => write!(f, "council"),
            File::Metadata => write!(f, "metadata"),
            File::Promise => write!(f, "promise"),
            File::Seals(half) => write!(f, "seals-{half}"),
            File::Fragment(fragment) => write!(f, "fragment-{:04}", fragment.0),
        }
    }
}

/// Names a write, so that the disk can say when it is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A change to a file. Writes to one file take effect, and are reported, in order.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    /// The file.
    pub file: File,
    /// Whether the records replace the file's contents, all or nothing. If not they are appended,
    /// and a crash may keep only the first few.
    pub replace: bool,
    /// The records.
    pub records: Vec<Bytes>,
}

/// A request for the trainer's work on one fragment, as an update.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Flush {
    /// The fragment.
    pub fragment: FragmentId,
    /// How many sweeps' worth the update counts for.
    pub weight: f32,
    /// The update's [backlog](crate::Weighting::backlog).
    pub backlog: u32,
    /// The quantisation step and the clip.
    pub scale: Scale,
    /// The greatest norm that the update may have.
    pub cap: f32,
}

/// Something for the process around a node to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Connect to a station. Answer with `handle_connected` or `handle_disconnected`.
    Dial(StationId),
    /// Close a connection or give up dialling it. Report nothing more about it.
    HangUp(Link),
    /// Send a message, on its [lane](Message::lane). Once a bulk message has left the process, answer
    /// with `handle_sent`.
    Send(Link, Message),
    /// Write and sync. Answer with `handle_synced`, or never if the disk has failed.
    Write(Ticket, Write),
    /// If the trainer has done work since the last flush, answer with `handle_update` at once.
    Flush(Flush),
    /// Something happened. Record it before carrying out any later output.
    Event(Event),
}

/// Something that a station's record, or its operator, wants to know.
#[derive(Clone, Debug)]
pub enum Event {
    /// An update of this station is durable.
    Accepted(Update),
    /// An earlier incarnation's update is in the log. It may or may not have been sealed since.
    Recovered(Update),
    /// This station offered some of its updates to a round.
    Offered {
        /// The round.
        round: Round,
        /// The updates.
        manifest: Arc<[Entry]>,
        /// The checksum of what they add to the round.
        checksum: u32,
    },
    /// A seal names an update of this station. If that seal is abandoned, another will.
    Sealed {
        /// The update.
        id: UpdateId,
        /// The round, unless this station skipped that seal.
        round: Option<Round>,
    },
    /// The seal that names an update of this station is stable, so its verdict is final.
    Settled {
        /// The update.
        id: UpdateId,
        /// The round and the verdict, unless this station skipped that seal.
        outcome: Option<(Round, Verdict)>,
    },
    /// A parcel arrived and was added to what this station holds.
    Heard {
        /// The neighbour that sent it.
        from: StationId,
        /// Its round.
        round: Round,
        /// Its updates.
        manifest: Arc<[Entry]>,
    },
    /// This station carried out the next seal.
    Applied {
        /// The seal.
        seal: Arc<Seal>,
        /// Its manifest, unpacked.
        manifest: Arc<[Entry]>,
        /// The sum's size on the wire, if it came whole.
        sum_bytes: Option<usize>,
    },
    /// A fragment took a round's step: with its seal, or later while catching up.
    Stepped {
        /// The round.
        round: Round,
        /// The L2 distance between the weights before and after.
        moved: f32,
    },
    /// This station's metadata is now that of a round that it did not reach seal by seal: from its own
    /// disk at a start, or from a neighbour. Any rounds after it will be applied to that state.
    Restored {
        /// The round.
        round: Round,
        /// The neighbour.
        from: Option<StationId>,
    },
    /// The run has gone on without this station's last seals, and the station has given them up.
    Abandoned {
        /// The newest round that it knew to be stable. Any later one may have another seal.
        stable: Round,
    },
    /// This station's parent changed.
    Parent {
        /// The new parent.
        parent: Option<StationId>,
        /// Why.
        reason: MoveReason,
    },
    /// This station began or ceased to lead the council.
    Leading(bool),
    /// This station has found bad state, and does nothing more. This is its last output.
    Halted(Halt),
    /// A message broke the protocol, and had no effect.
    Rejected {
        /// Its sender.
        peer: StationId,
        /// What was wrong with it.
        reason: Rejection,
    },
}

/// Why a message was rejected.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Rejection {
    /// It cannot be understood.
    #[error("malformed: {0}")]
    Malformed(&'static str),
    /// Its sender has no right to say it.
    #[error("not allowed: {0}")]
    Forbidden(&'static str),
    /// It would move the model too far.
    #[error("a norm of {norm:.3e}, where {limit:.3e} is allowed")]
    TooLarge {
        /// Its norm.
        norm: f64,
        /// The most that was allowed.
        limit: f64,
    },
    /// It does not match a signature, digest or checksum.
    #[error("does not match {0}")]
    Mismatch(&'static str),
}
