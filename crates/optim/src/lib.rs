//! Relaywood's optimiser: Shampoo on the sealed sums, with a DANA-style look-ahead.
//! It has no I/O, no clock and no randomness.
//!
//! - A [`Learner`] tells a trainer where to take gradients, and quantises them into updates.
//! - The leader chooses each round's [`Step`] with the functions in [`tune`], from the user's
//!   [`Optimizer`], the [`Recipe`] and a [`Survey`] of the stations.
//! - Every station applies that step and the round's sum to its copy of a fragment's [`Params`], and
//!   gets the same bits. On the coarse stream only a few do, and the rest follow with [rounded](Params::rounded) weights.

mod accumulator;
mod adam;
mod divergence;
mod lattice;
mod learner;
mod look;
mod matrix;
mod params;
mod part;
mod powers;
mod preconditioner;
mod profile;
mod recipe;
mod ridge;
mod rollback;
mod schedule;
pub mod spread;
mod step;
mod strips;
mod survey;
pub mod tune;
mod vector;

pub use divergence::Diverging;
pub use lattice::{COARSE_QUANT_STEP, change_len};
pub use learner::{Learner, Scale};
pub use look::{Heard, Outlook};
pub use params::Params;
pub use powers::Powers;
pub use profile::Profile;
pub use recipe::{Group, Optimizer, Rate, Recipe};
pub use ridge::{Ridge, is_random};
pub use rollback::{Move, Stride};
pub use schedule::Schedule;
pub use step::{Damping, Step};
pub use strips::{Strip, deal};
pub use survey::{Sample, Survey};
pub use tune::{Conditions, Progress};
pub use vector::distance;
