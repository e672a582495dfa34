//! A council whose disks are all old or empty, and the stations that know better.

use std::cell::Cell;
use std::rc::Rc;

use relaywood_proto::{File, Halt, MS, Micros, SECOND, StationId, Trust};
use relaywood_sim::{Fault, Happening, Harm, Loss, Operator, Scenario, Tally, Target, World};

const STATIONS: u32 = 24;
const COUNCIL: std::ops::Range<u32> = 0..3;
const OTHERS: std::ops::Range<u32> = 3..STATIONS;
const OLD: Loss = Loss::Recent(8 * SECOND);
const CUT_OFF: Harm = Harm::Partition { inward: true, outward: true };

fn crash(loss: Loss) -> Harm {
    Harm::Crash { loss, silent: false }
}

fn fault(from_ms: Micros, until_ms: Micros, ids: std::ops::Range<u32>, harm: Harm) -> Fault {
    let target = Target::Stations(ids.map(StationId).collect());
    Fault { at: from_ms * MS, span: (until_ms - from_ms) * MS, target, harm }
}

fn scenario(faults: Vec<Fault>) -> Scenario {
    let quiet = Scenario::quiet(STATIONS, 1);
    let mut scenario = Scenario { faults, calm_at: 45 * SECOND, reckless: true, ..quiet };
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(3), Some(250));
    scenario
}

/// Runs to the end, where every update that is still on some disk must be in exactly one seal.
fn finish(mut world: World) -> Tally {
    let tally = world.run().unwrap();
    assert_eq!((tally.waited, tally.beyond_promises), (0, 0));
    tally
}

/// With several fragments no station's checkpoints are of one round, so the logs of seals must do.
#[test]
fn after_a_blackout_the_council_waits_for_the_others_and_takes_up_their_seals() {
    for (loss, fragments) in [(OLD, 1), (OLD, 7), (Loss::Everything, 1), (Loss::Everything, 7)] {
        let mut scenario = scenario(vec![
            fault(20_100, 21_000, COUNCIL, crash(loss)),
            fault(20_100, 29_000, OTHERS, crash(Loss::Unsynced)),
        ]);
        scenario.set_model(28, fragments);
        assert_eq!(finish(World::new(scenario)).abandoned, 0, "{loss:?}, {fragments} fragments");
    }
}

/// The council and a third of the roster, all on old disks, agree with each other.
#[test]
fn no_timeout_stands_in_for_the_word_of_most_stations() {
    let faults = vec![
        fault(20_100, 21_000, 0..11, crash(OLD)),
        fault(20_100, 35_000, 11..STATIONS, CUT_OFF),
    ];
    assert_eq!(finish(World::new(scenario(faults))).abandoned, 0);
}

/// A bare majority has a seal, the council included. Another bare majority, with the council's old disks
/// among them, has never seen it.
#[test]
fn the_councils_own_word_does_not_make_up_the_majority() {
    let faults = vec![
        fault(14_000, 20_100, 13..STATIONS, CUT_OFF),
        fault(20_100, 21_000, COUNCIL, crash(OLD)),
        fault(20_100, 30_000, 3..13, crash(Loss::Unsynced)),
    ];
    assert_eq!(finish(World::new(scenario(faults))).abandoned, 0);
}

/// The founders' first disks say that nobody has started yet, so they elect a leader without the others.
#[test]
fn a_leader_that_is_shown_a_newer_seal_stops_and_takes_it_up() {
    let faults = vec![
        fault(20_100, 21_000, COUNCIL, crash(Loss::Recent(60 * SECOND))),
        fault(20_100, 30_000, OTHERS, CUT_OFF),
    ];
    assert_eq!(finish(World::new(scenario(faults))).abandoned, 0);
}

fn minority_seals_and_goes_away() -> Vec<Fault> {
    vec![
        fault(14_000, 20_100, 0..9, CUT_OFF),
        fault(20_100, 21_000, COUNCIL, crash(OLD)),
        fault(20_100, 40_000, 3..9, Harm::Pause),
    ]
}

