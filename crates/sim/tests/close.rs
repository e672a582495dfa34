//! The close of a run, when a station is away or lies.

use relaywood_proto::{MS, Micros, SECOND, StationId, Trust};
use relaywood_sim::{Attack, Fault, Harm, Loss, Operator, Scenario, Target, World};

const CUT_OFF: Harm = Harm::Partition { inward: true, outward: true };

/// A run whose fifteen seconds of training end while the faults go on.
fn short_run(stations: u32, seed: u64) -> Scenario {
    let operator = Some(Operator { ends_in_storm: true, ..Operator::default() });
    let mut scenario =
        Scenario { seed, operator, calm_at: 1000 * SECOND, ..Scenario::quiet(stations, 4) };
    scenario.settings.planned_s = 15.0;
    scenario
}

fn fault(from_s: Micros, until_s: Micros, target: Target, harm: Harm) -> Fault {
    Fault { at: from_s * SECOND, span: (until_s - from_s) * SECOND, target, harm }
}

fn station(id: u32) -> Target {
    Target::Stations(vec![StationId(id)])
}

/// Runs until then, and gives the stations that the closing seal names, if there has been one.
fn closing_by(world: &mut World, time_s: Micros) -> Option<Vec<u32>> {
    world.run_until(time_s * SECOND).unwrap();
    Some(world.record().undrained.as_ref()?.iter().map(|id| id.0).collect())
}

#[test]
fn a_relay_that_pauses_does_not_stand_in_for_a_station_that_is_away() {
    for seed in 0..4 {
        let mut scenario = short_run(32, seed);
        scenario.faults =
            vec![fault(12, 40, station(31), CUT_OFF), fault(25, 27, Target::Relay, Harm::Pause)];
        let mut world = World::new(scenario);
        assert_eq!(closing_by(&mut world, 39), None);
        assert_eq!(closing_by(&mut world, 60), Some(vec![]));
    }
}

#[test]
fn every_station_ends_with_the_mean_of_the_trusted_stations_buffers() {
    for seed in 0..4 {
        let mut scenario = short_run(32, seed);
        scenario.machines[31].trust = Trust::Partial;
        // The lead changes while the close waits for a station that is cut off.
        scenario.faults =
            vec![fault(12, 30, station(30), CUT_OFF), fault(20, 24, Target::Leader, Harm::Pause)];
        let mut world = World::new(scenario);
        world.run_until(11 * SECOND).unwrap();
        for id in 0..32 {
            let value = if id == 31 { 1e9 } else { id as f32 };
            world.set_buffers(StationId(id), &[value, 0.1]);
        }
        assert_eq!(closing_by(&mut world, 60), Some(vec![]));
        let means = world.nodes().map(|(_, node)| &node.chain().metadata().admin.buffers);
        let means = Vec::from_iter(means);
        assert!(means.len() == 32 && means.iter().all(|mean| *mean == means[0]));
        assert!((means[0][0] - 15.0).abs() < 0.2 && means[0][1] == 0.1, "{means:?}");
    }
}

#[test]
fn a_leaf_with_many_parents_does_not_stand_in_for_one_either() {
    // On this seed the liar's figures are true, and it speaks for the others.
    let mut scenario = short_run(12, 13);
    scenario.machines[11].trust = Trust::Partial;
    scenario.liar = Some((StationId(11), Attack::Misreport));
    scenario.faults = vec![fault(12, 40, station(10), CUT_OFF)];
    assert_eq!(closing_by(&mut World::new(scenario), 39), None);
}

#[test]
fn after_finish_the_closing_seal_names_who_had_not_drained_and_nobody_else() {
    let mut scenario = short_run(12, 0);
    scenario.faults =
        vec![fault(12, 100, station(11), CUT_OFF), fault(22, 100, station(10), CUT_OFF)];
    let mut world = World::new(scenario);
    assert_eq!(closing_by(&mut world, 30), None);
    world.end_training(0).unwrap();
    assert_eq!(closing_by(&mut world, 40), Some(vec![11]));
}

