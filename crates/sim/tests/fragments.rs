//! Models of hundreds of fragments, where a sweep is far longer than a round.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use relaywood_proto::{Event, File, MS, Micros, SECOND, StationId, Trust, Update, Verdict};
use relaywood_sim::{Fault, Happening, Harm, Loss, Scenario, Target, World, soak};

const ROUND: Micros = 400 * MS;

/// Three stations, of which the last suffers `harm` from `at` for `span`.
fn one_unlucky(fragments: u32, harm: Harm, at: Micros, span: Micros) -> Scenario {
    let mut scenario = Scenario { calm_at: at + span, ..Scenario::quiet(3, 1) };
    scenario.set_model(4 * fragments as usize, fragments);
    scenario.settings.round_ms = Some((ROUND / MS) as u32);
    scenario.faults = vec![Fault { at, span, target: Target::Stations(vec![StationId(2)]), harm }];
    scenario
}

/// The disk saves four files for every five that the rounds change.
#[test]
fn a_slightly_slow_disk_saves_every_fragment_in_turn() {
    let scenario = one_unlucky(100, Harm::SlowSync(1500 * MS), 20 * SECOND, 600 * SECOND);
    let (mut world, written) = (World::new(scenario), Rc::new(RefCell::new(BTreeMap::new())));
    let sink = written.clone();
    world.watch(move |now, station, what| {
        if let (StationId(2), &Happening::Wrote { file, .. }) = (station, what) {
            sink.borrow_mut().insert(file, now);
        }
    });
    world.run_until(600 * SECOND).unwrap();
    for file in world.record().layout.fragment_ids().map(File::Fragment).chain([File::Metadata]) {
        let waited = world.now() - written.borrow()[&file];
        assert!(waited < 2 * 100 * ROUND, "{file:?} has not been saved for {waited} µs");
    }
}

/// Greedy trainers make each update as long as they are allowed to, so its length shows its weight.
/// The cut lasts for under a sweep, and so nothing is old enough to be down-weighted.
#[test]
fn a_cut_off_station_s_full_updates_weigh_as_much_as_anyone_s() {
    let cut = Harm::Partition { inward: true, outward: true };
    // The trainers' norm, and with it the clip, repeats every 40 s.
    let scenario = Scenario { greedy: true, ..one_unlucky(200, cut, 160 * SECOND, 60 * SECOND) };
    let mut world = World::new(scenario);
    world.run_until(400 * SECOND).unwrap();
    let (before, behind) = (160 * SECOND - ROUND..160 * SECOND, 160 * SECOND..220 * SECOND);
    let within = |span: Range<Micros>| {
        let updates = world.record().updates.values();
        updates.filter(move |one| one.update.id.origin == StationId(2) && span.contains(&one.at))
    };
    let length =
        |update: &Update| update.values.unpack(4).unwrap().norm() * f64::from(update.quant_step);
    let usual = length(&within(before).next().unwrap().update);
    assert!(within(behind.clone()).count() >= 149);
    for one in within(behind) {
        assert!(matches!(one.fate, Some((_, Verdict::Full))), "{one:?}");
        assert!(length(&one.update) > 0.7 * usual, "{one:?} is much shorter than {usual}");
    }
}

/// The log once held 4,096 updates, which is under eleven sweeps here.
#[test]
fn a_cut_off_station_goes_on_logging_for_forty_sweeps() {
    let (cut, sweep) = (Harm::Partition { inward: true, outward: true }, 385 * 100 * MS);
    let mut scenario = one_unlucky(385, cut, sweep, 41 * sweep);
    scenario.settings.round_ms = Some(100);
    scenario.settings.council_size = Some(1);
    scenario.machines.remove(0);
    scenario.faults[0].target = Target::Stations(vec![StationId(1)]);
    scenario.machines.iter_mut().for_each(|machine| machine.step = SECOND);
    let mut world = World::new(scenario);
    world.run_until(41 * sweep).unwrap();
    let own = world.record().updates.values().filter(|one| one.update.id.origin == StationId(1));
    let lately = own.filter(|one| one.at > 31 * sweep).map(|one| one.update.fragment);
    assert_eq!(lately.collect::<BTreeSet<_>>().len(), 385);
}

