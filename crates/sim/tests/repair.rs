//! How long the others go without seals when a station fails, in virtual time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use relaywood_proto::{Event, MS, Micros, MoveReason, SECOND, StationId, Trust};
use relaywood_sim::{Fault, Happening, Harm, Loss, Scenario, Target, World};

const FAULT_AT: Micros = 10 * SECOND;
const CALM_AT: Micros = 20 * SECOND;
const KILL: Harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
const CUT_OFF: Harm = Harm::Partition { inward: true, outward: true };

/// The longest that any other station waits for a seal while `target` suffers `harm` for ten seconds.
fn longest_silence(target: Target, harm: Harm, min_diameter: u32, seed: u64) -> Micros {
    let mut scenario = Scenario { seed, calm_at: CALM_AT, ..Scenario::quiet(32, 4) };
    scenario.settings.min_diameter = min_diameter;
    scenario.faults = vec![Fault { at: FAULT_AT, span: CALM_AT, target, harm }];
    let mut world = World::new(scenario);
    world.run_until(FAULT_AT - MS).unwrap();

    let heard = Rc::new(RefCell::new(BTreeMap::from_iter(
        world.nodes().map(|(id, _)| (id, vec![FAULT_AT])),
    )));
    let sink = heard.clone();
    world.watch(move |now, station, what| match what {
        Happening::Struck(..) => drop(sink.borrow_mut().remove(&station)),
        Happening::Event(Event::Applied { .. }) if now < CALM_AT => {
            sink.borrow_mut().entry(station).and_modify(|times| times.push(now));
        }
        _ => {}
    });
    world.run().unwrap();

    let mut heard = heard.take();
    assert!(heard.len() < 32, "the fault struck nobody");
    heard.values_mut().for_each(|times| times.push(CALM_AT));
    heard.values().flat_map(|times| times.windows(2).map(|pair| pair[1] - pair[0])).max().unwrap()
}

fn assert_repaired_within(limit: Micros, target: Target) {
    for harm in [KILL, Harm::Pause, CUT_OFF] {
        for min_diameter in [0, 12] {
            let silences =
                [1, 2, 3].map(|seed| longest_silence(target.clone(), harm, min_diameter, seed));
            println!(
                "{target:?}, {harm:?}, diameter {min_diameter}: {:?} ms",
                silences.map(|s| s / MS)
            );
            assert!(silences.iter().all(|silence| *silence <= limit));
        }
    }
}

#[test]
fn a_relay_is_replaced_within_two_seconds() {
    assert_repaired_within(2 * SECOND, Target::Relay);
}

#[test]
fn the_leader_is_replaced_within_three_seconds() {
    assert_repaired_within(3 * SECOND, Target::Leader);
}

#[test]
fn the_rest_go_on_sealing_while_a_branch_is_cut_off() {
    let silence = longest_silence(Target::Branch, CUT_OFF, 0, 1);
    assert!(silence <= 500 * MS, "{silence}");
}

/// The longest wait for a seal among the updates of trusted stations and of partly trusted ones, from
/// just before a relay is paused. Every other station is partly trusted.
fn slowest_updates(min_diameter: u32, seed: u64) -> [Micros; 2] {
    let mut scenario = Scenario { seed, calm_at: CALM_AT, ..Scenario::quiet(48, 4) };
    scenario.settings.min_diameter = min_diameter;
    scenario.machines.iter_mut().skip(1).step_by(2).for_each(|one| one.trust = Trust::Partial);
    let (target, harm) = (Target::Relay, Harm::Pause);
    scenario.faults = vec![Fault { at: FAULT_AT, span: CALM_AT, target, harm }];
    let (mut world, struck) = (World::new(scenario), Rc::new(RefCell::new(Vec::new())));
    let sink = struck.clone();
    world.watch(move |_, station, what| {
        sink.borrow_mut().extend(matches!(what, Happening::Struck(..)).then_some(station));
    });
    world.run().unwrap();

    let (record, mut slowest) = (world.record(), [0; 2]);
    for (id, accepted) in record.updates.iter().filter(|(_, one)| one.at > FAULT_AT - SECOND) {
        let sealed = accepted.fate.and_then(|(round, _)| record.sealed(round)).unwrap();
        if !struck.borrow().contains(&id.origin) {
            let of_its_kind = &mut slowest[id.origin.index() % 2];
            *of_its_kind = (sealed.at - accepted.at).max(*of_its_kind);
        }
    }
    slowest
}

#[test]
fn a_partly_trusted_station_is_repaired_as_fast_as_any() {
    for min_diameter in [0, 12] {
        let waits = [1, 2, 3, 4, 5, 6].map(|seed| slowest_updates(min_diameter, seed));
        println!("diameter {min_diameter}: {:?} ms", waits.map(|pair| pair.map(|wait| wait / MS)));
        let [trusted, partly] =
            [0, 1].map(|kind| waits.iter().map(|pair| pair[kind]).max().unwrap());
        assert!(partly <= trusted + 300 * MS, "{partly} against {trusted}");
    }
}

