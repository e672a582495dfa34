//! A large cluster with no faults: how deep is its tree, how long its manifests, how busy its leader?
//!
//! `cargo run --release -p relaywood-sim --example scale -- 10000`. Every station keeps metadata on every
//! other, so one process that holds them all needs memory and time in the square of their number.

use std::cell::RefCell;
use std::rc::Rc;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use relaywood_proto::{Micros, SECOND, StationId};
use relaywood_sim::{Happening, Scenario, Target, World};

const WARM_UP: Micros = 5 * SECOND;
const MEASURED: Micros = 2 * SECOND;

/// One station's traffic.
#[derive(Clone, Copy, Default)]
struct Load {
    bytes_in: usize,
    bytes_out: usize,
    messages: usize,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let stations: u32 = std::env::args().nth(1).map_or(Ok(1000), |text| text.parse())?;
    let mut scenario = Scenario::quiet(stations, 8);
    scenario.set_model(1024, 1);
    scenario.as_bytes = false;
    // The consortium's links and speeds.
    let mut dice = SmallRng::seed_from_u64(1);
    for machine in &mut scenario.machines {
        machine.link_mbit = 20.0 * 25f32.powf(dice.random());
        machine.step = (0.25e6 * 13.3f32.powf(dice.random())) as Micros;
    }
    let mut world = World::new(scenario);
    world.run_until(WARM_UP)?;

    let loads = Rc::new(RefCell::new(vec![Load::default(); stations as usize]));
    let (sink, first_round) = (loads.clone(), world.record().seals.len());
    world.watch(move |_, station, what| {
        if let Happening::Sent { link, bytes, .. } = what {
            let (mut loads, from, to) = (sink.borrow_mut(), station.index(), link.peer().index());
            loads[from].bytes_out += bytes;
            loads[to].bytes_in += bytes;
            [from, to].into_iter().for_each(|end| loads[end].messages += 1);
        }
    });
    world.run_until(WARM_UP + MEASURED)?;

    let leader = *world.resolve(&Target::Leader).first().ok_or("there is no leader")?;
    report_tree(&world, leader);
    report_seals(&world, first_round);
    let mut loads = loads.take();
    report_load("leader", loads[leader.index()]);
    loads.sort_by_key(|load| load.bytes_in + load.bytes_out);
    report_load("busiest station", loads[loads.len() - 1]);
    report_load("median station", loads[loads.len() / 2]);
    Ok(())
}

fn report_tree(world: &World, leader: StationId) {
    let statuses: Vec<_> = world.nodes().map(|(_, node)| node.status()).collect();
    let mut depths: Vec<_> = statuses.iter().map(|status| status.depth).collect();
    depths.sort_unstable();
    let rooted = statuses.iter().filter(|status| status.rooted).count();
    let most = statuses.iter().map(|status| status.children).max().unwrap_or(0);
    println!("stations: {}, of which {rooted} hang from the leader", statuses.len());
    println!("depth: median {}, greatest {}", depths[depths.len() / 2], depths[depths.len() - 1]);
    println!("children: {} at the leader, {most} at most", statuses[leader.index()].children);
}

fn report_seals(world: &World, first_round: usize) {
    let seals = &world.record().seals[first_round..];
    let updates: usize = seals.iter().map(|sealed| sealed.manifest.len()).sum();
    let bytes: usize = seals.iter().map(|sealed| sealed.seal.manifest.0.len()).sum();
    let rounds = seals.len().max(1);
    let (updates, bytes) = (updates / rounds, bytes / rounds);
    println!("{rounds} rounds, each with {updates} updates in a manifest of {bytes} bytes");
}

fn report_load(who: &str, load: Load) {
    let seconds = (MEASURED / SECOND) as usize;
    let [down, up] =
        [load.bytes_in, load.bytes_out].map(|bytes| (8 * bytes / seconds) as f64 / 1e6);
    println!("{who}: {down:.2} Mbit/s in, {up:.2} out, {} messages/s", load.messages / seconds);
}
