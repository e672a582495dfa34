//! The corners of the council's tolerance, which chance seldom finds.

use relaywood_proto::{MS, Micros, SECOND, StationId};
use relaywood_sim::{Fault, Harm, Loss, Operator, Scenario, Target, World};

const CALM_AT: Micros = 40 * SECOND;
const CUT_OFF: Harm = Harm::Partition { inward: true, outward: true };

fn crash(loss: Loss) -> Harm {
    Harm::Crash { loss, silent: false }
}

fn fault(from_ms: Micros, until_ms: Micros, stations: &[u32], harm: Harm) -> Fault {
    let target = Target::Stations(stations.iter().copied().map(StationId).collect());
    Fault { at: from_ms * MS, span: (until_ms - from_ms) * MS, target, harm }
}

/// A run in which every station is a member, and station 0 leads at first.
fn council_of(members: u32, faults: Vec<Fault>) -> World {
    let mut scenario = Scenario { faults, calm_at: CALM_AT, ..Scenario::quiet(members, 1) };
    scenario.settings.council_size = Some(members);
    let mut world = World::new(scenario);
    world.run_until(SECOND).unwrap();
    assert_eq!(world.resolve(&Target::Leader), [StationId(0)]);
    world
}

/// A run in which the operator takes a member's trust away after 5 s.
fn demoting(member: u32, stations: u32, seats: u32) -> Scenario {
    let mut scenario = Scenario { calm_at: CALM_AT, ..Scenario::quiet(stations, 1) };
    scenario.settings.council_size = Some(seats);
    let changes_of_trust = vec![(5 * SECOND, StationId(member))];
    scenario.operator = Some(Operator { changes_of_trust, ..Operator::default() });
    scenario
}

/// Rounds are sealed by 0 and 1 alone. Then 1 forgets them, and meets 2, which never had them.
#[test]
fn a_member_with_an_old_disk_does_not_help_to_undo_a_seal() {
    for absence in [CUT_OFF, crash(Loss::Unsynced)] {
        let faults = vec![
            fault(5_000, 10_100, &[2], absence),
            fault(10_000, 20_000, &[0], crash(Loss::Unsynced)),
            fault(10_000, 10_100, &[1], crash(Loss::Recent(6 * SECOND))),
        ];
        assert_eq!(council_of(3, faults).run().unwrap().disks_lost, 1);
    }
}

/// As above, but 0 answers for just long enough for 1 to learn what it has forgotten.
#[test]
fn a_member_that_knows_its_log_is_short_votes_for_none_as_short() {
    for answers_ms in (50..500).step_by(25) {
        let faults = vec![
            fault(5_000, 10_000, &[2], Harm::Pause),
            fault(9_000, 10_000, &[2], crash(Loss::Unsynced)),
            fault(9_900, 10_000, &[0], crash(Loss::Unsynced)),
            fault(9_900, 10_000, &[1], crash(Loss::Recent(6 * SECOND))),
            fault(10_000 + answers_ms, 20_000, &[0], crash(Loss::Unsynced)),
        ];
        council_of(3, faults).run().unwrap();
    }
}

/// A leader that was deposed while it was paused is the only one that the forgetful member can ask.
#[test]
fn a_deposed_leader_cannot_admit_a_member() {
    let power_cut = |loss| Harm::Crash { loss, silent: true };
    let faults = vec![
        fault(4_999, 7_600, &[0], Harm::Partition { inward: true, outward: false }),
        fault(5_000, 7_700, &[0], Harm::Pause),
        fault(7_500, 20_000, &[2], power_cut(Loss::Unsynced)),
        fault(7_500, 7_695, &[1], power_cut(Loss::Recent(3 * SECOND))),
    ];
    assert_eq!(council_of(3, faults).run().unwrap().disks_lost, 1);
}

/// The paused leader holds an acknowledgement that 1 has forgotten. With one more from 2 it would
/// commit a seal, while 1, 3 and 4 commit another.
#[test]
fn an_acknowledgement_that_was_forgotten_commits_nothing_later() {
    for split_ms in (6_300..7_000).step_by(50) {
        let faults = vec![
            fault(5_000, 5_500, &[2, 3, 4], crash(Loss::Unsynced)),
            fault(5_150, 9_480, &[0], Harm::Pause),
            fault(5_160, 5_500, &[1], crash(Loss::Recent(SECOND))),
            fault(split_ms, 12_000, &[0, 2], CUT_OFF),
        ];
        council_of(5, faults).run().unwrap();
    }
}