#[test]
fn updates_in_seals_that_only_a_minority_had_are_sealed_again() {
    assert!(finish(World::new(scenario(minority_seals_and_goes_away()))).abandoned > 10);
}

/// They return just after the council has gone on, when their rounds are still the higher ones.
#[test]
fn a_minority_with_a_longer_abandoned_history_does_not_stop_the_run() {
    let mut abandoned = 0;
    for back_ms in (24_000..34_000).step_by(1_500) {
        let mut faults = minority_seals_and_goes_away();
        faults[2] = fault(20_100, back_ms, 3..9, Harm::Pause);
        abandoned += finish(World::new(scenario(faults))).abandoned;
    }
    assert!(abandoned > 30);
}

/// Enough updates are settled for the log to be rewritten.
#[test]
fn those_updates_outlast_a_restart_of_their_origins() {
    let mut faults = minority_seals_and_goes_away();
    faults[2].harm = crash(Loss::Unsynced);
    let mut scenario = scenario(faults);
    scenario.settings.round_ms = Some(100);
    scenario.machines.iter_mut().for_each(|machine| machine.step = 100 * MS);
    assert!(finish(World::new(scenario)).abandoned > 10);
}

/// Two members of seven miss the restart, and Raft has told them that the abandoned seals are committed.
#[test]
fn a_member_gives_up_a_log_that_the_council_has_gone_on_without() {
    // Disks from before the cut start a new log. Later ones go on with the old log, at the same indices.
    for (age_ms, least) in [(6_100, 10), (2_000, 4)] {
        let mut scenario = scenario(vec![
            fault(14_000, 20_100, 0..12, CUT_OFF),
            fault(20_100, 21_000, 0..5, crash(Loss::Recent(age_ms * MS))),
            fault(20_100, 40_000, 5..12, Harm::Pause),
        ]);
        scenario.settings.council_size = Some(7);
        assert!(finish(World::new(scenario)).abandoned > least, "{age_ms}");
    }
}

/// The two return while the new log is still shorter than theirs, and Raft would have them acknowledge
/// entries that they never got.
#[test]
fn a_member_acknowledges_nothing_on_the_strength_of_an_abandoned_log() {
    let mut scenario = scenario(vec![
        fault(8_000, 20_100, 0..12, CUT_OFF),
        fault(20_100, 21_000, 0..5, crash(Loss::Recent(9 * SECOND))),
    ]);
    scenario.settings.council_size = Some(7);
    let mut world = World::new(scenario);
    world.run_until(20 * SECOND).unwrap();
    let old_term = term_of_leader(&world);
    world.run_until(20_100 * MS).unwrap();
    // They are paused for a tenth of a second at a time, until a new leader has sealed.
    while term_of_leader(&world) <= old_term {
        let now_ms = world.now() / MS;
        world.inject(fault(now_ms, now_ms + 110, 5..12, Harm::Pause)).unwrap();
        world.run_until(world.now() + 100 * MS).unwrap();
        assert!(now_ms < 35_000);
    }
    // With two others away, only three members of seven can store what the leader proposes.
    let follows = |id: &u32| !world.node(StationId(*id)).unwrap().status().leading;
    let (now_ms, away) = (world.now() / MS, Vec::from_iter((0..5).filter(follows).take(2)));
    for id in away {
        world.inject(fault(now_ms, now_ms + 4_000, id..id + 1, Harm::Pause)).unwrap();
    }
    world.run_until((now_ms + 50) * MS).unwrap();
    let sealed = world.record().round();
    world.run_until((now_ms + 3_000) * MS).unwrap();
    assert_eq!(world.record().round(), sealed);
    assert!(finish(world).abandoned > 10);
}

