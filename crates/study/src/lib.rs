//! Runs the real optimiser on a model of the cluster's timing, many times faster than real time.
//!
//! This is the one trainer in virtual time. The `relaywood-study` command tries ideas with it, and
//! the lab uses it for synchronous training with Relaywood's own optimiser. The protocol is left
//! out: see the simulator for that.

mod leader;
mod profile;
mod run;
mod station;

pub use profile::{Name, Profile};
pub use run::{Run, Trial};
