//! A flipped bit is reported and repaired. The checkers see to it that no other station takes it on.

use std::cell::RefCell;
use std::rc::Rc;

use relaywood_proto::{
    Corruption, Event, Flip, FragmentId, Halt, MS, Micros, Relaying, SECOND, StationId,
};
use relaywood_sim::{Fault, Happening, Harm, Loss, Scenario, Target, World};

const FLIP_AT: Micros = 12 * SECOND;
const STATE: Flip = Flip::Fragment(FragmentId(0));
/// The top bit of the exponent of the first weight, which makes it enormous.
const EXPONENT: usize = 30;

fn scenario(stations: u32, faults: Vec<Fault>) -> Scenario {
    let mut scenario = Scenario { calm_at: 20 * SECOND, faults, ..Scenario::quiet(stations, 1) };
    scenario.settings.round_ms = Some(400);
    scenario.settings.norm_bound = 2.0;
    scenario
}

fn flip(at: Micros, target: Target, place: Flip, bit: usize) -> Fault {
    Fault { at, span: MS, target, harm: Harm::Flip(place, bit) }
}

/// Runs to the end, and gives what each station reported.
fn reports(scenario: Scenario) -> Vec<Corruption> {
    let (mut world, reports) = (World::new(scenario), Rc::new(RefCell::new(Vec::new())));
    let sink = reports.clone();
    world.watch(move |_, _, what| {
        if let Happening::Event(Event::Halted(Halt::Corrupt(part))) = what {
            sink.borrow_mut().push(*part);
        }
    });
    world.run().unwrap();
    reports.take()
}

#[test]
fn a_flip_anywhere_at_the_leader_is_reported_and_repaired_on_a_council_of_any_size() {
    let places = [
        (STATE, Corruption::Fragment),
        (Flip::Ledger, Corruption::Metadata),
        (Flip::ProposedLedger, Corruption::Metadata),
        (Flip::Steps(1), Corruption::Arithmetic),
        (Flip::Proposal, Corruption::Proposal),
    ];
    for (stations, seats) in [(1, 1), (2, 1), (2, 2), (3, 3), (12, 5)] {
        for (place, part) in places {
            for offset in [0, 150 * MS, 300 * MS] {
                let fault = flip(FLIP_AT + offset, Target::Leader, place, EXPONENT);
                let mut scenario = scenario(stations, vec![fault]);
                scenario.settings.council_size = Some(seats);
                assert_eq!(reports(scenario), [part], "{place:?} among {stations}, {seats} seats");
            }
        }
    }
}

#[test]
fn a_flip_at_any_other_station_is_reported_and_repaired() {
    let places = [
        (STATE, Corruption::Fragment),
        (Flip::Ledger, Corruption::Metadata),
        (Flip::Steps(1), Corruption::Arithmetic),
    ];
    for id in (0..12).map(StationId) {
        for (place, part) in places {
            let fault = flip(FLIP_AT, Target::Stations(vec![id]), place, EXPONENT);
            assert_eq!(reports(scenario(12, vec![fault])), [part], "{place:?} at {id}");
        }
    }
}

#[test]
fn a_flip_in_a_sum_in_flight_is_never_sealed() {
    for target in [Target::Leader, Target::Relay] {
        // A sum is in memory for a few milliseconds, so a bit flips in each of a whole round's.
        let flip = |ms| flip(FLIP_AT + ms * MS, target.clone(), Flip::Sum, ms as usize);
        let mut scenario = scenario(12, (0..400).map(flip).collect());
        scenario.settings.min_diameter = 4;
        scenario.settings.relaying = Relaying::Once;
        assert!(reports(scenario).contains(&Corruption::Sum), "{target:?}");
    }
}

#[test]
fn a_flip_in_an_update_that_waits_is_repaired_from_the_log() {
    let harm = Harm::Partition { inward: true, outward: true };
    let target = Target::Stations(vec![StationId(7)]);
    let mut found = 0;
    // Some bits of the coded form are spare, and many others keep it from decoding at all.
    for bit in (0..400).step_by(13) {
        let cut = Fault { at: FLIP_AT, span: 4 * SECOND, target: target.clone(), harm };
        let flip = flip(FLIP_AT + 2 * SECOND, target.clone(), Flip::Update, bit);
        found += usize::from(reports(scenario(8, vec![cut, flip])) == [Corruption::Update]);
    }
    assert!(found > 20, "{found}");
}

#[test]
fn a_leader_that_dies_at_any_moment_after_a_flip_leaves_nothing_wrong_behind() {
    for delay in (1..800).step_by(37) {
        let harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
        let crash =
            Fault { at: FLIP_AT + delay * MS, span: 5 * SECOND, target: Target::Leader, harm };
        reports(scenario(8, vec![flip(FLIP_AT, Target::Leader, STATE, EXPONENT), crash]));
    }
}

#[test]
fn a_flip_is_found_before_it_replaces_a_checkpoint_even_when_nothing_is_sealed() {
    let harm = Harm::Partition { inward: true, outward: true };
    for place in [STATE, Flip::Ledger] {
        let target = Target::Stations(vec![StationId(7)]);
        let cut = Fault { at: FLIP_AT, span: 20 * SECOND, target: target.clone(), harm };
        let mut scenario =
            scenario(8, vec![cut, flip(FLIP_AT + 100 * MS, target, place, EXPONENT)]);
        scenario.calm_at = 40 * SECOND;
        assert_eq!(reports(scenario).len(), 1);
    }
}

/// Arithmetic that is wrong in the same way twice gets past the leader's own check. No other station
/// follows it, and the first to be sure of that halts.
#[test]
fn a_committed_seal_that_does_not_replay_halts_the_members() {
    let fault = flip(FLIP_AT, Target::Leader, Flip::Steps(u32::MAX), 12);
    let mut world = World::new(scenario(5, vec![fault]));
    world.run_until(FLIP_AT - MS).unwrap();
    let leader = world.resolve(&Target::Leader)[0];
    world.stop_judging();
    world.run_until(FLIP_AT + 10 * SECOND).unwrap();

    let round = world.nodes().filter(|(id, _)| *id != leader).map(|(_, n)| n.chain().round()).max();
    let cause = Halt::BadSeal { round: round.unwrap() + 1, signer: leader };
    for member in world.record().council().iter().filter(|id| **id != leader) {
        assert_eq!(world.node(*member).unwrap().halted(), Some(cause));
    }
}
