//! Integer vectors on the run's quantisation step. Sums of them are exact in any order.

use std::ops::Range;

use bytes::Bytes;
use multiversion::multiversion;
use relaywood_optim::spread;
use serde::{Deserialize, Serialize};

use crate::wire::coder::{self, Block};
use crate::{Digest, Rejection};

/// One fragment's worth of quantisation steps.
///
/// Arithmetic wraps, so that a tally may pass through any value and still cancel exactly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vector(pub Vec<i32>);

/// An entropy-coded [`Vector`]. The zero vector takes no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed(pub Bytes);

impl Vector {
    /// The zero vector.
    pub fn zeros(len: usize) -> Vector {
        Vector(vec![0; len])
    }

    /// Adds `other`, which has the same length.
    pub fn add(&mut self, other: &Vector) {
        spread::write(&mut self.0, |at, part| {
            part.iter_mut().zip(&other.0[at]).for_each(|(a, b)| *a = a.wrapping_add(*b));
        });
    }

    /// Subtracts `other`, which has the same length.
    pub fn subtract(&mut self, other: &Vector) {
        self.0.iter_mut().zip(&other.0).for_each(|(a, b)| *a = a.wrapping_sub(*b));
    }

    /// The L2 norm in quantisation steps. It is summed in integers, so every station gets the same answer.
    pub fn norm(&self) -> f64 {
        (spread::read(&self.0, |_, part| squares(part)).into_iter().sum::<u128>() as f64).sqrt()
    }

    /// A linear checksum: that of a sum is the (wrapping) sum of its parts' checksums.
    pub fn checksum(&self) -> u32 {
        let parts = spread::read(&self.0, |at, part| checksum(part, at.start as u32));
        parts.into_iter().fold(0, u32::wrapping_add)
    }

    /// The hash of the values as little-endian integers.
    pub fn digest(&self) -> Digest {
        Digest::of_bytes(bytemuck::cast_slice(&self.0))
    }

    /// Multiplies by `factor`, and rounds without bias: value `i` becomes
    /// `floor(value * factor + u)`, where `u` is the top 53 bits of SplitMix64's output number
    /// `i + 1` from `seed`, as a fraction. A checker can therefore repeat it.
    pub fn scaled(&self, factor: f64, seed: u64) -> Vector {
        let mut state = seed;
        let round = |value: &i32| {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let z = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
            let fraction = ((z ^ (z >> 31)) >> 11) as f64 / (1u64 << 53) as f64;
            (f64::from(*value) * factor + fraction).floor() as i32
        };
        Vector(self.0.iter().map(round).collect())
    }

    /// Entropy-codes the vector.
    pub fn pack(&self) -> Packed {
        if self.0.iter().all(|value| *value == 0) {
            return Packed::default();
        }
        Packed(spread::read(&self.0, |_, part| coder::encode(part)).concat().into())
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn squares(part: &[i32]) -> u128 {
    let (mut bits, mut sum) = (0, 0u64);
    for size in part.iter().map(|value| value.unsigned_abs()) {
        (bits, sum) = (bits | size, sum.wrapping_add(u64::from(size) * u64::from(size)));
    }
    // The usual small values cannot overflow, and need no 128-bit additions.
    if u64::from(bits).pow(2).checked_mul(part.len() as u64).is_some() {
        return sum.into();
    }
    part.iter().map(|value| u128::from(value.unsigned_abs()).pow(2)).sum()
}

#[multiversion(targets("x86_64+avx2"))]
fn checksum(part: &[i32], start: u32) -> u32 {
    const STRIDE: u32 = 0x9e37_79b1;
    let (mut total, mut mixed) = (0u32, start.wrapping_mul(STRIDE));
    for value in part {
        mixed = mixed.wrapping_add(STRIDE);
        total = total.wrapping_add((*value as u32).wrapping_mul((mixed ^ (mixed >> 15)) | 1));
    }
    total
}

impl Packed {
    /// Decodes exactly `len` values. The sender has no say in how much memory that takes.
    pub fn unpack(&self, len: usize) -> Result<Vector, Rejection> {
        let mut vector = Vector::zeros(len);
        if self.0.is_empty() {
            return Ok(vector);
        }
        let problem =
            Rejection::Malformed("a vector that does not decode to its fragment's length");
        self.decode_into(&mut vector.0).map(|()| vector).ok_or(problem)
    }

    fn decode_into(&self, values: &mut [i32]) -> Option<()> {
        let (mut blocks, mut rest) = (Vec::new(), &self.0[..]);
        for _ in values.chunks(spread::PART_LEN) {
            let (block, later) = postcard::take_from_bytes::<Block>(rest).ok()?;
            blocks.push(block);
            rest = later;
        }
        let decode = |at: Range<usize>, part: &mut _| {
            coder::decode(&blocks[at.start / spread::PART_LEN], part)
        };
        spread::write(values, decode).into_iter().chain([rest.is_empty().then_some(())]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(len: usize, stride: i32) -> Vector {
        Vector((0..len as i32).map(|i| (i * stride) % 17 - 8).collect())
    }

    #[test]
    fn packing_round_trips_and_insists_on_the_length() {
        for len in [1, 255, 256, 1000, 1024, 262_145, 1 << 20] {
            let vector = sample(len, 5);
            assert_eq!(vector.pack().unpack(len), Ok(vector.clone()));
            assert!(vector.pack().unpack(len + 1).is_err());
            assert!(vector.pack().unpack(len - 1).is_err());
        }
    }

    #[test]
    fn the_checksum_of_a_sum_is_the_sum_of_the_checksums() {
        let (mut a, b) = (sample(100, 3), sample(100, 7));
        let expected = a.checksum().wrapping_add(b.checksum());
        a.add(&b);
        assert_eq!(a.checksum(), expected);
    }

    #[test]
    fn scaling_is_unbiased() {
        let total: i32 = Vector(vec![1; 100_000]).scaled(0.25, 9).0.iter().sum();
        assert!((24_500..25_500).contains(&total), "{total}");
    }

    #[test]
    fn the_norm_survives_extreme_values() {
        assert_eq!(Vector(vec![i32::MIN; 16]).norm(), 4.0 * 2f64.powi(31));
        assert_eq!(Vector(vec![3, -4]).norm(), 5.0);
    }
}