#[test]
fn any_minority_may_lose_its_disks_while_the_leader_lives() {
    let mut scenario = Scenario { calm_at: CALM_AT, reckless: true, ..Scenario::quiet(7, 1) };
    scenario.settings.council_size = Some(7);
    scenario.faults = vec![
        fault(10_000, 11_000, &[1, 2], crash(Loss::Everything)),
        fault(10_000, 11_000, &[3], crash(Loss::Recent(5 * SECOND))),
    ];
    let tally = World::new(scenario).run().unwrap();
    assert_eq!((tally.disks_lost, tally.elections), (3, 1));
    assert_eq!((tally.abandoned, tally.waited, tally.beyond_promises), (0, 0, 0));
}

#[test]
fn a_dead_member_is_replaced_and_its_successor_counts() {
    let mut scenario = Scenario { calm_at: 80 * SECOND, ..Scenario::quiet(5, 1) };
    scenario.settings.council_size = Some(3);
    let dead = crash(Loss::Unsynced);
    scenario.faults = vec![fault(5_000, 80_000, &[1], dead), fault(45_000, 80_000, &[0], dead)];
    let mut world = World::new(scenario);
    world.run_until(50 * SECOND).unwrap();
    assert!(!world.record().council().contains(&StationId(1)));
    let round = world.record().round();
    world.run_until(55 * SECOND).unwrap();
    assert!(world.record().round() > round, "two of the three founders took the council with them");
    world.run().unwrap();
}

/// Its successor is of the same region, and for a while there is one seat too many.
#[test]
fn a_lone_voter_that_loses_its_trust_hands_over() {
    let mut world = World::new(demoting(0, 4, 1));
    world.run_until(4 * SECOND).unwrap();
    assert_eq!(world.record().council(), [StationId(0)]);
    world.run_until(15 * SECOND).unwrap();
    let council = world.record().council();
    assert!(council.len() == 1 && council != [StationId(0)], "{council:?}");
    world.run().unwrap();
}

#[test]
fn a_command_leaves_three_voters_while_there_is_a_successor() {
    let mut world = World::new(demoting(2, 6, 3));
    for at_ms in (4_000..10_000).step_by(10) {
        world.run_until(at_ms * MS).unwrap();
        let voters = world.nodes().filter(|(_, node)| node.status().voting).count();
        assert!(voters >= 3, "{voters} voters at {at_ms} ms");
    }
    assert!(!world.record().council().contains(&StationId(2)));
}

/// A leader with a slow disk makes way. That must not go on for ever when nobody's is any better.
#[test]
fn rounds_are_still_sealed_when_every_disk_takes_seconds_to_sync() {
    for seed in 0..20 {
        let mut scenario = Scenario { seed, calm_at: 200 * SECOND, ..Scenario::quiet(7, 1) };
        scenario.settings.council_size = Some(7);
        let mut world = World::new(scenario);
        world.run_until(5 * SECOND).unwrap();
        world.set_sync(6 * SECOND);
        for until_s in (15..=125).step_by(10) {
            let before = world.record().round();
            world.run_until(until_s * SECOND).unwrap();
            let sealed = world.record().round() > before;
            assert!(sealed, "seed {seed}: no seal in the 10 s before {until_s} s");
        }
    }
}

/// All restart. 0 has the longest log, tells the others so, and loses it, while their disks stall. They
/// must not wait for that log as patiently as if their disks were still slow.
#[test]
fn one_stall_of_the_disks_does_not_slow_the_elections_that_follow() {
    for wiped_ms in (6_200..6_800).step_by(50) {
        let faults = vec![
            fault(5_000, 6_000, &[1, 2], Harm::Crash { loss: Loss::Unsynced, silent: true }),
            fault(5_500, 6_000, &[0], crash(Loss::Unsynced)),
            fault(wiped_ms, 11_000, &[0], crash(Loss::Everything)),
            fault(6_001, 11_000, &[1, 2], Harm::SlowDisk),
        ];
        let mut world = council_of(3, faults);
        world.run_until(11 * SECOND).unwrap();
        let round = world.record().round();
        world.run_until(25 * SECOND).unwrap();
        assert!(world.record().round() > round, "no seal after a wipe at {wiped_ms} ms");
        world.run().unwrap();
    }
}