#[test]
fn a_station_that_had_drained_is_named_if_it_has_trained_again_since() {
    let mut scenario = short_run(12, 0);
    scenario.faults = vec![fault(12, 22, station(11), CUT_OFF)];
    let mut world = World::new(scenario);
    world.run_until(20 * SECOND).unwrap();
    // It hears the command and trains again, but its rows no longer get out.
    let mute = Harm::Partition { inward: false, outward: true };
    world.end_training(5 * SECOND).unwrap();
    world.run_until(20 * SECOND + 20 * MS).unwrap();
    world.inject(fault(20, 50, station(10), mute)).unwrap();
    assert_eq!(closing_by(&mut world, 49), Some(vec![10]));
}

#[test]
fn a_liar_that_keeps_offering_cannot_hold_a_finished_run_open() {
    let mut scenario = short_run(6, 0);
    scenario.machines[5].trust = Trust::Partial;
    scenario.liar = Some((StationId(5), Attack::Pad));
    let mut world = World::new(scenario);
    assert_eq!(closing_by(&mut world, 20), None);
    world.end_training(0).unwrap();
    assert_eq!(closing_by(&mut world, 65), Some(vec![5]));
    let seals = &world.record().seals;
    assert!(seals.iter().any(|sealed| sealed.at > 50 * SECOND && !sealed.manifest.is_empty()));
}

/// Only a leaf follows the council to the end of training, and then the council's disks go back.
#[test]
fn having_drained_in_seals_that_were_abandoned_does_not_count() {
    let mut scenario = Scenario { reckless: true, ..short_run(8, 0) };
    (scenario.settings.council_size, scenario.machines[7].trust) = (Some(3), Trust::Partial);
    // The council seals only while those that are away are no majority of the trusted stations.
    scenario.machines[3].trust = Trust::Partial;
    let stations = |ids: std::ops::Range<u32>| Target::Stations(ids.map(StationId).collect());
    let old_disk = Harm::Crash { loss: Loss::Recent(52 * SECOND), silent: false };
    scenario.machines[..3].iter_mut().for_each(|machine| machine.link_mbit = 500.0);
    scenario.faults =
        vec![fault(10, 60, stations(3..7), Harm::Pause), fault(60, 61, stations(0..3), old_disk)];
    let mut world = World::new(scenario);
    assert_eq!(closing_by(&mut world, 59), None);
    assert!(world.node(StationId(7)).unwrap().is_over());
    assert_eq!(closing_by(&mut world, 200), Some(vec![]));
    assert!(world.record().abandoned().count() > 0);
}

/// Seals take several rounds to commit, so the next ones are proposed before the command is in force.
#[test]
fn a_command_to_train_for_longer_does_not_close_a_run_that_has_waited_long() {
    let mut scenario = short_run(6, 0);
    (scenario.settings.round_ms, scenario.sync) = (Some(100), 400 * MS);
    scenario.faults = vec![fault(12, 200, station(5), CUT_OFF)];
    let mut world = World::new(scenario);
    assert_eq!(closing_by(&mut world, 70), None);
    world.end_training(30 * SECOND).unwrap();
    assert_eq!(closing_by(&mut world, 95), None);
    assert_eq!(closing_by(&mut world, 120), Some(vec![5]));
}

/// The council is cut off at some moment near the close, and closes all the same if it has heard enough.
#[test]
fn a_run_that_is_split_as_it_closes_ends_with_one_model() {
    let mut closed_alone = 0;
    for cut_ms in (16_000..23_000).step_by(500) {
        let mut scenario = Scenario { machines: Scenario::quiet(7, 1).machines, ..short_run(7, 0) };
        scenario.set_model(12, 3);
        scenario.use_coarse_stream();
        scenario.settings.round_ms = Some(400);
        let council = Target::Stations((0..3).map(StationId).collect());
        scenario.faults = vec![Fault { at: cut_ms * MS, ..fault(0, 100, council, CUT_OFF) }];
        let mut world = World::new(scenario);
        world.run_until(60 * SECOND).unwrap();
        let [ours, theirs] = [0, 6].map(|id| world.node(StationId(id)).unwrap());
        if ours.status().closed && !theirs.status().closed {
            closed_alone += 1;
            assert!(ours.all_params() == theirs.all_params(), "cut at {cut_ms} ms");
        }
    }
    assert!(closed_alone > 0);
}
