//! Work on a long vector, part by part, on several cores.
//!
//! The parts are the same on every machine and their results come in order, so the answer never
//! depends on the number of cores. A small model stays on the caller's thread, and starts no others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// The values in a part. A few vectors' parts fit in a core's own cache.
pub const PART_LEN: usize = 1 << 16;
/// Only a large model's fragments are this long.
pub const LONG: usize = 12 * PART_LEN;
/// More threads than this, beside the caller's, mostly wait for memory, and crowd the trainer.
const HELPERS: usize = 3;

/// A forked process has none of its parent's threads, and so gets a pool of its own.
fn pool() -> &'static ThreadPool {
    static POOLS: Mutex<BTreeMap<u32, &ThreadPool>> = Mutex::new(BTreeMap::new());
    let mut pools = POOLS.lock().unwrap_or_else(PoisonError::into_inner);
    pools.entry(std::process::id()).or_insert_with(|| {
        let builder =
            ThreadPoolBuilder::new().num_threads(HELPERS).thread_name(|_| "spread".into());
        Box::leak(Box::new(builder.build().expect("a few threads can be started")))
    })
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

/// [`write`], for two vectors of one length.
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
    if len < LONG {
        return items.into_iter().map(work).collect();
    }
    let mut results: Vec<_> = items.iter().map(|_| None).collect();
    let queue = Mutex::new(items.into_iter().zip(&mut results));
    let next = || queue.lock().ok()?.next();
    let help = || std::iter::from_fn(next).for_each(|(item, result)| *result = Some(work(item)));
    // The caller takes part, so on a busy machine little is lost if the helpers come late.
    pool().in_place_scope(|scope| {
        (0..HELPERS).for_each(|_| scope.spawn(|_| help()));
        help();
    });
    results.into_iter().flatten().collect()
}

/// Runs `work`, which uses rayon by itself, on the same threads.
pub fn within<R: Send>(work: impl FnOnce() -> R + Send) -> R {
    pool().install(work)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_long_vector_keep_their_places_and_their_order() {
        let len = LONG + 5;
        let values = make(len, |at, part| part.iter_mut().zip(at).for_each(|(v, i)| *v = i));
        assert!(read(&values, |_, part| part.to_vec()).concat().into_iter().eq(0..len));
    }
}
