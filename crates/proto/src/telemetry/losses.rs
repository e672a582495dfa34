//! The training loss and the validation loss, and whether they have parted ways.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Curve, MAX_SCALAR_NAME, MAX_SCALARS, RunSummary};

/// The validation loss has risen once this many points in a row are over its best by `RISE` of that.
const PATIENCE: usize = 3;
const RISE: f32 = 0.02;

/// A run's curves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Losses {
    /// The stations' mean training loss.
    pub training: Curve,
    /// The mean of their latest validation losses. It has a point only where that changed.
    pub validation: Curve,
    /// The same for each figure that the trainers log.
    pub scalars: BTreeMap<String, Curve>,
}

/// The validation loss has risen while the training loss has fallen.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Overfitting {
    /// The training time at which the validation loss was lowest.
    pub since_s: f32,
    /// The validation loss then, and now.
    pub validation: [f32; 2],
    /// The training loss then, and now.
    pub training: [f32; 2],
}

impl fmt::Display for Overfitting {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Overfitting { since_s, validation: [best, now], training: [from, to] } = self;
        write!(
            f,
            "the model is overfitting: since {since_s:.0} s the validation loss has risen from \
             {best:.4} to {now:.4}, while the training loss fell from {from:.4} to {to:.4}. \
             Stations that validate keep their best weights in best.safetensors"
        )
    }
}

impl Losses {
    /// Whether the run is overfitting, and how.
    pub fn overfitting(&self) -> Option<Overfitting> {
        let points = self.validation.points();
        let &(since_s, best) = points.iter().min_by(|a, b| a.1.total_cmp(&b.1))?;
        let latest: &[_; PATIENCE] = points.last_chunk()?;
        let (now_s, now) = latest[PATIENCE - 1];
        let training = [self.training_near(since_s)?, self.training_near(now_s)?];
        let has_risen = latest.iter().all(|(_, loss)| *loss > best + RISE * best.abs());
        let overfitting = Overfitting { since_s, validation: [best, now], training };
        (has_risen && training[1] < training[0]).then_some(overfitting)
    }

    /// The mean of a few points, since each is of single minibatches.
    fn training_near(&self, at_s: f32) -> Option<f32> {
        let points = self.training.points();
        let after = points.partition_point(|point| point.0 <= at_s);
        let near = &points[after.saturating_sub(2)..points.len().min(after + 1)];
        near.first().map(|_| near.iter().map(|point| point.1).sum::<f32>() / near.len() as f32)
    }

    pub(crate) fn push(&mut self, summary: &RunSummary) {
        let at_s = summary.elapsed_ms as f32 / 1e3;
        if summary.steps_per_s > 0.0 && summary.loss != 0.0 {
            self.training.push(at_s, summary.loss);
        }
        if let Some(loss) = summary.validation_loss {
            self.validation.push_change(at_s, loss);
        }
        for (name, value) in &summary.scalars {
            self.scalar(name).into_iter().for_each(|curve| curve.push_change(at_s, *value));
        }
    }

    /// The curve of that name, unless it is new and there is no room for it.
    fn scalar(&mut self, name: &str) -> Option<&mut Curve> {
        let has_room = self.scalars.len() < MAX_SCALARS || self.scalars.contains_key(name);
        has_room.then(|| self.scalars.entry(name.to_owned()).or_default())
    }

    pub(crate) fn prepend(&mut self, earlier: &Losses) {
        self.training.prepend(&earlier.training);
        self.validation.prepend(&earlier.validation);
        for (name, earlier) in &earlier.scalars {
            self.scalar(name).into_iter().for_each(|curve| curve.prepend(earlier));
        }
    }

    pub(crate) fn is_sane(&self) -> bool {
        let is_sane =
            |(name, curve): (&String, &Curve)| name.len() <= MAX_SCALAR_NAME && curve.is_sane();
        self.training.is_sane()
            && self.validation.is_sane()
            && self.scalars.len() <= MAX_SCALARS
            && self.scalars.iter().all(is_sane)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_rise_against_a_falling_training_loss_is_overfitting() {
        let since_s = |slope: f32, validation: &[f32]| {
            let mut losses = Losses::default();
            for (at, loss) in validation.iter().enumerate() {
                losses.training.push(at as f32, 10.0 + slope * at as f32);
                losses.validation.push(at as f32, *loss);
            }
            losses.overfitting().map(|overfitting| overfitting.since_s)
        };
        assert_eq!(since_s(-1.0, &[3.0, 2.0, 2.1, 2.2, 2.3]), Some(1.0));
        assert_eq!(since_s(-1.0, &[-1.0, -2.0, -1.9, -1.8, -1.7]), Some(1.0));
        assert_eq!(since_s(1.0, &[3.0, 2.0, 2.1, 2.2, 2.3]), None);
        assert_eq!(since_s(-1.0, &[3.0, 2.5, 2.0, 2.2, 2.3]), None);
        assert_eq!(since_s(-1.0, &[3.0, 2.0, 2.01, 2.02, 2.03]), None);
        assert_eq!(since_s(-1.0, &[]), None);
    }
}
