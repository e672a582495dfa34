//! What relaying by sums means, shown on a chain of stations.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use relaywood_proto::{
    Event, FragmentId, MS, Message, Micros, Relaying, SECOND, StationId, UpdateId,
};
use relaywood_sim::{Happening, Scenario, World};

/// A chain that has settled, and its stations from one end to the other.
fn chain(stations: u32, parameters: usize, relaying: Relaying) -> (World, Vec<StationId>) {
    let mut scenario = Scenario::quiet(stations, 1);
    scenario.set_model(parameters, 1);
    scenario.settings.min_diameter = stations - 1;
    scenario.settings.council_size = Some(1);
    scenario.settings.round_ms = Some(1000);
    scenario.settings.relaying = relaying;
    scenario.near_delay = 10 * MS;
    let mut world = World::new(scenario);
    world.run_until(20 * SECOND).unwrap();

    let parents: BTreeMap<_, _> =
        world.nodes().map(|(id, node)| (id, node.status().parent)).collect();
    let joined = |a: StationId, b: StationId| parents[&a] == Some(b) || parents[&b] == Some(a);
    let is_end =
        |id: &&StationId| parents.keys().filter(|other| joined(**id, **other)).count() == 1;
    let mut line = vec![*parents.keys().find(is_end).unwrap()];
    while let Some(next) =
        parents.keys().find(|id| !line.contains(id) && joined(**id, line[line.len() - 1]))
    {
        line.push(*next);
    }
    assert_eq!(line.len(), parents.len(), "the tree is not a chain: {parents:?}");
    (world, line)
}

/// When each station heard of an update in a parcel, and when it applied the update's seal.
#[derive(Default)]
struct Arrivals {
    heard: BTreeMap<StationId, Micros>,
    applied: BTreeMap<StationId, Micros>,
}

#[test]
fn an_update_is_heard_in_order_of_distance_and_before_its_seal() {
    let (mut world, line) = chain(9, 12, Relaying::Prompt);
    let arrivals = Rc::new(RefCell::new(BTreeMap::<UpdateId, Arrivals>::new()));
    let sink = arrivals.clone();
    world.watch(move |now, station, what| {
        let (Happening::Event(Event::Heard { manifest, .. })
        | Happening::Event(Event::Applied { manifest, .. })) = what
        else {
            return;
        };
        for entry in manifest.iter() {
            let mut all = sink.borrow_mut();
            let Arrivals { heard, applied } = all.entry(entry.id).or_default();
            let is_seal = matches!(what, Happening::Event(Event::Applied { .. }));
            assert!(if is_seal { applied } else { heard }.insert(station, now).is_none());
        }
    });
    world.run_until(40 * SECOND).unwrap();

    let updates = world.record().updates.values();
    let watched: Vec<_> = updates.filter(|one| (21..36).contains(&(one.at / SECOND))).collect();
    assert_eq!(watched.len(), 15 * line.len());
    for accepted in watched {
        let id = accepted.update.id;
        let Arrivals { heard, applied } = &arrivals.borrow()[&id];
        assert_eq!(heard.len(), line.len() - 1, "{id} did not reach every other station unsealed");
        assert!(
            heard.iter().all(|(station, at)| *at < applied[station]),
            "{id} came with its seal"
        );

        let place = line.iter().position(|station| *station == id.origin).unwrap();
        let times: Vec<_> = line.iter().map(|s| heard.get(s).unwrap_or(&accepted.at)).collect();
        let outward =
            times[..=place].is_sorted_by(|a, b| a > b) && times[place..].is_sorted_by(|a, b| a < b);
        assert!(outward, "{id} was heard out of order: {times:?}");
    }
}

#[test]
fn a_parcel_holds_one_vector_however_many_origins_it_names() {
    let (mut world, _) = chain(33, 4096, Relaying::Once);
    let sizes = Rc::new(RefCell::new(BTreeMap::<usize, usize>::new()));
    let (sink, len) = (sizes.clone(), world.record().layout.len(FragmentId(0)));
    world.watch(move |_, _, what| {
        if let Happening::Sent { message: Message::Parcel(parcel), bytes, .. } = what {
            assert!(parcel.sum.unpack(len).is_ok());
            let origins = parcel.manifest.chunk_by(|a, b| a.id.origin == b.id.origin).count();
            let mut sizes = sink.borrow_mut();
            let largest = sizes.entry(origins).or_default();
            *largest = (*largest).max(*bytes);
        }
    });
    world.run_until(30 * SECOND).unwrap();

    let sizes = sizes.borrow();
    println!("largest parcel in bytes, by origins: {sizes:?}");
    let (origins, bytes) = sizes.last_key_value().unwrap();
    // A sum of sixteen is four times as long as its parts, which costs two bits a value.
    assert!(*origins >= 16 && *bytes < 2 * sizes[&1], "{sizes:?}");
}
