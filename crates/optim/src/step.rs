//! The numbers in a seal that say how to step.

use serde::{Deserialize, Serialize};

use crate::{Progress, Rate, Ridge, adam};

/// An honest step's length is under 1. With this, the look-ahead still cannot overflow.
pub(crate) const LONGEST_STEP: f32 = 1e6;

/// What is added to the eigenvalues of a preconditioner's statistics, as a share of their mean.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Damping {
    /// For the covariance of a layer's inputs, and for the second moments of its rows.
    pub usual: f32,
    /// The inputs get the square of this times their number besides. Few rows say little of many inputs.
    pub per_input: f32,
}

impl Default for Damping {
    fn default() -> Self {
        Self { usual: 1.0, per_input: 0.0 }
    }
}

/// What a seal tells every station to do with the round's mean update. The default moves nothing.
///
/// Each `share` is the weight that a running average gives to this round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// For a user of SGD: the most that a tensor moves, as a root mean square in units of 1 / √inputs.
    pub length: f32,
    /// The user's learning rate, times the steps of their optimiser that this round stands for.
    pub rate: Rate,
    /// For a user of SGD, what keeps the weights from going further than it would.
    pub ridge: Ridge,
    /// For a user of Adam: how many times its usual length a steady gradient may move a tensor.
    pub stretch: f32,
    /// For a user of Adam: the share by which vectors' rate is higher, since they cool down later.
    pub vectors_extra: f32,
    /// The share of a delay that the round takes.
    pub delay_share: f32,
    /// For the momentum.
    pub momentum_share: f32,
    /// The share of the mean update that is then mixed into the momentum, for this step alone.
    pub nesterov: f32,
    /// For the preconditioner's statistics.
    pub statistics_share: f32,
    /// For the sealed weights, which are an average of the iterates.
    pub average_share: f32,
    /// The sweeps by which every station looks ahead, beyond its own delay.
    pub lead: f32,
    /// The mean square towards which each strip's sums are boosted: the whole model's
    /// [`unboosted_power`](crate::Params::unboosted_power). Without it, the fragment's own serves.
    pub power: Option<f32>,
    /// Whether the preconditioner's inverses are worked out again.
    pub refresh: bool,
    /// The preconditioner's damping.
    pub damping: Damping,
    /// The schedule's memory. It rides in the seal so that it survives a change of leader.
    pub progress: Progress,
}

impl Step {
    /// Whether the step is safe to apply.
    pub fn is_sane(&self) -> bool {
        let shares =
            [self.momentum_share, self.nesterov, self.statistics_share, self.average_share];
        (0.0..=LONGEST_STEP).contains(&self.length)
            && (0.0..=1e4).contains(&self.lead)
            && (0.0..=adam::MOST_STRETCH).contains(&self.stretch)
            && [self.vectors_extra, self.delay_share]
                .iter()
                .all(|share| (0.0..=1.0).contains(share))
            && self.power.is_none_or(|power| (0.0..=f32::MAX).contains(&power))
            && (0.0..=f32::MAX).contains(&self.rate.value())
            && shares.iter().all(|share| (0.0..=1.0).contains(share))
            && (1e-6..=1e6).contains(&self.damping.usual)
            && (0.0..=1.0).contains(&self.damping.per_input)
            && self.ridge.is_sane()
            && self.progress.is_sane()
    }
}
