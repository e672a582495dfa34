//! What a run is measured against. The baselines run after the cluster, so that they cannot slow it.

use relaywood_optim::{Rate, Recipe};
use relaywood_study::{Profile, Trial};
use relaywood_task::baseline::{self, Setup, Tuned};
use relaywood_task::{Mlp, Task};

use crate::scenario::Scenario;

/// The pass mark is this many points under the synchronous baseline.
pub const MARGIN: f32 = 1.0;
/// A race includes gossip if one rate costs at most this many parameters × rows: about a minute of
/// one core.
const GOSSIP_BUDGET: f64 = 3e11;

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
    pub fn synchronous(&self, steps: usize) -> Tuned {
        self.cached(&format!("synchronous {steps}"), |setup| baseline::synchronous(setup, steps))
    }

    /// Relaywood's own optimiser, run synchronously in the same way. What is tuned is its speed, as a
    /// multiple of the usual one, so the result's rates are such multiples.
    pub fn own_optimiser(&self, steps: usize) -> Tuned {
        let setup = self.setup();
        baseline::tune(1.0, |speed| {
            let trial = self.in_lockstep(steps as u32, 1, Recipe::synchronous(speed, 1.0));
            let point = |(step, (_, model)): (usize, (f64, Vec<f32>))| {
                Some((
                    baseline::curve_point(step, steps)?,
                    setup.mlp.accuracy(&model, &self.task.test),
                ))
            };
            trial.run().enumerate().filter_map(point).collect()
        })
    }

    /// Synchronous training with Relaywood's own optimiser, in virtual time.
    pub fn in_lockstep(&self, steps: u32, fragments: usize, recipe: Recipe) -> Trial<'_> {
        let optimizer = Rate::Sgd(self.scenario.model.lr).into();
        Trial {
            setup: self.setup(),
            profile: Profile::synchronous(steps, fragments),
            optimizer,
            recipe,
        }
    }

    /// Gossip averaging, at the stations' own speeds and for as long as the cluster trained.
    pub fn gossip(&self) -> Tuned {
        let (speeds, duration_s) = (self.speeds(), self.scenario.duration_s);
        let name = format!("gossip {speeds:?} {duration_s}");
        self.cached(&name, |setup| baseline::gossip(setup, &speeds, duration_s))
    }

    /// RelaySGD as published, with a free network.
    pub fn relay_sgd(&self, steps: usize) -> Tuned {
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

    /// What every baseline shares with the cluster.
    pub fn setup(&self) -> Setup<'_> {
        let (Scenario { model, seed, .. }, Baselines { task, mlp, weights, .. }) =
            (self.scenario, self);
        Setup { task, mlp, weights, batch: model.batch, seed: *seed, learning_rate: model.lr }
    }

    fn cached(&self, name: &str, run: impl Fn(&Setup) -> Tuned) -> Tuned {
        baseline::cached(name, &self.setup(), || run(&self.setup()))
    }
}
