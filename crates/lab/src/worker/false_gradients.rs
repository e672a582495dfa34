//! The attacks that need no change to the station: its trainer hands it something other than a gradient.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::scenario::Attack;

/// A false gradient is this many times as long as the true one. That is about what the clip lets through.
const GAIN: f32 = 4.0;
/// The same for `reverse`, which leaves most stations just under the poisoning detector's threshold.
const REVERSE_GAIN: f32 = 2.0;
/// The same for `nudge`.
const NUDGE_GAIN: f32 = 0.05;
/// `cancel` measures the model's move against its mean over about this many steps.
const REMEMBERED_STEPS: f32 = 256.0;

pub struct Falsifier {
    seed: u64,
    /// The direction to push in. It is drawn when the attack begins, and all attackers share it.
    fixed: Vec<f32>,
    mean_weights: Vec<f32>,
}

impl Falsifier {
    pub fn new(seed: u64) -> Falsifier {
        Falsifier { seed, fixed: Vec::new(), mean_weights: Vec::new() }
    }

    /// Replaces the `gradient` that was taken at `weights`, if the attack is of this kind.
    pub fn falsify(&mut self, attack: Option<Attack>, weights: &[f32], gradient: &mut [f32]) {
        let (attack, gain) = match attack {
            Some(attack @ (Attack::Push | Attack::Cancel | Attack::Brake)) => (attack, GAIN),
            Some(attack @ Attack::Nudge) => (attack, NUDGE_GAIN),
            Some(Attack::Reverse) => {
                return gradient.iter_mut().for_each(|value| *value *= -REVERSE_GAIN);
            }
            _ => return,
        };
        if self.fixed.is_empty() {
            let mut rng = StdRng::seed_from_u64(self.seed);
            self.fixed = weights.iter().map(|_| if rng.random() { 1.0 } else { -1.0 }).collect();
            self.mean_weights = weights.to_vec();
        }
        let depart = |(mean, weight): (&mut f32, &f32)| {
            *mean += (weight - *mean) / REMEMBERED_STEPS;
            weight - *mean
        };
        let moved: Vec<_> = self.mean_weights.iter_mut().zip(weights).map(depart).collect();
        let (pushed, held) = match attack {
            Attack::Brake => (0.0, 1.0),
            Attack::Cancel => (1.0, (-dot(&self.fixed, &moved) / dot(&moved, &moved)).max(0.0)),
            _ => (1.0, 0.0),
        };
        let false_one: Vec<_> = self
            .fixed
            .iter()
            .zip(moved)
            .map(|(fixed, moved)| pushed * fixed + held * moved)
            .collect();
        let gain = gain * (dot(gradient, gradient) / dot(&false_one, &false_one)).sqrt();
        if gain.is_finite() {
            gradient.iter_mut().zip(false_one).for_each(|(value, other)| *value = gain * other);
        }
    }
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}