fn small(stations: u32, seats: u32, faults: Vec<Fault>) -> World {
    let Scenario { settings, calm_at, .. } = scenario(Vec::new());
    let mut scenario = Scenario { faults, calm_at, reckless: true, ..Scenario::quiet(stations, 1) };
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(seats), settings.round_ms);
    World::new(scenario)
}

/// The council is a majority of the run by itself.
#[test]
fn a_seal_that_only_the_council_has_is_not_stable() {
    let faults =
        vec![fault(14_000, 20_100, 0..5, CUT_OFF), fault(20_100, 21_000, 0..5, crash(OLD))];
    assert!(finish(small(8, 5, faults)).abandoned > 10);
}

/// Three of the seven others have the seals, and are away when the council restarts.
#[test]
fn a_small_run_waits_for_a_station_that_has_its_stable_seals() {
    let faults = vec![
        fault(14_000, 20_100, 8..12, CUT_OFF),
        fault(20_100, 21_000, 0..5, crash(OLD)),
        fault(20_100, 30_000, 5..8, crash(Loss::Unsynced)),
    ];
    assert_eq!(finish(small(12, 5, faults)).abandoned, 0);
}

fn run_until(world: &mut World, done: impl Fn(&World) -> bool) {
    while !done(world) {
        assert!(world.now() < 44 * SECOND, "it never happened");
        world.run_until(world.now() + MS).unwrap();
    }
}

fn term_of_leader(world: &World) -> Option<u64> {
    let leaders = world.nodes().filter(|(_, node)| node.status().leading);
    leaders.map(|(_, node)| node.status().term).max()
}

/// Nine stations hold abandoned seals, and four of those that vouched then die. The other eleven can make
/// nothing stable by themselves.
#[test]
fn stations_that_are_split_between_two_histories_take_the_one_that_was_vouched_for() {
    let mut world = World::new(scenario(vec![
        fault(14_000, 20_100, 0..12, CUT_OFF),
        fault(20_100, 21_000, COUNCIL, crash(OLD)),
        fault(20_100, 30_000, 3..12, Harm::Pause),
    ]));
    world.run_until(20 * SECOND).unwrap();
    let (old_term, last) = (term_of_leader(&world), world.record().round());
    run_until(&mut world, |world| term_of_leader(world) > old_term);
    let now_ms = world.now() / MS;
    world.inject(fault(now_ms, 45_000, 20..STATIONS, crash(Loss::Unsynced))).unwrap();
    run_until(&mut world, |world| world.nodes().all(|(_, node)| node.status().stable > last));
    assert!(finish(world).abandoned > 10);
}

/// The council forgets the term that it was vouched for. Those that have seen a seal of it are away, and
/// the rest have restarted since they vouched.
#[test]
fn a_term_is_not_used_twice() {
    let faults = vec![fault(20_100, 21_000, COUNCIL, crash(OLD))];
    let mut world = World::new(scenario(faults));
    world.run_until(21 * SECOND).unwrap();
    run_until(&mut world, |world| term_of_leader(world).is_some());
    let (now_ms, old_term) = (world.now() / MS, term_of_leader(&world));
    world.inject(fault(now_ms, now_ms + 2_000, 9..STATIONS, crash(Loss::Unsynced))).unwrap();
    run_until(&mut world, |world| term_of_leader(world) > old_term);
    let (now_ms, first) = (world.now() / MS, term_of_leader(&world));
    world.inject(fault(now_ms, now_ms + 2_000, COUNCIL, crash(OLD))).unwrap();
    world.inject(fault(now_ms, 40_000, 3..9, Harm::Pause)).unwrap();
    world.run_until(39 * SECOND).unwrap();
    assert!(term_of_leader(&world) > first);
    assert!(finish(world).abandoned > 0);
}

#[test]
fn a_new_epoch_from_a_survivor_that_lacks_the_newest_seals_loses_no_update() {
    let mut abandoned = 0;
    for seed in 0..8 {
        let operator = Some(Operator { refounds: true, ..Operator::default() });
        let scenario = Scenario { seed, operator, calm_at: 3 * SECOND, ..scenario(Vec::new()) };
        abandoned += finish(World::new(scenario)).abandoned;
    }
    assert!(abandoned > 0);
}

