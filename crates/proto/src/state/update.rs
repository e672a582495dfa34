//! Updates, their verdicts, and the staleness rule.

use relaywood_optim::Scale;
use serde::{Deserialize, Serialize};

use crate::{FragmentId, Layout, Packed, Round, UpdateId, Vector};

/// One station's contribution to one fragment, as its origin logs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    /// Its name.
    pub id: UpdateId,
    /// The fragment that it changes.
    pub fragment: FragmentId,
    /// The newest sealed round that all of its work had seen.
    pub base: Round,
    /// The size of one step of its values.
    pub quant_step: f32,
    /// The linear checksum of its values.
    pub checksum: u32,
    /// Its values.
    pub values: Packed,
    /// How much work it stands for.
    pub weighting: Weighting,
}

/// How much an update counts for before its verdict. Its origin's record has this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weighting {
    /// The sweeps for which its trainer worked. Its values are the mean gradient times this.
    pub weight: f32,
    /// The whole sweeps of work on its fragment that its origin had already logged since it last heard
    /// a seal. They will be applied first, so the update is at least this old even if no round passes.
    pub backlog: u32,
    /// Whether the cap on one offer was tighter for it than the clip, and so may have shortened it.
    pub capped: bool,
}

impl Update {
    /// Its age in `round`, in whole sweeps.
    pub fn age(&self, layout: &Layout, round: Round) -> u32 {
        layout.age(self.base, round).max(self.weighting.backlog)
    }
}

/// What a round does with an update. It follows from the update's [age](Update::age).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// Applied at weight 1/n.
    Full,
    /// Older than the staleness bound, and applied at weight (bound / age)² / n.
    DownWeighted {
        /// Its age.
        age: u32,
    },
    /// Older than `refuse_after`. It is named in the seal, and moves nothing. See also [`Self::ROLLED_BACK`].
    Refused {
        /// Its age.
        age: u32,
    },
}

impl Verdict {
    /// What a round gives its updates on the way back to a checkpoint. No update is too old at this age.
    pub const ROLLED_BACK: Verdict = Verdict::Refused { age: 0 };

    /// Every verdict's [name](Self::name).
    pub const NAMES: [&str; 3] = ["full", "down_weighted", "refused"];

    /// Its name in records, metrics and JSON.
    pub fn name(self) -> &'static str {
        let [full, down_weighted, refused] = Verdict::NAMES;
        match self {
            Verdict::Full => full,
            Verdict::DownWeighted { .. } => down_weighted,
            Verdict::Refused { .. } => refused,
        }
    }

    /// The update's age. It is not kept for those at full weight.
    pub fn age(self) -> Option<u32> {
        match self {
            Verdict::Full => None,
            Verdict::DownWeighted { age } | Verdict::Refused { age } => Some(age),
        }
    }
}

/// A line of a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The update.
    pub id: UpdateId,
    /// What is done with it.
    pub verdict: Verdict,
}

/// The rules for offers to a round. They are announced before anyone may offer to that round, so an
/// origin knows its update's verdict, and every relay holds a parcel to the same cap.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundParams {
    /// The quantisation step, and the clip on an update of one sweep's work.
    pub scale: Scale,
    /// The greatest L2 norm of all that one origin offers to one round.
    pub cap: f32,
    /// Updates older than this many sweeps are down-weighted.
    pub staleness_bound: u32,
    /// Updates older than this many sweeps are refused.
    pub refuse_after: u32,
}

impl RoundParams {
    /// The staleness rule.
    pub fn verdict(&self, age: u32) -> Verdict {
        if age > self.refuse_after {
            Verdict::Refused { age }
        } else if age > self.staleness_bound {
            Verdict::DownWeighted { age }
        } else {
            Verdict::Full
        }
    }

    /// The weight that goes with a verdict, as a share of 1/n. It falls with the square of the age so
    /// that a whole backlog, however long, weighs less than one staleness bound's worth of updates.
    pub fn weight(&self, verdict: Verdict) -> f64 {
        match verdict {
            Verdict::Full => 1.0,
            Verdict::DownWeighted { age } => {
                let ratio = f64::from(self.staleness_bound) / f64::from(age);
                ratio * ratio
            }
            Verdict::Refused { .. } => 0.0,
        }
    }

    /// What an update's values are multiplied by, for its weight and for a change of quantisation step.
    pub(crate) fn factor(&self, update: &Update, verdict: Verdict) -> f64 {
        self.weight(verdict) * (f64::from(update.quant_step) / f64::from(self.scale.quant_step))
    }

    /// What `update`, whose values are `values`, adds to a round under these round parameters.
    pub fn contribution(&self, update: &Update, values: Vector, verdict: Verdict) -> Vector {
        let factor = self.factor(update, verdict);
        if factor == 1.0 {
            return values;
        }
        let seed = u64::from(update.id.incarnation.0) << 32 | u64::from(update.id.sequence);
        values.scaled(factor, seed)
    }

    /// The greatest norm, in quantisation steps, of one sweep's work on a fragment of `len` values: the
    /// clip, and what rounding adds at right angles to it.
    pub fn clip_steps(&self, len: usize) -> f64 {
        let clip = f64::from(self.scale.clip / self.scale.quant_step);
        (clip * clip + len as f64 / 4.0).sqrt()
    }

    /// What an origin may spend each sweep. It is more than an honest one makes, so that any backlog
    /// drains.
    pub fn allowance_steps(&self, len: usize) -> f64 {
        1.25 * self.clip_steps(len)
    }

    /// The greatest norm, in quantisation steps, of one origin's offer among `stations`. Even with the norm
    /// bound lifted, it is small enough that no sum can overflow.
    pub fn cap_steps(&self, stations: u32) -> f64 {
        let no_overflow = f64::from(i32::MAX / 2) / f64::from(stations);
        (f64::from(self.cap) / f64::from(self.scale.quant_step)).min(no_overflow)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rule_changes_just_past_each_limit() {
        let scale = Scale { quant_step: 1.0, clip: 1.0 };
        let round_params = RoundParams { scale, cap: 1.0, staleness_bound: 10, refuse_after: 20 };
        let weights = [10, 20, 21].map(|age| round_params.weight(round_params.verdict(age)));
        assert_eq!(weights, [1.0, 0.25, 0.0]);
        assert_eq!(round_params.verdict(11), Verdict::DownWeighted { age: 11 });
    }
}
