//! The process around a protocol [`Node`](relaywood_proto::Node): its sockets, disk and clock.
//!
//! A [`Station`] drives the node on a thread of its own, and hands out a [`Trainer`] that never waits
//! for the network. Three more threads write to the disk, so that no fsync holds up a message.
//! What the station does goes into its [`record`], and its [`monitor`] shows how the run is going.

mod config;
pub mod deploy;
mod disk;
mod driver;
mod error;
mod frame;
#[cfg(fuzzing)]
pub mod fuzzing;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod heap;
mod identity;
pub mod monitor;
mod net;
pub mod record;
mod restore;
mod shared;
mod station;
mod trainer;
mod version;

pub use config::{Config, Observer};
pub use disk::prepare_state;
pub use error::{Error, Result};
pub use identity::Identity;
pub use net::{Listener, Outgoing, Pending, Stream, Tap, Tcp, Transport};
pub use station::{Receipt, Station, Status};
pub use trainer::{Reading, Trainer};
pub use version::newest_version;
