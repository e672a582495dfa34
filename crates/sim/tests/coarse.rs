//! The coarse stream: who keeps the optimiser, and what a station that was away is sent.

use std::cell::RefCell;
use std::rc::Rc;

use relaywood_proto::{Flip, FragmentId, MS, Message, Micros, Remainder, SECOND, Start, StationId};
use relaywood_sim::{Fault, Happening, Harm, Loss, Operator, Scenario, Target, World};

const CRASH: Harm = Harm::Crash { loss: Loss::Unsynced, silent: false };
const PARAMETERS: usize = 8192;
const LEAF: StationId = StationId(5);

/// Three members and three other stations, which take a step each second with two fragments.
fn coarse(parameters: usize, faults: Vec<Fault>) -> World {
    let mut scenario = Scenario { faults, calm_at: 1000 * SECOND, ..Scenario::quiet(6, 1) };
    scenario.set_model(parameters, 2);
    scenario.use_coarse_stream();
    scenario.machines[LEAF.index()].link_mbit = 20.0;
    scenario.steady_norms = true;
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(3), Some(500));
    scenario.settings.norm_bound = 1000.0;
    World::new(scenario)
}

fn fault(from_s: Micros, until_s: Micros, target: Target, harm: Harm) -> Fault {
    Fault { at: from_s * SECOND, span: (until_s - from_s) * SECOND, target, harm }
}

fn restarts(world: &World) -> usize {
    let starts = world.record().seals.iter().map(|sealed| sealed.seal.coarse.unwrap().start);
    starts.filter(|start| *start == Start::Restarted).count()
}

/// From now on, the bits for each parameter of a fragment in what `pick` takes from messages to the leaf.
fn sizes(world: &mut World, pick: fn(&Message) -> Option<usize>) -> Rc<RefCell<Vec<f32>>> {
    let sizes = Rc::new(RefCell::new(Vec::new()));
    let sink = sizes.clone();
    world.watch(move |_, _, what| match what {
        Happening::Sent { link, message, .. } if link.peer() == LEAF => {
            sink.borrow_mut()
                .extend(pick(message).map(|bytes| (16 * bytes) as f32 / PARAMETERS as f32));
        }
        _ => {}
    });
    sizes
}

fn is_current(world: &World, id: StationId) -> bool {
    let status = world.node(id).unwrap().status();
    status.whole && world.record().round().since(status.round) <= 1
}

#[test]
fn a_seal_goes_outward_with_under_a_bit_a_parameter_and_no_sum_does() {
    let mut world = coarse(PARAMETERS, Vec::new());
    world.run_until(20 * SECOND).unwrap();
    let sizes = sizes(&mut world, |message| match message {
        Message::Sealed { remainder: Remainder::Whole(change), .. } => Some(change.0.len()),
        Message::Parcel(_) => panic!("a sum has gone outward"),
        _ => None,
    });
    world.run_until(40 * SECOND).unwrap();
    // The coder's table is a fifth of that, in a fragment this short.
    let sizes = sizes.borrow();
    assert!(sizes.len() >= 39 && sizes.iter().all(|bits| (0.3..1.0).contains(bits)), "{sizes:?}");
}

#[test]
fn a_station_that_was_away_gets_one_vector_for_each_fragment() {
    let mut world = coarse(PARAMETERS, vec![fault(25, 55, Target::Stations(vec![LEAF]), CRASH)]);
    world.run_until(50 * SECOND).unwrap();
    let sizes = sizes(&mut world, |message| match message {
        Message::Merged { change, .. } => Some(change.0.len()),
        Message::Snapshot { .. } => panic!("it was sent a whole copy"),
        _ => None,
    });
    world.run_until(57 * SECOND).unwrap();
    assert!(is_current(&world, LEAF));
    let sizes = sizes.borrow();
    assert!(sizes.len() == 2 && sizes.iter().all(|bits| *bits < 12.0), "{sizes:?}");
}

#[test]
fn the_optimiser_outlives_every_member_if_they_go_one_at_a_time() {
    let leaders = (0..6).map(|turn| fault(10 + 8 * turn, 12 + 8 * turn, Target::Leader, CRASH));
    let mut world = coarse(16, leaders.collect());
    world.run_until(65 * SECOND).unwrap();
    assert!(world.record().tally().elections >= 7);
    assert!(world.nodes().all(|(_, node)| node.status().missing_optimisers == 0));
    assert_eq!(restarts(&world), 0);
}

#[test]
fn a_new_member_fetches_the_optimiser_and_can_lead_with_it() {
    let mut faults = vec![fault(10, 999, Target::Follower, CRASH)];
    faults.extend((0..4).map(|turn| fault(60 + 8 * turn, 62 + 8 * turn, Target::Leader, CRASH)));
    let mut world = coarse(16, faults);
    world.run_until(5 * SECOND).unwrap();
    let founders = world.record().council().to_vec();
    world.run_until(100 * SECOND).unwrap();
    let newcomer = world.record().council().iter().find(|id| !founders.contains(id)).unwrap();
    assert_eq!(world.node(*newcomer).unwrap().status().missing_optimisers, 0);
    assert_eq!(restarts(&world), 0);
}

