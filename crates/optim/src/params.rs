//! A fragment's sealed state, and the one deterministic step that changes it.

use serde::{Deserialize, Serialize};

use crate::vector::flush;

/// What a seal tells every station to do with the round's mean update. The default does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// How much of the mean update joins the velocity.
    pub rate: f32,
    /// How much of the velocity survives the round.
    pub momentum: f32,
}

impl Default for Step {
    fn default() -> Self {
        Self { rate: 0.0, momentum: 0.0 }
    }
}

impl Step {
    /// How far a mean update of unit length moves the weights in the end, momentum included.
    ///
    /// The velocity is kept as a distance, so if `reach × |mean update|` is within a bound in
    /// every round, so is every single move, however the rate and momentum vary.
    pub fn reach(&self) -> f32 {
        self.rate / (1.0 - self.momentum)
    }

    /// The same step with its reach multiplied by `factor`.
    pub fn slowed(self, factor: f32) -> Self {
        Self { rate: self.rate * factor, ..self }
    }

    /// Whether the step is safe to apply.
    pub fn is_sane(&self) -> bool {
        self.rate >= 0.0 && (0.0..1.0).contains(&self.momentum) && self.reach().is_finite()
    }
}

/// One fragment's sealed state. It is the same at every station, bit for bit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Params {
    pub(crate) weights: Vec<f32>,
    pub(crate) velocity: Vec<f32>,
}

impl Params {
    /// A fragment at rest.
    pub fn new(weights: Vec<f32>) -> Self {
        Self { velocity: vec![0.0; weights.len()], weights }
    }

    /// A fragment at rest, made of strips with these `[rows, columns]`.
    pub fn shaped(weights: Vec<f32>, _shapes: &[[usize; 2]]) -> Self {
        Self::new(weights)
    }

    /// The model's weights.
    pub fn weights(&self) -> &[f32] {
        &self.weights
    }

    /// All of the state, weights first, for hashing and storage.
    pub fn tensors(&self) -> Vec<&[f32]> {
        vec![&self.weights, &self.velocity]
    }

    /// The inverse of [`Self::tensors`], or `None` if the number or the lengths are wrong.
    pub fn from_tensors(tensors: Vec<Vec<f32>>) -> Option<Self> {
        let [weights, velocity] = <[Vec<f32>; 2]>::try_from(tensors).ok()?;
        (weights.len() == velocity.len()).then_some(Self { weights, velocity })
    }

    /// The state after a round whose mean update is `sum × unit`. A short `sum` ends in zeros.
    pub fn stepped(&self, step: &Step, sum: &[i32], unit: f32) -> Self {
        let gain = step.rate * unit;
        let mut velocity: Vec<f32> =
            self.velocity.iter().map(|&v| flush(step.momentum * v)).collect();
        for (v, &s) in velocity.iter_mut().zip(sum) {
            *v += gain * s as f32;
        }
        let weights = self.weights.iter().zip(&velocity).map(|(w, v)| w - v).collect();
        Self { weights, velocity }
    }
}
