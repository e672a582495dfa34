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
//! | `chain`, `replica` | the books and the model, which follow from the seals alone |
//! | `order` | the operator's changes to the roster, and the run's end |
//! | `plan`, `uplink`, `children`, `links` | the tree: as intended, and as it is |
//! | `schedule`, `loop_gauge`, `link_gauge`, `strain` | when rounds close, and the delays that decide it |
//! | `vector`, `coder`, `manifest` | sums and lists of ids, and how they are packed |
//! | `guard`, `bound` | budgets, sponsors, offences and quarantine; the norm bound |
//! | `replay`, `halt` | checking each seal and our own memory; the bad state that stops a station |
//! | `census` | how every station is doing, for operators |

mod bound;
mod census;
mod chain;
mod checkpoint;
mod children;
mod coder;
mod council;
mod decoding;
mod effects;
mod genesis;
mod guard;
mod halt;
mod ids;
mod io;
mod layout;
mod ledger;
mod link_gauge;
mod links;
mod loop_gauge;
mod manifest;
mod message;
mod node;
mod order;
mod outbox;
mod participation;
mod plan;
mod relay;
mod replay;
mod replica;
mod roster;
mod schedule;
mod seal;
mod seal_log;
mod sealer;
mod steward;
mod strain;
mod table;
mod update;
mod uplink;
mod vector;
mod view;
mod vouchers;
mod weighing;

pub use census::{
    Bulletin, CensusMessage, Condition, Curve, Percentiles, Repair, Stopwatch, Timing, Vitals,
};
pub use chain::{Books, Chain, Mark};
pub use checkpoint::{saved_chain, saved_params};
pub use council::CouncilMessage;
pub use decoding::Decoder;
pub use genesis::{Genesis, Lockstep, Relaying, Settings, first_params};
pub use guard::Sponsors;
pub use halt::{Corruption, Halt, STATE_VERSION};
pub use ids::{
    Digest, FragmentId, Incarnation, MS, Micros, PublicKey, Round, SECOND, Signature, StationId,
    UpdateId,
};
pub use io::{Cut, Event, File, Keys, Link, Output, Rejection, Ticket, Write};
pub use layout::Layout;
pub use ledger::{Account, Ledger, Span};
pub use manifest::PackedManifest;
pub use message::{EdgeId, Lane, Message, Parcel, Ping, Pulse, Remainder, Report};
pub use node::{Flip, Node, NodeConfig, Sighting, Status, founding_writes};
pub use order::{Change, Excerpt, Mandate, Order, OrderError, Warrant};
pub use plan::{Choice, Plan};
pub use roster::{Roster, Station, Trust};
pub use schedule::Schedule;
pub use seal::{Amendment, Seal};
pub use table::Row;
pub use update::{Entry, Terms, Update, Verdict, Weight};
pub use vector::{Packed, Vector};
pub use view::View;
pub use vouchers::{Voucher, Vouchers};

// Digests and images are taken of numbers as they lie in memory.
#[cfg(target_endian = "big")]
compile_error!("Relaywood needs a little-endian machine");

/// The one encoding used on the wire, on disk and under digests.
fn encode<T: serde::Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the protocol's types always encode")
}
