//! Runs that are all about the council: its seats move while its members crash and forget.
//!
//! An ordinary seed seldom has a change of seats, an old disk and a blackout together.

use rand::{Rng, SeedableRng};
use relaywood_proto::{MS, Micros, SECOND};

use crate::{Dice, Fault, Harm, Loss, Moment, Scenario, Target, log_uniform};

const STORM: Micros = 30 * SECOND;

impl Scenario {
    /// Another scenario for each seed. The founders share a region, so each station that joins later
    /// is owed one of their seats.
    pub fn draw_upheaval(seed: u64) -> Scenario {
        let dice = &mut Dice::seed_from_u64(seed);
        let quiet = Scenario::quiet(dice.random_range(4..=6), 1);
        let mut scenario = Scenario { seed, as_bytes: false, calm_at: STORM, ..quiet };
        scenario.settings.council_size = Some(if dice.random_ratio(3, 4) { 3 } else { 5 });
        scenario.settings.round_ms = Some(250);
        scenario.sync = dice.random_range(MS..30 * MS);
        scenario.far_delay = dice.random_range(5 * MS..40 * MS);
        for (index, machine) in (0..).zip(&mut scenario.machines) {
            (machine.step, machine.link_mbit) = (SECOND, dice.random_range(10.0..100.0));
            if index >= 3 {
                (machine.region, machine.joins_at) = (index - 2, dice.random_range(1..STORM / 2));
            }
        }
        for _ in 0..dice.random_range(3..9) {
            let mut at = dice.random_range(0..STORM);
            for _ in 0..dice.random_range(1..5) {
                let (harm, target) = (draw_harm(dice), draw_target(dice));
                let span = log_uniform(dice, 0.1e6, 15e6) as Micros;
                scenario.faults.push(Fault { at, span, target, harm });
                at += log_uniform(dice, 1e3, 1e6) as Micros;
            }
        }
        if dice.random_ratio(1, 4) {
            scenario.draw_flips(dice);
        }
        scenario.draw_amnesia();
        scenario.draw_stream();
        scenario.draw_takeover();
        scenario
    }
}

fn draw_harm(dice: &mut Dice) -> Harm {
    let silent = dice.random();
    match dice.random_range(0..12) {
        0..=3 => Harm::Crash { loss: Loss::Unsynced, silent },
        4..=6 => Harm::Crash { loss: Loss::Recent(dice.random_range(0..25 * SECOND)), silent },
        7 => Harm::Crash { loss: Loss::Everything, silent },
        8 => Harm::Pause,
        9 => Harm::Partition { inward: true, outward: true },
        10 => Harm::SlowDisk,
        _ => Harm::SlowSync(dice.random_range(100 * MS..2 * SECOND)),
    }
}

fn draw_target(dice: &mut Dice) -> Target {
    match dice.random_range(0..8) {
        0 => Target::All,
        1 | 2 => Target::Leader,
        3 => Target::Members(2),
        4 => Target::Random(2),
        5 => Target::Next(Moment::Voting),
        _ => Target::Random(1),
    }
}
