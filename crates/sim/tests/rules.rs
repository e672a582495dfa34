//! Rules whose loss costs time rather than truth, and so needs a closer look than a seed gives it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use relaywood_proto::{Event, File, MS, Micros, SECOND, StationId, Trust};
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
    assert_eq!(largest.borrow().len(), 4);
    for (file, laps) in largest.take() {
        assert!(laps[3] <= laps[0] + laps[0] / 4, "{file:?} grows: {laps:?}");
    }
}
