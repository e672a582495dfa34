//! A station's side of learning: where to take gradients, and how they become an update.

use std::ops::Range;

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::accumulator::Accumulator;
use crate::vector::{distance, nearest, norm, sum_pairs};
use crate::{Outlook, Recipe, spread};

/// The rounding error is kept in a byte, in this part of a quantisation step.
const ERROR_UNIT: f32 = 1.0 / 254.0;
/// Boosted by this much, a strip leaves the others enough of the quantiser's range.
const SAFE_BOOST: f32 = 16.0;
/// The logarithms of the smallest and the largest [`Recipe::revision_factor`].
const LEAST_REVISION: f32 = -2.0;
const MOST_REVISION: f32 = 1.0;

/// The units that a run's updates share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    /// The value of the integer 1 in an update.
    pub quant_step: f32,
    /// The longest that one fragment's update may be, per unit of weight.
    pub clip: f32,
}

impl Recipe {
    /// What to multiply a gradient by, if its `loss` has changed by `change` while it was being computed.
    ///
    /// The model seldom goes just where a slow station forecast. If it has already moved in the
    /// station's favour, the old gradient would push it too far, and it would swing to and fro. This
    /// is delay compensation as in DC-ASGD, with the gradient's outer product over the loss for the
    /// curvature. It is 1 if the loss is unknown or not positive.
    pub fn revision_factor(&self, change: f32, loss: f32) -> f32 {
        let relative = self.revision * change / loss;
        if loss > 0.0 && relative.is_finite() {
            relative.clamp(LEAST_REVISION, MOST_REVISION).exp()
        } else {
            1.0
        }
    }
}

/// One station's work on one fragment since its last update.
#[derive(Clone, Debug)]
pub struct Learner {
    recipe: Recipe,
    gradient_sum: Accumulator,
    steps: u32,
    rounding_error: Vec<i8>,
    norm: f32,
    /// What each strip's gradient is multiplied by, as of the last look.
    boosts: Vec<(Range<usize>, f32)>,
    /// The point last looked at, and the sweeps sealed by then. A compact learner keeps none.
    looked: Option<(Vec<f32>, u64)>,
}

impl Learner {
    /// A learner for a fragment of `len` parameters.
    pub fn new(len: usize, recipe: Recipe) -> Self {
        Self {
            recipe,
            gradient_sum: Accumulator::Exact(vec![0.0; len]),
            steps: 0,
            rounding_error: vec![0; len],
            norm: 0.0,
            boosts: Vec::new(),
            looked: None,
        }
    }

    /// A learner that takes three bytes a parameter, not nine, and adds up less exactly. It is
    /// meant to look at each sealed state once, and then frees what that state kept for the look-ahead.
    pub fn compact(len: usize, recipe: Recipe) -> Self {
        let gradient_sum = Accumulator::Compact { bits: vec![0; len], dither: 0 };
        Self { gradient_sum, rounding_error: vec![0; len], ..Self::new(0, recipe) }
    }

    /// Writes the weights at which the trainer should take its next gradient.
    ///
    /// Looking ahead magnifies whatever a message does to the model, so each point is kept within
    /// the norm bound of the last.
    pub fn look_ahead(&mut self, outlook: &Outlook, weights_out: &mut [f32]) {
        self.boosts = outlook.params.boosts();
        if matches!(self.gradient_sum, Accumulator::Compact { .. }) {
            // A sealed step takes up to half of the bound, and two forecasts may point opposite ways.
            outlook.forecast(&self.recipe, outlook.most_move / 4.0, weights_out);
            return outlook.params.last.forget_moves();
        }
        outlook.forecast(&self.recipe, f32::INFINITY, weights_out);
        let first = || (weights_out.to_vec(), outlook.sealed_sweeps);
        let (last, sealed_sweeps) = self.looked.get_or_insert_with(first);
        let seals = outlook.sealed_sweeps.abs_diff(*sealed_sweeps).max(1);
        let share = 0.99 * outlook.most_move * seals as f32 / distance(weights_out, last);
        if share < 1.0 {
            let pairs = weights_out.iter_mut().zip(&*last);
            pairs.for_each(|(next, last)| *next = last + share * (*next - last));
        }
        last.copy_from_slice(weights_out);
        *sealed_sweeps = outlook.sealed_sweeps;
    }

