//! A station's side of learning: where to take gradients, and how they become an update.

use serde::{Deserialize, Serialize};

use crate::vector::norm;
use crate::{Params, Step};

/// The units that a run's updates share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    /// The value of the integer 1 in an update.
    pub grid: f32,
    /// The longest that one fragment's update may be, per unit of mass.
    pub clip: f32,
}

/// The unsealed sum heard so far for one open round.
#[derive(Clone, Copy, Debug)]
pub struct Heard<'a> {
    /// 1 for the fragment's next round.
    pub sweeps_ahead: u32,
    /// The sum, the station's own offers included.
    pub sum: &'a [i32],
    /// The grid over the roster's size.
    pub unit: f32,
}

/// What a station knows of one fragment when a trainer step starts.
#[derive(Clone, Copy, Debug)]
pub struct Outlook<'a> {
    /// The sealed state.
    pub params: &'a Params,
    /// The step of the fragment's newest seal.
    pub step: Step,
    /// The unsealed sums.
    pub heard: &'a [Heard<'a>],
    /// From the sealed state to the round that an update cut now would land in.
    pub lead_sweeps: f32,
    /// This station's step time.
    pub step_sweeps: f32,
    /// The rounds of this fragment sealed so far.
    pub sealed_sweeps: u64,
    /// The roster's size.
    pub stations: u32,
}

/// One station's work on one fragment since its last update.
#[derive(Clone, Debug)]
pub struct Learner {
    gradient_sum: Vec<f32>,
    steps: u32,
    rounding_error: Vec<f32>,
    norm: f32,
}

impl Learner {
    /// A learner for a fragment of `len` parameters.
    pub fn new(len: usize) -> Self {
        Self { gradient_sum: vec![0.0; len], steps: 0, rounding_error: vec![0.0; len], norm: 0.0 }
    }

    /// Writes the weights at which the trainer should take its next gradient.
    pub fn look_ahead(&mut self, outlook: &Outlook, weights_out: &mut [f32]) {
        let Outlook { params, step, .. } = outlook;
        let coast = step.momentum / (1.0 - step.momentum);
        for ((out, w), v) in weights_out.iter_mut().zip(&params.weights).zip(&params.velocity) {
            *out = w - coast * v;
        }
        for heard in outlook.heard {
            let gain = step.reach() * heard.unit;
            for (out, &s) in weights_out.iter_mut().zip(heard.sum) {
                *out -= gain * s as f32;
            }
        }
    }

    /// Takes the gradient of a trainer step. One that is not finite is ignored.
    pub fn add_gradient(&mut self, gradient: &[f32]) {
        let length = norm(gradient) as f32;
        if !length.is_finite() {
            return;
        }
        self.norm += (length - self.norm) * if self.norm > 0.0 { 0.25 } else { 1.0 };
        self.steps += 1;
        for (sum, g) in self.gradient_sum.iter_mut().zip(gradient) {
            *sum += g;
        }
    }

    /// Whether a gradient has come in since the last cut.
    pub fn has_work(&self) -> bool {
        self.steps > 0
    }

    /// The recent norm of an unclipped update of unit mass. Zero before the first gradient.
    pub fn norm(&self) -> f32 {
        self.norm
    }

    /// Turns the work so far into an update that stands for `mass` sweeps. The norm of the
    /// integers, times the grid, is at most `cap`.
    pub fn cut(&mut self, mass: f32, scale: Scale, cap: f32) -> Vec<i32> {
        let steps = std::mem::take(&mut self.steps).max(1) as f32;
        let length = norm(&self.gradient_sum) as f32 / steps * mass;
        let allowed = (scale.clip * mass).min(cap);
        let gain = mass / steps * if length > allowed { allowed / length } else { 1.0 };
        let pending = self.gradient_sum.iter_mut().zip(&mut self.rounding_error);
        let mut update: Vec<i32> = pending
            .map(|(sum, error)| {
                let wanted = std::mem::take(sum) * gain + *error;
                let rounded = (wanted / scale.grid).round_ties_even();
                *error = wanted - rounded * scale.grid;
                rounded as i32
            })
            .collect();
        let rounded_length = norm(&update) * f64::from(scale.grid);
        if rounded_length > f64::from(cap) {
            // Rounding towards zero cannot lengthen the vector again.
            let shrink = f64::from(cap) / rounded_length * 0.999;
            update.iter_mut().for_each(|value| *value = (f64::from(*value) * shrink) as i32);
        }
        update
    }
}
