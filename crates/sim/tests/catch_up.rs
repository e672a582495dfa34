//! A catch-up must not cost the run its last whole model.

use std::cell::Cell;
use std::rc::Rc;

use relaywood_proto::{MS, Micros, SECOND, StationId};
use relaywood_sim::{Fault, Happening, Harm, Loss, Operator, Scenario, Target, World};

const COUNCIL: std::ops::Range<u32> = 0..3;
const OUTSIDE: std::ops::Range<u32> = 3..5;

fn strike(world: &mut World, ids: std::ops::Range<u32>, span: Micros, harm: Harm) {
    let target = Target::Stations(ids.map(StationId).collect());
    world.inject(Fault { at: world.now(), span, target, harm }).unwrap();
}

fn run_until(world: &mut World, holds: impl Fn(&World) -> bool) {
    while !holds(world) {
        assert!(world.now() < 60 * SECOND, "it never came to pass");
        world.run_until(world.now() + MS).unwrap();
    }
}

fn count_whole(world: &World) -> usize {
    OUTSIDE.filter(|id| world.node(StationId(*id)).unwrap().status().whole).count()
}

fn cluster() -> Scenario {
    let mut scenario = Scenario { calm_at: 70 * SECOND, reckless: true, ..Scenario::quiet(5, 1) };
    scenario.set_model(3000, 3);
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(3), Some(60));
    scenario.as_bytes = false;
    scenario
}

/// Both stations outside the council have been away, so nothing is stable beyond what they hold. They have
/// just taken the council's metadata, and not its model.
fn catching_up() -> World {
    let mut world = World::new(cluster());
    world.run_until(8 * SECOND).unwrap();
    strike(&mut world, OUTSIDE, 15 * SECOND, Harm::Partition { inward: true, outward: true });
    world.run_until(23 * SECOND - MS).unwrap();
    strike(&mut world, OUTSIDE, 8 * SECOND, Harm::SlowLink(0.1));
    run_until(&mut world, |world| count_whole(world) == 0);
    world
}

#[test]
fn stations_go_back_to_their_whole_model_if_the_councils_disks_are_lost_while_they_catch_up() {
    for crash_too in [false, true] {
        let mut world = catching_up();
        let last = world.record().seals.last().unwrap().seal.stable;
        strike(&mut world, COUNCIL, SECOND, Harm::Crash { loss: Loss::Everything, silent: false });
        if crash_too {
            world.run_until(world.now() + 9 * SECOND).unwrap();
            strike(
                &mut world,
                OUTSIDE,
                SECOND,
                Harm::Crash { loss: Loss::Unsynced, silent: false },
            );
        }
        world.run_until(world.now() + 40 * SECOND).unwrap();
        let stable = world.record().seals.last().unwrap().seal.stable;
        assert!(stable > last + 50, "{crash_too}: {stable} after {last}");
    }
}

/// A leaf logs no seals. This station is one for far less than the time between two routine checkpoints.
#[test]
fn a_gap_in_the_log_of_seals_is_closed_at_once() {
    for at_s in [8, 12, 15] {
        let changes_of_trust = [at_s, at_s + 2].map(|at_s| (at_s * SECOND, StationId(3))).into();
        let operator = Some(Operator { changes_of_trust, ..Operator::default() });
        let (mut world, saved) =
            (World::new(Scenario { operator, ..cluster() }), Rc::new(Cell::new(None)));
        let sink = saved.clone();
        world.watch(move |_, station, what| {
            if let (StationId(3), Happening::Stored(seal)) = (station, what) {
                sink.set(seal.map(|seal| seal.round));
            }
        });
        let is_trusted = |world: &World| {
            world
                .node(StationId(3))
                .is_none_or(|node| node.chain().roster().is_trusted(StationId(3)))
        };
        run_until(&mut world, |world| !is_trusted(world));
        run_until(&mut world, is_trusted);
        let relays_from = world.node(StationId(3)).unwrap().status().round;
        world.run_until(world.now() + 200 * MS).unwrap();
        assert!(saved.get() >= Some(relays_from), "{at_s}: {:?} for {relays_from}", saved.get());
    }
}

/// A seal can overtake the very sum with which the station would have caught up.
#[test]
fn a_station_catches_up_whenever_its_slow_link_recovers() {
    for seed in 0..24 {
        let mut scenario = Scenario { seed, calm_at: 20 * SECOND, ..Scenario::quiet(5, 1) };
        scenario.settings.council_size = Some(3);
        let mut world = World::new(scenario);
        world.run_until(3 * SECOND).unwrap();
        strike(&mut world, OUTSIDE, 2 * SECOND, Harm::SlowLink(0.015 + 0.001 * seed as f32));
        world.run_until(12 * SECOND).unwrap();
        assert_eq!(count_whole(&world), 2, "seed {seed}");
    }
}
