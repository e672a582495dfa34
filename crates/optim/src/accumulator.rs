//! The running sum of a station's gradients.

use multiversion::multiversion;

use crate::spread;
use crate::vector::widen;

/// 2³² over the golden ratio. Its multiples are spread evenly, from one value or step to the next.
const GOLDEN: u32 = 0x9e37_79b9;

/// A sum in f32, or in half the memory.
#[derive(Clone, Debug)]
pub(crate) enum Accumulator {
    Exact(Vec<f32>),
    /// bf16, rounded up or down by a dither, so that small terms still count on average.
    Compact {
        bits: Vec<u16>,
        dither: u32,
    },
}

impl Accumulator {
    /// Adds `terms` to the sums from `start` on. A new gradient starts at zero.
    pub(crate) fn add(&mut self, start: usize, terms: &[f32]) {
        match self {
            Self::Exact(sums) => {
                sums[start..].iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
            }
            Self::Compact { bits, dither } => {
                if start == 0 {
                    *dither = dither.wrapping_add(GOLDEN);
                }
                let here = dither.wrapping_add(GOLDEN.wrapping_mul(start as u32));
                add_dithered(&mut bits[start..], terms, here);
            }
        }
    }

    /// Gives the sum, and starts a new one.
    pub(crate) fn take(&mut self) -> Vec<f32> {
        match self {
            Self::Exact(sums) => sums.iter_mut().map(std::mem::take).collect(),
            Self::Compact { bits, .. } => {
                let sums = spread::make(bits.len(), |at, sums| {
                    sums.iter_mut().zip(&bits[at]).for_each(|(sum, bits)| *sum = widen(*bits));
                });
                bits.fill(0);
                sums
            }
        }
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn add_dithered(bits: &mut [u16], terms: &[f32], dither: u32) {
    let mut dither = dither;
    for (bits, term) in bits.iter_mut().zip(terms) {
        dither = dither.wrapping_add(GOLDEN);
        let sum = (widen(*bits) + term).to_bits();
        *bits = (sum.wrapping_add(dither >> 16) >> 16) as u16;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compact_sum_keeps_terms_that_plain_bf16_would_drop() {
        let mut sum = Accumulator::Compact { bits: vec![0; 100], dither: 0 };
        let terms: Vec<f32> = (0..100).map(|at| (at as f32 - 49.5) / 7.0).collect();
        // Rounding to the nearest would stop at about 256 terms.
        (0..1000).for_each(|_| sum.add(0, &terms));
        for (sum, term) in sum.take().iter().zip(&terms) {
            assert!((sum / term / 1000.0 - 1.0).abs() < 0.02, "{sum} for 1000 of {term}");
        }
        assert_eq!(sum.take(), [0.0; 100]);
    }

    #[test]
    fn a_gradient_in_pieces_adds_up_as_the_whole_does() {
        let terms: Vec<f32> = (0..100).map(|at| (at as f32).sin()).collect();
        let compact = Accumulator::Compact { bits: vec![0; 100], dither: 0 };
        for mut whole in [compact, Accumulator::Exact(vec![0.0; 100])] {
            let mut pieced = whole.clone();
            for _ in 0..3 {
                whole.add(0, &terms);
                (0..).step_by(33).zip(terms.chunks(33)).for_each(|(at, part)| pieced.add(at, part));
            }
            assert_eq!(whole.take(), pieced.take());
        }
    }
}
