//! Work on a long vector, part by part, on all of the machine's cores.
//!
//! The parts are the same on every machine and their results come in order, so the answer never
//! depends on the number of cores. A small model stays on the caller's thread, and starts no others.

use std::ops::Range;

use rayon::prelude::*;

/// The values in a part. A few vectors' parts fit in a core's own cache.
pub const PART_LEN: usize = 1 << 16;
/// Only a large model's fragments are this long.
pub const LONG: usize = 12 * PART_LEN;

fn place(index: usize, len: usize) -> Range<usize> {
    index * PART_LEN..index * PART_LEN + len
}

/// What `work` makes of each part of `values`, given its place.
pub fn read<T: Sync, R: Send>(
    values: &[T],
    work: impl Fn(Range<usize>, &[T]) -> R + Sync,
) -> Vec<R> {
    let parts = values.chunks(PART_LEN).enumerate().collect();
    each(values.len(), parts, |(index, part)| work(place(index, part.len()), part))
}

/// [`read`], for work that changes the values.
pub fn write<T: Send, R: Send>(
    values: &mut [T],
    work: impl Fn(Range<usize>, &mut [T]) -> R + Sync,
) -> Vec<R> {
    let (len, parts) = (values.len(), values.chunks_mut(PART_LEN).enumerate().collect());
    each(len, parts, |(index, part)| work(place(index, part.len()), part))
}

/// The vector whose parts `fill` writes. They start as zeros.
pub fn make<T: Clone + Default + Send>(
    len: usize,
    fill: impl Fn(Range<usize>, &mut [T]) + Sync,
) -> Vec<T> {
    let mut values = vec![T::default(); len];
    write(&mut values, fill);
    values
}

/// What `work` makes of each of some items, which between them cover `len` values.
pub fn each<I: Send, R: Send>(len: usize, items: Vec<I>, work: impl Fn(I) -> R + Sync) -> Vec<R> {
    if len < LONG {
        return items.into_iter().map(work).collect();
    }
    items.into_par_iter().map(&work).collect()
}
