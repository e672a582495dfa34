//! Runs ranges of seeds, replays one, and runs a simulated day.

use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Args, Parser, Subcommand};
use relaywood_proto::SECOND;
use relaywood_sim::{Draw, Scenario, Tally, Violation, World, digests, soak, sweep};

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
    /// Draw only models of tens or hundreds of fragments, which ordinary seeds seldom have.
    #[arg(long, global = true, conflicts_with_all = ["upheaval", "ending"])]
    many_fragments: bool,
}

#[derive(Args)]
struct Seeds {
    /// How many seeds.
    count: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many threads. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

impl Seeds {
    fn range(&self) -> Range<u64> {
        self.from..self.from.saturating_add(self.count)
    }

    fn threads(&self) -> usize {
        self.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }
}

#[derive(Subcommand)]
enum Command {
    /// Runs a range of seeds, and lists those that break a promise.
    ///
    /// The exit status is 1 if any gives a wrong answer, and 3 if some only stall.
    Run {
        #[command(flatten)]
        seeds: Seeds,
        /// Stop after this many failures.
        #[arg(long, default_value_t = 20)]
        max_failures: usize,
    },
    /// Prints one digest of all that a range of seeds send, write and report. A refactoring must leave
    /// it unchanged.
    Digest {
        #[command(flatten)]
        seeds: Seeds,
        /// Print each seed's digest too.
        #[arg(long)]
        each: bool,
    },
    /// Runs one seed, and prints what happens: seconds, station, happening.
    Replay {
        /// The seed.
        seed: u64,
        /// Print every message and every write too.
        #[arg(long)]
        traffic: bool,
    },
    /// Runs a model of 385 fragments while half of the stations crash each hour, and fails if any log
    /// or queue grows.
    Soak {
        /// The simulated time.
        #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(i64).range(6..=240))]
        hours: i64,
        /// How many stations.
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(2..))]
        stations: u32,
        /// The seed.
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

fn main() -> ExitCode {
    let Arguments { command, upheaval, ending, many_fragments } = Arguments::parse();
    let draw: Draw = match () {
        _ if upheaval => Scenario::draw_upheaval,
        _ if ending => Scenario::draw_ending,
        _ if many_fragments => Scenario::draw_many_fragments,
        _ => Scenario::draw,
    };
    let violations = match command {
        Command::Run { seeds, max_failures } => run(draw, &seeds, max_failures),
        Command::Digest { seeds, each } => {
            print_digest(draw, &seeds, each);
            Vec::new()
        }
        Command::Replay { seed, traffic } => {
            replay(draw(seed), traffic).err().into_iter().collect()
        }
        Command::Soak { hours, stations, seed } => {
            run_soak(Scenario::soak(seed, stations, 385, hours * 3600 * SECOND))
                .err()
                .into_iter()
                .collect()
        }
    };
    match violations.iter().map(Violation::is_stall).min() {
        None => ExitCode::SUCCESS,
        Some(false) => ExitCode::FAILURE,
        Some(true) => ExitCode::from(3),
    }
}

fn run(draw: Draw, seeds: &Seeds, max_failures: usize) -> Vec<Violation> {
    let (began, mut violations) = (Instant::now(), Vec::new());
    let tally = sweep(draw, seeds.range(), seeds.threads(), |seed, violation| {
        let kind = if violation.is_stall() { "stall" } else { "wrong answer" };
        println!("seed {seed}: {kind}: {violation}");
        violations.push(violation);
        violations.len() < max_failures
    });
    let stalls = violations.iter().filter(|violation| violation.is_stall()).count();
    let (wrong, took) = (violations.len() - stalls, began.elapsed());
    println!("{tally:?}");
    let Tally { runs, waited, beyond_promises: excused, .. } = tally;
    println!(
        "{waited} waited for an operator, and {excused} were excused for losing too many disks"
    );
    let passed = runs - waited - excused;
    println!("{passed} passed, {wrong} gave wrong answers, {stalls} stalled, in {took:.0?}");
    violations
}

fn print_digest(draw: Draw, seeds: &Seeds, each: bool) {
    let mut all = blake3::Hasher::new();
    for (seed, digest) in digests(draw, seeds.range(), seeds.threads()) {
        all.update(digest.as_bytes());
        if each {
            print(format_args!("seed {seed}: {:.16}", digest.to_hex()));
        }
    }
    print(format_args!("{} seeds: {:.16}", seeds.count, all.finalize().to_hex()));
}

fn run_soak(scenario: Scenario) -> Result<(), Violation> {
    let began = Instant::now();
    let result = soak(scenario).and_then(|(tally, sizes)| {
        println!("{sizes}{tally:?}");
        sizes.check()
    });
    match &result {
        Ok(()) => println!("Nothing grew, in {:.0?}", began.elapsed()),
        Err(violation) => println!("{violation}"),
    }
    result
}

fn replay(scenario: Scenario, traffic: bool) -> Result<(), Violation> {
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
    result.map(drop)
}

/// Prints a line, and leaves quietly if the reader has gone, as `head` does.
fn print(line: std::fmt::Arguments) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(0);
    }
}
