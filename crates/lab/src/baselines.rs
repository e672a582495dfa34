//! What a run is measured against. The baselines run after the cluster, so that they cannot slow it.

use std::fs;
use std::path::PathBuf;

use relaywood_task::baseline::{self, Setup, Tuned};
use relaywood_task::{Mlp, Task};
use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

/// The pass mark is this many points under the synchronous baseline.
pub const MARGIN: f32 = 1.0;
/// A race includes gossip if one rate costs at most this many parameters × rows: about a minute of
/// one core.
const GOSSIP_BUDGET: f64 = 3e11;

/// A baseline at its best rate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub accuracy: f32,
    pub rate: f32,
    /// `(rate, accuracy)` for every rate tried.
    pub grid: Vec<(f32, f32)>,
    /// `(share of the run, accuracy)`.
    pub curve: Vec<(f32, f32)>,
}

/// The baselines of one scenario.
pub struct Baselines<'a> {
    scenario: &'a Scenario,
    task: &'a Task,
    mlp: Mlp,
    weights: Vec<f32>,
}

impl<'a> Baselines<'a> {
    pub fn new(scenario: &'a Scenario, task: &'a Task, mlp: Mlp) -> Baselines<'a> {
        Baselines { scenario, task, weights: mlp.init(scenario.seed), mlp }
    }

    /// Synchronous SGD, with no faults and a free network.
    pub fn synchronous(&self, steps: usize) -> Outcome {
        self.cached(&format!("synchronous {steps}"), |setup| baseline::synchronous(setup, steps))
    }

    /// Gossip averaging, at the stations' own speeds and for as long as the cluster trained.
    pub fn gossip(&self) -> Outcome {
        let (speeds, duration_s) = (self.speeds(), self.scenario.duration_s);
        let name = format!("gossip {speeds:?} {duration_s}");
        self.cached(&name, |setup| baseline::gossip(setup, &speeds, duration_s))
    }

    /// RelaySGD as published, with a free network.
    pub fn relay_sgd(&self, steps: usize) -> Outcome {
        self.cached(&format!("relay-sgd {steps}"), |setup| baseline::relay_sgd(setup, steps))
    }

    /// Whether gossip is worth running when nobody asked for it.
    pub fn gossip_is_cheap(&self) -> bool {
        let steps = self.speeds().iter().sum::<f64>() * self.scenario.duration_s;
        steps * (self.mlp.parameters() * self.scenario.model.batch) as f64 <= GOSSIP_BUDGET
    }

    fn speeds(&self) -> Vec<f64> {
        self.scenario.draws().iter().map(|draw| draw.steps_per_s).collect()
    }

    fn cached(&self, name: &str, run: impl Fn(&Setup) -> Tuned) -> Outcome {
        let path = self.cache_path(name);
        let read = |path| serde_json::from_slice(&fs::read(path).ok()?).ok();
        path.as_ref().and_then(read).unwrap_or_else(|| {
            let (Scenario { model, seed, .. }, Baselines { task, mlp, weights, .. }) =
                (self.scenario, self);
            let setup = Setup {
                task,
                mlp,
                weights,
                batch: model.batch,
                seed: *seed,
                learning_rate: model.lr,
            };
            let Tuned { accuracy, rate, curve, grid } = run(&setup);
            let outcome = Outcome { accuracy, rate, grid, curve };
            if let (Some(path), Ok(json)) = (&path, serde_json::to_vec(&outcome)) {
                // A cache that cannot be written costs only time.
                let _ = fs::write(path, json);
            }
            outcome
        })
    }

    /// The file is named after everything that decides the result, the baselines' source included.
    fn cache_path(&self, name: &str) -> Option<PathBuf> {
        let Scenario { model, seed, .. } = self.scenario;
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{name} {model:?} {seed}").as_bytes());
        baseline::SOURCE.iter().for_each(|source| _ = hasher.update(source.as_bytes()));
        for rows in self.task.shards.iter().chain([&self.task.test]) {
            hasher.update(&rows.to_bytes());
        }
        let home = || Some(std::env::home_dir()?.join(".cache"));
        let folder = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(home)?;
        let folder = folder.join("relaywood/baselines");
        fs::create_dir_all(&folder).ok()?;
        Some(folder.join(format!("{}.json", hasher.finalize())))
    }
}