/// A member has every other station promise a new term, and dies before the other members hear of it.
#[test]
fn a_leader_that_most_stations_have_promised_to_pass_over_has_its_council_ask_again() {
    let mut world = small(STATIONS, 5, Vec::new());
    world.run_until(10 * SECOND).unwrap();
    let leader = world.resolve(&Target::Leader)[0];
    let members = Vec::from_iter((0..5).map(StationId).filter(|id| *id != leader));
    let strike = |world: &mut World, ids: &[StationId], span, harm| {
        let (at, target) = (world.now(), Target::Stations(ids.to_vec()));
        world.inject(Fault { at, span, target, harm }).unwrap();
    };
    // They cannot elect a leader meanwhile.
    strike(&mut world, &members, 5 * SECOND, Harm::SlowDisk);
    strike(&mut world, &[leader], MS, crash(Loss::Unsynced));
    let promises = Rc::new(Cell::new(0));
    let count = promises.clone();
    world.watch(move |_, _, what| {
        let is_promise = matches!(what, Happening::Wrote { file: File::Promise, .. });
        count.set(count.get() + u32::from(is_promise));
    });
    // They answer first, and are cut off before the other stations do.
    world.inject(fault(10_000, 11_500, 5..STATIONS, Harm::Pause)).unwrap();
    world.run_until(11_400 * MS).unwrap();
    strike(&mut world, &members, 3 * SECOND, CUT_OFF);
    run_until(&mut world, |_| promises.get() > 18);
    strike(&mut world, &[leader], 40 * SECOND, Harm::Crash { loss: Loss::Unsynced, silent: true });

    // They elect one of themselves in the old ballot, where nothing could become stable.
    run_until(&mut world, |world| term_of_leader(world).is_some());
    assert!(world.node(leader).is_none());
    let last = world.record().round();
    run_until(&mut world, |world| world.nodes().all(|(_, node)| node.status().stable > last));
    assert_eq!(finish(world).abandoned, 0);
}

/// One station has just fetched the metadata, and not the model, when every other disk goes back.
#[test]
fn a_council_that_cannot_get_a_stable_model_waits_until_the_operator_accepts_the_loss() {
    let faults = vec![fault(19_000, 20_000, 23..STATIONS, crash(Loss::Recent(16 * SECOND)))];
    let mut scenario = Scenario { operator: Some(Operator::default()), ..scenario(faults) };
    scenario.settings.round_ms = Some(100);
    let mut world = World::new(scenario);
    world.run_until(20 * SECOND).unwrap();
    run_until(&mut world, |world| {
        world.node(StationId(23)).is_some_and(|n| n.status().round.0 > 150)
    });
    let now_ms = world.now() / MS;
    world.inject(fault(now_ms, now_ms + 1_000, 0..23, crash(OLD))).unwrap();
    world.run_until(50 * SECOND).unwrap();
    assert_eq!(term_of_leader(&world), None);
    assert!(!world.node(StationId(23)).unwrap().status().whole);

    let last = world.record().round();
    world.recover_accepting_loss().unwrap();
    world.run_until(70 * SECOND).unwrap();
    for (id, node) in world.nodes() {
        let status = node.status();
        assert!(status.whole && status.stable > last && status.waiting < 20, "{id}: {status:?}");
    }
}

/// Most disks go back, so the run forks beyond all promises. The others must not hide it.
#[test]
fn a_station_that_would_lose_an_update_halts_and_says_so() {
    let faults = vec![
        fault(20_100, 21_000, 0..20, crash(OLD)),
        fault(20_100, 40_000, 20..STATIONS, Harm::Pause),
    ];
    let mut world = World::new(scenario(faults));
    world.stop_judging();
    world.run_until(60 * SECOND).unwrap();
    for id in (20..STATIONS).map(StationId) {
        let halted = world.node(id).unwrap().halted();
        assert!(matches!(halted, Some(Halt::Fork { .. })), "station {id}: {halted:?}");
    }
}

