//! States from which a cluster once failed to recover. Random seeds found them, and these tests aim at
//! them. `journal/what-the-simulator-found.md` has the stories.

use std::cell::RefCell;
use std::rc::Rc;

use relaywood_proto::{Amendment, MS, Message, Micros, SECOND, StationId, Trust};
use relaywood_sim::{Fault, Happening, Harm, Loss, Operator, Scenario, Target, World};

const CALM_AT: Micros = 20 * SECOND;
const RESTART: Harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
const WIPE: Harm = Harm::Crash { loss: Loss::Everything, silent: false };
const CUT_OFF: Harm = Harm::Partition { inward: true, outward: true };

fn fault(from_ms: Micros, until_ms: Micros, stations: &[u32], harm: Harm) -> Fault {
    let target = Target::Stations(stations.iter().copied().map(StationId).collect());
    Fault { at: from_ms * MS, span: (until_ms - from_ms) * MS, target, harm }
}

/// The first stations have the seats, and station 0 leads.
fn cluster(stations: u32, seats: u32, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario { faults, calm_at: CALM_AT, ..Scenario::quiet(stations, 1) };
    scenario.settings.council_size = Some(seats);
    scenario
}

/// An operator who turns full trust to partial, or partial to full, at each `(millisecond, station)`.
fn changing_trust(changes: &[(Micros, u32)]) -> Option<Operator> {
    let changes_of_trust = changes.iter().map(|(ms, id)| (ms * MS, StationId(*id))).collect();
    Some(Operator { changes_of_trust, ..Operator::default() })
}

/// Runs to the end, under every checker.
fn finished(scenario: Scenario) -> World {
    let (description, mut world) = (scenario.to_string(), World::new(scenario));
    world.run().unwrap_or_else(|violation| panic!("{violation}\n{description}"));
    world
}

fn periods(world: &World) -> Vec<Micros> {
    world.record().seals.iter().map(|sealed| sealed.seal.period_us.into()).collect()
}

#[test]
fn two_members_that_are_both_dismissed_do_not_pass_the_lead_back_and_forth() {
    for gap_ms in [1, 100, 200, 300] {
        let operator = changing_trust(&[(5_000, 1), (5_000 + gap_ms, 0)]);
        let tally = finished(Scenario { operator, ..cluster(4, 2, Vec::new()) }).record().tally();
        assert!(tally.elections <= 3, "{} elections", tally.elections);
    }
}

#[test]
fn a_lone_voter_with_a_choked_link_keeps_the_lead() {
    let mut scenario = cluster(8, 1, vec![fault(5_000, 8_000, &[0], Harm::SlowLink(0.02))]);
    scenario.machines[1..].iter_mut().for_each(|machine| machine.trust = Trust::Partial);
    let world = finished(scenario);
    let seals = world.record().seals.iter().map(|sealed| sealed.at);
    assert!(seals.filter(|at| (12 * SECOND..15 * SECOND).contains(at)).count() > 0);
    assert_eq!(world.record().tally().elections, 1);
}

#[test]
fn a_recruit_on_a_slow_link_gets_its_vote() {
    for mbit in [0.3, 0.6, 1.1] {
        let operator = changing_trust(&[(3_000, 1), (13_000, 1)]);
        let mut scenario = Scenario { operator, ..cluster(2, 2, Vec::new()) };
        scenario.set_model(7, 3);
        scenario.near_delay = 23 * MS;
        scenario.machines.iter_mut().for_each(|machine| machine.link_mbit = mbit);
        assert!(finished(scenario).node(StationId(1)).unwrap().status().voting, "at {mbit} Mbit/s");
    }
}

/// The leader's link fails while 1 is away, and 2 dies. Only the resting leader has the whole log.
#[test]
fn a_resting_member_that_alone_can_be_elected_passes_on_its_log() {
    for mbit in [0.01, 0.03] {
        let faults = vec![
            fault(3_000, 9_000, &[1], CUT_OFF),
            fault(5_000, 9_000, &[0], Harm::SlowLink(mbit)),
            fault(5_500, 40_000, &[2], RESTART),
        ];
        let mut world = World::new(Scenario { calm_at: 40 * SECOND, ..cluster(3, 3, faults) });
        world.run_until(9 * SECOND).unwrap();
        let round = world.record().round();
        world.run_until(16 * SECOND).unwrap();
        assert!(world.record().round() > round + 10, "at {mbit} Mbit/s");
    }
}

/// It hears nothing, so it goes on speaking for its children long after the command.
#[test]
fn a_relay_that_has_not_heard_of_its_demotion_is_not_quarantined() {
    for relay in [1, 3, 4] {
        let faults =
            vec![fault(4_900, 12_000, &[relay], Harm::Partition { inward: true, outward: false })];
        let operator = changing_trust(&[(5_000, relay)]);
        let mut scenario = Scenario { operator, ..cluster(12, 3, faults) };
        scenario.settings.min_diameter = 8;
        let world = finished(scenario);
        let mut amendments = world.record().seals.iter().flat_map(|sealed| &sealed.seal.amendments);
        assert!(!amendments.any(|one| matches!(one, Amendment::Quarantine { .. })));
    }
}

/// The founding roster has one relay. Station 2 goes back to that roster after the relay has been replaced.
#[test]
fn a_station_whose_known_relays_have_all_been_demoted_finds_the_run() {
    let operator = changing_trust(&[(3_000, 1), (6_000, 0)]);
    let mut scenario =
        Scenario { operator, ..cluster(3, 1, vec![fault(2_000, 15_000, &[2], WIPE)]) };
    scenario.machines[1..].iter_mut().for_each(|machine| machine.trust = Trust::Partial);
    assert_eq!(finished(scenario).record().council(), [StationId(1)]);
}

