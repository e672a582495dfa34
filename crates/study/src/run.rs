//! One training run in virtual time.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use relaywood_optim::{Optimizer, Recipe};
use relaywood_task::baseline::Setup;

use crate::Profile;
use crate::leader::Leader;
use crate::station::Station;

const DOWN_S: std::ops::Range<f64> = 5.0..30.0;

/// What to train, on what cluster, and how.
pub struct Trial<'a> {
    /// The data, the model and the seed.
    pub setup: Setup<'a>,
    /// The cluster's timing.
    pub profile: Profile,
    /// The user's optimiser.
    pub optimizer: Optimizer,
    /// The fitted numbers.
    pub recipe: Recipe,
}

/// A trial under way. Each item is the time, and the model that a typical station then has, after
/// one more sweep.
pub struct Run<'a> {
    leader: Leader<'a>,
    stations: Vec<Station<'a>>,
    rng: StdRng,
    now_s: f64,
}

impl Trial<'_> {
    /// Starts training.
    pub fn run(&self) -> Run<'_> {
        let (leader, mut rng) = (Leader::new(self), StdRng::seed_from_u64(self.setup.seed));
        let station = |at| Station::new(&leader, at, &mut rng);
        let stations = (0..self.setup.task.shards.len()).map(station).collect();
        Run { leader, stations, rng, now_s: 0.0 }
    }
}

impl Run<'_> {
    /// Has each station work until its update must leave, unless a fault stops it.
    fn train(&mut self, round_s: f64) {
        let Run { leader, stations, rng, now_s } = self;
        let profile = &leader.trial.profile;
        let first_cut_off = stations.len() as f64 * (1.0 - profile.cut_off_share);
        for (at, station) in stations.iter_mut().enumerate() {
            if profile.cut_off_s.contains(now_s) && at as f64 >= first_cut_off {
                station.stop_until(*now_s, leader);
            } else if rng.random_bool(profile.crashes_per_s * round_s) {
                station.stop_until(*now_s + rng.random_range(DOWN_S), leader);
            }
            station.train_until(*now_s - station.delay_s, leader);
        }
    }

    fn seal(&mut self, fragment: usize) {
        let Run { leader, stations, now_s, .. } = self;
        leader.retune(*now_s, stations.iter().map(|station| station.sample(leader)).collect());
        let Some(scale) = leader.scale() else { return };
        let (mut sum, mut updates) = (vec![0; leader.fragments[fragment].len()], 0);
        for update in stations.iter_mut().flat_map(|s| s.flush(fragment, scale, leader.sweep_s)) {
            sum.iter_mut().zip(update).for_each(|(sum, value)| *sum += value);
            updates += 1;
        }
        leader.close(*now_s, fragment, sum, scale.quant_step, updates);
    }
}

impl Iterator for Run<'_> {
    type Item = (f64, Vec<f32>);

    fn next(&mut self) -> Option<Self::Item> {
        let Profile { duration_s, synchronous, fragments, .. } = self.leader.trial.profile;
        if self.now_s >= duration_s {
            return None;
        }
        // A synchronous step closes every fragment's round at once.
        let turns = if synchronous { 1 } else { fragments };
        for fragment in 0..fragments {
            if fragment < turns {
                let round_s = self.leader.sweep_s / turns as f64;
                self.now_s += round_s;
                self.train(round_s);
            }
            self.seal(fragment);
        }
        Some((self.now_s, self.leader.model(self.now_s)))
    }
}