/// The run goes back almost to its start. It is long before it has as many rounds as the stations that know better.
#[test]
fn a_station_halts_at_a_fork_without_waiting_for_the_run_to_reach_its_round() {
    let faults = vec![
        fault(30_100, 31_000, 0..20, crash(Loss::Recent(25 * SECOND))),
        fault(30_100, 42_000, 20..STATIONS, Harm::Pause),
    ];
    let mut world = World::new(scenario(faults));
    world.stop_judging();
    world.run_until(30 * SECOND).unwrap();
    let stable = world.node(StationId(23)).unwrap().status().stable;
    world.run_until(54 * SECOND).unwrap();
    assert!(world.record().round() < stable);
    for id in (20..STATIONS).map(StationId) {
        let halted = world.node(id).unwrap().halted();
        assert!(matches!(halted, Some(Halt::Fork { .. })), "station {id}: {halted:?}");
    }
}

/// A checkpoint is of the newest round, and on a slow disk the log of seals is a few rounds behind.
#[test]
fn a_station_has_a_whole_model_on_its_disk_at_whatever_moment_the_power_fails() {
    for at_ms in (14_000..18_000).step_by(700) {
        let blackout = fault(at_ms, at_ms + 1, 0..STATIONS, crash(Loss::Unsynced));
        let slow_disks = fault(5_000, 30_000, OTHERS, Harm::SlowSync(500 * MS));
        let mut scenario = scenario(vec![slow_disks, blackout]);
        scenario.set_model(28, 7);
        let mut world = World::new(scenario);
        world.run_until((at_ms + 2) * MS).unwrap();
        for id in OTHERS.map(StationId) {
            assert!(world.node(id).unwrap().status().whole, "station {id}, at {at_ms} ms");
        }
    }
}

/// The first election waits for stations that start late, so the founders' logs stay as they were made.
#[test]
fn disks_from_between_the_start_and_the_first_election_do_not_pass_for_a_founding() {
    let mut scenario = scenario(vec![
        fault(100, 5_000, 0..1, Harm::Pause),
        fault(20_100, 21_000, COUNCIL, crash(Loss::Recent(17 * SECOND))),
        fault(20_100, 35_000, 12..STATIONS, CUT_OFF),
        fault(20_100, 35_000, 3..12, crash(Loss::Unsynced)),
    ]);
    scenario.calm_at = 35 * SECOND;
    let mut world = World::new(scenario);
    world.run_until(21 * SECOND).unwrap();
    while world.now() < 34 * SECOND {
        world.run_until(world.now() + 100 * MS).unwrap();
        assert!(world.nodes().all(|(_, node)| !node.status().voting));
    }
    finish(world);
}

/// The rule of Raft's Figure 8. Until most disks have a seal of the leader's own term, another history
/// of a term in between could still outrank theirs.
#[test]
fn only_a_seal_of_the_leaders_own_term_becomes_stable_by_counting() {
    let restart = |from_ms| fault(from_ms, from_ms + 500, COUNCIL, crash(Loss::Unsynced));
    // With slow syncs, a row has the new term for a while before its disk has.
    for (seed, sync) in [(0, 5 * MS), (1, 300 * MS), (2, 300 * MS), (3, 300 * MS)] {
        let faults = [10_000, 20_300, 30_600].map(restart).into();
        let mut world = World::new(Scenario { seed, sync, ..scenario(faults) });
        world.run_until(40 * SECOND).unwrap();
        let record = world.record();
        for pair in record.seals.windows(2).filter(|pair| pair[1].seal.stable > pair[0].seal.stable)
        {
            let seal = &pair[1].seal;
            assert_eq!(record.sealed(seal.stable).unwrap().seal.term, seal.term, "{}", seal.round);
        }
        assert!(record.round().since(record.seals.last().unwrap().seal.stable) < 20);
    }
}