/// While 2 is away, 1's seat goes to 3. Then 0 goes back to before all that, and meets 1 and 2 alone.
#[test]
fn a_former_member_still_tells_what_it_acknowledged() {
    let mut scenario = Scenario { calm_at: CALM_AT, ..Scenario::quiet(4, 1) };
    scenario.settings.council_size = Some(3);
    // The founders are in one region, so a seat goes to the first station from another.
    scenario.machines[3].region = 1;
    scenario.machines[3].joins_at = 3 * SECOND;
    scenario.faults = vec![
        fault(2_000, 10_000, &[2], crash(Loss::Unsynced)),
        fault(7_000, 10_000, &[0], crash(Loss::Recent(6 * SECOND))),
        fault(7_000, 10_000, &[1], crash(Loss::Unsynced)),
        fault(7_000, 20_000, &[3], crash(Loss::Unsynced)),
    ];
    let mut world = World::new(scenario);
    world.run_until(7 * SECOND).unwrap();
    assert_eq!(world.record().council(), [0, 2, 3].map(StationId));
    assert_eq!(world.run().unwrap().disks_lost, 1);
}

/// The founder was alone at first, and the disk from that time says that it needs nobody's vote.
#[test]
fn a_founder_with_its_first_disk_asks_the_others_before_it_seals_alone() {
    for away_until_ms in [10_100, 20_000] {
        let mut scenario = Scenario { calm_at: CALM_AT, reckless: true, ..Scenario::quiet(3, 1) };
        scenario.machines[1..].iter_mut().for_each(|machine| machine.joins_at = 4 * SECOND);
        scenario.faults = vec![fault(10_000, away_until_ms, &[0], crash(Loss::Recent(7 * SECOND)))];
        let tally = World::new(scenario).run().unwrap();
        assert_eq!((tally.disks_lost, tally.abandoned), (1, 0));
        assert_eq!((tally.waited, tally.beyond_promises), (0, 0));
    }
}

/// A council of one has no other log to go by, so it takes the seals from the others.
#[test]
fn no_round_is_sealed_again_while_a_witness_has_it_in_its_metadata() {
    let mut scenario = Scenario { calm_at: CALM_AT, reckless: true, ..Scenario::quiet(4, 1) };
    scenario.settings.council_size = Some(1);
    scenario.faults = vec![fault(10_000, 11_000, &[0], crash(Loss::Recent(5 * SECOND)))];
    let tally = World::new(scenario).run().unwrap();
    assert_eq!((tally.abandoned, tally.waited, tally.beyond_promises), (0, 0, 0));
}

/// 0 sleeps through its own fall, for long enough to dial afresh when it wakes. By then 2 has gone, and 1
/// has forgotten the new term. Together 0 and 1 would be a majority.
#[test]
fn a_deposed_leader_that_reaches_a_forgetful_member_commits_nothing_with_it() {
    let power_cut = |loss| Harm::Crash { loss, silent: true };
    for wakes_ms in (9_000..10_000).step_by(100) {
        let faults = vec![
            fault(4_900, wakes_ms, &[0], Harm::Partition { inward: true, outward: false }),
            fault(5_000, wakes_ms, &[0], Harm::Pause),
            fault(7_500, 20_000, &[2], power_cut(Loss::Unsynced)),
            fault(7_500, wakes_ms, &[1], power_cut(Loss::Recent(3 * SECOND))),
        ];
        assert_eq!(council_of(3, faults).run().unwrap().disks_lost, 1);
    }
}

/// 0 proposes that 1 should go, and dies. 1 is elected, and so commits its own removal.
#[test]
fn a_leader_that_inherits_its_own_removal_steps_down() {
    let kills = (4_100..4_600).step_by(30);
    for (killed_ms, sync_ms) in kills.flat_map(|at| (80..160).step_by(10).map(move |ms| (at, ms))) {
        let mut scenario = Scenario { calm_at: 9 * SECOND, ..Scenario::quiet(6, 1) };
        scenario.settings.council_size = Some(5);
        (scenario.machines[5].region, scenario.machines[5].joins_at) = (1, 3 * SECOND);
        scenario.faults = vec![
            fault(3_001, 9_000, &[0, 2, 3, 4, 5], Harm::SlowSync(60 * MS)),
            // Its own write ends just after the others have committed for it.
            fault(killed_ms + 60, 9_000, &[1], Harm::SlowSync(sync_ms * MS)),
            fault(killed_ms, 9_000, &[0], crash(Loss::Unsynced)),
        ];
        World::new(scenario).run().unwrap();
    }
}

