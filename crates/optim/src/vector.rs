//! Arithmetic on whole vectors, in a fixed order that the compiler can still vectorise.

const LANES: usize = 8;

/// Sums `term` over the pairs of two slices.
pub(crate) fn sum_pairs<A: Copy, B: Copy>(a: &[A], b: &[B], term: impl Fn(A, B) -> f64) -> f64 {
    let mut lanes = [0.0; LANES];
    for (a, b) in a.chunks(LANES).zip(b.chunks(LANES)) {
        for ((lane, &a), &b) in lanes.iter_mut().zip(a).zip(b) {
            *lane += term(a, b);
        }
    }
    lanes.iter().sum()
}

/// The L2 norm.
pub(crate) fn norm<T: Copy + Into<f64>>(values: &[T]) -> f64 {
    sum_pairs(values, values, |a, b| a.into() * b.into()).sqrt()
}

/// Zeroes a value on its way to becoming denormal, which many CPUs handle slowly.
pub(crate) fn flush(value: f32) -> f32 {
    if value.abs() < 1e-20 { 0.0 } else { value }
}
