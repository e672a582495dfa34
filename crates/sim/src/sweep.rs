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
    let (next, end) = (&AtomicU64::new(seeds.start), seeds.end);
    let (sender, results) = mpsc::channel();
    std::thread::scope(|scope| {
        for sender in vec![sender; threads] {
            let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let mut seeds = seeds.take_while(move |seed| *seed < end);
            scope
                .spawn(move || seeds.all(|seed| sender.send((seed, run_seed(draw, seed))).is_ok()));
        }
        let mut total = Tally::default();
        for (seed, result) in results {
            match result.map_err(|violation| failed(seed, violation)) {
                Ok(tally) => total += tally,
                Err(true) => {}
                Err(false) => break,
            }
        }
        total
    })
}