#[test]
fn a_station_that_was_long_away_does_not_replay_all_that_it_missed() {
    let (away, back_at) = (StationId(7), 40 * SECOND);
    let mut scenario = Scenario { calm_at: back_at, ..Scenario::quiet(8, 2) };
    scenario.set_model(4000, 1);
    scenario.machines[away.index()].link_mbit = 2.0;
    let target = Target::Stations(vec![away]);
    scenario.faults = vec![Fault { at: FAULT_AT, span: back_at, target, harm: KILL }];
    let mut world = World::new(scenario);
    world.run_until(back_at + 3 * SECOND / 2).unwrap();

    let statuses = BTreeMap::from_iter(world.nodes().map(|(id, node)| (id, node.status())));
    let behind = statuses[&StationId(0)].round.since(statuses[&away].round);
    assert!(statuses[&away].whole && behind <= 2, "{behind} rounds behind");
}

#[test]
fn nobody_goes_back_to_a_parent_that_withholds_seals() {
    for (target, min_diameter) in [(Target::Leader, 0), (Target::Relay, 0), (Target::Relay, 12)] {
        let mut scenario = Scenario { calm_at: CALM_AT, ..Scenario::quiet(32, 12) };
        scenario.settings.min_diameter = min_diameter;
        let mut world = World::new(scenario);
        world.run_until(FAULT_AT - MS).unwrap();
        let culprit = world.resolve(&target)[0];
        let target = Target::Stations(vec![culprit]);
        world.inject(Fault { at: FAULT_AT, span: CALM_AT, target, harm: Harm::Swallow }).unwrap();

        for at in (FAULT_AT + 2 * SECOND..CALM_AT).step_by(100 * MS as usize) {
            world.run_until(at).unwrap();
            let statuses = world.nodes().map(|(_, node)| node.status());
            // Members of the council have their seals from Raft.
            let mut starved = statuses.filter(|status| !status.member);
            assert!(starved.all(|status| status.parent != Some(culprit)), "at {at}");
        }
    }
}

/// The culprit leads, so it is ahead of any parent that has been starved by it.
#[test]
fn a_station_whose_parent_has_repaired_the_branch_stays_where_it_is() {
    let mut world = World::new(Scenario { calm_at: CALM_AT, ..Scenario::quiet(32, 12) });
    world.run_until(FAULT_AT - MS).unwrap();
    let leader = world.resolve(&Target::Leader)[0];
    let fault = Fault { at: FAULT_AT, span: CALM_AT, target: Target::Leader, harm: Harm::Swallow };
    world.inject(fault).unwrap();
    world.watch(move |_, station, what| {
        if let Happening::Event(Event::Parent { parent, reason }) = what {
            assert_ne!(*parent, Some(leader), "{station} moved because {reason}");
        }
    });
    world.run_until(FAULT_AT + 3 * SECOND).unwrap();
}

/// A fallback's answer may arrive among the seals that end a stall, and show a lead that is gone at once.
#[test]
fn a_parent_is_not_thought_slow_for_the_seals_that_it_has_just_caught_up_on() {
    for seed in 1..=8 {
        let mut world = World::new(Scenario { seed, calm_at: CALM_AT, ..Scenario::quiet(32, 12) });
        let (target, harm) = (Target::Leader, Harm::Swallow);
        world.run_until(FAULT_AT - MS).unwrap();
        world.inject(Fault { at: FAULT_AT, span: CALM_AT, target, harm }).unwrap();
        world.watch(move |_, station, what| {
            if let Happening::Event(Event::Parent { reason, .. }) = what {
                assert_ne!(*reason, MoveReason::Slow, "{station}, seed {seed}");
            }
        });
        world.run_until(FAULT_AT + 3 * SECOND).unwrap();
    }
}

#[test]
fn a_station_that_is_cut_off_logs_its_work_every_second_until_its_backlog_is_long() {
    let (away, back_at) = (StationId(3), 1200 * SECOND);
    let mut scenario = Scenario { calm_at: back_at, ..Scenario::quiet(4, 1) };
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(1), Some(250));
    let target = Target::Stations(vec![away]);
    scenario.faults = vec![Fault { at: FAULT_AT, span: back_at, target, harm: CUT_OFF }];
    let mut world = World::new(scenario);
    world.run_until(back_at - MS).unwrap();

    let updates = world.record().updates.values();
    let backlog = updates.filter(|one| one.update.id.origin == away && one.fate.is_none());
    let times: Vec<_> = backlog.map(|one| one.at).collect();
    let longest_gap = times[..250].windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest_gap < 1500 * MS, "{longest_gap}");
    assert!(times.len() < 300, "a backlog of {}", times.len());
}

#[test]
fn when_every_link_is_slow_the_council_carries_on() {
    let until = 50 * SECOND;
    let mut scenario = Scenario { calm_at: until, ..Scenario::quiet(16, 8) };
    scenario.set_model(4000, 1);
    let harm = Harm::SlowLink(0.5);
    scenario.faults = vec![Fault { at: FAULT_AT, span: until, target: Target::All, harm }];
    let mut world = World::new(scenario);
    world.run_until(until - MS).unwrap();

    let updates = world.record().updates.values();
    let waiting = updates.filter(|update| update.at < until / 2 && update.fate.is_none());
    assert_eq!(waiting.count(), 0);
}

#[test]
fn a_run_of_thirty_two_seals_on_without_three_of_its_members() {
    let silence = longest_silence(Target::Members(3), CUT_OFF, 0, 1);
    assert!(silence <= 3 * SECOND, "{silence}");
}
