//! Notices a loss that explodes or rises well above its start, and slows the run down.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The loss is too high once it has given back this share of its fall, and this share of its start more.
const GIVEN_BACK: f32 = 0.5;
const OVER_THE_START: f32 = 0.15;
/// While it is, the rate halves in this many delays. Once it is not, the rate doubles in this many:
/// a loss often leaps as training starts, and a rate that was tuned should soon apply again.
const HALVING: f32 = 2.0;
const DOUBLING: f32 = 10.0;
/// Any slower, and a model that one bad spell has thrown off would stay where it landed.
const MOST_HALVINGS: f32 = 3.0;
/// A loss that stays too high for this many delays is taken as a new start. The rate was not the
/// cause: the data has become harder, say, or the loss has gained a term.
const PATIENCE: f32 = 200.0;

/// A run's loss is too high, and it has slowed itself down.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diverging {
    /// The stations' mean training loss.
    pub loss: f32,
    /// What that was at the start, or when the run last gave up waiting for it to come down.
    pub first_loss: f32,
    /// The least that it has been.
    pub least_loss: f32,
    /// The share of its learning rate that the run now uses.
    pub rate_share: f32,
}

impl fmt::Display for Diverging {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Diverging { loss, first_loss, least_loss, rate_share } = self;
        write!(
            f,
            "the loss has risen to {loss:.3}, from {first_loss:.3} at the start and {least_loss:.3} \
             at best, so the run is slowing down and now uses {:.0}% of its rate. The learning rate \
             may be too high",
            100.0 * rate_share
        )
    }
}

/// What the run remembers of its loss. Zero means not known yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Divergence {
    first_loss: f32,
    least_loss: f32,
    loss: f32,
    /// How many times the rate has been halved.
    halvings: f32,
    /// The delays for which the loss has been too high.
    waited: f32,
}

impl Divergence {
    /// Takes note of the stations' mean `loss`, `delays` after the last call. While the model has yet
    /// to move, the loss changes only because more stations report theirs.
    pub fn observe(&mut self, loss: f32, delays: f32, has_moved: bool) {
        if loss <= 0.0 {
            return;
        }
        if !has_moved || self.first_loss == 0.0 {
            *self =
                Divergence { first_loss: loss, least_loss: loss, loss, ..Divergence::default() };
        }
        self.loss += (loss - self.loss) * (delays / HALVING).min(1.0);
        self.least_loss = self.least_loss.min(self.loss);
        self.waited = if self.diverging().is_some() { self.waited + delays } else { 0.0 };
        if self.waited > PATIENCE {
            (self.first_loss, self.least_loss) = (self.loss, self.loss);
        }
        // Once the loss is falling again, a lower rate would only slow its way back.
        let change = match self.diverging() {
            Some(_) if loss >= self.loss => delays / HALVING,
            Some(_) => 0.0,
            None => -delays / DOUBLING,
        };
        self.halvings = (self.halvings + change).clamp(0.0, MOST_HALVINGS);
    }

    pub fn diverging(&self) -> Option<Diverging> {
        let Divergence { first_loss, least_loss, loss, .. } = *self;
        let limit =
            least_loss + GIVEN_BACK * (first_loss - least_loss) + OVER_THE_START * first_loss;
        (loss > limit).then(|| Diverging {
            loss,
            first_loss,
            least_loss,
            rate_share: self.rate_share(),
        })
    }

    /// The loss as a share of its start, or 1 if it is not known.
    pub fn loss_left(&self) -> f32 {
        if self.first_loss > 0.0 { self.loss / self.first_loss } else { 1.0 }
    }

    pub fn first_loss(&self) -> f32 {
        self.first_loss
    }

    pub fn rate_share(&self) -> f32 {
        (-self.halvings).exp2()
    }

    pub fn is_sane(&self) -> bool {
        let losses = [self.first_loss, self.least_loss, self.loss];
        losses.iter().all(|loss| loss.is_finite())
            && (0.0..=f32::MAX).contains(&self.waited)
            && (0.0..=MOST_HALVINGS).contains(&self.halvings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The state after each loss has lasted ten delays.
    fn after(losses: &[f32]) -> Divergence {
        let mut divergence = Divergence::default();
        for loss in losses {
            (0..40).for_each(|_| divergence.observe(*loss, 0.25, true));
        }
        divergence
    }

    #[test]
    fn a_loss_that_falls_or_wavers_changes_nothing() {
        for losses in [&[5.0, 3.0, 1.0][..], &[2.0, 2.2, 2.0], &[2.3, 0.01, 0.2], &[0.0, 0.0]] {
            let divergence = after(losses);
            assert!(
                divergence.diverging().is_none() && divergence.rate_share() == 1.0,
                "{losses:?}"
            );
        }
    }

    #[test]
    fn a_loss_that_rises_above_its_start_or_explodes_slows_the_run() {
        for losses in [&[2.0, 2.6][..], &[5.0, 1.0, 4.5], &[2.0, 1e20]] {
            let divergence = after(losses);
            assert!(
                divergence.diverging().is_some() && divergence.rate_share() < 0.2,
                "{losses:?}"
            );
        }
    }

    #[test]
    fn the_rate_comes_back_by_degrees_once_the_loss_has() {
        let rate_share =
            |calm: usize| after(&[&[2.0, 3.0][..], &vec![1.0; calm]].concat()).rate_share();
        assert!(rate_share(1) < 0.25 && rate_share(4) == 1.0);
    }

    #[test]
    fn a_loss_that_has_risen_for_good_does_not_slow_the_run_for_good() {
        let after = |high: usize| after(&[&[2.0][..], &vec![3.0; high]].concat());
        assert!(after(15).diverging().is_some() && after(15).rate_share() == 0.125);
        assert!(after(25).diverging().is_none() && after(150).rate_share() == 1.0);
    }
}
