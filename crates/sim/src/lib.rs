//! Whole clusters of real [`Node`](relaywood_proto::Node)s in one thread, in virtual time.
//!
//! A seed draws a [`Scenario`]: stations, settings and faults. A [`World`] runs it over a virtual
//! network and virtual disks, and then through a calm in which everything must drain. Each
//! [`Happening`] is shown to one checker per promise. The same seed always gives the same run.
//!
//! ```
//! use relaywood_sim::{Scenario, World};
//!
//! let tally = World::new(Scenario::draw(7)).run().unwrap();
//! assert!(tally.accepted > 0);
//! ```

mod agenda;
mod attack;
mod branches;
mod check;
mod clock;
mod cost;
mod deaths;
mod digest;
mod disk;
mod electorate;
mod ending;
mod fault;
mod flips;
mod happening;
mod host;
mod inject;
mod keys;
mod many_fragments;
mod misreport;
mod network;
mod operator;
mod phases;
mod record;
mod rescue;
mod scenario;
mod soak;
mod steering;
mod sweep;
mod takeover;
mod trainer;
mod upheaval;
mod world;

pub use attack::Attack;
pub use check::Violation;
pub use cost::Cost;
pub use digest::digests;
pub use fault::{Fault, Harm, Loss, Moment, Target};
pub use happening::{Happening, Phase};
pub use operator::Operator;
pub use record::{Record, Tally};
pub use scenario::{Machine, Scenario};
pub use soak::{Sizes, soak};
pub use steering::Steer;
pub use sweep::{Draw, run_seed, sweep};
pub use world::World;

/// The source of every random choice.
type Dice = rand::rngs::SmallRng;

/// A draw that is as likely to fall in any one octave between `low` and `high` as in another.
fn log_uniform(dice: &mut Dice, low: f64, high: f64) -> f64 {
    low * (high / low).powf(rand::Rng::random(dice))
}
