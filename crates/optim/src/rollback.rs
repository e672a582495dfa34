//! Taking a state back to a checkpoint's weights, in strides that keep to the norm bound.

use serde::{Deserialize, Serialize};

use crate::Params;
use crate::vector::distance;

/// A stride gives each weight's move to this many bits of the largest. The next one has the remainder.
const BITS: i32 = 12;
/// Weights that are nearer than this have arrived.
const FINEST: f32 = 1e-30;
/// The share of its limit that a stride aims to use. The rest is for rounding.
const AIM: f32 = 0.9;

/// How a list of integers moves a state that is not rounded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stride {
    /// What each integer is worth.
    pub unit: f32,
    /// The share of the way to the iterate that the averaged weights then go.
    pub average_share: f32,
}

/// One round of the way back.
pub struct Move {
    /// What the integers mean, unless the state is rounded.
    pub stride: Stride,
    /// The integers. For a rounded state they are a [change](Params::changed).
    pub values: Vec<i32>,
    /// Whether the weights were there already.
    pub has_arrived: bool,
}

impl Params {
    /// The next move towards `target`, which is no longer than `limit`. Repeated, these end at the
    /// target itself, or for a rounded state at the nearest points of a resting strip's lattice.
    pub fn move_towards(&self, target: &[f32], limit: f32) -> Move {
        let share = (AIM * limit / distance(&self.iterate, target)).min(1.0);
        let moves = self.iterate.iter().zip(target).map(|(from, to)| share * (to - from));
        let (stride, values) = if self.is_rounded() {
            let waypoint = match share < 1.0 {
                true => self.iterate.iter().zip(moves).map(|(from, by)| from + by).collect(),
                false => target.to_vec(),
            };
            let waypoint = self.on_lattice(waypoint, self.lattice.clone());
            let change = self.change_towards((&waypoint, &waypoint), limit);
            (Stride { unit: 0.0, average_share: 1.0 }, change)
        } else {
            // With a power of two, each stride clears bits of the remainder, and adds none.
            let largest = moves.clone().fold(0.0, |largest, by| by.abs().max(largest));
            let unit = (f32::from_bits(largest.to_bits() & !0 << 23) / 2f32.powi(BITS)).max(FINEST);
            let values: Vec<_> = moves.map(|by| (by / unit) as i32).collect();
            let behind = distance(self.weights(), &self.iterate_after(unit, &values));
            (Stride { unit, average_share: (AIM * limit / behind).min(1.0) }, values)
        };
        let is_still = values.iter().all(|value| *value == 0) && stride.average_share == 1.0;
        Move { stride, values, has_arrived: is_still && share == 1.0 }
    }

    /// This state after a stride. The optimiser forgets its momentum and its statistics.
    pub fn strode(&self, stride: Stride, values: &[i32]) -> Params {
        let iterate = self.iterate_after(stride.unit, values);
        let mut after = Params::at_rest(iterate, self.description.clone());
        after.first = self.first.clone();
        if stride.average_share < 1.0 {
            let pairs = self.weights().iter().zip(&after.iterate);
            after.average =
                pairs.map(|(old, new)| old + stride.average_share * (new - old)).collect();
        }
        after
    }

    fn iterate_after(&self, unit: f32, values: &[i32]) -> Vec<f32> {
        self.iterate.iter().zip(values).map(|(from, by)| from + unit * *by as f32).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Rate, deal};

    /// The state on arrival, and how many rounds that took.
    fn walk(mut state: Params, target: &[f32], limit: f32) -> (Params, usize) {
        for round in 0..1000 {
            let Move { stride, values, has_arrived } = state.move_towards(target, limit);
            let after = match state.is_rounded() {
                true => state.changed(&values, 1).unwrap(),
                false => state.strode(stride, &values),
            };
            assert!(state.distance(&after) <= limit);
            state = after;
            if has_arrived {
                return (state, round);
            }
        }
        panic!("it never arrives")
    }

    #[test]
    fn the_way_back_keeps_to_the_limit_and_ends_at_the_checkpoint() {
        let wave = |size: f32, pitch: f32| {
            Vec::from_iter((0..600).map(|i| size * (pitch * i as f32).sin()))
        };
        let mut target = wave(0.1, 1.0);
        target[..20].fill(0.0);
        let mut state =
            Params::new(&wave(3.0, 7.0), &deal(&[[20, 1], [29, 20]], 1)[0], &Rate::Sgd(0.1).into());
        let far = distance(state.iterate(), &target);
        let rounded = state.rounded();
        state.average = wave(2.0, 3.0);
        for limit in [1.0, 1e9] {
            let (back, rounds) = walk(state.clone(), &target, limit);
            assert_eq!((back.weights(), back.iterate()), (&target[..], &target[..]));
            assert!(rounds as f32 <= 1.2 * far / limit + 6.0, "{rounds}");
            let (back, _) = walk(rounded.clone(), &target, limit);
            let errors = back.weights().iter().zip(&target).map(|(a, b)| (a - b).abs());
            assert!(errors.fold(0.0, f32::max) <= 0.1 / 4096.0);
        }
    }
}
