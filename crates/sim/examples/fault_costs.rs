//! What a fault costs everyone, in virtual time.
//!
//! `cargo run --release -p relaywood-sim --example fault_costs [WORD]` prints one row for each fault
//! whose name holds the word. Each figure is the median and the worst of the seeds, in milliseconds.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use relaywood_proto::{MS, Micros, SECOND};
use relaywood_sim::{Cost, Fault, Harm, Loss, Scenario, Target};

const SEEDS: u64 = 7;
const FAULT_AT: Micros = 15 * SECOND;
const SPAN: Micros = 15 * SECOND;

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
        ("relay paused", Target::Relay, Harm::Pause),
        ("relay's link at 0.5 Mbit/s", Target::Relay, Harm::SlowLink(0.5)),
        ("relay's link at 0.1 Mbit/s", Target::Relay, Harm::SlowLink(0.1)),
        ("any link at 0.25 Mbit/s", Target::Random(1), Harm::SlowLink(0.25)),
        ("a region's links at 0.25 Mbit/s", Target::Region, Harm::SlowLink(0.25)),
        ("all links at 1 Mbit/s", Target::All, Harm::SlowLink(1.0)),
        ("a region cut off", Target::Region, cut(true, true)),
    ]
}

/// The consortium's links and speeds, and a model whose sums are about as long as the built-in one's.
fn cluster(seed: u64) -> Scenario {
    let mut scenario = Scenario { seed, as_bytes: false, ..Scenario::quiet(48, 4) };
    scenario.set_model(4000, 1);
    let mut dice = SmallRng::seed_from_u64(seed);
    for machine in &mut scenario.machines {
        machine.link_mbit = 20.0 * 25f32.powf(dice.random());
        machine.step = (0.25e6 * 4f32.powf(dice.random())) as Micros;
    }
    scenario
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let word = std::env::args().nth(1).unwrap_or_default();
    println!(
        "| fault | new leader | silence | delivery p99 | longest | with the victim | longest round |"
    );
    for (name, target, harm) in faults().into_iter().filter(|fault| fault.0.contains(&word)) {
        let cost = |seed: u64| {
            // Each seed strikes at another point between two heartbeats.
            let at = FAULT_AT + seed as Micros * 37 * MS;
            Cost::of(cluster(seed), Fault { at, span: SPAN, target: target.clone(), harm })
        };
        let costs = (1..=SEEDS).map(cost).collect::<Result<Vec<_>, _>>()?;
        let columns: [fn(&Cost) -> Option<Micros>; 6] = [
            |cost| cost.new_leader,
            |cost| Some(cost.silence),
            |cost| Some(cost.delivery_p99),
            |cost| Some(cost.longest_delivery),
            |cost| Some(cost.longest_to_victim),
            |cost| Some(cost.longest_round),
        ];
        let cells = columns.map(|column| summary(costs.iter().filter_map(column).collect()));
        println!("| {name} | {} |", cells.join(" | "));
    }
    Ok(())
}

fn summary(mut times: Vec<Micros>) -> String {
    times.sort_unstable();
    let median = times.get(times.len() / 2).zip(times.last());
    median.map_or("none".into(), |(median, worst)| format!("{}, {}", median / MS, worst / MS))
}
