//! Synchronous SGD: every step averages one minibatch from every station.

use rayon::prelude::*;

use super::{Curve, Setup, Sgd, Tuned, curve_point, schedule, tune};
use crate::{Dataset, Trainer};

/// Stations summed by one thread. It is fixed, so that the order of additions is too.
const STATIONS_PER_JOB: usize = 16;

/// Synchronous SGD for `steps` steps, at its best rate.
pub fn synchronous(setup: &Setup, steps: usize) -> Tuned {
    tune(setup.learning_rate, |rate| synchronous_at(setup, steps, rate))
}

/// One run of synchronous SGD, whose schedule peaks at `rate`.
pub fn synchronous_at(setup: &Setup, steps: usize, rate: f32) -> Curve {
    let steps = steps.max(1);
    let mut stations: Vec<_> = setup.trainers().collect();
    let share = 1.0 / stations.len() as f32;
    let mut sgd = Sgd::new(setup.weights);
    let mut curve = Curve::new();
    for step in 0..steps {
        let sums: Vec<Vec<f32>> = stations
            .par_chunks_mut(STATIONS_PER_JOB)
            .map(|stations| summed_gradients(stations, &sgd.weights))
            .collect();
        let mean: Vec<f32> = (0..sgd.weights.len())
            .map(|at| share * sums.iter().map(|sum| sum[at]).sum::<f32>())
            .collect();
        sgd.step(&mean, rate * schedule(step, steps));
        if let Some(done) = curve_point(step, steps) {
            curve.push((done, setup.mlp.accuracy(&sgd.weights, &setup.task.test)));
        }
    }
    curve
}

fn summed_gradients(stations: &mut [(Trainer, &Dataset)], weights: &[f32]) -> Vec<f32> {
    let (mut sum, mut gradient) = (vec![0.0; weights.len()], vec![0.0; weights.len()]);
    for (trainer, shard) in stations {
        trainer.gradient(weights, shard, &mut gradient);
        sum.iter_mut().zip(&gradient).for_each(|(sum, g)| *sum += g);
    }
    sum
}
