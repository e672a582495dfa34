//! One checker for each promise. None of them believes a node's own counters.

mod bounded;
mod checkpoints;
mod close;
mod cut_off;
mod exactly_once;
mod flips;
mod forks;
mod honest;
mod norm_bound;
pub(crate) mod progress;
mod same_model;
mod settings;
mod stable;
mod staleness;
mod weight;

use relaywood_proto::{Node, StationId};

use crate::{Happening, Record, Scenario};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise}: {detail}")]
pub struct Violation {
    /// The checker that objects.
    pub promise: &'static str,
    /// What it saw.
    pub detail: String,
}

impl Violation {
    pub(crate) fn new(promise: &'static str, detail: String) -> Violation {
        Violation { promise, detail }
    }

    /// Whether something only took too long. Everything else counts as a wrong answer.
    pub fn is_stall(&self) -> bool {
        [progress::PROMISE, cut_off::ACCEPTING, checkpoints::PROMISE].contains(&self.promise)
    }
}

pub(crate) type Checked = Result<(), Violation>;

/// Objects, in the name of the calling file's `PROMISE`, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Violation::new(PROMISE, format!($($detail)+)));
        }
    };
}
use require;

pub(crate) trait Checker {
    /// Sees a happening, which is already in the record.
    fn see(&mut self, _record: &Record, _station: StationId, _what: &Happening) -> Checked {
        Ok(())
    }

    /// Looks at a node between two batches of input.
    fn inspect(&mut self, _record: &Record, _station: StationId, _node: &Node) -> Checked {
        Ok(())
    }

    /// Has the last word, once the run has drained.
    fn finish(&mut self, _record: &Record) -> Checked {
        Ok(())
    }

    /// Whether it still applies once so many disks are lost that the promises do not.
    fn outlasts_the_promises(&self) -> bool {
        false
    }
}

pub(crate) fn all(scenario: &Scenario) -> Vec<Box<dyn Checker>> {
    vec![
        Box::new(exactly_once::ExactlyOnce::default()),
        Box::new(stable::Stable::default()),
        Box::new(staleness::Staleness::new(scenario)),
        Box::new(weight::Weighting::new(scenario)),
        Box::new(same_model::SameModel::new(scenario)),
        Box::new(norm_bound::NormBound::new(scenario)),
        Box::new(cut_off::CutOff::new(scenario)),
        Box::new(close::Close::default()),
        Box::new(settings::Settings),
        Box::new(progress::Smooth::default()),
        Box::new(bounded::Bounded::new(scenario)),
        Box::new(checkpoints::Checkpoints::new(scenario)),
        Box::new(flips::Flips::default()),
        Box::new(forks::Forks::default()),
        Box::new(honest::Honest::new(scenario)),
    ]
}
