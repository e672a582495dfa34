//! Relaywood's protocol, as a state machine with no sockets, disk or clock.
//!
//! A [`Node`] is one station. Inputs are its `handle_*` methods, which take the time as an argument,
//! and what it wants done comes out of [`Node::poll_output`]. The real station and the simulator both
//! drive this same code. `docs/protocol.md` tells the story from start to finish.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `node` | the roles, and which of them hears of what |
//! | `origin` | this station's own updates, until each has its verdict |
//! | `relay` | the unsealed sums heard so far, and each edge's tally |
//! | `sealing` | the leader's next seal, from how the stations are doing |
//! | `council` | Raft, and how a member returns to it safely |
//! | `state` | the metadata and the model, which follow from the seals alone |
//! | `guard` | budgets, sponsors, offences and quarantine |
//! | `wire`, `io` | the messages, and what a node asks of the world |
//! | `tree`, `pacing` | policy: who the parent is, and when to flush, send and seal |
//! | `telemetry` | how every station is doing, for operators |
//! | `config`, `timers` | the tunables, and the fixed lengths of time |
//!
//! Only `node` and `telemetry` import anything from the policy modules.

mod config;
mod council;
mod guard;
mod io;
mod node;
mod origin;
mod pacing;
mod relay;
mod sealing;
mod state;
mod telemetry;
mod timers;
mod tree;
mod wire;

pub use council::CouncilMessage;
pub use guard::{Debt, Quarantines, Sponsors, WorkReport};
pub use io::reason::MoveReason;
pub use io::{Event, File, Flush, Keys, Link, Output, Rejection, Ticket, Write};
pub use node::{Node, NodeConfig, founding_writes};
pub use origin::view::View;
pub use relay::buffers::BufferMean;
pub use sealing::period::Limit;
pub use sealing::table::Row;
pub use state::absent::Absent;
pub use state::admin::{
    AdminCommand, AdminState, Change, CommandError, CommandSignature, SealedMetadata,
};
pub use state::certificates::{Certificate, Certificates};
pub use state::chain::{Chain, Mark, Metadata};
pub use state::checkpoint::{saved_chain, saved_params};
pub use state::flips::Flip;
pub use state::genesis::{Genesis, Lockstep, Relaying, Settings, Stream};
pub use state::halt::{Corruption, Halt, STATE_VERSION};
pub use state::layout::Layout;
pub use state::ledger::{Account, Ledger, Span};
pub use state::rollback::Rollback;
pub use state::roster::{Roster, Station, Trust};
pub use state::seal::{Amendment, Coarse, Seal, Start};
pub use state::term::generation;
pub use state::update::{Entry, RoundParams, Update, Verdict, Weighting};
pub use state::version::{Version, WrongBuild};
pub use telemetry::{
    Bottleneck, Condition, Curve, Losses, MAX_SCALAR_NAME, MAX_SCALARS, Monitor, Overfitting,
    Percentiles, Repair, RunSummary, Scalars, StationMetrics, StationStatus, Status, Stopwatch,
    TelemetryMessage, Timing,
};
pub use tree::plan::{Busiest, Choice, Direction, Forecast, Plan};
pub use wire::decoding::Decoder;
pub use wire::ids::{
    Digest, FragmentId, Incarnation, MS, Micros, PublicKey, Round, SECOND, Signature, StationId,
    UpdateId,
};
pub use wire::manifest::PackedManifest;
pub use wire::message::{EdgeId, Heartbeat, Lane, Message, Parcel, Ping, Remainder, Report};
pub use wire::schedule::Schedule;
pub use wire::vector::{Packed, Vector};

// Digests and snapshots are taken of numbers as they lie in memory.
#[cfg(target_endian = "big")]
compile_error!("Relaywood needs a little-endian machine");

/// The one encoding used on the wire, on disk and under digests.
fn encode<T: serde::Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the protocol's types always encode")
}

/// Reverses [`encode`]. With bytes to spare, it was a value of another type that only starts alike.
fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}
