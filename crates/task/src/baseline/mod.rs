//! What Relaywood is measured against. Each baseline runs in virtual time, with no faults and a
//! free network, from the same weights as the cluster, and at its own best rate.
//!
//! All use Nesterov momentum of 0.9, a short warm-up and cosine decay. They run on rayon's
//! current pool, and their results do not depend on its size.

mod cache;
mod gossip;
mod relay_sgd;
mod synchronous;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use cache::cached;
pub use gossip::gossip;
pub use relay_sgd::relay_sgd;
pub use synchronous::{synchronous, synchronous_at};

use crate::{Dataset, Mlp, Task, Trainer};

const MOMENTUM: f32 = 0.9;
const WARM_UP_SHARE: f32 = 0.05;
const CURVE_POINTS: usize = 50;
/// The rates tried are the user's times a power of two, up to this one.
const MAX_OCTAVES: i32 = 12;
/// Stations whose models are evaluated, where each has its own.
const SAMPLED_STATIONS: usize = 7;

/// What every baseline shares with the cluster.
#[derive(Clone, Copy, Debug)]
pub struct Setup<'a> {
    /// The data.
    pub task: &'a Task,
    /// The model.
    pub mlp: &'a Mlp,
    /// The starting weights.
    pub weights: &'a [f32],
    /// Rows in each station's minibatch.
    pub batch: usize,
    /// Fixes the minibatches.
    pub seed: u64,
    /// Where the search for the best rate starts.
    pub learning_rate: f32,
}

/// `(share of the run done, test accuracy in percent)`, ending at 1.
pub type Curve = Vec<(f32, f32)>;

/// A baseline at its best rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tuned {
    /// The final test accuracy, in percent.
    pub accuracy: f32,
    /// The rate that gave it.
    pub rate: f32,
    /// The way there.
    pub curve: Curve,
    /// `(rate, final accuracy)` for every rate tried, in order of rate.
    pub grid: Vec<(f32, f32)>,
}

/// Doubles or halves the rate until the best one has worse ones on both sides.
pub fn tune(learning_rate: f32, run: impl Fn(f32) -> Curve + Sync) -> Tuned {
    let attempt = |octave: i32| {
        let rate = learning_rate * (octave as f32).exp2();
        let curve = run(rate);
        Tuned { accuracy: curve.last().map_or(0.0, |end| end.1), rate, curve, grid: Vec::new() }
    };
    let (mut lowest, mut highest) = (-1, 1);
    let mut runs: Vec<Tuned> = (lowest..=highest).into_par_iter().map(attempt).collect();
    loop {
        // Ties go to the lower rate, which leads out of a range where every run diverges.
        let by_accuracy = |&a: &usize, &b: &usize| runs[b].accuracy.total_cmp(&runs[a].accuracy);
        let best = (0..runs.len()).min_by(by_accuracy).unwrap_or(0);
        // Runs that have all collapsed score about the same, so a near tie brackets nothing.
        if runs[0].accuracy > runs[best].accuracy - 0.5 && lowest > -MAX_OCTAVES {
            lowest -= 1;
            runs.insert(0, attempt(lowest));
        } else if best + 1 == runs.len() && highest < MAX_OCTAVES {
            highest += 1;
            runs.push(attempt(highest));
        } else {
            let grid = runs.iter().map(|run| (run.rate, run.accuracy)).collect();
            return Tuned { grid, ..runs.swap_remove(best) };
        }
    }
}

/// The share of the peak rate to use in `step` of `steps`.
fn schedule(step: usize, steps: usize) -> f32 {
    let warm = ((step + 1) as f32 / (WARM_UP_SHARE * steps as f32)).min(1.0);
    warm * 0.5 * (1.0 + (std::f32::consts::PI * step as f32 / steps as f32).cos())
}

/// The share of the run done after `step`, if the curve is due a point.
pub fn curve_point(step: usize, steps: usize) -> Option<f32> {
    let due = (step + 1) * CURVE_POINTS / steps > step * CURVE_POINTS / steps;
    due.then_some((step + 1) as f32 / steps as f32)
}