/// An update that is logged already must fit under the cap for as long as it has its full weight.
#[test]
fn the_cap_falls_by_a_quarter_at_most_and_once_in_a_staleness_bound() {
    let mut scenario = Scenario { calm_at: 120 * SECOND, ..cluster(3, 1, Vec::new()) };
    scenario.settings.staleness_bound = Some(40);
    let world = finished(scenario);
    let caps: Vec<_> =
        world.record().seals.iter().filter_map(|one| Some(one.seal.round_params?.cap)).collect();
    assert!(caps.windows(2).any(|pair| pair[1] < pair[0]), "the cap never fell");
    assert!(caps.windows(40).all(|caps| caps[39] >= 0.749 * caps[0]));
}

/// An open round cannot be closed again, and a restarted station waits them all out.
#[test]
fn a_sudden_delay_opens_new_rounds_only_a_few_at_a_time() {
    for (round_ms, mbit) in [(None, 0.02), (None, 0.1), (Some(30), 0.1), (Some(30), 0.5)] {
        let mut scenario = cluster(4, 1, vec![fault(5_000, 15_000, &[3], Harm::SlowLink(mbit))]);
        scenario.set_model(2000, 1);
        scenario.settings.round_ms = round_ms;
        let world = finished(scenario);
        let seals = world.record().seals.iter().map(|sealed| &sealed.seal);
        let seals: Vec<_> = seals.filter(|seal| seal.round_params.is_some()).collect();
        for pair in seals.windows(2) {
            assert!(pair[1].horizon <= pair[0].horizon + 6, "at {mbit} Mbit/s");
        }
    }
}

/// No length of round can keep every update within two sweeps, so trying would only slow the run.
#[test]
fn a_staleness_bound_of_two_does_not_lengthen_the_rounds() {
    let longest_round = |bound| {
        let mut scenario = cluster(5, 3, Vec::new());
        scenario.settings.staleness_bound = bound;
        periods(&finished(scenario)).into_iter().max().unwrap()
    };
    assert!(longest_round(Some(2)) <= longest_round(None) * 5 / 4);
}

/// The members' logs hold seals that the old leader signed, and their saved metadata no longer trust it.
#[test]
fn members_replay_the_seals_of_a_leader_that_has_since_been_demoted() {
    for at_ms in (5_200..17_000).step_by(600) {
        let faults = vec![fault(at_ms, at_ms + 200, &[0, 1, 2, 3], RESTART)];
        let operator = changing_trust(&[(5_000, 0)]);
        let mut scenario = Scenario { operator, ..cluster(4, 3, faults) };
        scenario.set_model(12, 3);
        finished(scenario);
    }
}

/// The leader takes Raft to be feeding a member, and leaves a seal to it. But the member has just come back
/// on an empty disk, and no later seal can commit without it.
#[test]
fn a_seal_that_was_left_to_raft_reaches_a_member_that_raft_does_not_feed() {
    let power_cut = |loss| Harm::Crash { loss, silent: true };
    for back_ms in (5_000..5_400).step_by(10) {
        let faults = vec![
            fault(4_300, back_ms, &[1], power_cut(Loss::Everything)),
            fault(back_ms + 350, back_ms + 950, &[2], power_cut(Loss::Unsynced)),
        ];
        let mut scenario = cluster(3, 3, faults);
        scenario.settings.round_ms = Some(400);
        let mut world = World::new(scenario);
        world.run_until(12 * SECOND).unwrap();
        assert!(world.record().round().0 > 20, "no seals after a return at {back_ms} ms");
    }
}

/// The council forgets the last seconds, and the other relays were cut off for them.
#[test]
fn a_demoted_station_that_alone_has_the_newest_model_hands_it_over() {
    let forget = Harm::Crash { loss: Loss::Recent(4 * SECOND), silent: false };
    let faults =
        vec![fault(8_000, 10_000, &[4, 5], CUT_OFF), fault(10_000, 10_500, &[0, 1, 2], forget)];
    let operator = changing_trust(&[(9_000, 3)]);
    let tally =
        finished(Scenario { operator, reckless: true, ..cluster(6, 3, faults) }).record().tally();
    assert_eq!((tally.abandoned, tally.waited, tally.beyond_promises), (0, 0, 0));
}

/// A station that has restarted waits until the leader's horizon of that moment has passed. A neighbour that
/// is cut off must not pass its own off as that.
#[test]
fn a_horizon_is_told_with_its_true_age() {
    let mut scenario = cluster(6, 1, vec![fault(5_000, 15_000, &[3, 4, 5], CUT_OFF)]);
    scenario.settings.min_diameter = 8;
    let (mut world, ages) = (World::new(scenario), Rc::new(RefCell::new(Vec::new())));
    world.run_until(10 * SECOND).unwrap();
    let told = ages.clone();
    world.watch(move |_, station, what| {
        if let Happening::Sent { message: Message::Heartbeat(heartbeat), .. } = what
            && station.0 >= 3
        {
            told.borrow_mut().extend(heartbeat.horizon.map(|(_, age)| age));
        }
    });
    world.run_until(14 * SECOND).unwrap();
    assert!(ages.borrow().iter().min() > Some(&(4_900 * MS)), "{ages:?}");
}
