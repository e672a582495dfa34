//! Tunes the synchronous rival for its time to the pass mark.
//!
//! A synchronous run's result does not depend on the network. So its plan is searched for in virtual
//! time, with the very optimiser, quantisation and minibatches that the real cluster then uses.

use std::collections::BTreeMap;

use rayon::prelude::*;
use relaywood_proto::Lockstep;
use serde::Serialize;

use crate::baselines::Baselines;
use crate::run::Curve;

/// The search moves by these factors: of the planned steps, and of the speed or the memory.
const STEPS_FACTOR: f32 = 1.2;
const TUNING_FACTOR: f32 = 1.4;
/// It first doubles its stride, and gives up on plans this many times as long as the baseline.
const STRIDES: [i32; 2] = [2, 1];
const LONGEST: usize = 4;
/// Points of accuracy by which two runs of one plan may well differ.
const CLEARANCE: f32 = 0.4;

/// What the rival shares with Relaywood's run.
pub struct Course<'a> {
    pub baselines: &'a Baselines<'a>,
    pub fragments: usize,
}

impl Course<'_> {
    fn accuracy(&self, weights: &[f32]) -> f32 {
        let setup = self.baselines.setup();
        setup.mlp.accuracy(weights, &setup.task.test)
    }
}

/// The plan for the real run. The very fastest often ends a hair above the mark, by luck that a real
/// run would not repeat. So it is the fastest of those that end clear of it, if there is one.
pub fn dependable(trials: &[Trial], mark: f32) -> &Trial {
    let clear = trials.iter().find(|trial| trial.accuracy >= mark + CLEARANCE);
    let finest = trials.iter().max_by(|a, b| a.accuracy.total_cmp(&b.accuracy));
    clear.or(finest).expect("a search tries at least one plan")
}

/// One plan, and how it did.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub plan: Lockstep,
    pub steps_to_mark: Option<u32>,
    pub accuracy: f32,
}

impl Trial {
    /// Lower is better. Among plans that never reach the mark, the more accurate is nearer to it.
    fn cost(&self) -> (u32, i64) {
        (self.steps_to_mark.unwrap_or(u32::MAX), -(self.accuracy * 1e3) as i64)
    }
}

/// A pattern search over the plan's three numbers. Gives every plan that it tried, the best first.
pub fn search(course: &Course, baseline_steps: usize, mark: f32) -> Vec<Trial> {
    let plan = |[steps, speed, memory]: [i32; 3]| Lockstep {
        steps: (baseline_steps as f32 / 4.0 * STEPS_FACTOR.powi(steps)).ceil() as u32,
        speed: TUNING_FACTOR.powi(speed),
        memory: TUNING_FACTOR.powi(memory),
    };
    let (mut tried, mut best) = (BTreeMap::<[i32; 3], Trial>::new(), [0; 3]);
    for stride in STRIDES {
        loop {
            let moved =
                |axis: usize, by| std::array::from_fn(|at| best[at] + by * i32::from(at == axis));
            let around = (0..3).flat_map(|axis| [moved(axis, stride), moved(axis, -stride)]);
            let fresh: Vec<[i32; 3]> = (around.chain([best]))
                .filter(|point| !tried.contains_key(point))
                .filter(|point| plan(*point).steps as usize <= LONGEST * baseline_steps)
                .collect();
            tried.par_extend(fresh.into_par_iter().map(|at| (at, trial(course, plan(at), mark))));
            match tried.iter().min_by_key(|(_, trial)| trial.cost()) {
                Some((point, trial)) if trial.cost() < tried[&best].cost() => best = *point,
                _ => break,
            }
        }
    }
    let mut trials: Vec<Trial> = tried.into_values().collect();
    trials.sort_by_key(Trial::cost);
    trials
}

/// The model after each step of a plan.
fn models(course: &Course, plan: Lockstep) -> Vec<Vec<f32>> {
    let trial = course.baselines.in_lockstep(plan.steps, course.fragments, plan.recipe());
    trial.run().map(|(_, model)| model).collect()
}

/// Scoring costs more than training, so only the steps after the last one under the mark are scored.
fn trial(course: &Course, plan: Lockstep, mark: f32) -> Trial {
    let models = models(course, plan);
    let score = |weights: &Vec<f32>| course.accuracy(weights);
    let kept = models.iter().rev().take_while(|weights| score(weights) >= mark).count() as u32;
    let steps_to_mark = (kept > 0).then(|| plan.steps + 1 - kept);
    Trial { plan, steps_to_mark, accuracy: models.last().map_or(0.0, score) }
}

/// A plan's accuracy against its steps.
pub fn curve(course: &Course, plan: Lockstep) -> Curve {
    let point = |(step, weights): (usize, Vec<f32>)| (step as f64 + 1.0, course.accuracy(&weights));
    models(course, plan).into_par_iter().enumerate().map(point).collect()
}