/// With most stations away the leader puts off its next round, for two sweeps. Updates that all went
/// to that round's fragment would take many sweeps to drain.
#[test]
fn the_fragments_go_on_taking_turns_while_the_leader_waits() {
    let (from, until) = (30 * SECOND, 70 * SECOND);
    let mut scenario = Scenario { calm_at: until, ..Scenario::quiet(7, 1) };
    scenario.set_model(200, 50);
    (scenario.settings.round_ms, scenario.settings.council_size) = (Some(400), Some(1));
    let target = Target::Stations((2..7).map(StationId).collect());
    scenario.faults = vec![Fault { at: from, span: until - from, target, harm: Harm::Pause }];
    let mut world = World::new(scenario);
    world.run_until(until).unwrap();
    assert!(world.record().seals.last().unwrap().at < from + 10 * SECOND);
    let mut counts = [[0; 50]; 2];
    for one in world.record().updates.values().filter(|one| one.at > from + SECOND) {
        counts[one.update.id.origin.index()][one.update.fragment.index()] += 1;
    }
    assert!(counts.as_flattened().iter().all(|count| *count <= 3), "{counts:?}");
    assert!(!counts[1].contains(&0), "{counts:?}");
}

/// Sealing stops for 18 s, and the clip falls meanwhile, so that each update of the backlog costs
/// several sweeps of the budget.
fn dear_backlog(stop_s: Micros) -> Scenario {
    let mut scenario = one_unlucky(3, Harm::Pause, stop_s * SECOND, 18 * SECOND);
    scenario.faults[0].target = Target::Leader;
    (scenario.greedy, scenario.settings.council_size) = (true, Some(1));
    (scenario.settings.round_ms, scenario.settings.staleness_bound) = (Some(1000), Some(64));
    scenario
}

#[test]
fn a_trusted_station_s_backlog_drains_at_once_although_the_clip_has_fallen() {
    for stop_s in 38..46 {
        let mut world = World::new(dear_backlog(stop_s));
        world.run_until((stop_s + 18 + 15) * SECOND).unwrap();
        let oldest = world.record().owed().map(|one| one.at).min();
        assert!(oldest.is_none_or(|at| at > (stop_s + 18) * SECOND), "{stop_s}: {oldest:?}");
    }
}

/// A leaf has little saved. Its cheapest fragment must not keep spending what the others need.
#[test]
fn no_fragment_s_backlog_is_starved_of_the_budget_by_the_others() {
    for stop_s in 38..46 {
        let mut scenario = dear_backlog(stop_s);
        scenario.machines[2].trust = Trust::Partial;
        let (mut world, mut passed_over) = (World::new(scenario), [0; 3]);
        world.watch(move |_, station, what| {
            if let (StationId(2), Happening::Event(Event::Offered { round, .. })) = (station, what)
            {
                passed_over.iter_mut().for_each(|times| *times += 1);
                passed_over[round.0 as usize % 3] = 0;
                assert!(passed_over.iter().all(|times| *times <= 6), "{stop_s}: {passed_over:?}");
            }
        });
        world.run_until(200 * SECOND).unwrap();
    }
}

/// The short form of `relaywood-sim soak`: a tenth of the fragments, for 520 sweeps. In a quarter of that,
/// the log of seals varies by chance about as much as the check allows.
#[test]
fn no_log_or_queue_grows_under_churn() {
    let (tally, sizes) = soak(Scenario::soak(0, 4, 38, 8000 * SECOND)).unwrap();
    assert!(tally.faults > 5, "{tally:?}");
    println!("{sizes}");
    sizes.check().unwrap();
}

/// Only the member with the slow disk has the whole log. The other two, just restarted, must not keep
/// raising the term before it has had time to win.
#[test]
fn a_member_with_a_slow_disk_is_given_time_to_be_elected() {
    for sync in [1500 * MS, 3000 * MS] {
        let mut scenario = one_unlucky(1, Harm::SlowSync(sync), 5 * SECOND, 300 * SECOND);
        let leader = Target::Stations(vec![StationId(0)]);
        let others = Target::Stations(vec![StationId(1), StationId(2)]);
        scenario.faults[0].target = leader;
        let harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
        scenario.faults.push(Fault { at: 15 * SECOND, span: 15 * SECOND, target: others, harm });
        let mut world = World::new(scenario);
        world.run_until(14 * SECOND).unwrap();
        assert_eq!(world.resolve(&Target::Leader), [StationId(0)]);
        world.run_until(30 * SECOND).unwrap();
        let stopped_at = world.record().round();
        world.run_until(150 * SECOND).unwrap();
        assert!(world.record().round() > stopped_at + 50, "no leader, with syncs of {sync} µs");
    }
}
