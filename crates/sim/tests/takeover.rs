//! A council that is lost or cut off, and the stations that found another.

use std::ops::Range;

use relaywood_proto::{MS, Micros, SECOND, Start, StationId, Trust, generation};
use relaywood_sim::{Fault, Harm, Loss, Moment, Operator, Scenario, Tally, Target, World};

const KILL: Harm = Harm::Crash { loss: Loss::Unsynced, silent: true };
const CUT_OFF: Harm = Harm::Partition { inward: true, outward: true };

fn fault(from_s: Micros, until_s: Micros, ids: impl IntoIterator<Item = u32>, harm: Harm) -> Fault {
    let target = Target::Stations(ids.into_iter().map(StationId).collect());
    Fault { at: from_s * SECOND, span: (until_s - from_s) * SECOND, target, harm }
}

fn lose(loss: Loss) -> Harm {
    Harm::Crash { loss, silent: false }
}

/// The first stations have the seats.
fn scenario(stations: u32, seats: u32, faults: Vec<Fault>) -> Scenario {
    let calm_at = faults.iter().map(|fault| fault.at + fault.span).max().unwrap();
    let mut scenario = Scenario { faults, calm_at, reckless: true, ..Scenario::quiet(stations, 1) };
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(seats), Some(250));
    scenario
}

/// The newest round that all these stations know to be stable, at some time.
fn stable_at(world: &mut World, at_s: Micros, ids: Range<u32>) -> u64 {
    world.run_until(at_s * SECOND).unwrap();
    ids.map(|id| world.node(StationId(id)).unwrap().status().stable.0).min().unwrap()
}

fn round_at(world: &mut World, at_s: Micros, id: u32) -> u64 {
    world.run_until(at_s * SECOND).unwrap();
    world.node(StationId(id)).unwrap().status().round.0
}

/// Runs to the end, where nothing may be lost or doubled, with no operator and no excuse.
fn finish(mut world: World) -> Tally {
    let tally = world.run().unwrap();
    assert_eq!((tally.waited, tally.beyond_promises, tally.refoundings), (0, 0, 0));
    tally
}

#[test]
fn a_majority_gives_receipts_within_15_s_of_losing_the_council() {
    let wipe = lose(Loss::Everything);
    for (stations, seats, lost, harm) in
        [(5, 3, 2, KILL), (7, 3, 3, Harm::Pause), (16, 7, 4, KILL), (16, 7, 7, wipe)]
    {
        for is_coarse in [false, true] {
            let mut scenario = scenario(stations, seats, vec![fault(10, 26, 0..lost, harm)]);
            is_coarse.then(|| scenario.use_coarse_stream());
            let mut world = World::new(scenario);
            let last = round_at(&mut world, 11, lost);
            assert!(stable_at(&mut world, 25, lost..stations) > last, "{lost} of {stations}");
            assert_eq!(finish(world).takeovers, 1);
        }
    }
}

/// Some of them knew of nobody but the dead, and their neighbours on the roster take no children.
#[test]
fn partly_trusted_stations_find_the_new_council() {
    let mut scenario = scenario(48, 3, vec![fault(10, 60, 0..3, KILL)]);
    scenario.machines[12..].iter_mut().for_each(|machine| machine.trust = Trust::Partial);
    let mut world = World::new(scenario);
    let last = round_at(&mut world, 11, 3);
    assert!(stable_at(&mut world, 30, 3..48) > last);
}

#[test]
fn a_council_that_is_away_for_a_few_seconds_is_not_replaced() {
    for harm in [KILL, Harm::Pause, CUT_OFF] {
        let tally = finish(World::new(scenario(9, 3, vec![fault(10, 16, 0..3, harm)])));
        assert_eq!((tally.takeovers, tally.abandoned), (0, 0), "{harm:?}");
    }
}

/// Its side has over a third of the roster. A council of one has no member to tell it what has happened.
#[test]
fn a_council_on_the_smaller_side_stops_and_rejoins() {
    for (seats, side) in [(5, 7), (1, 7), (1, 1)] {
        let mut world = World::new(scenario(16, seats, vec![fault(10, 40, 0..side, CUT_OFF)]));
        let stopped_at = round_at(&mut world, 15, 0);
        assert!(stable_at(&mut world, 25, side..16) > 40);
        assert_eq!(round_at(&mut world, 40, 0), stopped_at);
        assert!(stable_at(&mut world, 60, 0..16) > 140, "{seats} seats");
        assert!(finish(world).abandoned > 0);
    }
}

#[test]
fn in_an_even_split_the_councils_side_goes_on_and_nothing_is_undone() {
    let mut world = World::new(scenario(12, 3, vec![fault(10, 40, 0..6, CUT_OFF)]));
    assert!(round_at(&mut world, 39, 0) > 140);
    let tally = finish(world);
    assert_eq!((tally.takeovers, tally.abandoned), (0, 0));
}

