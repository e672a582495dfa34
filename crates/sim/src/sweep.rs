//! Many seeds on many threads.

use std::ops::Range;
use std::panic;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;

use crate::{Scenario, Tally, Violation, World};

/// A way to turn a seed into a scenario.
pub type Draw = fn(u64) -> Scenario;

/// Runs one seed. A panic counts as a violation.
pub fn run_seed(draw: Draw, seed: u64) -> Result<Tally, Violation> {
    panic::catch_unwind(|| World::new(draw(seed)).run()).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().copied();
        let text = text.or(panic.downcast_ref::<String>().map(String::as_str));
        Err(Violation::new("no panic", text.unwrap_or_default().to_owned()))
    })
}

/// Runs `seeds`, and adds up those that pass. `failed` hears of the others, and says whether to go on.
pub fn sweep(
    draw: Draw,
    seeds: Range<u64>,
    threads: usize,
    mut failed: impl FnMut(u64, Violation) -> bool,
) -> Tally {
    let mut total = Tally::default();
    let add_up = |seed, result| match result {
        Ok(tally) => {
            total += tally;
            true
        }
        Err(violation) => failed(seed, violation),
    };
    for_each_seed(seeds, threads, |seed| run_seed(draw, seed), add_up);
    total
}

/// Calls `work` for each seed, on many threads. `done` takes each result, and says whether to go on.
pub(crate) fn for_each_seed<T: Send>(
    seeds: Range<u64>,
    threads: usize,
    work: impl Fn(u64) -> T + Sync,
    mut done: impl FnMut(u64, T) -> bool,
) {
    let (next, end, work) = (&AtomicU64::new(seeds.start), seeds.end, &work);
    let (sender, results) = mpsc::channel();
    std::thread::scope(|scope| {
        for sender in vec![sender; threads] {
            let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let mut seeds = seeds.take_while(move |seed| *seed < end);
            scope.spawn(move || seeds.all(|seed| sender.send((seed, work(seed))).is_ok()));
        }
        results.into_iter().all(|(seed, result)| done(seed, result));
    });
}
