//! A station's side of learning: where to take gradients, and how they become an update.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::accumulator::Accumulator;
use crate::look::{Look, Outlook};
use crate::vector::{nearest, norm};
use crate::{Params, Step, spread};

/// Past the first layer, inputs beyond this many add less and less to the L2 penalty.
const WIDE: f32 = 64.0;
/// Features with a smaller mean square than this add less to it too.
const FAINT: f32 = 0.5;
/// The rounding error is kept in a byte, in this part of a grid step.
const ERROR_UNIT: f32 = 1.0 / 254.0;
/// A gradient shows only one direction of the curvature, so its change is counted a little over.
const REVISION_GAIN: f32 = 1.3;
/// The logarithms of the smallest and the largest [`revision`].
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

/// What to multiply a gradient by, if its `loss` has changed by `change` while it was being computed.
///
/// The model seldom goes just where a slow station forecast. If it has already moved in the
/// station's favour, the old gradient would push it too far, and it would swing to and fro. A loss
/// that tails off exponentially changes its gradient in step with itself, so that much of the
/// staleness can be undone with no second pass. It is 1 if the loss is unknown or not positive.
pub fn revision(change: f32, loss: f32) -> f32 {
    let relative = REVISION_GAIN * change / loss;
    if loss > 0.0 && relative.is_finite() {
        relative.clamp(LEAST_REVISION, MOST_REVISION).exp()
    } else {
        1.0
    }
}

/// One station's work on one fragment since its last update.
#[derive(Clone, Debug)]
pub struct Learner {
    gradient_sum: Accumulator,
    steps: u32,
    rounding_error: Vec<i8>,
    norm: f32,
    /// The sealed state that was last looked at, which says how to finish an update.
    seen: Option<Look>,
}

impl Learner {
    /// A learner for a fragment of `len` parameters.
    pub fn new(len: usize) -> Self {
        let (gradient_sum, rounding_error) = (Accumulator::Exact(vec![0.0; len]), vec![0; len]);
        Self { gradient_sum, steps: 0, rounding_error, norm: 0.0, seen: None }
    }

    /// A learner that takes three bytes a parameter, not five, and adds up less exactly.
    pub fn compact(len: usize) -> Self {
        let gradient_sum = Accumulator::Compact { bits: vec![0; len], dither: 0 };
        Self { gradient_sum, rounding_error: vec![0; len], ..Self::new(0) }
    }

    /// Takes up a newer sealed state, and so lets go of the last one.
    pub fn follow(&mut self, params: &Params, step: Step) {
        if let Some(look) = &mut self.seen {
            look.follow(params, step);
        }
    }

    /// Writes the weights at which the trainer should take its next gradient: where the model
    /// will be when that gradient takes effect, and a little further.
    ///
    /// A slow or distant station so looks further ahead than a quick or central one.
    pub fn look_ahead(&mut self, outlook: &Outlook, weights_out: &mut [f32]) {
        self.seen = Some(Look::take(outlook, self.seen.take(), weights_out));
    }

    /// This fragment's part of the change in a step's loss, from where its `gradient` was taken to
    /// where it would be taken now if steps took no time. See [`revision`].
    pub fn loss_change(&self, outlook: &Outlook, gradient: &[f32]) -> f32 {
        // In less than a sweep there is seldom any news.
        let Some(seen) = self.seen.as_ref().filter(|_| outlook.step_sweeps > 1.0) else {
            return 0.0;
        };
        let mut point = vec![0.0; gradient.len()];
        Look::take(&Outlook { step_sweeps: 0.0, ..*outlook }, None, &mut point);
        seen.loss_change(gradient, &point)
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
        self.gradient_sum.add(gradient);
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
        self.penalise_and_precondition(&mut sum, steps);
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

    fn penalise_and_precondition(&self, sum: &mut [f32], steps: f32) {
        let Some(Look { weights, preconditioner, step, .. }) = &self.seen else { return };
        // Faint features need large weights to have the same effect.
        let strength =
            preconditioner.input_energy().map_or(1.0, |energy| (energy / FAINT).min(1.0));
        for (strip, inputs) in preconditioner.strips() {
            // More features give more ways to overfit. A wider hidden layer gives far fewer.
            let inputs = inputs as f32;
            let counted = if strip.start == 0 {
                inputs * strength
            } else {
                inputs.min((WIDE * inputs).sqrt())
            };
            let decay = steps * step.decay_per_input * counted;
            if decay != 0.0 {
                let pairs = sum[strip.clone()].iter_mut().zip(&weights[strip]);
                pairs.for_each(|(sum, w)| *sum += decay * w);
            }
        }
        preconditioner.apply(sum);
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
