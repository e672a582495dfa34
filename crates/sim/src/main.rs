//! Runs ranges of seeds, and replays one.

use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use relaywood_sim::{Draw, Scenario, World, sweep};

// A seventh of a run's time went to the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Relaywood's deterministic simulator.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Draw runs in which the council's seats move while its members crash and forget.
    #[arg(long, global = true)]
    upheaval: bool,
    /// Draw runs whose training ends during the faults, while stations are away.
    #[arg(long, global = true, conflicts_with = "upheaval")]
    ending: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a range of seeds, and lists those that break a promise.
    Run {
        /// How many seeds.
        count: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many threads. The default is one for each core.
        #[arg(long)]
        threads: Option<std::num::NonZeroUsize>,
        /// Stop after this many failures.
        #[arg(long, default_value_t = 20)]
        max_failures: u64,
    },
    /// Runs one seed, and prints what happens: seconds, station, happening.
    Replay {
        /// The seed.
        seed: u64,
        /// Print every message and every write too.
        #[arg(long)]
        traffic: bool,
    },
}

fn main() -> ExitCode {
    let Arguments { command, upheaval, ending } = Arguments::parse();
    let draw: Draw = match (upheaval, ending) {
        (true, _) => Scenario::draw_upheaval,
        (_, true) => Scenario::draw_ending,
        _ => Scenario::draw,
    };
    let passed = match command {
        Command::Run { count, from, threads, max_failures } => {
            let threads = threads.or(std::thread::available_parallelism().ok());
            run(
                draw,
                from..from.saturating_add(count),
                threads.map_or(1, usize::from),
                max_failures,
            )
        }
        Command::Replay { seed, traffic } => replay(draw(seed), traffic),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(draw: Draw, seeds: std::ops::Range<u64>, threads: usize, max_failures: u64) -> bool {
    let (began, mut failures) = (Instant::now(), 0);
    let tally = sweep(draw, seeds, threads, |seed, violation| {
        println!("seed {seed}: {violation}");
        failures += 1;
        failures < max_failures
    });
    println!("{tally:?}");
    println!("{} passed, {failures} failed, in {:.0?}", tally.runs, began.elapsed());
    failures == 0
}

fn replay(scenario: Scenario, traffic: bool) -> bool {
    print(format_args!("{scenario}"));
    let mut world = World::new(scenario);
    world.watch(move |now, station, happening| {
        if traffic || !happening.is_traffic() {
            print(format_args!("{:10.6} s{station:<2} {happening}", now as f64 / 1e6));
        }
    });
    let result = world.run();
    world.nodes().for_each(|(id, node)| print(format_args!("end s{id} {:?}", node.status())));
    print(format_args!("{result:?} in phase {:?}", world.record().phase));
    result.is_ok()
}

/// Prints a line, and leaves quietly if the reader has gone, as `head` does.
fn print(line: std::fmt::Arguments) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(0);
    }
}
