//! Stations that die for good, and the ordinary faults that follow.

use relaywood_proto::{MS, Micros, SECOND, StationId};
use relaywood_sim::{Fault, Harm, Loss, Scenario, Target, World};

const RESTART: Harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
/// No test runs for this long.
const FOR_GOOD: Micros = 3600 * SECOND;

/// The first stations have the seats, and station 0 leads.
fn cluster(stations: u32, seats: u32) -> World {
    let mut scenario = Scenario { calm_at: FOR_GOOD, ..Scenario::quiet(stations, 1) };
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(seats), Some(250));
    let mut world = World::new(scenario);
    world.run_until(5 * SECOND).unwrap();
    assert_eq!(world.resolve(&Target::Leader), [StationId(0)]);
    world
}

fn strike(world: &mut World, stations: &[u32], span: Micros, harm: Harm) {
    let target = Target::Stations(stations.iter().copied().map(StationId).collect());
    world.inject(Fault { at: world.now(), span, target, harm }).unwrap();
}

fn wait(world: &mut World, span: Micros) {
    world.run_until(world.now() + span).unwrap();
}

/// Whether a round that is yet to be sealed is stable at every living station, this much later.
fn gives_receipts_within(world: &mut World, span: Micros) -> bool {
    let last = world.record().round();
    wait(world, span);
    world.nodes().all(|(_, node)| node.status().stable > last + 1)
}

#[test]
fn one_death_and_one_restart_do_not_stop_a_council_that_has_stations_outside_it() {
    for (stations, restarted) in [(4, &[2][..]), (7, &[2]), (7, &[0]), (7, &[0, 2, 3, 4, 5, 6])] {
        let mut world = cluster(stations, 3);
        strike(&mut world, &[1], FOR_GOOD, RESTART);
        wait(&mut world, 2 * SECOND);
        strike(&mut world, restarted, 500 * MS, RESTART);
        assert!(gives_receipts_within(&mut world, 15 * SECOND), "{restarted:?} of {stations}");
    }
}

#[test]
fn nor_one_on_which_every_trusted_station_sits() {
    for restarted in [&[2][..], &[0], &[0, 2]] {
        let mut world = cluster(3, 3);
        strike(&mut world, &[1], FOR_GOOD, RESTART);
        wait(&mut world, 7 * SECOND);
        strike(&mut world, restarted, 500 * MS, RESTART);
        assert!(gives_receipts_within(&mut world, 10 * SECOND), "{restarted:?}");
    }
}

#[test]
fn a_member_that_lost_its_vote_while_it_was_away_gets_it_back() {
    let mut world = cluster(3, 3);
    strike(&mut world, &[1], 40 * SECOND, RESTART);
    wait(&mut world, 45 * SECOND);
    assert!(world.nodes().all(|(_, node)| node.status().voting));
    assert_eq!(world.record().tally().council_changes, 0);
}

/// The two voters lose a disk. One log of two is not enough, but the third seat's makes it so.
#[test]
fn a_member_that_lost_its_vote_makes_up_for_an_empty_disk() {
    let mut world = cluster(3, 3);
    strike(&mut world, &[1], 20 * SECOND, RESTART);
    wait(&mut world, 10 * SECOND);
    strike(&mut world, &[2], 500 * MS, Harm::Crash { loss: Loss::Everything, silent: false });
    assert!(!gives_receipts_within(&mut world, 9 * SECOND));
    assert!(gives_receipts_within(&mut world, 15 * SECOND));
}

/// The same, with the third seat in reach. The seals that only the other voter's log has must be kept.
#[test]
fn an_empty_disk_among_two_voters_takes_no_new_council_if_the_third_seat_answers() {
    let mut world = cluster(3, 3);
    strike(&mut world, &[1], 10 * SECOND, RESTART);
    wait(&mut world, 9 * SECOND);
    strike(&mut world, &[2], 500 * MS, Harm::Crash { loss: Loss::Everything, silent: false });
    assert!(gives_receipts_within(&mut world, 15 * SECOND));
    assert_eq!(world.record().tally().takeovers, 0);
}

/// 0 and 1 alone have the last seals. 1 forgets them, and 0 is away for less than the council's patience.
#[test]
fn a_bare_majority_first_waits_for_the_member_that_may_have_more() {
    let fault = |at_ms: Micros, span_ms: Micros, stations: &[u32], harm| {
        let target = Target::Stations(stations.iter().copied().map(StationId).collect());
        Fault { at: at_ms * MS, span: span_ms * MS, target, harm }
    };
    let faults = vec![
        fault(5_000, 2_000, &[0, 1], Harm::Partition { inward: true, outward: true }),
        fault(6_999, 4_500, &[0], RESTART),
        fault(6_999, 1, &[1], Harm::Crash { loss: Loss::Recent(2 * SECOND), silent: false }),
    ];
    let mut scenario = Scenario { faults, calm_at: 20 * SECOND, ..Scenario::quiet(7, 1) };
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(3), Some(250));
    let tally = World::new(scenario).run().unwrap();
    assert_eq!((tally.disks_lost, tally.abandoned), (1, 0));
}

/// Each of these councils needs the word of every station outside it.
#[test]
fn a_blackout_long_after_a_death_does_not_wait_for_the_dead() {
    for (stations, seats, dead) in [(4, 3, 1), (4, 3, 3), (5, 3, 4), (6, 3, 1), (8, 5, 7)] {
        let mut world = cluster(stations, seats);
        strike(&mut world, &[dead], FOR_GOOD, RESTART);
        wait(&mut world, 32 * SECOND);
        strike(&mut world, &Vec::from_iter(0..stations), 500 * MS, RESTART);
        assert!(gives_receipts_within(&mut world, 10 * SECOND), "{dead} of {stations}");
    }
}

#[test]
fn two_thirds_of_the_stations_may_die_one_at_a_time() {
    let mut world = cluster(15, 3);
    for dead in [14, 0, 13, 3, 12, 1, 11, 10, 4, 9] {
        strike(&mut world, &[dead], FOR_GOOD, RESTART);
        assert!(gives_receipts_within(&mut world, 32 * SECOND), "after {dead}");
    }
}

#[test]
fn a_station_that_ceased_to_count_does_so_again_once_it_is_back() {
    let mut world = cluster(5, 3);
    strike(&mut world, &[4], 32 * SECOND, RESTART);
    wait(&mut world, 40 * SECOND);
    assert_eq!(world.record().tally().recounts, 2);
    strike(&mut world, &[3], FOR_GOOD, RESTART);
    assert!(gives_receipts_within(&mut world, 10 * SECOND));
}

/// Receipts would otherwise rest on the council's disks alone.
#[test]
fn the_last_station_outside_the_council_is_always_waited_for() {
    let mut world = cluster(5, 3);
    for dead in [4, 3] {
        strike(&mut world, &[dead], FOR_GOOD, RESTART);
        wait(&mut world, 32 * SECOND);
    }
    assert!(!gives_receipts_within(&mut world, 10 * SECOND));
}
