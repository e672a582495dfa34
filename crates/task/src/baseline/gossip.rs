//! Asynchronous gossip averaging (AD-PSGD): after each of its own steps, a station averages its
//! model with another's. Any station may be drawn, which is the best case for mixing.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::{Curve, Setup, Tuned, curve_point, schedule, tune};

/// A tick is short, and waking threads for fewer stations than this costs more than it saves.
const STATIONS_PER_JOB: usize = 64;

/// Gossip for `duration_s`, with each station at its own speed, at its best rate.
///
/// It takes as many gradients as the real cluster does, for every rate tried.
pub fn gossip(setup: &Setup, steps_per_s: &[f64], duration_s: f64) -> Tuned {
    tune(setup.learning_rate, |rate| gossip_at(setup, steps_per_s, duration_s, rate))
}

fn gossip_at(setup: &Setup, steps_per_s: &[f64], duration_s: f64, rate: f32) -> Curve {
    // A tick is one step of the fastest station.
    let fastest = steps_per_s.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
    let ticks = ((duration_s * fastest) as usize).max(1);
    let mut rng = StdRng::seed_from_u64(setup.seed);
    let mut peers = setup.peers();
    let mut progress: Vec<f64> = peers.iter().map(|_| rng.random()).collect();
    let mut curve = Curve::new();
    for tick in 0..ticks {
        for (progress, speed) in progress.iter_mut().zip(steps_per_s) {
            *progress = progress.fract() + speed / fastest;
        }
        let due = peers
            .par_iter_mut()
            .zip(&progress)
            .with_min_len(STATIONS_PER_JOB)
            .filter(|(_, progress)| **progress >= 1.0);
        due.for_each(|(peer, _)| peer.step(rate * schedule(tick, ticks)));
        for station in (0..peers.len()).filter(|&station| progress[station] >= 1.0) {
            let other = rng.random_range(0..peers.len());
            if let Ok([a, b]) = peers.get_disjoint_mut([station, other]) {
                for (a, b) in a.sgd.weights.iter_mut().zip(&mut b.sgd.weights) {
                    *a = 0.5 * (*a + *b);
                    *b = *a;
                }
            }
        }
        if let Some(done) = curve_point(tick, ticks) {
            curve.push((done, setup.median_accuracy(&peers)));
        }
    }
    curve
}
