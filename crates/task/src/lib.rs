//! The learning problem that the lab gives its stations, and the baselines to measure them by.
//!
//! A [`Task`] is one [`Dataset`] for each station and a test set, read from a folder or made by
//! [`Synthetic`]. An [`Mlp`] is the model, and a [`Trainer`] takes its minibatch gradients.

pub mod baseline;
mod data;
mod mlp;
mod synthetic;

pub use data::{DataError, Dataset, Task, shard_path, test_path};
pub use mlp::{Mlp, Trainer};
pub use synthetic::Synthetic;