#[test]
fn a_council_that_goes_all_at_once_restarts_each_optimiser_once_and_says_so() {
    let mut world = coarse(16, vec![fault(15, 17, Target::Council, CRASH)]);
    world.run_until(40 * SECOND).unwrap();
    assert_eq!(restarts(&world), 2);
    assert!(world.record().round().0 > 60 && is_current(&world, LEAF));
    assert!(world.nodes().all(|(_, node)| node.status().missing_optimisers == 0));
}

#[test]
fn a_bit_that_flips_in_an_optimiser_goes_no_further() {
    for target in [Target::Leader, Target::Follower] {
        let harm = Harm::Flip(Flip::Optimiser(FragmentId(1)), 22);
        let mut world = coarse(16, vec![Fault { at: 15 * SECOND, span: MS, target, harm }]);
        world.run_until(30 * SECOND).unwrap();
        assert_eq!((world.record().tally().flips, restarts(&world)), (1, 0));
        assert!(world.nodes().all(|(_, node)| node.status().missing_optimisers == 0));
    }
}

#[test]
fn the_run_closes_only_once_the_remainder_has_been_paid() {
    let operator = Some(Operator { ends_in_storm: true, ..Operator::default() });
    let mut scenario = Scenario { operator, calm_at: 1000 * SECOND, ..Scenario::quiet(4, 1) };
    scenario.set_model(64, 32);
    scenario.use_coarse_stream();
    (scenario.settings.planned_s, scenario.settings.round_ms) = (15.0, Some(100));
    let mut world = World::new(scenario);
    while world.record().undrained.is_none() {
        assert!(world.now() < 60 * SECOND, "the run has not closed");
        world.run_until(world.now() + 50 * MS).unwrap();
    }
    assert!(world.nodes().all(|(_, node)| node.status().at_rest));
}

#[test]
fn a_link_that_cannot_carry_every_change_keeps_its_station_a_few_sweeps_behind_and_no_more() {
    // The changes alone would take 0.06 Mbit.
    let slow = fault(10, 100, Target::Stations(vec![LEAF]), Harm::SlowLink(0.04));
    let mut world = coarse(8 * PARAMETERS, vec![slow]);
    for time_s in [30, 45, 60] {
        world.run_until(time_s * SECOND).unwrap();
        let (round, status) = (world.record().round(), world.node(LEAF).unwrap().status());
        assert!(round.0 as Micros >= 2 * time_s - 4, "the others wait");
        assert!(
            round.since(status.round) <= 6 && round.since(status.model_round) <= 16,
            "{status:?}"
        );
    }
}

#[test]
fn a_member_that_pauses_for_seconds_of_short_rounds_keeps_its_optimiser() {
    let faults = vec![fault(8, 13, Target::Follower, Harm::Pause)];
    let mut scenario = Scenario { faults, calm_at: 1000 * SECOND, ..Scenario::quiet(6, 1) };
    scenario.use_coarse_stream();
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(3), Some(20));
    let mut world = World::new(scenario);
    world.run_until(7 * SECOND).unwrap();
    world.watch(|_, _, what| {
        assert!(!matches!(what, Happening::Sent { message: Message::WantOptimiser(_), .. }));
    });
    world.run_until(20 * SECOND).unwrap();
    assert!(world.record().council().iter().all(|id| world.node(*id).unwrap().status().voting));
}

#[test]
fn a_slow_link_rounds_coarsely_and_the_others_finely_and_their_sums_are_exact() {
    let mut scenario = Scenario { calm_at: 1000 * SECOND, ..Scenario::quiet(6, 1) };
    scenario.use_coarse_stream();
    scenario.set_model(PARAMETERS, 2);
    (scenario.settings.refinement, scenario.steady_norms) = (8, true);
    for (machine, mbit) in
        scenario.machines.iter_mut().zip([500.0, 500.0, 500.0, 500.0, 20.0, 20.0])
    {
        machine.link_mbit = mbit;
    }
    let mut world = World::new(scenario);
    world.run_until(10 * SECOND).unwrap();
    let (record, mut multiples) = (world.record(), [0.0; 6]);
    for (id, accepted) in &record.updates {
        let sealed = accepted.fate.and_then(|(round, _)| record.sealed(round)?.seal.round_params);
        if let Some(round_params) = sealed {
            multiples[id.origin.index()] =
                accepted.update.quant_step / round_params.scale.quant_step;
        }
    }
    assert_eq!(multiples, [1.0, 1.0, 1.0, 1.0, 8.0, 8.0]);
}
