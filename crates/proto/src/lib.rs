//! Relaywood's protocol, as a state machine with no sockets, disk or clock.
//!
//! A [`Node`] is one station. Inputs are its `handle_*` methods, which take the time as an argument,
//! and what it wants done comes out of [`Node::poll_output`]. The real station and the simulator both
//! drive this same code. `docs/protocol.md` tells the story from start to finish.
//!
//! | part | what it holds |
//! | --- | --- |
//! | `outbox` | this station's own updates, until each has its verdict |
//! | `relay` | the unsealed sums heard so far, and each edge's tally |
//! | `sealer`, `participation` | on the leader: the next seal |
//! | `table` | each station's latest row, from which the leader picks settings and closes the run |
//! | `council` | Raft, and how a member returns to it safely |
//! | `chain`, `replica` | the metadata and the model, which follow from the seals alone |
//! | `command` | the operator's changes to the roster, and the run's end |
//! | `plan`, `uplink`, `children`, `links` | the tree: as intended, and as it is |
//! | `schedule`, `latency_gauge`, `link_gauge`, `congestion` | when rounds close, and the delays that decide it |
//! | `vector`, `coder`, `manifest` | sums and lists of ids, and how they are packed |
//! | `guard`, `bound` | budgets, sponsors, offences and quarantine; the norm bound |
//! | `replay`, `halt` | checking each seal and our own memory; the bad state that stops a station |
//! | `telemetry` | how every station is doing, for operators |

mod council;
mod guard;
mod io;
mod node;
mod origin;
mod pacing;
mod relay;
mod state;
mod telemetry;
mod tree;
mod wire;

pub use council::CouncilMessage;
pub use council::table::Row;
pub use guard::Sponsors;
pub use io::{Event, File, Flush, Keys, Link, Output, Rejection, Ticket, Write};
pub use node::{Node, NodeConfig, founding_writes};
pub use origin::view::View;
pub use pacing::schedule::Schedule;
pub use state::admin::{
    AdminCommand, AdminState, Change, CommandError, CommandSignature, SealedMetadata,
};
pub use state::certificates::{Certificate, Certificates};
pub use state::chain::{Chain, Mark, Metadata};
pub use state::checkpoint::{saved_chain, saved_params};
pub use state::flips::Flip;
pub use state::genesis::{Genesis, Lockstep, Relaying, Settings, first_params};
pub use state::halt::{Corruption, Halt, STATE_VERSION};
pub use state::layout::Layout;
pub use state::ledger::{Account, Ledger, Span};
pub use state::roster::{Roster, Station, Trust};
pub use state::seal::{Amendment, Seal};
pub use state::update::{Entry, RoundParams, Update, Verdict, Weighting};
pub use telemetry::{
    Condition, Curve, Monitor, Percentiles, Repair, RunSummary, StationMetrics, StationStatus,
    Status, Stopwatch, TelemetryMessage, Timing,
};
pub use tree::plan::{Choice, Plan};
pub use tree::uplink::MoveReason;
pub use wire::decoding::Decoder;
pub use wire::ids::{
    Digest, FragmentId, Incarnation, MS, Micros, PublicKey, Round, SECOND, Signature, StationId,
    UpdateId,
};
pub use wire::manifest::PackedManifest;
pub use wire::message::{EdgeId, Heartbeat, Lane, Message, Parcel, Ping, Remainder, Report};
pub use wire::vector::{Packed, Vector};

// Digests and snapshots are taken of numbers as they lie in memory.
#[cfg(target_endian = "big")]
compile_error!("Relaywood needs a little-endian machine");

/// The one encoding used on the wire, on disk and under digests.
fn encode<T: serde::Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the protocol's types always encode")
}
