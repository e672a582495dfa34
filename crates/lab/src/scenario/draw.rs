//! What the seed decides about each station.

use rand::rngs::StdRng;
use rand::seq::index;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::Scenario;

/// What was drawn for one station.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Draw {
    /// Its region.
    pub region: u32,
    /// Its speed, with the scenario's speedup.
    pub steps_per_s: f64,
    /// Its link's speed, each way.
    pub link_mbit: f64,
    /// Whether the roster marks it as partly trusted.
    pub partly_trusted: bool,
}

/// Each purpose has its own stream, so that adding a fault changes nobody's speed.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// The stations' speeds.
    Speeds,
    /// The stations' links.
    Links,
    /// Who is partly trusted.
    Trust,
    /// When churn strikes, and whom.
    Churn,
    /// The targets of the fault with this index.
    Fault(usize),
}

fn log_uniform(rng: &mut StdRng, [low, high]: [f64; 2]) -> f64 {
    low * (high / low).powf(rng.random())
}

impl Scenario {
    /// The seeded random numbers for one purpose.
    pub fn rng(&self, purpose: Purpose) -> StdRng {
        let seed = blake3::hash(format!("{} {purpose:?}", self.seed).as_bytes());
        StdRng::from_seed(seed.into())
    }

    /// How many stations are partly trusted.
    pub fn partly_trusted_count(&self) -> usize {
        (self.stations.count as f64 * self.stations.partly_trusted).round() as usize
    }

    /// What is drawn for each station.
    pub fn draws(&self) -> Vec<Draw> {
        let stations = &self.stations;
        let draw_all = |purpose, range| -> Vec<f64> {
            let mut rng = self.rng(purpose);
            (0..stations.count).map(|_| log_uniform(&mut rng, range)).collect()
        };
        let mut speeds = draw_all(Purpose::Speeds, stations.steps_per_s);
        if stations.speed_follows_region {
            speeds.sort_by(f64::total_cmp);
        }
        let links = draw_all(Purpose::Links, stations.link_mbit);
        let draw = |station: usize| Draw {
            region: self.region(station) as u32,
            steps_per_s: speeds[station] * self.speedup,
            link_mbit: links[station],
            partly_trusted: false,
        };
        let mut draws: Vec<_> = (0..stations.count).map(draw).collect();
        let rng = &mut self.rng(Purpose::Trust);
        for station in index::sample(rng, stations.count, self.partly_trusted_count()) {
            draws[station].partly_trusted = true;
        }
        draws
    }
}
