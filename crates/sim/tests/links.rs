//! The run fits its links, and a station that cannot keep up slows itself alone. All in virtual time.

use std::cell::RefCell;
use std::rc::Rc;

use relaywood_proto::{Bottleneck, Lane, MS, Message, Micros, SECOND, StationId, Status};
use relaywood_sim::{Fault, Happening, Harm, Loss, Scenario, Target, World, sweep};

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

/// At 0.3 Mbit/s a snapshot takes it 4 s, and seals overtake that. At 0.06 it is sent none.
#[test]
fn a_station_on_a_slow_link_hears_the_seals_on_time() {
    for (mbit, most_behind) in [(0.3, 4), (0.06, 15)] {
        let (victim, calm_at) = (StationId(4), CALM_AT);
        let mut scenario = Scenario { calm_at, as_bytes: false, ..Scenario::quiet(5, 1) };
        scenario.set_model(8000, 1);
        scenario.machines.iter_mut().for_each(|machine| machine.step = 90 * MS);
        let (target, harm) = (Target::Stations(vec![victim]), Harm::SlowLink(mbit));
        scenario.faults = vec![Fault { at: FAULT_AT, span: calm_at - FAULT_AT, target, harm }];
        let mut world = World::new(scenario);
        for at in (25 * SECOND..calm_at).step_by(SECOND as usize) {
            world.run_until(at).unwrap();
            let behind = world.record().round().since(status(&world, victim).round);
            assert!(behind <= most_behind, "{mbit} Mbit/s: {behind} rounds behind at {at}");
        }
        world.run().unwrap();
    }
}

