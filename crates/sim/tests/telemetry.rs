//! What any station can say of all the others, and what that costs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use relaywood_proto::{Condition, MS, Message, Micros, SECOND, StationId};
use relaywood_sim::{Fault, Happening, Harm, Loss, Scenario, Target, World};

const KILL: Harm = Harm::Crash { loss: Loss::Unsynced, silent: false };

fn settled(stations: u32, link_mbit: f32, faults: Vec<Fault>) -> World {
    let mut scenario = Scenario { calm_at: 100 * SECOND, faults, ..Scenario::quiet(stations, 4) };
    scenario.machines.iter_mut().for_each(|machine| machine.link_mbit = link_mbit);
    let mut world = World::new(scenario);
    world.run_until(9 * SECOND).unwrap();
    world
}

/// The deepest leaves first.
fn leaves(world: &World) -> Vec<StationId> {
    let mut all: Vec<_> = world.nodes().map(|(id, node)| (node.status(), id)).collect();
    all.retain(|(status, _)| status.children == 0 && !status.member);
    all.sort_by_key(|(status, _)| u32::MAX - status.depth);
    all.into_iter().map(|(_, id)| id).collect()
}

fn watch_for(world: &mut World, viewer: Option<StationId>, span: Micros) {
    for _ in 0..span / (100 * MS) {
        viewer.map(|viewer| world.look(viewer));
        world.run_until(world.now() + 100 * MS).unwrap();
    }
}

/// Telemetry's bytes a second to and from each station.
fn traffic(world: &mut World, viewer: Option<StationId>) -> BTreeMap<StationId, usize> {
    let totals = Rc::new(RefCell::new(BTreeMap::new()));
    let sink = totals.clone();
    world.watch(move |_, station, what| {
        if let Happening::Sent { link, message: Message::Telemetry(_), bytes, .. } = what {
            for end in [station, link.peer()] {
                *sink.borrow_mut().entry(end).or_default() += bytes;
            }
        }
    });
    watch_for(world, viewer, 10 * SECOND);
    totals.take().into_iter().map(|(station, bytes): (_, usize)| (station, bytes / 10)).collect()
}

#[test]
fn a_leaf_sees_the_whole_tree_and_then_a_dead_relay_and_its_repair() {
    let fault = Fault { at: 12 * SECOND, span: 50 * SECOND, target: Target::Relay, harm: KILL };
    let mut world = settled(40, 100.0, vec![fault]);
    let viewer = leaves(&world)[0];
    assert!(!world.look(viewer));
    watch_for(&mut world, Some(viewer), 2 * SECOND);
    assert!(world.look(viewer));
    let parents: BTreeMap<_, _> = world.nodes().map(|(id, n)| (id, n.status().parent)).collect();
    for (id, parent) in &parents {
        let station_status = world.node(viewer).unwrap().monitor().station_status(*id);
        assert_eq!(station_status.condition, Condition::Well);
        assert_eq!(station_status.metrics.unwrap().1.parent, *parent);
    }

    watch_for(&mut world, Some(viewer), 8 * SECOND);
    let dead = *parents.keys().find(|id| world.node(**id).is_none()).unwrap();
    let node = world.node(viewer).unwrap();
    assert_eq!(node.monitor().station_status(dead).condition, Condition::Silent);
    assert_eq!(
        node.monitor().run_summaries().next_back().unwrap().1.conditions,
        [39, 0, 0, 0, 0, 0, 1]
    );
    let orphans: Vec<_> = parents.iter().filter(|(_, parent)| **parent == Some(dead)).collect();
    assert!(!orphans.is_empty());
    for (orphan, _) in orphans {
        assert_eq!(node.monitor().station_status(*orphan).repair.unwrap().1.from, dead);
    }
}

#[test]
fn a_restarted_station_is_given_the_curve_from_before() {
    let fault = Fault { at: 12 * SECOND, span: SECOND, target: Target::Relay, harm: KILL };
    let mut world = settled(12, 100.0, vec![fault]);
    world.run_until(18 * SECOND).unwrap();
    assert!(world.nodes().all(|(_, node)| node.monitor().losses().training.points()[0].0 < 8.0));
}

#[test]
fn only_the_way_to_a_viewer_costs_more_in_a_larger_cluster() {
    for (stations, link_mbit) in [(16, 100.0), (128, 100.0), (64, 0.5)] {
        let mut world = settled(stations, link_mbit, Vec::new());
        let leaves = leaves(&world);
        let unwatched = traffic(&mut world, None);
        let watched = traffic(&mut world, Some(leaves[0]));
        let (bystander, busiest) = (watched[&leaves[1]], *watched.values().max().unwrap());
        println!(
            "{stations} stations on {link_mbit} Mbit, in bytes a second: a leaf {}, watching {}, \
             beside one {bystander}; the busiest {busiest}",
            unwatched[&leaves[0]], watched[&leaves[0]]
        );
        assert!(unwatched[&leaves[0]].max(bystander) < 150);
        assert!((busiest as f32) < 0.01 * link_mbit * 1e6 / 8.0);
    }
}

#[test]
fn a_viewer_on_the_one_scarce_link_takes_nobody_for_silent() {
    let mut scenario = Scenario { calm_at: 100 * SECOND, ..Scenario::quiet(64, 4) };
    let viewer = StationId(63);
    scenario.machines[viewer.index()].link_mbit = 0.5;
    let mut world = World::new(scenario);
    watch_for(&mut world, Some(viewer), 20 * SECOND);
    let node = world.node(viewer).unwrap();
    let mut silent: Vec<_> =
        world.nodes().map(|(id, _)| (id, node.monitor().station_status(id))).collect();
    silent.retain(|(_, station_status)| station_status.condition == Condition::Silent);
    assert!(silent.is_empty(), "{} seem silent, such as {:?}", silent.len(), silent[0]);
}
