//! The built-in task: classes made of scattered clusters, shared out unevenly between regions.
//!
//! No straight line separates the classes, so the hidden layers have work to do. They overlap,
//! so a method that over-counts some regions moves the boundaries and pays in accuracy.

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Gamma, StandardNormal};

use crate::{Dataset, Task};

const FEATURES: usize = 32;
const CLASSES: usize = 10;
const CLUSTERS_PER_CLASS: usize = 12;
/// The clusters lie in a space this small, which a random linear map spreads over the features.
const CAUSES: usize = 8;
/// These three are relative to the spread of the clusters' centres.
const CLUSTER_SPREAD: f32 = 0.55;
const SENSOR_NOISE: f32 = 0.2;
const REGIONAL_SHIFT: f32 = 0.1;
/// Small clusters get large shards, so that the task is equally hard at every size.
const TRAINING_ROWS: usize = 128_000;
const TEST_ROWS: usize = 10_000;

/// The recipe for a built-in task.
#[derive(Clone, Copy, Debug)]
pub struct Synthetic {
    /// At least one. Station `i` is in region `i * regions / stations`.
    pub stations: usize,
    /// At least one.
    pub regions: usize,
    /// The Dirichlet concentration of each region's labels: small values are very skewed.
    pub alpha: f64,
    /// Fixes everything.
    pub seed: u64,
}

impl Synthetic {
    /// Draws the task. The test rows come from all the stations in equal measure.
    pub fn generate(&self) -> Task {
        let mut rng = StdRng::seed_from_u64(self.seed);
        let world = World::new(self, &mut rng);
        let region_of = |station: usize| station * self.regions / self.stations;
        let test_regions = (0..TEST_ROWS).map(|row| region_of(row % self.stations));
        let test = world.draw(test_regions, &mut rng);
        let rows = (TRAINING_ROWS / self.stations).max(128);
        let shards = (0..self.stations)
            .map(|station| world.draw(std::iter::repeat_n(region_of(station), rows), &mut rng));
        Task { shards: shards.collect(), test }
    }
}

struct World {
    centres: Vec<Vec<f32>>,
    /// For each feature, its dependence on each cause.
    sensors: Vec<Vec<f32>>,
    shifts: Vec<Vec<f32>>,
    labels: Vec<WeightedIndex<f64>>,
}

impl World {
    fn new(recipe: &Synthetic, rng: &mut StdRng) -> Self {
        let mut table = |rows: usize, columns: usize, spread: f32| -> Vec<Vec<f32>> {
            (0..rows).map(|_| (0..columns).map(|_| spread * normal(rng)).collect()).collect()
        };
        let unit_variance = (CAUSES as f32 * (1.0 + CLUSTER_SPREAD.powi(2))).sqrt().recip();
        Self {
            centres: table(CLASSES * CLUSTERS_PER_CLASS, CAUSES, 1.0),
            sensors: table(FEATURES, CAUSES, unit_variance),
            shifts: table(recipe.regions, CAUSES, REGIONAL_SHIFT),
            labels: label_shares(recipe, rng)
                .iter()
                .map(|shares| WeightedIndex::new(shares).expect("every share is positive"))
                .collect(),
        }
    }

    /// One row from each of `regions`.
    fn draw(&self, regions: impl Iterator<Item = usize>, rng: &mut StdRng) -> Dataset {
        let mut data = Dataset { x: Vec::new(), y: Vec::new() };
        for region in regions {
            let label = rng.sample(&self.labels[region]);
            let cluster = label * CLUSTERS_PER_CLASS + rng.random_range(0..CLUSTERS_PER_CLASS);
            let causes: Vec<f32> = (self.centres[cluster].iter().zip(&self.shifts[region]))
                .map(|(centre, shift)| centre + shift + CLUSTER_SPREAD * normal(rng))
                .collect();
            for sensor in &self.sensors {
                let reading: f32 = sensor.iter().zip(&causes).map(|(s, c)| s * c).sum();
                data.x.push(reading + SENSOR_NOISE * normal(rng));
            }
            data.y.push(label);
        }
        data
    }
}

fn normal(rng: &mut StdRng) -> f32 {
    rng.sample(StandardNormal)
}

/// Each region's Dirichlet draw, rescaled so that the classes are about equally common overall.
/// Raw draws at a small alpha leave some classes out altogether, which makes the task easier.
fn label_shares(recipe: &Synthetic, rng: &mut StdRng) -> Vec<[f64; CLASSES]> {
    let alpha = if recipe.alpha > 1e-6 { recipe.alpha.min(1e6) } else { 1e-6 };
    let gamma = Gamma::new(alpha, 1.0).expect("alpha is positive and finite");
    let mut draw = || std::array::from_fn(|_| rng.sample(gamma).max(1e-100));
    let mut shares: Vec<[f64; CLASSES]> = (0..recipe.regions).map(|_| draw()).collect();
    for _ in 0..200 {
        for class in 0..CLASSES {
            let total: f64 = shares.iter().map(|region| region[class]).sum();
            shares.iter_mut().for_each(|region| region[class] /= total);
        }
        for region in &mut shares {
            let total: f64 = region.iter().sum();
            region.iter_mut().for_each(|share| *share /= total);
        }
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commonest_share(data: &Dataset) -> f32 {
        let count = |class| data.y.iter().filter(|&&label| label == class).count();
        (0..CLASSES).map(count).max().unwrap() as f32 / data.rows() as f32
    }

    #[test]
    fn stations_are_skewed_and_the_whole_is_balanced() {
        let recipe = Synthetic { stations: 32, regions: 16, alpha: 0.05, seed: 1 };
        let task = recipe.generate();
        assert!(task.shards.iter().map(commonest_share).sum::<f32>() / 32.0 > 0.6);
        assert!(commonest_share(&task.test) < 0.13);
        assert_eq!(task, recipe.generate());
    }
}