/// Rounds are sealed by 0 and 2 alone, and 2 forgets them. As soon as it votes again, 0 may forget them
/// too, and 2 may lose power.
#[test]
fn a_member_votes_again_only_when_its_disk_has_caught_up() {
    let mut second_losses = 0;
    for struck_ms in (8_000..16_000).step_by(100) {
        let faults = vec![
            fault(3_000, 7_500, &[1], crash(Loss::Unsynced)),
            fault(7_000, 7_500, &[0], crash(Loss::Unsynced)),
            fault(7_000, 7_500, &[2], crash(Loss::Recent(4 * SECOND))),
            fault(7_501, 17_000, &[1], Harm::FullDisk),
            fault(7_501, 17_000, &[2], Harm::SlowSync(400 * MS)),
            fault(struck_ms, 17_000, &[0], crash(Loss::Recent(15 * SECOND))),
            fault(struck_ms, 17_000, &[1, 2], crash(Loss::Unsynced)),
        ];
        second_losses += council_of(3, faults).run().unwrap().disks_lost - 1;
    }
    assert!(second_losses > 0);
}

/// 1 stores the entry that gives 2 a vote, and never hears that it has committed. 0 and 2 seal without
/// it. Then 0 goes back to when there were two voters, and meets only 1.
#[test]
fn two_voters_wait_for_a_third_that_may_have_joined_them() {
    for deaf_ms in (3_300..4_000).step_by(4) {
        let mut scenario = Scenario { calm_at: 20 * SECOND, ..Scenario::quiet(3, 1) };
        scenario.machines[2].joins_at = 3 * SECOND;
        scenario.faults = vec![
            fault(deaf_ms, 10_000, &[1], Harm::Partition { inward: true, outward: false }),
            fault(9_990, 10_000, &[1], crash(Loss::Unsynced)),
            fault(9_990, 10_000, &[0], crash(Loss::Recent(7 * SECOND))),
            fault(9_990, 15_000, &[2], crash(Loss::Unsynced)),
        ];
        World::new(scenario).run().unwrap_or_else(|violation| panic!("{deaf_ms}: {violation}"));
    }
}

/// 2 loses its trust. 1 applies its removal and goes down, while the leader, whose disk is slow, still
/// commits with 2. So it is not true that either of two voters has every seal.
#[test]
fn one_voter_of_two_does_not_go_on_without_the_others_disk() {
    for down_ms in (5_100..6_400).step_by(100) {
        let mut scenario = Scenario { reckless: true, ..demoting(2, 3, 3) };
        scenario.faults = vec![
            fault(4_990, down_ms + 600, &[0], Harm::SlowDisk),
            fault(down_ms + 590, down_ms + 610, &[0], Harm::Pause),
            fault(down_ms, 8_000, &[1], crash(Loss::Unsynced)),
            fault(7_500, 8_000, &[0], crash(Loss::Everything)),
            fault(7_500, 20_000, &[2], crash(Loss::Unsynced)),
        ];
        let mut world = World::new(scenario);
        world.run_until(19 * SECOND).unwrap();
        assert_eq!(world.record().abandoned().count(), 0);
    }
}

/// The members agree with each other, and only the other stations know better.
#[test]
fn a_council_whose_disks_are_all_old_seals_no_round_again() {
    let mut scenario = Scenario { calm_at: CALM_AT, reckless: true, ..Scenario::quiet(6, 1) };
    scenario.settings.council_size = Some(3);
    scenario.faults = vec![fault(10_000, 11_000, &[0, 1, 2], crash(Loss::Recent(5 * SECOND)))];
    let tally = World::new(scenario).run().unwrap();
    assert_eq!((tally.abandoned, tally.waited, tally.beyond_promises), (0, 0, 0));
}