/// 0, 1 and 2 make seals stable. 2 forgets them, and then makes up a majority with 3 and 4.
#[test]
fn a_bare_majority_with_a_disk_that_may_be_old_waits() {
    let old_disk = lose(Loss::Recent(12 * SECOND));
    let faults = vec![
        fault(10, 20, 3..5, CUT_OFF),
        fault(20, 21, [2], old_disk),
        fault(20, 45, 0..2, Harm::Pause),
    ];
    let tally = finish(World::new(scenario(5, 1, faults)));
    assert_eq!((tally.takeovers, tally.abandoned), (0, 0));
}

#[test]
fn empty_disks_do_not_start_the_run_again_while_a_station_is_away() {
    let faults = vec![fault(10, 11, 0..8, lose(Loss::Everything)), fault(10, 30, [8], Harm::Pause)];
    assert_eq!(finish(World::new(scenario(9, 3, faults))).abandoned, 0);
}

/// Each founder is struck down as it promises or is elected, and comes back after the next has begun.
#[test]
fn of_several_founders_one_prevails() {
    for (moment, harm) in [(Moment::Promising, Harm::Pause), (Moment::Elected, CUT_OFF)] {
        let ambush =
            Fault { at: 11 * SECOND, span: 12 * SECOND, target: Target::Next(moment), harm };
        let faults = vec![fault(10, 50, 0..3, CUT_OFF), ambush.clone(), ambush];
        let mut world = World::new(scenario(12, 3, faults));
        assert!(stable_at(&mut world, 50, 6..12) > 60, "{moment:?}");
        finish(world);
    }
}

/// The old council restarts again and again while it is cut off, and must not come to outrank the new one.
#[test]
fn an_old_council_cannot_raise_its_term_past_its_successors() {
    let mut faults = vec![fault(10, 50, 0..4, CUT_OFF)];
    faults.extend([22, 30, 38].map(|at_s| fault(at_s, at_s + 1, 0..3, lose(Loss::Unsynced))));
    assert_eq!(finish(World::new(scenario(10, 3, faults))).takeovers, 1);
}

/// The operator can reach only the old council, and trusts enough stations there to make it a majority.
#[test]
fn a_change_of_trust_does_not_make_the_smaller_side_a_majority() {
    let promotions = (9..13).map(|id| (id, Trust::Partial));
    let demotions = (5..9).map(|id| (id, Trust::Full));
    for changes in [Vec::from_iter(promotions), Vec::from_iter(demotions)] {
        let side = (0..4).chain(9..13);
        let mut scenario = scenario(13, 3, vec![fault(10, 40, side, CUT_OFF)]);
        scenario.machines[9..].iter_mut().for_each(|machine| machine.trust = Trust::Partial);
        let times = (0..).map(|turn| 10 * SECOND + turn * 700 * MS);
        let changes_of_trust =
            times.zip(changes).map(|(at, (id, _))| (at, StationId(id))).collect();
        scenario.operator = Some(Operator { changes_of_trust, ..Operator::default() });
        let mut world = World::new(scenario);
        assert!(stable_at(&mut world, 39, 0..1) <= 40);
        assert!(stable_at(&mut world, 39, 4..9) > 60);
    }
}

#[test]
fn a_member_that_survives_founds_the_council_and_keeps_the_optimisers_state() {
    let mut scenario = scenario(16, 7, vec![fault(10, 30, 0..4, KILL)]);
    scenario.use_coarse_stream();
    let mut world = World::new(scenario);
    world.run_until(29 * SECOND).unwrap();
    let seals = || world.record().seals.iter().map(|sealed| &sealed.seal);
    assert!(seals().any(|seal| generation(seal.term) > 0));
    assert!(seals().all(|seal| seal.coarse.is_some_and(|one| one.start != Start::Restarted)));
}

/// The old council alone has taken a station's trust away.
#[test]
fn an_old_council_gives_up_a_change_of_trust_that_never_became_stable() {
    let mut scenario = scenario(7, 3, vec![fault(10, 30, 0..3, CUT_OFF)]);
    let changes_of_trust = vec![(10_500 * MS, StationId(6))];
    scenario.operator = Some(Operator { changes_of_trust, ..Operator::default() });
    let mut world = World::new(scenario);
    let trusts =
        |world: &World| world.node(StationId(0)).unwrap().chain().roster().is_trusted(StationId(6));
    world.run_until(29 * SECOND).unwrap();
    assert!(!trusts(&world));
    assert!(stable_at(&mut world, 45, 0..3) > 100 && trusts(&world));
    finish(world);
}

/// The station whose trust is to go founds the new council.
#[test]
fn a_council_that_may_have_been_replaced_takes_no_stations_trust_away() {
    let mut scenario = scenario(7, 3, vec![fault(10, 30, 0..3, CUT_OFF)]);
    scenario.machines[3].link_mbit = 99.0;
    scenario.machines[4..].iter_mut().for_each(|machine| machine.link_mbit = 50.0);
    let changes_of_trust = vec![(20 * SECOND, StationId(3))];
    scenario.operator = Some(Operator { changes_of_trust, ..Operator::default() });
    let mut world = World::new(scenario);
    world.run_until(29 * SECOND).unwrap();
    assert!(world.node(StationId(0)).unwrap().chain().roster().is_trusted(StationId(3)));
    finish(world);
}
