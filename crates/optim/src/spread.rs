//! Work on a long vector, part by part, on all of the machine's cores.
//!
//! The parts are the same on every machine and their results come in order, so the answer never
//! depends on the number of cores. A small model stays on the caller's thread, and starts no others.

use std::ops::Range;

use rayon::prelude::*;

/// The values in a part. A few vectors' parts fit in a core's own cache.
pub const PART_LEN: usize = 1 << 16;
/// Only a large model's fragments are this long.
const LONG: usize = 12 * PART_LEN;

fn place(index: usize, len: usize) -> Range<usize> {
    index * PART_LEN..index * PART_LEN + len
}

/// What `work` makes of each part of `values`, given its place.
pub fn read<T: Sync, R: Send>(
    values: &[T],
    work: impl Fn(Range<usize>, &[T]) -> R + Sync,
) -> Vec<R> {
    let work = |(index, part): (usize, &[T])| work(place(index, part.len()), part);
    if values.len() < LONG {
        return values.chunks(PART_LEN).enumerate().map(work).collect();
    }
    values.par_chunks(PART_LEN).enumerate().map(work).collect()
}

/// [`read`], for work that changes the values.
pub fn write<T: Send, R: Send>(
    values: &mut [T],
    work: impl Fn(Range<usize>, &mut [T]) -> R + Sync,
) -> Vec<R> {
    let work = |(index, part): (usize, &mut [T])| work(place(index, part.len()), part);
    if values.len() < LONG {
        return values.chunks_mut(PART_LEN).enumerate().map(work).collect();
    }
    values.par_chunks_mut(PART_LEN).enumerate().map(work).collect()
}
