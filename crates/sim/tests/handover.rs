//! One member's slow disk or link must not be everyone's, in virtual time.

use relaywood_proto::{MS, Micros, SECOND};
use relaywood_sim::{Cost, Fault, Harm, Scenario, Target, World};

const FAULT_AT: Micros = 5 * SECOND;
const SPAN: Micros = 10 * SECOND;

fn cluster(seed: u64) -> Scenario {
    let mut scenario = Scenario { seed, ..Scenario::quiet(12, 4) };
    scenario.set_model(1000, 1);
    scenario
}

fn costs(target: Target, harm: Harm) -> [Cost; 2] {
    let fault = Fault { at: FAULT_AT, span: SPAN, target, harm };
    [1, 2].map(|seed| Cost::of(cluster(seed), fault.clone()).unwrap())
}

#[test]
fn a_slow_disk_on_the_council_delays_no_seal() {
    for target in [Target::Leader, Target::Follower] {
        for cost in costs(target, Harm::SlowSync(1500 * MS)) {
            assert!(cost.new_leader.is_none() && cost.longest_to_victim < 300 * MS, "{cost:?}");
        }
    }
}

#[test]
fn a_member_whose_disk_has_stopped_still_gets_every_seal_on_time() {
    for cost in costs(Target::Follower, Harm::SlowDisk) {
        assert!(cost.longest_to_victim < 300 * MS, "{cost:?}");
    }
}

#[test]
fn a_leader_whose_disk_has_stopped_hands_over_without_an_election_timeout() {
    for cost in costs(Target::Leader, Harm::SlowDisk) {
        assert!(cost.new_leader.is_some() && cost.silence < 450 * MS, "{cost:?}");
    }
}

#[test]
fn a_leader_behind_a_slow_link_is_replaced_within_a_second() {
    for cost in costs(Target::Leader, Harm::SlowLink(0.15)) {
        assert!(cost.new_leader.is_some_and(|after| after < SECOND), "{cost:?}");
    }
}

#[test]
fn the_lead_stays_put_when_every_disk_turns_slow() {
    let fault =
        Fault { at: FAULT_AT, span: SPAN, target: Target::All, harm: Harm::SlowSync(SECOND) };
    let scenario = Scenario { faults: vec![fault], calm_at: FAULT_AT + SPAN, ..cluster(1) };
    assert_eq!(World::new(scenario).run().unwrap().elections, 1);
}

/// Its link has to bring one sum a round, seat or no seat. It does not have to send any.
#[test]
fn seating_a_slow_station_does_not_lengthen_the_rounds() {
    let period = |seats| {
        let mut scenario = Scenario::quiet(5, 1);
        scenario.set_model(4000, 1);
        scenario.settings.council_size = Some(seats);
        scenario.machines[2..].iter_mut().for_each(|machine| machine.link_mbit = 0.3);
        let mut world = World::new(scenario);
        world.run_until(20 * SECOND).unwrap();
        world.record().seals.last().unwrap().seal.period_us
    };
    let (without, with) = (period(2), period(3));
    assert!(with < without * 5 / 4, "rounds of {with} us, against {without}");
}

/// A resignation that overtakes the last entry can leave the successor with too short a log to win.
#[test]
fn a_leader_whose_disk_has_stopped_is_succeeded_in_the_very_next_term() {
    let fault = Fault { at: FAULT_AT, span: SPAN, target: Target::Leader, harm: Harm::SlowDisk };
    for seed in 1..=30 {
        let (faults, calm_at) = (vec![fault.clone()], fault.at + SPAN);
        let mut scenario = Scenario { seed, faults, calm_at, ..Scenario::quiet(5, 5) };
        // The last entry is sent at a different point of the leader's tick in each run.
        (scenario.far_delay, scenario.jitter) = ((30 + seed as Micros) * MS, 10 * MS);
        scenario.settings.council_size = Some(5);
        let mut world = World::new(scenario);
        world.run_until(calm_at).unwrap();
        let seals = &world.record().seals;
        assert_eq!(seals.last().unwrap().seal.term, seals[0].seal.term + 1, "seed {seed}");
    }
}