/// At a founding only a few stations are asked. Once one of them shows a seal, most must be.
#[test]
fn founders_on_their_first_disks_ask_everyone_once_they_hear_of_a_seal() {
    let faults = vec![fault(20_100, 21_000, COUNCIL, crash(Loss::Recent(60 * SECOND)))];
    assert_eq!(finish(World::new(scenario(faults))).abandoned, 0);
}

/// It could not even be given again, if the others had closed the run before the minority returned.
#[test]
fn a_minority_does_not_hold_to_an_abandoned_command_to_finish() {
    let operator = Operator { new_ends: vec![(16 * SECOND, 3000 * SECOND)], ..Operator::default() };
    let mut world = World::new(Scenario {
        operator: Some(operator),
        ..scenario(minority_seals_and_goes_away())
    });
    let commands = |world: &World| {
        world.nodes().map(|(_, node)| node.chain().metadata().admin.commands()).max()
    };
    world.run_until(20 * SECOND).unwrap();
    assert_eq!(commands(&world), Some(1));
    world.run_until(60 * SECOND).unwrap();
    assert_eq!(commands(&world), Some(0));
    finish(world);
}

/// In this upheaval, a member has saved a fragment and not yet its metadata when the other copies are lost.
#[test]
fn a_member_whose_fragment_no_seal_leads_to_leaves_the_lead_to_others() {
    assert_eq!(World::new(Scenario::draw_upheaval(1_300_177_574)).run().unwrap().waited, 0);
}

/// In this upheaval, members are shown a later history that is then given up in its turn.
#[test]
fn a_member_stands_again_when_the_history_that_it_was_shown_has_gone() {
    assert_eq!(World::new(Scenario::draw_upheaval(1_300_136_399)).run().unwrap().waited, 0);
}

/// One station has 20 s of seals that the run gives up. It must not wait for the run to get as far.
#[test]
fn a_station_on_a_far_longer_abandoned_history_soon_gives_it_up() {
    let faults = vec![
        fault(10_000, 30_100, 0..4, CUT_OFF),
        fault(30_100, 31_000, COUNCIL, crash(Loss::Recent(21 * SECOND))),
        fault(30_100, 36_000, 3..4, Harm::Pause),
    ];
    let mut scenario = Scenario { machines: Scenario::quiet(7, 1).machines, ..scenario(faults) };
    scenario.machines[3].trust = Trust::Partial;
    let mut world = World::new(scenario);
    world.run_until(40 * SECOND).unwrap();
    let longest = world.record().abandoned().map(|sealed| sealed.seal.round).max();
    assert!(longest > Some(world.record().round() + 20), "{longest:?}");
    assert_eq!(Some(world.node(StationId(3)).unwrap().status().term), term_of_leader(&world));
}

/// The operator founds a council on a station that was cut off, though the rest have given receipts since.
#[test]
fn a_new_epoch_takes_no_stations_updates_unless_the_operator_has_accepted_that() {
    for accepts_loss in [false, true] {
        let Scenario { settings, calm_at, .. } = scenario(Vec::new());
        let (faults, operator) =
            (vec![fault(5_000, 16_000, 3..4, CUT_OFF)], Some(Operator::default()));
        let mut scenario = Scenario { faults, operator, calm_at, ..Scenario::quiet(4, 1) };
        scenario.settings.round_ms = settings.round_ms;
        let mut world = World::new(scenario);
        world.run_until(15 * SECOND).unwrap();
        world.stop_judging();
        assert!(world.found_epoch(accepts_loss, |id| id == StationId(3)).unwrap());
        world.run_until(25 * SECOND).unwrap();
        let is_forked =
            |id| matches!(world.node(StationId(id)).unwrap().halted(), Some(Halt::Fork { .. }));
        assert_eq!([0, 1, 2].map(is_forked), [!accepts_loss; 3]);
    }
}
