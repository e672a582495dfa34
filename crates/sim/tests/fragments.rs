//! Models of hundreds of fragments, where a sweep is far longer than a round.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use relaywood_proto::{File, MS, Micros, SECOND, StationId};
use relaywood_sim::{Fault, Happening, Harm, Scenario, Target, World};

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
    for file in world.record().layout.fragment_ids().map(File::Fragment).chain([File::Books]) {
        let waited = world.now() - written.borrow()[&file];
        assert!(waited < 2 * 100 * ROUND, "{file:?} has not been saved for {waited} µs");
    }
}
