//! A station that cannot keep up slows itself alone, in virtual time.

use relaywood_proto::{Bottleneck, MS, Micros, SECOND, StationId, Status};
use relaywood_sim::{Fault, Harm, Scenario, Target, World};

const FAULT_AT: Micros = 10 * SECOND;
const CALM_AT: Micros = 45 * SECOND;

/// Sums take about a third of each link with one fragment, and with several the links set the pace.
fn cluster(fragments: u32) -> Scenario {
    let mut scenario = Scenario { calm_at: CALM_AT, steady_norms: true, ..Scenario::quiet(10, 2) };
    scenario.as_bytes = false;
    scenario.set_model(2000 * fragments as usize, fragments);
    for (index, machine) in scenario.machines.iter_mut().enumerate() {
        machine.link_mbit = if index % 5 < 3 { 4.0 } else { 0.4 };
    }
    scenario
}

/// Runs until just before the fault ends, and gives the station that it struck.
fn during(fragments: u32, target: Target, harm: Harm) -> (World, StationId) {
    let mut world = World::new(cluster(fragments));
    world.run_until(FAULT_AT - MS).unwrap();
    let victim = world.resolve(&target)[0];
    let target = Target::Stations(vec![victim]);
    world.inject(Fault { at: FAULT_AT, span: CALM_AT - FAULT_AT, target, harm }).unwrap();
    world.run_until(CALM_AT - MS).unwrap();
    (world, victim)
}

fn rounds_per_s(world: &World, from: Micros, until: Micros) -> f32 {
    let seals = world.record().seals.iter().filter(|sealed| (from..until).contains(&sealed.at));
    seals.count() as f32 * SECOND as f32 / (until - from) as f32
}

fn status(world: &World, station: StationId) -> Status {
    world.node(station).unwrap().status()
}

#[test]
fn one_slow_link_slows_its_own_station_alone() {
    let leaf = Target::Stations(vec![StationId(9)]);
    for fragments in [1, 4] {
        for target in [leaf.clone(), Target::Relay, Target::Follower, Target::Leader] {
            let case = format!("{target:?}, {fragments} fragments");
            let (mut world, victim) = during(fragments, target, Harm::SlowLink(0.1));

            let usual = rounds_per_s(&world, FAULT_AT / 2, FAULT_AT);
            let kept = rounds_per_s(&world, FAULT_AT, CALM_AT) / usual;
            assert!(kept > 0.9, "{case}: {kept} of the rounds");
            for (id, _) in world.nodes() {
                let bottleneck = (id == victim).then_some(Bottleneck::Link);
                assert_eq!(status(&world, id).bottleneck, bottleneck, "{case}: station {id}");
            }
            let updates = world.record().updates.values();
            let waits = updates.filter(|one| one.at < CALM_AT - 20 * SECOND && one.fate.is_none());
            assert_eq!(waits.count(), 0, "{case}: updates wait for the link to recover");
            // The checkers see to it that the victim ends with the same bits.
            world.run().unwrap();
        }
    }
}

#[test]
fn a_slow_disk_is_named_and_lengthens_no_round() {
    let (mut world, victim) = during(1, Target::Relay, Harm::SlowSync(3 * SECOND));
    let usual = rounds_per_s(&world, FAULT_AT / 2, FAULT_AT);
    assert!(rounds_per_s(&world, FAULT_AT, CALM_AT) > 0.95 * usual);
    assert_eq!(status(&world, victim).bottleneck, Some(Bottleneck::Disk));
    world.run().unwrap();
}

#[test]
fn rounds_lengthen_until_everyone_keeps_up_if_every_link_is_slow() {
    for fragments in [1, 4] {
        let (target, harm) = (Target::All, Harm::SlowLink(0.3));
        let faults = vec![Fault { at: FAULT_AT, span: CALM_AT - FAULT_AT, target, harm }];
        let mut world = World::new(Scenario { faults, ..cluster(fragments) });
        world.run_until(CALM_AT - MS).unwrap();
        for (id, _) in world.nodes() {
            let status = status(&world, id);
            let behind = world.record().round().since(status.model_round);
            assert!(behind < 16, "{fragments} fragments: station {id} is {behind} rounds behind");
        }
        world.run().unwrap();
    }
}
