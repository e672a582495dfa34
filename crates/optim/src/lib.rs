//! How Relaywood learns. No I/O, no clock and no randomness.
//!
//! - Every station applies each seal's [`Step`] to its copy of a fragment's [`Params`].
//! - A [`Learner`] tells the trainer where to take gradients, and turns them into updates.
//! - A [`Survey`] sums up one sample from each station, and from it the leader picks every setting
//!   with the functions in [`tune`].

mod accumulator;
mod learner;
mod look;
mod matrix;
mod params;
mod preconditioner;
pub mod spread;
mod strips;
mod survey;
pub mod tune;
mod vector;

pub use learner::{Learner, Scale, revision};
pub use look::{Heard, Outlook};
pub use params::{Params, Step};
pub use strips::{Strip, deal};
pub use survey::{Sample, Survey};
pub use tune::Conditions;
pub use vector::distance;
