//! Runs the optimiser in virtual time, for a model whose gradients another process works out.
//! `python -m bench.suite.virtual` is that process.
//!
//! It reads a [`Trial`] as a line of JSON, and then the first weights. For each step it writes a station's
//! number and weights, and reads the loss and the gradient. Last it writes -1 and the final weights.
//! All of those are little-endian f32.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read, Write};

use relaywood_optim::{
    Conditions, Learner, Optimizer, Outlook, Params, Recipe, Sample, Scale, Survey, deal,
    is_random, tune,
};
use serde::Deserialize;

/// Time is counted in sweeps.
#[derive(Deserialize)]
struct Trial {
    shapes: Vec<[usize; 2]>,
    optimizer: Optimizer,
    /// The numbers that differ from the default recipe's.
    recipe: serde_json::Map<String, serde_json::Value>,
    /// They decide how matrices are cut, and whether the model counts as large. All move at once.
    fragments: u32,
    sweeps: usize,
    /// From cutting an update to hearing its seal.
    latency: usize,
    /// How long each station's step takes.
    steps: Vec<f32>,
    /// A station's training examples.
    rows: f32,
    /// The stations that are away for a while, and when.
    away: std::ops::Range<usize>,
    away_in: std::ops::Range<usize>,
}

struct Station {
    learner: Learner,
    sample: Sample,
    /// When the step under way ends, and what it will give.
    due: f32,
    gradient: Vec<f32>,
}

fn read(len: usize) -> io::Result<Vec<f32>> {
    let mut bytes = vec![0; 4 * len];
    io::stdin().read_exact(&mut bytes)?;
    Ok(bytes.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect())
}

fn write(station: f32, weights: &[f32]) -> io::Result<()> {
    let bytes: Vec<_> = [station].iter().chain(weights).map(|x| x.to_le_bytes()).collect();
    io::stdout().write_all(bytes.as_flattened())?;
    io::stdout().flush()
}

impl Station {
    /// Ends the step under way, and starts the next.
    fn step(&mut self, at: usize, outlook: &Outlook, recipe: &Recipe) -> io::Result<()> {
        if !self.gradient.is_empty() {
            let change = self.learner.loss_change(outlook, &self.gradient);
            let revision = recipe.revision_factor(change, self.sample.loss);
            self.gradient.iter_mut().for_each(|value| *value *= revision);
            self.learner.add_gradient(&self.gradient);
            self.sample.norm = self.learner.norm();
        }
        let mut point = outlook.params.weights().to_vec();
        self.learner.look_ahead(outlook, &mut point);
        write(at as f32, &point)?;
        (self.sample.loss, self.gradient) = (read(1)?[0], read(point.len())?);
        self.due += self.sample.step_s;
        Ok(())
    }
}

fn main() -> io::Result<()> {
    let mut line = String::new();
    io::stdin().lock().read_line(&mut line)?;
    let trial: Trial = serde_json::from_str(&line)?;
    let mut recipe = serde_json::to_value(Recipe::DEFAULT)?;
    trial.recipe.iter().for_each(|(name, number)| recipe[name] = number.clone());
    let recipe: Recipe = serde_json::from_value(recipe)?;

    let len = trial.shapes.iter().map(|[rows, columns]| rows * columns).sum();
    let mut strips = deal(&trial.shapes, trial.fragments as usize).concat();
    strips.sort_by_key(|strip| strip.start);
    let weights = read(len)?;
    let from_scratch = is_random(&weights, &trial.shapes);
    let first = Params::new(&weights, &strips, &trial.optimizer);
    let norm_bound = (first.norm() as f32 / 2.0).max(2.0);
    // The state that stations have heard of comes first, and the leader's last.
    let mut states = VecDeque::from(vec![first; trial.latency + 1]);
    let station = |(at, &step_s): (usize, &f32)| Station {
        learner: Learner::new(len, recipe),
        sample: Sample {
            step_s,
            commit_latency_s: trial.latency as f32,
            rows: trial.rows,
            ..Sample::default()
        },
        due: (0.618 * at as f32).fract() * step_s,
        gradient: Vec::new(),
    };
    let mut stations: Vec<_> = trial.steps.iter().enumerate().map(station).collect();
    let mut scale: Option<Scale> = None;

    for sweep in 0..trial.sweeps {
        let (mut sum, mut updates) = (vec![0; len], 0);
        for (at, station) in stations.iter_mut().enumerate() {
            let step_sweeps = station.sample.step_s;
            let outlook = Outlook {
                params: &states[0],
                heard: &[],
                lead_sweeps: trial.latency as f32 + 1.0,
                step_sweeps,
                sealed_sweeps: sweep as u64,
                most_move: norm_bound,
            };
            if trial.away.contains(&at) && trial.away_in.contains(&sweep) {
                (station.due, station.gradient) = (station.due + 1.0, Vec::new());
                continue;
            }
            while station.due <= sweep as f32 {
                station.step(at, &outlook, &recipe)?;
            }
            if let Some(scale) = scale.filter(|_| station.learner.has_work()) {
                let update = station.learner.flush(step_sweeps.max(1.0), scale, f32::INFINITY);
                sum.iter_mut().zip(update).for_each(|(sum, value)| *sum += value);
                updates += 1;
            }
        }
        let now = Conditions {
            survey: &Survey::from_iter(stations.iter().map(|station| station.sample)),
            stations: stations.len() as u32,
            fragments: trial.fragments,
            fragment_len: len as u32,
            sweep_s: 1.0,
            done: sweep as f32 / trial.sweeps as f32,
            planned_s: trial.sweeps as f32,
            from_scratch,
            rate: trial.optimizer.rate,
            schedule: None,
            recipe,
            quant_step: None,
            synchronous: false,
        };
        if let Some(Scale { quant_step, .. }) = scale {
            let last = &states[trial.latency];
            let step = tune::step(&now, last.last_step().progress, updates);
            let step = last.limited(step, norm_bound / 2.0);
            states.push_back(last.stepped(&step, &sum, quant_step / now.stations as f32));
            states.pop_front();
        }
        scale = tune::scale(&now, scale);
    }
    write(-1.0, states[trial.latency].weights())
}
