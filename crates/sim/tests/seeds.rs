//! A share of the seeds, and the simulator's own promise that a seed replays a run.

use std::cell::RefCell;
use std::rc::Rc;

use relaywood_sim::{Scenario, World, sweep};

#[test]
fn the_first_seeds_keep_every_promise() {
    let tally =
        sweep(Scenario::draw, 0..900, 2, |seed, violation| panic!("seed {seed}: {violation}"));
    let reached = [
        tally.down_weighted,
        tally.refused,
        tally.lost_with_disk,
        tally.council_changes,
        tally.demotions,
        tally.catch_ups,
        tally.commands,
        tally.flips_reported,
        tally.refoundings,
        tally.rollbacks,
        tally.abandoned,
    ];
    assert!(reached.iter().all(|count| *count > 0), "the seeds have gone soft: {tally:?}");
}

#[test]
fn the_first_upheavals_keep_every_promise() {
    let failed = |seed, violation| panic!("upheaval {seed}: {violation}");
    let tally = sweep(Scenario::draw_upheaval, 0..200, 2, failed);
    assert!(tally.council_changes > 200 && tally.disks_lost > 200, "gone soft: {tally:?}");
}

#[test]
fn the_first_endings_keep_every_promise() {
    let failed = |seed, violation| panic!("ending {seed}: {violation}");
    let tally = sweep(Scenario::draw_ending, 0..200, 2, failed);
    assert!(tally.commands > 50 && tally.given_up > 20, "gone soft: {tally:?}");
}

#[test]
fn the_first_models_of_many_fragments_keep_every_promise() {
    let failed = |seed, violation| panic!("many fragments {seed}: {violation}");
    let tally = sweep(Scenario::draw_many_fragments, 0..12, 2, failed);
    assert!(tally.rounds > 12 * 500, "gone soft: {tally:?}");
}

fn trace(seed: u64) -> Vec<String> {
    let lines = Rc::new(RefCell::new(Vec::new()));
    let (mut world, sink) = (World::new(Scenario::draw(seed)), lines.clone());
    world.watch(move |now, station, what| {
        sink.borrow_mut().push(format!("{now} {station} {what:?}"))
    });
    world.run().unwrap();
    lines.take()
}

#[test]
fn a_seed_replays_its_run() {
    for seed in 0..8 {
        assert!(trace(seed) == trace(seed), "seed {seed} ran in two ways");
    }
    assert!(trace(0) != trace(1));
}
