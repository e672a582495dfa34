//! What one partly trusted station can do to the run's settings, against a twin run in which it is honest.

use relaywood_proto::{MS, SECOND, Seal, StationId, Trust};
use relaywood_sim::{Attack, Fault, Harm, Scenario, Target, World};

/// Stations whose step times are a factor of ten apart. The last, and every fifth, is partly trusted.
fn uneven(stations: u32, staleness_bound: Option<u32>) -> Scenario {
    let quiet = Scenario::quiet(stations, stations.div_ceil(8));
    let mut scenario = Scenario { as_bytes: false, steady_norms: true, ..quiet };
    // With fewer parameters, chance alone moves the rate by a tenth.
    scenario.set_model(512, 1);
    for (index, machine) in (1..).zip(&mut scenario.machines) {
        machine.step = [250, 2500, 700, 400, 1300, 300, 900][index as usize % 7] * MS;
        if index % 5 == 0 || index == stations {
            machine.trust = Trust::Partial;
        }
    }
    scenario.settings.staleness_bound = staleness_bound;
    scenario
}

/// The same, but the last station's parcels never leave. A leaf with many parents forfeits most of its
/// updates, and the rate falls when updates are missing. This leaves the effect of its reports alone.
fn reports_only(stations: u32, staleness_bound: Option<u32>) -> Scenario {
    let (target, calm_at) = (Target::Stations(vec![StationId(stations - 1)]), 100 * SECOND);
    let faults = vec![Fault { at: MS, span: calm_at, target, harm: Harm::Swallow }];
    Scenario { faults, calm_at, ..uneven(stations, staleness_bound) }
}

/// The geometric means of the rate, the quantisation step and the round's length, from 20 s to 60 s.
fn settings(scenario: Scenario) -> [f64; 3] {
    let mut world = World::new(scenario);
    world.run_until(60 * SECOND).unwrap();
    let late = world.record().seals.iter().filter(|sealed| sealed.at > 20 * SECOND);
    let seals: Vec<_> = late.map(|sealed| &*sealed.seal).collect();
    let mean = |read: fn(&Seal) -> Option<f32>| {
        let logs: Vec<_> = seals.iter().filter_map(|seal| read(seal)).map(f32::ln).collect();
        (logs.iter().map(|log| f64::from(*log)).sum::<f64>() / logs.len() as f64).exp()
    };
    [
        mean(|seal| Some(seal.step?.rate.value()).filter(|rate| *rate > 0.0)),
        mean(|seal| Some(seal.round_params?.scale.quant_step)),
        mean(|seal| Some(seal.period_us as f32)),
    ]
}

/// The greatest relative change in each setting when the last station lies. The seeds choose the lies.
fn changes(scenario: &Scenario, attack: Attack, seeds: &[u64]) -> [f64; 3] {
    let (mut worst, stations) = ([0f64; 3], scenario.machines.len() as u32);
    for &seed in seeds {
        let honest = Scenario { seed, ..scenario.clone() };
        let lying = Scenario { liar: Some((StationId(stations - 1), attack)), ..honest.clone() };
        for ((worst, honest), lying) in worst.iter_mut().zip(settings(honest)).zip(settings(lying))
        {
            let change = (lying / honest - 1.0).abs();
            *worst = if change.is_nan() { f64::INFINITY } else { worst.max(change) };
        }
    }
    let bound = scenario.settings.staleness_bound;
    println!("{stations} stations, bound {bound:?}, {attack:?}: {worst:.3?}");
    worst
}

fn is_under_a_tenth(changes: [f64; 3]) -> bool {
    changes.iter().all(|change| *change < 0.1)
}

#[test]
fn no_report_moves_the_rate_the_quantisation_or_the_round_by_a_tenth() {
    for (stations, bound) in [(2, None), (3, Some(8)), (4, None), (8, Some(8)), (24, None)] {
        let scenario = reports_only(stations, bound);
        assert!(is_under_a_tenth(changes(&scenario, Attack::Misreport, &[0, 20, 60, 80])));
    }
}

#[test]
fn marking_slow_stations_as_partly_trusted_does_not_tune_the_run_for_the_fast_ones() {
    let [few, all] = [Trust::Partial, Trust::Full].map(|trust| {
        let mut scenario = uneven(24, None);
        for (index, machine) in scenario.machines.iter_mut().enumerate() {
            (machine.step, machine.trust) =
                if index < 3 { (250 * MS, Trust::Full) } else { (3300 * MS, trust) };
        }
        settings(scenario)
    });
    let changes = std::array::from_fn(|at| (few[at] / all[at] - 1.0).abs());
    assert!(is_under_a_tenth(changes), "{few:?} against {all:?}");
}

#[test]
fn empty_updates_do_not_pass_for_a_backlog() {
    assert!(is_under_a_tenth(changes(&uneven(24, None), Attack::Pad, &[0])));
}

/// The cases that the two tests above leave out.
#[test]
fn nothing_else_that_one_station_does_moves_a_setting_by_a_tenth() {
    let swelling = Scenario { steady_norms: false, ..reports_only(3, None) };
    let changes = [
        changes(&swelling, Attack::Misreport, &[0, 80]),
        changes(&uneven(24, None), Attack::Misreport, &[0, 80]),
        changes(&uneven(4, None), Attack::Pad, &[0, 1]),
    ];
    assert!(changes.into_iter().all(is_under_a_tenth));
}

#[test]
#[ignore = "takes about ten minutes; it gives the tables in journal/counting-by-identity.md"]
fn measure_every_mix_of_lies_at_every_size() {
    let (all, mut held): (Vec<_>, _) = ((0..27).collect(), true);
    for stations in [2, 3, 4, 8, 24, 64, 640] {
        let seeds = if stations > 8 { &[0, 80][..] } else { &all };
        for bound in [None, Some(8)] {
            let scenario = reports_only(stations, bound);
            held &= is_under_a_tenth(changes(&scenario, Attack::Misreport, seeds));
        }
        if stations < 640 {
            println!("  With its updates, then with norms that keep changing, then padding:");
            changes(&uneven(stations, None), Attack::Misreport, &[0, 80]);
            let swelling = Scenario { steady_norms: false, ..reports_only(stations, None) };
            changes(&swelling, Attack::Misreport, &[0, 80]);
            changes(&uneven(stations, None), Attack::Pad, &[0, 1]);
        }
    }
    assert!(held);
}

/// The jump makes every row look old, and the first to come afresh may be the liar's.
#[test]
fn a_jump_of_the_leaders_clock_does_not_leave_the_clip_to_a_liar() {
    for (seed, at_ms) in (0..).zip((500..1_100).step_by(20)) {
        let mut scenario = Scenario { seed, calm_at: 20 * SECOND, ..Scenario::quiet(2, 1) };
        scenario.machines[0].step = 1_500 * MS;
        (scenario.machines[1].trust, scenario.machines[1].step) = (Trust::Partial, 100 * MS);
        scenario.liar = Some((StationId(1), Attack::Misreport));
        let (target, harm) = (Target::Leader, Harm::ClockJump);
        scenario.faults = vec![Fault { at: at_ms * MS, span: 15 * SECOND, target, harm }];
        World::new(scenario).run_until(4 * SECOND).unwrap();
    }
}