/// Sums and entries queue for it before anyone knows that it is slow, and the seals must not wait behind those.
#[test]
fn a_member_hears_the_seals_on_time_from_the_moment_that_its_link_slows() {
    for seed in 0..3 {
        let calm_at = 25 * SECOND;
        let mut scenario = Scenario { seed, calm_at, as_bytes: false, ..Scenario::quiet(8, 1) };
        scenario.set_model(8000, 1);
        scenario.settings.council_size = Some(5);
        scenario.machines.iter_mut().for_each(|machine| machine.step = 90 * MS);
        let mut world = World::new(scenario);
        world.run_until(FAULT_AT - MS).unwrap();
        let victim = world.resolve(&Target::Follower)[0];
        let (target, harm) = (Target::Stations(vec![victim]), Harm::SlowLink(0.2));
        world.inject(Fault { at: FAULT_AT, span: calm_at - FAULT_AT, target, harm }).unwrap();
        for at in (FAULT_AT..calm_at).step_by(SECOND as usize / 2) {
            world.run_until(at).unwrap();
            let behind = world.record().round().since(status(&world, victim).round);
            assert!(behind <= 15, "seed {seed}: {behind} rounds behind at {at}");
        }
        world.run().unwrap();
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

#[test]
fn the_lead_settles_when_every_card_overstates_its_link() {
    let calm_at = 60 * SECOND;
    let mut scenario = Scenario { calm_at, as_bytes: false, ..Scenario::quiet(8, 4) };
    scenario.set_model(4000, 4);
    let (target, harm) = (Target::All, Harm::SlowLink(0.6));
    scenario.faults = vec![Fault { at: SECOND, span: calm_at, target, harm }];
    let mut world = World::new(scenario);
    world.run_until(calm_at).unwrap();
    let seals =
        Vec::from_iter(world.record().seals.iter().filter(|sealed| sealed.at > 15 * SECOND));
    assert_eq!(seals[0].seal.term, seals[seals.len() - 1].seal.term);
    let silence = seals.windows(2).map(|pair| pair[1].at - pair[0].at).max().unwrap();
    assert!(silence < 1500 * MS, "{silence}");
}

/// Equal links, on which a leader that fed the whole council would be by far the busiest station.
fn with_equal_links(mut scenario: Scenario, seats: u32) -> Scenario {
    scenario.set_model(4000, 2);
    (scenario.settings.council_size, scenario.settings.round_ms) = (Some(seats), None);
    (scenario.settings.min_diameter, scenario.as_bytes) = (0, false);
    scenario.machines.iter_mut().for_each(|machine| machine.link_mbit = 0.8);
    scenario
}

#[test]
fn members_pass_entries_on_so_that_each_gets_one_copy_and_the_leader_sends_few() {
    for is_coarse in [false, true] {
        let mut scenario = with_equal_links(Scenario::quiet(9, 1), 7);
        if is_coarse {
            scenario.use_coarse_stream();
        }
        let mut world = World::new(scenario);
        world.run_until(FAULT_AT).unwrap();
        let (sent, first) = (Rc::new(RefCell::new(Vec::new())), world.record().round());
        let sink = sent.clone();
        world.watch(move |_, station, what| {
            if let Happening::Sent { link, message, bytes: 500.., .. } = what
                && message.lane() == Lane::Bulk
                && !matches!(message, Message::Parcel(_))
            {
                sink.borrow_mut().push((station, link.peer()));
            }
        });
        world.run_until(2 * FAULT_AT).unwrap();

        let (sent, rounds) = (sent.take(), world.record().round().since(first) as f32);
        let leader = world.resolve(&Target::Leader)[0];
        let council = world.record().council();
        let to_members = sent.iter().filter(|(from, to)| *from == leader && council.contains(to));
        let copies = to_members.count() as f32 / rounds;
        assert!((0.9..3.1).contains(&copies), "the leader sends {copies} copies");
        for member in council.iter().filter(|id| **id != leader) {
            let copies = sent.iter().filter(|(_, to)| to == member).count() as f32 / rounds;
            assert!((0.9..1.1).contains(&copies), "member {member} gets {copies} copies");
        }
    }
}

/// The leader then feeds the orphans itself, five copies in place of three, and rounds grow to match.
#[test]
fn sealing_goes_on_when_a_member_that_feeds_others_fails() {
    let kill = Harm::Crash { loss: Loss::Unsynced, silent: true };
    for harm in [kill, Harm::Pause, Harm::SlowDisk, Harm::SlowLink(0.05)] {
        let calm_at = 3 * FAULT_AT;
        let mut world =
            World::new(with_equal_links(Scenario { calm_at, ..Scenario::quiet(7, 1) }, 7));
        world.run_until(FAULT_AT).unwrap();
        let feeds =
            |id: &StationId| status(&world, *id).depth == 1 && status(&world, *id).children > 0;
        let target = Target::Stations(vec![(0..7).map(StationId).find(feeds).unwrap()]);
        world.inject(Fault { at: FAULT_AT + MS, span: calm_at, target, harm }).unwrap();
        world.run_until(calm_at).unwrap();

        let seals = world.record().seals.iter().filter(|sealed| sealed.at > FAULT_AT - SECOND);
        let times: Vec<_> = seals.map(|sealed| sealed.at).chain([calm_at]).collect();
        let silence = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        let kept =
            rounds_per_s(&world, FAULT_AT, calm_at) / rounds_per_s(&world, FAULT_AT / 2, FAULT_AT);
        assert!(silence < 2 * SECOND && kept > 0.6, "{harm:?}: {silence} us, {kept} of the rounds");
        world.run().unwrap();
    }
}

/// `LINK_SEEDS=2000` tries more.
#[test]
fn random_faults_break_no_promise_where_the_links_set_the_pace() {
    let seeds = std::env::var("LINK_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    let draw = |seed| {
        let fits =
            |one: &Scenario| (5..=8).contains(&one.machines.len()) && one.calm_at <= 20 * SECOND;
        with_equal_links((seed * 1000..).map(Scenario::draw).find(fits).unwrap(), 5)
    };
    let mut failures = Vec::new();
    sweep(draw, 0..seeds, 2, |seed, violation| {
        failures.push(format!("seed {seed}: {violation}"));
        true
    });
    assert!(failures.is_empty(), "{failures:#?}");
}