/// Weights with their momentum.
#[derive(Clone)]
struct Sgd {
    weights: Vec<f32>,
    velocity: Vec<f32>,
}

impl Sgd {
    fn new(weights: &[f32]) -> Self {
        Self { weights: weights.to_vec(), velocity: vec![0.0; weights.len()] }
    }

    fn step(&mut self, gradient: &[f32], rate: f32) {
        for ((w, v), g) in self.weights.iter_mut().zip(&mut self.velocity).zip(gradient) {
            // A dead unit's velocity would otherwise decay into slow denormals.
            *v = if v.abs() < 1e-20 { *g } else { MOMENTUM * *v + g };
            *w -= rate * (g + MOMENTUM * *v);
        }
    }
}

/// A station that keeps a model of its own.
struct Peer<'a> {
    sgd: Sgd,
    trainer: Trainer,
    shard: &'a Dataset,
}

impl Peer<'_> {
    fn step(&mut self, rate: f32) {
        let mut gradient = vec![0.0; self.sgd.weights.len()];
        self.trainer.gradient(&self.sgd.weights, self.shard, &mut gradient);
        self.sgd.step(&gradient, rate);
    }
}

impl<'a> Setup<'a> {
    /// The seed of a station's minibatches. The lab's stations start from the same one.
    pub fn minibatch_seed(&self, station: usize) -> u64 {
        self.seed.rotate_left(48) ^ station as u64
    }

    fn trainers(&self) -> impl Iterator<Item = (Trainer, &'a Dataset)> {
        self.task.shards.iter().zip(0u64..).map(|(shard, station)| {
            (Trainer::new(self.mlp, self.batch, self.seed.rotate_left(32) ^ station), shard)
        })
    }

    fn peers(&self) -> Vec<Peer<'a>> {
        let peer = |(trainer, shard)| Peer { sgd: Sgd::new(self.weights), trainer, shard };
        self.trainers().map(peer).collect()
    }

    /// The median over stations spread evenly through the roster.
    fn median_accuracy(&self, peers: &[Peer]) -> f32 {
        let mut accuracies: Vec<f32> = (0..SAMPLED_STATIONS)
            .into_par_iter()
            .map(|k| &peers[(2 * k + 1) * peers.len() / (2 * SAMPLED_STATIONS)])
            .map(|peer| self.mlp.accuracy(&peer.sgd.weights, &self.task.test))
            .collect();
        accuracies.sort_by(f32::total_cmp);
        accuracies[SAMPLED_STATIONS / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Synthetic;

    #[test]
    fn the_grid_grows_until_it_brackets_the_best_rate() {
        for best in [0.1 / 32.0, 0.1, 3.2] {
            let tuned = tune(0.1, |rate| vec![(1.0, 90.0 - (rate / best).log2().abs())]);
            assert_eq!(tuned.rate, best);
            assert!(tuned.grid[0].0 < best && best < tuned.grid[tuned.grid.len() - 1].0);
        }
    }

    #[test]
    fn every_baseline_learns_and_gossip_pays_for_uneven_speeds() {
        let task = Synthetic { stations: 8, regions: 8, alpha: 0.05, seed: 1 }.generate();
        let mlp = Mlp::new(task.test.features(), &[32], task.test.classes());
        let weights = &mlp.init(1);
        let setup =
            Setup { task: &task, mlp: &mlp, weights, batch: 32, seed: 1, learning_rate: 0.1 };
        let synchronous = synchronous(&setup, 200).accuracy;
        let relayed = relay_sgd(&setup, 200).accuracy;
        let gossip = gossip(&setup, &[0.3, 0.4, 0.6, 0.9, 1.3, 1.9, 2.8, 4.0], 200.0).accuracy;
        assert!(synchronous > 50.0 && relayed > 40.0, "{synchronous} {relayed}");
        assert!(gossip > 20.0 && gossip < synchronous - 5.0, "{gossip} {synchronous}");
    }
}
