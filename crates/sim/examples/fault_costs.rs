//! What a fault costs everyone, in virtual time.
//!
//! `cargo run --release -p relaywood-sim --example fault_costs [WORDS]` prints one row for each fault
//! whose name holds one of the words. Each cell has the median and the worst of the seeds. Times are in
//! milliseconds.

use std::process::ExitCode;

use clap::Parser;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use relaywood_proto::{MS, Micros, SECOND};
use relaywood_sim::{Cost, Fault, Harm, Loss, Scenario, Target};

const FAULT_AT: Micros = 15 * SECOND;
const SPAN: Micros = 15 * SECOND;

#[derive(Parser)]
struct Arguments {
    /// Only the faults whose names hold one of these.
    #[arg(default_value = "")]
    words: Vec<String>,
    /// How many seeds for each fault.
    #[arg(long, default_value_t = 7)]
    seeds: u64,
    /// Plan a tree of at least this diameter.
    #[arg(long, default_value_t = 0)]
    min_diameter: u32,
    /// The model's size. At the default, sums are about as long as the built-in model's.
    #[arg(long, default_value_t = 4000)]
    parameters: usize,
    /// The fragments that it is cut into.
    #[arg(long, default_value_t = 1)]
    fragments: u32,
}

fn faults() -> Vec<(&'static str, Target, Harm)> {
    let crash = |silent| Harm::Crash { loss: Loss::Unsynced, silent };
    let cut = |inward, outward| Harm::Partition { inward, outward };
    vec![
        ("none", Target::Leader, Harm::SlowSync(0)),
        ("leader killed", Target::Leader, crash(false)),
        ("leader loses power", Target::Leader, crash(true)),
        ("leader paused", Target::Leader, Harm::Pause),
        ("leader hears nothing", Target::Leader, cut(true, false)),
        ("leader's disk syncs in 0.5 s", Target::Leader, Harm::SlowSync(500 * MS)),
        ("leader's disk syncs in 1.5 s", Target::Leader, Harm::SlowSync(1500 * MS)),
        ("leader's disk stalls", Target::Leader, Harm::SlowDisk),
        ("member's disk syncs in 1.5 s", Target::Follower, Harm::SlowSync(1500 * MS)),
        ("member's disk stalls", Target::Follower, Harm::SlowDisk),
        ("leader's link at 2 Mbit/s", Target::Leader, Harm::SlowLink(2.0)),
        ("leader's link at 1 Mbit/s", Target::Leader, Harm::SlowLink(1.0)),
        ("leader's link at 0.5 Mbit/s", Target::Leader, Harm::SlowLink(0.5)),
        ("leader's link at 0.25 Mbit/s", Target::Leader, Harm::SlowLink(0.25)),
        ("member's link at 0.25 Mbit/s", Target::Follower, Harm::SlowLink(0.25)),
        ("leader swallows sums", Target::Leader, Harm::Swallow),
        ("relay swallows sums", Target::Relay, Harm::Swallow),
        ("relay killed", Target::Relay, crash(false)),
        ("relay hears nothing", Target::Relay, cut(true, false)),
        ("relay comes and goes", Target::Relay, Harm::Flap(SECOND)),
        ("relay paused", Target::Relay, Harm::Pause),
        ("relay's link at 0.5 Mbit/s", Target::Relay, Harm::SlowLink(0.5)),
        ("relay's link at 0.1 Mbit/s", Target::Relay, Harm::SlowLink(0.1)),
        ("any link at 0.25 Mbit/s", Target::Random(1), Harm::SlowLink(0.25)),
        ("a region's links at 0.25 Mbit/s", Target::Region, Harm::SlowLink(0.25)),
        ("all links at 1 Mbit/s", Target::All, Harm::SlowLink(1.0)),
        ("a branch cut off", Target::Branch, cut(true, true)),
        ("a region cut off", Target::Region, cut(true, true)),
    ]
}

/// The consortium's links and speeds.
fn cluster(seed: u64, arguments: &Arguments) -> Scenario {
    let mut scenario = Scenario { seed, as_bytes: false, ..Scenario::quiet(48, 4) };
    scenario.set_model(arguments.parameters, arguments.fragments);
    scenario.settings.min_diameter = arguments.min_diameter;
    let mut dice = SmallRng::seed_from_u64(seed);
    for machine in &mut scenario.machines {
        machine.link_mbit = 20.0 * 25f32.powf(dice.random());
        machine.step = (0.25e6 * 4f32.powf(dice.random())) as Micros;
    }
    scenario
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    println!(
        "| fault | new leader | silence | delivery p99 | longest | with the victim | longest round | moves |"
    );
    let mut status = ExitCode::SUCCESS;
    let is_wanted = |name: &str| arguments.words.iter().any(|word| name.contains(word));
    for (name, target, harm) in faults().into_iter().filter(|fault| is_wanted(fault.0)) {
        let cost = |seed: u64| {
            // Each seed strikes at another point between two heartbeats.
            let at = FAULT_AT + seed as Micros * 37 * MS;
            let fault = Fault { at, span: SPAN, target: target.clone(), harm };
            Cost::of(cluster(seed, &arguments), fault).map_err(|why| format!("seed {seed}: {why}"))
        };
        let costs: Result<Vec<_>, _> = (1..=arguments.seeds).into_par_iter().map(cost).collect();
        status = if costs.is_ok() { status } else { ExitCode::FAILURE };
        println!("| {name} | {} |", costs.map_or_else(|failure| failure, |costs| row(&costs)));
    }
    status
}

fn row(costs: &[Cost]) -> String {
    let columns: [fn(&Cost) -> Option<i64>; 7] = [
        |cost| Some(cost.new_leader? / MS),
        |cost| Some(cost.silence / MS),
        |cost| Some(cost.delivery_p99 / MS),
        |cost| Some(cost.longest_delivery / MS),
        |cost| Some(cost.longest_to_victim / MS),
        |cost| Some(cost.longest_round / MS),
        |cost| Some(cost.moves.into()),
    ];
    columns.map(|column| summary(costs.iter().filter_map(column).collect())).join(" | ")
}

fn summary(mut values: Vec<i64>) -> String {
    values.sort_unstable();
    let median = values.get(values.len() / 2).zip(values.last());
    median.map_or("none".into(), |(median, worst)| format!("{median}, {worst}"))
}
