//! Rules whose loss costs time rather than truth, and so needs a closer look than a seed gives it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use relaywood_proto::{
    Amendment, Event, File, MS, Micros, Node, Relaying, SECOND, StationId, Trust,
};
use relaywood_sim::{Attack, Fault, Happening, Harm, Loss, Scenario, Target, World};

/// The share of honest offers that miss their rounds, from ten seconds into a run until thirty.
fn missed_share(scenario: Scenario) -> f64 {
    let liar = scenario.liar.map(|(liar, _)| liar);
    let (mut world, offers) = (World::new(scenario), Rc::new(RefCell::new(Vec::new())));
    world.run_until(10 * SECOND).unwrap();
    let sink = offers.clone();
    world.watch(move |now, station, what| match what {
        Happening::Event(Event::Offered { round, manifest, .. })
            if now < 30 * SECOND && Some(station) != liar =>
        {
            sink.borrow_mut().push((manifest[0].id, *round));
        }
        _ => {}
    });
    world.run_until(35 * SECOND).unwrap();
    let (offers, updates) = (offers.take(), &world.record().updates);
    let missed = offers.iter().filter(|(id, round)| updates[id].fate.is_none_or(|f| f.0 != *round));
    missed.count() as f64 / offers.len() as f64
}

#[test]
fn a_liar_spoils_no_honest_sum() {
    for attack in Attack::ALL {
        for seed in 0..3 {
            let mut scenario = Scenario { seed, ..Scenario::quiet(12, 3) };
            scenario.machines[11].trust = Trust::Partial;
            scenario.liar = Some((StationId(11), attack));
            scenario.settings.council_size = Some(3);
            let share = missed_share(scenario);
            println!("{attack:?}, seed {seed}: {share}");
            assert!(share < 0.01, "{attack:?} spoils {share} of the honest offers");
        }
    }
}

/// A leaf is free to use two parents until it has spoiled a sum, so it can do that once.
#[test]
fn a_leaf_with_two_parents_spoils_sums_for_under_a_second_in_a_hundred() {
    let mut spoiled_in_all = 0;
    for seed in 0..4 {
        let mut scenario = Scenario { seed, ..Scenario::quiet(24, 3) };
        scenario.machines.iter_mut().for_each(|machine| machine.step = 50 * MS);
        scenario.machines[23].trust = Trust::Partial;
        scenario.liar = Some((StationId(23), Attack::Ambush));
        scenario.settings.round_ms = Some(100);
        let (mut world, mut offered) = (World::new(scenario), BTreeMap::new());
        let missed = Rc::new(RefCell::new(BTreeSet::new()));
        let sink = missed.clone();
        world.watch(move |_, station, what| match what {
            Happening::Event(Event::Offered { round, manifest, .. }) if station.0 != 23 => {
                sink.borrow_mut().extend(offered.insert(manifest[0].id, *round));
            }
            _ => {}
        });
        world.run_until(100 * SECOND).unwrap();
        let rounds = missed.take();
        println!("seed {seed}: honest offers missed rounds {rounds:?}");
        assert!(rounds.len() < 10);
        spoiled_in_all += rounds.len();
    }
    assert!(spoiled_in_all > 0, "the liar never got through");
}

/// Two offers from one origin to one round would spoil the sum in which they met.
#[test]
fn a_restarted_origin_offers_to_no_round_that_it_may_have_offered_to() {
    let mut scenario = Scenario { calm_at: 60 * SECOND, ..Scenario::quiet(12, 2) };
    scenario.settings.min_diameter = 10;
    scenario.settings.round_ms = Some(100);
    (scenario.near_delay, scenario.far_delay) = (30 * MS, 30 * MS);
    scenario.machines.iter_mut().for_each(|machine| machine.step = 50 * MS);
    let restart = |at: Micros| {
        let harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
        Fault { at: at * 2 * SECOND, span: MS, target: Target::Random(1), harm }
    };
    scenario.faults = (3..30).map(restart).collect();
    let (mut world, mut offers) = (World::new(scenario), BTreeSet::new());
    world.watch(move |_, station, what| {
        if let Happening::Event(Event::Offered { round, .. }) = what {
            assert!(offers.insert((station, *round)), "{station} offered to round {round} twice");
        }
    });
    world.run().unwrap();
}

#[test]
fn no_file_grows_with_the_length_of_the_run() {
    const LAP: Micros = 150 * SECOND;
    let largest = Rc::new(RefCell::new(BTreeMap::<File, [usize; 4]>::new()));
    let (mut world, sink) = (World::new(Scenario::quiet(4, 2)), largest.clone());
    world.watch(move |now, _, what| {
        if let Happening::Wrote { file, bytes, .. } = *what {
            let mut largest = sink.borrow_mut();
            let lap = &mut largest.entry(file).or_default()[(now / LAP) as usize];
            *lap = bytes.max(*lap);
        }
    });
    world.run_until(4 * LAP - 1).unwrap();
    assert_eq!(largest.borrow().len(), 7);
    for (file, laps) in largest.take() {
        assert!(laps[3] <= laps[0] + laps[0] / 4, "{file:?} grows: {laps:?}");
    }
}

/// When `member` first applies a seal that names an update which it also holds for a later round.
fn first_holds_a_sealed_update(scenario: Scenario, member: StationId) -> Option<Micros> {
    let (mut world, mut held) = (World::new(scenario), BTreeMap::new());
    let moment = Rc::new(Cell::new(None));
    let sink = moment.clone();
    world.watch(move |now, station, what| match what {
        Happening::Event(Event::Heard { round, manifest, .. }) if station == member => {
            held.extend(manifest.iter().map(|entry| (entry.id, *round)));
        }
        Happening::Event(Event::Applied { seal, manifest, .. }) if station == member => {
            // The very next round may be in the old leader's log already.
            let next = seal.round + 1;
            let is_held = manifest.iter().any(|entry| held.get(&entry.id) > Some(&next));
            sink.set(sink.get().or(is_held.then_some(now)));
        }
        _ => {}
    });
    world.run_until(5 * SECOND).unwrap();
    moment.get()
}

