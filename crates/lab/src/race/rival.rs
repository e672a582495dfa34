//! Tunes the synchronous rival for its time to the pass mark.
//!
//! A synchronous run's result does not depend on the network. So its plan is searched for in virtual
//! time, with the very optimiser, quantisation and minibatches that the real cluster then uses.

use std::collections::{BTreeMap, VecDeque};

use rayon::prelude::*;
use relaywood_optim::{Conditions, Learner, Outlook, Params, Sample, Scale, Step, Survey, tune};
use relaywood_proto::{FragmentId, Layout, Lockstep, Settings, Vector, first_params};
use relaywood_task::{Dataset, Mlp, Task, Trainer};
use serde::Serialize;

use crate::control::Briefing;
use crate::run::Curve;

/// The search moves by these factors: of the planned steps, and of the speed or the memory.
const STEPS_FACTOR: f32 = 1.2;
const TUNING_FACTOR: f32 = 1.4;
/// It first doubles its stride, and gives up on plans this many times as long as the baseline.
const STRIDES: [i32; 2] = [2, 1];
const LONGEST: usize = 4;
/// On the cluster, new round parameters come into force this many steps after the norms that call for them.
const ROUND_PARAMS_DELAY: usize = 3;
/// Points of accuracy by which two runs of one plan may well differ.
const CLEARANCE: f32 = 0.4;

/// What the rival shares with Relaywood's run.
pub struct Course<'a> {
    pub briefing: &'a Briefing,
    pub task: &'a Task,
    pub mlp: Mlp,
    pub batch: usize,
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
    let mut run = Run::new(course, plan);
    let model = |step| {
        run.step(step);
        run.weights()
    };
    (0..plan.steps).map(model).collect()
}

/// Scoring costs more than training, so only the steps after the last one under the mark are scored.
fn trial(course: &Course, plan: Lockstep, mark: f32) -> Trial {
    let models = models(course, plan);
    let score = |weights: &Vec<f32>| course.mlp.accuracy(weights, &course.task.test);
    let kept = models.iter().rev().take_while(|weights| score(weights) >= mark).count() as u32;
    let steps_to_mark = (kept > 0).then(|| plan.steps + 1 - kept);
    Trial { plan, steps_to_mark, accuracy: models.last().map_or(0.0, score) }
}

/// A plan's accuracy against its steps.
pub fn curve(course: &Course, plan: Lockstep) -> Curve {
    let point = |(step, weights): (usize, Vec<f32>)| {
        (step as f64 + 1.0, course.mlp.accuracy(&weights, &course.task.test))
    };
    models(course, plan).into_par_iter().enumerate().map(point).collect()
}

struct Station<'a> {
    trainer: Trainer,
    shard: &'a Dataset,
    learners: Vec<Learner>,
}

/// A synchronous cluster with no faults.
struct Run<'a> {
    settings: &'a Settings,
    plan: Lockstep,
    stations: Vec<Station<'a>>,
    fragments: Vec<(Params, Step)>,
    /// The scale in force, and those announced after it.
    scales: VecDeque<Scale>,
}

impl Station<'_> {
    fn step(&mut self, layout: &Layout, fragments: &[(Params, Step)]) -> Sample {
        let (mut weights, mut part) = (vec![0.0; layout.parameters], Vec::new());
        for (id, (params, step)) in layout.fragment_ids().zip(fragments) {
            let outlook = Outlook {
                params,
                step: *step,
                heard: &[],
                lead_sweeps: 1.0,
                step_sweeps: 0.0,
                sealed_sweeps: 0,
                most_move: f32::INFINITY,
            };
            part.resize(layout.len(id), 0.0);
            self.learners[id.index()].look_ahead(&outlook, &mut part);
            layout.scatter(id, &part, &mut weights);
        }
        let mut gradient = vec![0.0; layout.parameters];
        let loss = self.trainer.gradient(&weights, self.shard, &mut gradient);
        for id in layout.fragment_ids() {
            layout.gather(id, &gradient, &mut part);
            self.learners[id.index()].add_gradient(&part);
        }
        let norm = self.learners.iter().map(Learner::norm).sum::<f32>() / layout.fragments as f32;
        Sample { norm, loss, rows: self.shard.rows() as f32, ..Sample::default() }
    }
}

impl<'a> Run<'a> {
    fn new(course: &Course<'a>, plan: Lockstep) -> Run<'a> {
        let briefing = course.briefing;
        let (settings, mlp) = (&briefing.genesis.settings, course.mlp.clone());
        let layout = &settings.layout;
        let station = |(me, shard)| Station {
            trainer: Trainer::new(&mlp, course.batch, briefing.minibatch_seed(me, 0)),
            shard,
            learners: layout.fragment_ids().map(|id| Learner::new(layout.len(id))).collect(),
        };
        let stations = course.task.shards.iter().enumerate().map(station).collect();
        let weights = mlp.init(briefing.seed);
        let fragments =
            first_params(layout, &weights).map(|first| (first, Step::default())).collect();
        Run { settings, plan, stations, fragments, scales: VecDeque::new() }
    }

    fn step(&mut self, number: u32) {
        let (layout, stations) = (&self.settings.layout, self.stations.len() as u32);
        let samples = self.stations.par_iter_mut().map(|s| s.step(layout, &self.fragments));
        let survey = Survey::from_iter(samples.collect::<Vec<_>>());
        for id in layout.fragment_ids() {
            let timed = Conditions {
                survey: &survey,
                stations,
                fragments: layout.fragments,
                fragment_len: layout.len(id) as u32,
                sweep_s: 0.0,
                elapsed_s: 0.0,
                planned_s: 0.0,
                sync_rate: self.settings.sync_rate,
                adam_rate: None,
                quant_step: self.settings.quant_step,
                lockstep: None,
            };
            let conditions = self.plan.conditions(timed, u64::from(number));
            if id.0 == 0 {
                self.scales.extend(tune::scale(&conditions, self.scales.back().copied()));
                self.scales.drain(..self.scales.len().saturating_sub(ROUND_PARAMS_DELAY));
            }
            if let Some(scale) = self.scales.front() {
                self.seal(id, *scale, &conditions);
            }
        }
    }

    fn seal(&mut self, id: FragmentId, scale: Scale, conditions: &Conditions) {
        let flush =
            |s: &mut Station| Vector(s.learners[id.index()].flush(1.0, scale, f32::INFINITY));
        let add = |mut sum: Vector, other: Vector| {
            sum.add(&other);
            sum
        };
        let Some(sum) = self.stations.par_iter_mut().map(flush).reduce_with(add) else { return };
        let unit = scale.quant_step / conditions.stations as f32;
        let (params, previous) = &self.fragments[id.index()];
        let step = tune::step(
            conditions,
            previous,
            params,
            tune::Gathered { sum: &sum.0, unit, updates: conditions.stations },
        );
        self.fragments[id.index()] = (params.stepped(&step, &sum.0, unit), step);
    }

    fn weights(&self) -> Vec<f32> {
        let layout = &self.settings.layout;
        let mut weights = vec![0.0; layout.parameters];
        for (id, (params, _)) in layout.fragment_ids().zip(&self.fragments) {
            layout.scatter(id, params.weights(), &mut weights);
        }
        weights
    }
}
