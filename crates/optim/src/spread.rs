//! Work on a long vector, part by part, on several cores.
//!
//! The parts are the same on every machine and their results come in order, so the answer never
//! depends on the number of cores. Only a thread that has [`recruit`]ed helpers uses them.

use std::ops::Range;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The values in a part. A few vectors' parts fit in a core's own cache.
pub const PART_LEN: usize = 1 << 16;
/// Only a large model's fragments are this long.
const LONG: usize = 12 * PART_LEN;
/// More threads than this, the caller's included, mostly wait for memory.
const MOST_THREADS: usize = 8;

/// Gives this thread helpers, until the result is dropped. It works alongside them, and so never
/// waits for one that a busy machine has not yet woken.
pub fn recruit() -> Option<ThreadPool> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let builder = ThreadPoolBuilder::new().num_threads(threads).use_current_thread();
    builder.thread_name(|_| "spread".into()).build().ok()
}

/// Whether work on this many values is shared with helpers.
pub fn is_shared(len: usize) -> bool {
    len >= LONG && rayon::current_thread_index().is_some()
}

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

/// [`write()`], for two vectors of one length.
pub fn write_both<A: Send, B: Send>(
    a: &mut [A],
    b: &mut [B],
    work: impl Fn(Range<usize>, &mut [A], &mut [B]) + Sync,
) {
    let (len, parts) = (a.len(), a.chunks_mut(PART_LEN).zip(b.chunks_mut(PART_LEN)));
    each(len, parts.enumerate().collect(), |(index, (a, b))| work(place(index, a.len()), a, b));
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
    if !is_shared(len) {
        return items.into_iter().map(work).collect();
    }
    items.into_par_iter().map(&work).collect()
}

/// What two pieces of work on `len` values come to. Only the second may leave this thread.
pub fn both<A, B: Send>(
    len: usize,
    here: impl FnOnce() -> A,
    beside: impl FnOnce() -> B + Send,
) -> (A, B) {
    if !is_shared(len) {
        return (here(), beside());
    }
    let mut second = None;
    let first = rayon::in_place_scope(|scope| {
        scope.spawn(|_| second = Some(beside()));
        here()
    });
    (first, second.expect("the scope has waited for it"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_long_vector_keep_their_places_and_their_order() {
        let (_helpers, len) = (recruit(), LONG + 5);
        assert!(is_shared(len));
        let values = make(len, |at, part| part.iter_mut().zip(at).for_each(|(v, i)| *v = i));
        assert!(read(&values, |_, part| part.to_vec()).concat().into_iter().eq(0..len));
    }
}
