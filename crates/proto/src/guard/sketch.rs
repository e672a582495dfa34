//! A count sketch: a short vector that stands for a long one in sums and in inner products.
//!
//! Each stretch of the long vector is given random signs, rotated by a random amount, and added in. An
//! inner product of two sketches is then the true one, give or take the product of the norms over the root
//! of the width. Every value counts, however few of them an attacker uses. One that knew the signs
//! could hide, so they are secret.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub(super) struct Sketcher {
    /// Twice the width of them, so that a stretch can start at any of the first half.
    signs: Vec<f32>,
    /// For each stretch, where its signs start and how far it is rotated.
    turns: Vec<[usize; 2]>,
}

impl Sketcher {
    /// For vectors of up to `longest` values.
    pub fn new(secret: [u8; 32], width: usize, longest: usize) -> Sketcher {
        let mut rng = StdRng::from_seed(secret);
        let signs = (0..2 * width).map(|_| if rng.random() { 1.0 } else { -1.0 }).collect();
        let turn = |_| [(); 2].map(|()| rng.random_range(0..width));
        Sketcher { signs, turns: (0..longest.div_ceil(width)).map(turn).collect() }
    }

    /// A vector that is short enough is its own sketch.
    pub fn sketch(&self, values: &[f32]) -> Vec<f32> {
        let width = self.signs.len() / 2;
        if values.len() <= width {
            return values.to_vec();
        }
        let mut doubled = vec![0.0; 2 * width];
        for (stretch, &[first_sign, rotation]) in values.chunks(width).zip(&self.turns) {
            let terms = stretch.iter().zip(&self.signs[first_sign..]);
            for (sum, (value, sign)) in doubled[rotation..].iter_mut().zip(terms) {
                *sum += sign * value;
            }
        }
        doubled[..width].iter().zip(&doubled[width..]).map(|(a, b)| a + b).collect()
    }
}

pub(super) fn dot(a: &[f32], b: &[f32]) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<8>(), b.as_chunks::<8>());
    let mut lanes = [0.0; 8];
    for (a, b) in a.iter().zip(b) {
        (0..8).for_each(|lane| lanes[lane] += a[lane] * b[lane]);
    }
    lanes.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sketches_keep_the_inner_products_of_even_of_patterned_and_of_sparse_vectors() {
        const LEN: usize = 100_003;
        let shapes: [fn(usize) -> bool; 4] =
            [|_| true, |at| at % 1024 == 7, |at| at < 64, |at| at == LEN - 1];
        let vectors = shapes.map(|has| Vec::from_iter((0..LEN).map(|at| f32::from(has(at)))));
        let sketcher = Sketcher::new([1; 32], 1024, LEN);
        for (a, b) in vectors.iter().flat_map(|a| vectors.iter().map(move |b| (a, b))) {
            let error = dot(&sketcher.sketch(a), &sketcher.sketch(b)) - dot(a, b);
            assert!(error.abs() < 0.15 * (dot(a, a) * dot(b, b)).sqrt(), "{error}");
        }
    }
}
