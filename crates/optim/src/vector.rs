//! Arithmetic on whole vectors, in a fixed order that the compiler can still vectorise.

use multiversion::multiversion;

use crate::spread;

const LANES: usize = 8;

/// Sums `term` over the pairs of two slices.
pub(crate) fn sum_pairs<A: Copy + Sync, B: Copy + Sync>(
    a: &[A],
    b: &[B],
    term: impl Fn(A, B) -> f64 + Sync,
) -> f64 {
    let a = &a[..a.len().min(b.len())];
    spread::read(a, |at, a| sum_part(a, &b[at], &term)).into_iter().sum()
}

#[multiversion(targets("x86_64+avx2"))]
fn sum_part<A: Copy, B: Copy, F: Fn(A, B) -> f64>(a: &[A], b: &[B], term: &F) -> f64 {
    let mut lanes = [0.0; LANES];
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    for (a, b) in a.iter().zip(b) {
        for lane in 0..LANES {
            lanes[lane] += term(a[lane], b[lane]);
        }
    }
    lanes.into_iter().chain(a_rest.iter().zip(b_rest).map(|(&a, &b)| term(a, b))).sum()
}

/// The nearest integer, within ±2²². `f32::round` is a function call on many CPUs.
#[inline(always)]
pub(crate) fn nearest(value: f32) -> i32 {
    // Floats of this size are one apart, so the addition rounds and the low bits are the answer.
    const SHIFT: f32 = (3 << 22) as f32;
    const LIMIT: f32 = (1 << 22) as f32;
    (if value.is_nan() { 0.0 } else { value.clamp(-LIMIT, LIMIT) } + SHIFT).to_bits() as i32
        - SHIFT.to_bits() as i32
}

/// The L2 norm.
pub(crate) fn norm<T: Copy + Into<f64> + Sync>(values: &[T]) -> f64 {
    sum_pairs(values, values, |a, b| a.into() * b.into()).sqrt()
}

/// The L2 distance between two vectors.
pub fn distance(a: &[f32], b: &[f32]) -> f32 {
    sum_pairs(a, b, |a, b| f64::from(a - b).powi(2)).sqrt() as f32
}

/// Zeroes a value on its way to becoming denormal, which many CPUs handle slowly.
pub(crate) fn flush(value: f32) -> f32 {
    if value.abs() < 1e-20 { 0.0 } else { value }
}

/// The bits of a bf16, rounded towards zero.
pub(crate) fn narrow(value: f32) -> u16 {
    (value.to_bits() >> 16) as u16
}

pub(crate) fn widen(bits: u16) -> f32 {
    f32::from_bits(u32::from(bits) << 16)
}