    /// This fragment's part of the change in a step's loss, to first order, from where its `gradient`
    /// was taken to where it would be taken now if steps took no time.
    pub fn loss_change(&self, outlook: &Outlook, gradient: &[f32]) -> f32 {
        // In less than a sweep there is seldom any news.
        let Some((then, _)) = self.looked.as_ref().filter(|_| outlook.step_sweeps > 1.0) else {
            return 0.0;
        };
        let mut now = vec![0.0; gradient.len()];
        Outlook { step_sweeps: 0.0, ..*outlook }.forecast(&self.recipe, f32::INFINITY, &mut now);
        let along = |point: &[f32]| sum_pairs(gradient, point, |g, w| f64::from(g * w));
        (along(&now) - along(then)) as f32
    }

    /// Takes the gradient of a trainer step. One that is not finite is ignored.
    pub fn add_gradient(&mut self, gradient: &[f32]) {
        let length = norm(gradient) as f32;
        if !length.is_finite() {
            return;
        }
        if self.norm == 0.0 {
            self.norm = length;
        }
        self.steps += 1;
        self.gradient_sum.add(0, gradient);
    }

    /// [`add_gradient`](Self::add_gradient), in one pass over the pieces that `lend` shows it in order.
    /// The gradient must be finite, and it does not give the [norm](Self::norm) a first value.
    pub fn add_pieces(&mut self, lend: impl FnOnce(&mut dyn FnMut(&[f32]))) {
        let mut start = 0;
        lend(&mut |piece| {
            self.gradient_sum.add(start, piece);
            start += piece.len();
        });
        self.steps += 1;
    }

    /// Whether a gradient has come in since the last flush.
    pub fn has_work(&self) -> bool {
        self.steps > 0
    }

    /// The recent norm of an unclipped update of unit weight. Zero before the first gradient.
    pub fn norm(&self) -> f32 {
        self.norm
    }

    /// Turns the work so far into an update that stands for `weight` sweeps. The norm of the
    /// integers, times the quantisation step, is at most `cap`.
    pub fn flush(&mut self, weight: f32, scale: Scale, cap: f32) -> Vec<i32> {
        let steps = std::mem::take(&mut self.steps).max(1) as f32;
        let mut sum = self.gradient_sum.take();
        self.boost(&mut sum, steps * scale.clip);
        let length = norm(&sum) as f32 / steps;
        if length.is_finite() {
            self.norm += 0.5 * (length - self.norm);
        }
        let allowed = (scale.clip * weight).min(cap);
        let clipped = weight.min(allowed / length);
        let mut update = self.round(&sum, clipped / steps / scale.quant_step);
        let rounded_length = norm(&update) * f64::from(scale.quant_step);
        if rounded_length > f64::from(cap) {
            // Rounding towards zero cannot lengthen the vector again.
            let shrink = f64::from(cap) / rounded_length * 0.999;
            update.iter_mut().for_each(|value| *value = (f64::from(*value) * shrink) as i32);
        }
        update
    }

    /// Multiplies each strip by its boost. A tensor that has long had no gradient has the largest boost,
    /// and would drown the rest if it woke. So a large boost applies only as far as a strip is faint:
    /// beside the rest of the fragment, or beside a sum that is as long as the `clip`.
    fn boost(&self, sum: &mut [f32], clip: f32) {
        let size = |values: &[f32]| (norm(values) / (values.len() as f64).sqrt()) as f32;
        let has_large = self.boosts.iter().any(|(_, boost)| *boost > SAFE_BOOST);
        let unclipped = if clip.is_finite() { clip / (sum.len() as f32).sqrt() } else { 0.0 };
        let loudest = if has_large { unclipped.max(SAFE_BOOST * size(sum)) } else { 0.0 };
        for (strip, boost) in &self.boosts {
            let (values, mut boost) = (&mut sum[strip.clone()], *boost);
            if boost > SAFE_BOOST {
                boost = boost.min((loudest / size(values)).max(SAFE_BOOST));
            }
            values.iter_mut().for_each(|value| *value *= boost);
        }
    }

    /// Turns the sum into integers. What rounding drops goes into the next update.
    fn round(&mut self, sum: &[f32], gain: f32) -> Vec<i32> {
        let mut update = vec![0; sum.len()];
        spread::write_both(&mut update, &mut self.rounding_error, |at, update, errors| {
            round_part(&sum[at], gain, errors, update);
        });
        update
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn round_part(sum: &[f32], gain: f32, errors: &mut [i8], update: &mut [i32]) {
    for ((sum, error), rounded) in sum.iter().zip(errors).zip(update) {
        let wanted = sum * gain + f32::from(*error) * ERROR_UNIT;
        *rounded = nearest(wanted);
        *error = nearest((wanted - *rounded as f32) * ERROR_UNIT.recip()) as i8;
    }
}
