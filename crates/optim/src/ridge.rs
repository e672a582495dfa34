//! What stands in for SGD's early stopping.
//!
//! SGD is slow in flat directions, and on little data that keeps it from fitting noise. A
//! preconditioned step has no such brake. But gradient descent whose rates add up to *t* ends close to
//! the minimum of the loss plus `‖weights - first weights‖² / 2t` (Ali, Kolter and Tibshirani, 2019).
//! So a run that is given SGD heads for that minimum, as quickly as it can.

use serde::{Deserialize, Serialize};

use crate::vector::{norm, sum_pairs};

/// The rows and columns of each matrix that [`is_random`] looks at.
const SAMPLE: [usize; 2] = [128, 1024];
/// With fewer rows than this, a trained matrix could pass for noise.
const FEWEST_ROWS: usize = 8;
/// Noise stays within this many standard deviations.
const MOST_DEVIATIONS: f64 = 5.0;

/// A penalty on the distance from where training began. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ridge {
    /// The penalty's curvature, for a tensor that has the run's whole rate.
    pub strength: f32,
    /// It is least at this share of the first weights.
    pub centre: f32,
}

impl Ridge {
    pub(crate) fn is_sane(self) -> bool {
        (0.0..=f32::MAX).contains(&self.strength) && (0.0..=1.0).contains(&self.centre)
    }

    /// Adds the penalty's gradient, times `gain`, to that of the loss.
    pub(crate) fn pull(self, gain: f32, weights: &[f32], first: &[f32], gradient: &mut [f32]) {
        let strength = gain * self.strength;
        for (gradient, (weight, first)) in gradient.iter_mut().zip(weights.iter().zip(first)) {
            *gradient += strength * (weight - self.centre * first);
        }
    }
}

/// Whether a model has yet to learn anything: it has matrices, and each looks like independent noise.
/// `shapes` gives the `[rows, columns]` of the tensors in `weights`.
pub fn is_random(weights: &[f32], shapes: &[[usize; 2]]) -> bool {
    let mut rest = weights;
    let mut next = |&[rows, columns]: &[usize; 2]| {
        let matrix = rest.split_off(..rows * columns).filter(|_| columns > 1)?;
        excess_correlation(matrix, columns)
    };
    let excesses: Vec<f64> = shapes.iter().filter_map(&mut next).collect();
    !excesses.is_empty() && excesses.iter().all(|excess| excess.abs() < MOST_DEVIATIONS)
}

/// How much more alike a matrix's rows are than noise would make them, in standard deviations. This is
/// Schott's test of independence (2005). It is `None` if too few rows hold anything.
fn excess_correlation(matrix: &[f32], columns: usize) -> Option<f64> {
    let width = columns.min(SAMPLE[1]);
    let rows = matrix.chunks(columns).take(SAMPLE[0]).map(|row| &row[..width]);
    let rows: Vec<_> = rows.map(|row| (row, norm(row))).filter(|(_, norm)| *norm > 0.0).collect();
    let mut squares = Vec::new();
    for (at, (a, a_norm)) in rows.iter().enumerate() {
        for (b, b_norm) in &rows[..at] {
            let product = sum_pairs(a, b, |a, b| f64::from(a) * f64::from(b));
            squares.push(width as f64 * (product / (a_norm * b_norm)).powi(2));
        }
    }
    // For noise, each of these has a mean of 1 and a variance of at most 2.
    let excess = squares.iter().map(|square| square - 1.0).sum::<f64>();
    (rows.len() >= FEWEST_ROWS).then(|| excess / (2.0 * squares.len() as f64).sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHAPES: [[usize; 2]; 4] = [[64, 32], [64, 1], [10, 64], [10, 1]];

    fn noise(seed: u64) -> Vec<f32> {
        let mut state = seed;
        let mut next = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 40) as f32 / (1 << 23) as f32 - 1.0
        };
        SHAPES.iter().flat_map(|[rows, columns]| 0..rows * columns).map(|_| next()).collect()
    }

    #[test]
    fn fresh_weights_are_random() {
        assert!((1..200).all(|seed| is_random(&noise(seed), &SHAPES)));
    }

    #[test]
    fn a_model_with_one_trained_matrix_is_not() {
        // What it has learnt is of rank one, and holds a tenth of the matrix's energy.
        let (mut weights, learnt) = (noise(1), noise(2));
        for (at, weight) in weights[..64 * 32].iter_mut().enumerate() {
            *weight += 0.58 * learnt[at / 32] * learnt[64 + at % 32];
        }
        assert!(!is_random(&weights, &SHAPES));
    }

    #[test]
    fn nor_is_a_model_of_which_nothing_can_be_told() {
        assert!(!is_random(&noise(1)[..64], &[[64, 1]]));
        assert!(!is_random(&[0.0; 640], &[[10, 64]]));
    }
}
