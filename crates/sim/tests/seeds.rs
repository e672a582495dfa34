//! A share of the seeds, and the simulator's own promise that a seed replays a run.

use std::cell::RefCell;
use std::rc::Rc;

use relaywood_sim::{Scenario, World, run_seed, sweep};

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

/// Seeds that once failed. `journal/what-the-simulator-found.md` says why.
#[test]
fn the_seeds_that_found_bugs_still_pass() {
    let seeds = [
        122, 224, 373, 1065, 1129, 1350, 1360, 1557, 1930, 2113, 2390, 2493, 2582, 3047, 3933,
        4150, 4293, 4407, 4520, 5120, 7347, 11742, 12688, 14194, 16776, 21279, 21441, 30760, 5347,
        186, 14026, 12070, 25971, 29165, 40627, 46984, 54710, 43711, 64859, 32244, 33009, 38821,
        55220, 71080, 626, 48079, 3214, 6370, 32419, 41216, 42907, 70462, 14581, 115831, 144591,
        153853, 166442, 182504, 197340, 197701, 311395, 90287, 97662, 168681, 186917, 106939,
        199614, 333040, 336390, 470406, 499534, 548989, 50710915, 71001541,
    ];
    for seed in seeds {
        run_seed(Scenario::draw, seed)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    for seed in [576, 13554, 5209, 35849, 43480, 89420, 103099, 133759, 155107] {
        run_seed(Scenario::draw_upheaval, seed)
            .unwrap_or_else(|violation| panic!("upheaval {seed}: {violation}"));
    }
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
