//! One training run in virtual time.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use relaywood_optim::Survey;
use relaywood_task::baseline::Setup;

use crate::leader::Leader;
use crate::profile::Profile;
use crate::station::Station;
use crate::variant::Variant;

const DOWN_S: std::ops::Range<f64> = 5.0..30.0;
/// Each accuracy is measured this much later than the last, so early times are as exact as late.
const CURVE_RATIO: f64 = 1.04;

/// What a run measured.
pub struct Outcome {
    /// `(seconds, accuracy in percent)`.
    pub curve: Vec<(f64, f32)>,
    pub sweep_s: f64,
}

impl Outcome {
    pub fn accuracy(&self) -> f32 {
        self.curve.last().map_or(0.0, |end| end.1)
    }

    /// The time from which the accuracy stays at `mark` or above.
    pub fn time_to_keep_s(&self, mark: f32) -> Option<f64> {
        self.curve.iter().rev().take_while(|point| point.1 >= mark).last().map(|point| point.0)
    }
}

/// Trains until `stop_s`, on a schedule planned for the profile's whole duration.
pub fn run(setup: &Setup, profile: &Profile, variant: Variant, stop_s: f64) -> Outcome {
    let mut rng = StdRng::seed_from_u64(setup.seed);
    let mut leader = Leader::new(setup, profile, variant);
    let count = setup.task.shards.len();
    let mut stations: Vec<_> =
        (0..count).map(|at| Station::new(setup, profile, at, &mut rng)).collect();
    stations.iter_mut().for_each(|station| station.start(rng.random(), &leader));
    let (mut now_s, mut measure_s, mut curve) = (0.0, stop_s / 200.0, Vec::new());
    for fragment in (0..profile.fragments).cycle() {
        let round_s = leader.sweep_s / profile.fragments as f64;
        now_s += round_s;
        let mut samples = Vec::new();
        for (at, station) in stations.iter_mut().enumerate() {
            if profile.cut_off_s.contains(&now_s)
                && at as f64 >= count as f64 * (1.0 - profile.cut_off_share)
            {
                station.stop_until(now_s, &leader);
            } else if rng.random_bool(profile.crashes_per_s * round_s) {
                station.stop_until(now_s + rng.random_range(DOWN_S), &leader);
            }
            station.train_until(now_s - station.delay_s, &leader);
            samples.push(station.sample(profile));
        }
        if let Some(scale) = leader.scale {
            let mut sum = vec![0; leader.fragments[fragment].newest().params.weights().len()];
            let mut updates = 0;
            for update in stations.iter_mut().flat_map(|s| s.flush(fragment, scale, leader.sweep_s))
            {
                sum.iter_mut().zip(update).for_each(|(sum, value)| *sum += value);
                updates += 1;
            }
            leader.close(now_s, fragment, sum, scale.quant_step, updates);
        }
        leader.retune(now_s, Survey::from_iter(samples));
        if now_s >= measure_s.min(stop_s) {
            let model = leader.model(if profile.lock_step { f64::MAX } else { now_s });
            curve.push((now_s, setup.mlp.accuracy(&model, &setup.task.test)));
            measure_s = now_s * CURVE_RATIO;
        }
        if now_s >= stop_s {
            break;
        }
    }
    Outcome { curve, sweep_s: leader.sweep_s }
}