/// A liar gives a member a copy of an update for a later round. The update is sealed, the leader dies,
/// and that member takes over with the copy in hand, past every check that a relay makes.
#[test]
fn a_new_leader_leaves_out_a_copy_that_it_took_before_the_update_was_sealed() {
    let ambushed = |seed| {
        let mut scenario = Scenario { seed, calm_at: 6 * SECOND, ..Scenario::quiet(10, 1) };
        scenario.settings.round_ms = Some(100);
        // A copy that has not gone inward yet would be kept back.
        scenario.settings.relaying = Relaying::Prompt;
        // Nearer the centre, the liar's own connections to the members would replace its second edge.
        (scenario.settings.min_diameter, scenario.settings.council_size) = (12, Some(3));
        let liar = &mut scenario.machines[9];
        (liar.trust, liar.step) = (Trust::Partial, 50 * MS);
        scenario.liar = Some((StationId(9), Attack::Ambush));
        let at = first_holds_a_sealed_update(scenario.clone(), StationId(1))?;
        let harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
        scenario.faults = vec![Fault { at: at + 1, span: SECOND, target: Target::Leader, harm }];
        Some(scenario)
    };
    let runs = (0..1000).filter_map(ambushed).take(3).map(|one| World::new(one).run().unwrap());
    assert_eq!(runs.count(), 3, "the liar seldom got a copy to the next leader");
}

#[test]
fn rounds_lengthen_until_healthy_stations_meet_a_tight_limit() {
    for limits in [(Some(3), Some(20)), (None, Some(3))] {
        let mut scenario = Scenario { calm_at: 40 * SECOND, ..Scenario::quiet(8, 4) };
        (scenario.settings.staleness_bound, scenario.settings.refuse_after) = limits;
        let tally = World::new(scenario).run().unwrap();
        assert!(4 * (tally.down_weighted + tally.refused) < tally.accepted, "{tally:?}");
    }
}

/// Far from the leader, a copy for the next round goes inward before the first has been sealed.
#[test]
fn a_liar_at_the_end_of_a_long_arm_spoils_no_sum_by_repeating_itself() {
    let mut scenario = Scenario::quiet(12, 2);
    (scenario.settings.min_diameter, scenario.settings.round_ms) = (10, Some(100));
    (scenario.near_delay, scenario.far_delay) = (30 * MS, 30 * MS);
    scenario.settings.council_size = Some(3);
    scenario.machines.iter_mut().for_each(|machine| machine.step = 50 * MS);
    scenario.machines[11].trust = Trust::Partial;
    // It is soon in quarantine, so its first lies have to fall in the time that is measured.
    scenario.machines[11].joins_at = 10 * SECOND;
    scenario.liar = Some((StationId(11), Attack::Repeat));
    for seed in 0..4 {
        assert_eq!(missed_share(Scenario { seed, ..scenario.clone() }), 0.0, "seed {seed}");
    }
}

/// The liar is paused, so nobody accuses it any more, and only the record can keep it out.
#[test]
fn a_quarantine_runs_its_term_through_a_change_of_leader() {
    let mut scenario = Scenario { calm_at: 60 * SECOND, ..Scenario::quiet(8, 2) };
    let liar = StationId(7);
    scenario.machines[7].trust = Trust::Partial;
    scenario.liar = Some((liar, Attack::Inflate));
    let mut world = World::new(scenario);
    world.run_until(10 * SECOND).unwrap();
    for (target, span_s) in [(Target::Stations(vec![liar]), 45), (Target::Leader, 5)] {
        let (at, span) = (10 * SECOND, span_s * SECOND);
        world.inject(Fault { at, span, target, harm: Harm::Pause }).unwrap();
    }
    world.run_until(50 * SECOND).unwrap();
    let [begun, ended] = [Amendment::Quarantine(liar), Amendment::Release(liar)].map(|wanted| {
        let mut seals = world.record().seals.iter().map(|sealed| &sealed.seal);
        seals.find(|seal| seal.amendments.contains(&wanted)).unwrap()
    });
    assert!(begun.elapsed_ms < 10_000 && ended.term > begun.term);
    let served_ms = ended.elapsed_ms - begun.elapsed_ms;
    assert!((30_000..32_000).contains(&served_ms), "{served_ms}");
}

/// The parent answers every ping, and has every seal. Only their absence tells against it.
#[test]
fn an_only_child_leaves_a_parent_that_passes_on_no_seals() {
    let mut scenario = Scenario { calm_at: 20 * SECOND, ..Scenario::quiet(14, 2) };
    (scenario.settings.min_diameter, scenario.settings.council_size) = (12, Some(1));
    let mut world = World::new(scenario);
    world.run_until(5 * SECOND).unwrap();
    let has_one_child = |(_, node): &(_, &Node)| node.status().children == 1;
    let (parent, _) = world.nodes().filter(has_one_child).last().unwrap();
    let target = Target::Stations(vec![parent]);
    world.inject(Fault { at: 5 * SECOND, span: 15 * SECOND, target, harm: Harm::Swallow }).unwrap();
    world.run_until(8 * SECOND).unwrap();
    for (id, node) in world.nodes() {
        let behind = world.record().round().since(node.chain().round());
        assert!(behind < 10, "station {id} is {behind} rounds behind");
    }
}
