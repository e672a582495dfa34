//! Runs the real optimiser on a model of the cluster's timing, many times faster than real time.
//!
//! It prints a line for each task and seed. The protocol is left out: see the simulator for that.

mod leader;
mod profile;
mod run;
mod station;
mod variant;

use std::path::Path;

use clap::Parser;
use rayon::prelude::*;
use relaywood_task::baseline::{Setup, synchronous};
use relaywood_task::{DataError, Mlp, Synthetic, Task};

use crate::profile::{Name, Profile};
use crate::variant::Variant;

/// How soon the optimiser gets within a point of the synchronous baseline, in virtual time.
#[derive(Parser)]
struct Options {
    /// The scenario to imitate.
    profile: Name,
    /// Data folders, such as those from make_tasks.py, or "built-in".
    #[arg(default_value = "built-in")]
    tasks: Vec<String>,
    #[arg(long, default_value_t = 64)]
    stations: usize,
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// The user's hint. By default, the rate that is best for the baseline.
    #[arg(long)]
    sync_rate: Option<f32>,
    /// Plan for this long instead. The baseline keeps its steps.
    #[arg(long)]
    duration_s: Option<f64>,
    /// Stop early, without changing the plan.
    #[arg(long)]
    stop_s: Option<f64>,
    /// Every station's delay to the leader, one way.
    #[arg(long)]
    delay_s: Option<f64>,
    /// How many fragments take turns.
    #[arg(long)]
    fragments: Option<usize>,
    #[command(flatten)]
    variant: Variant,
    /// Let stations hear nothing before it is sealed.
    #[arg(long)]
    sealed_only: bool,
    /// Print each run's accuracy over time too.
    #[arg(long)]
    curves: bool,
}

impl Options {
    fn profile(&self) -> Profile {
        let mut profile = self.profile.profile();
        profile.duration_s = self.duration_s.unwrap_or(profile.duration_s);
        profile.fragments = self.fragments.unwrap_or(profile.fragments);
        profile.delay_s = self.delay_s.map_or(profile.delay_s, |delay_s| [delay_s; 2]);
        profile.early_sums &= !self.sealed_only;
        profile
    }

    fn task(&self, name: &str, seed: u64) -> Result<Task, DataError> {
        let (stations, regions) = (self.stations, if self.stations > 128 { 16 } else { 8 });
        match name {
            "built-in" => Ok(Synthetic { stations, regions, alpha: 0.05, seed }.generate()),
            folder => Task::load(Path::new(folder), stations),
        }
    }

    fn study(&self, name: &str, seed: u64) -> Result<String, DataError> {
        let (profile, task) = (self.profile(), &self.task(name, seed)?);
        let mlp = &Mlp::new(task.test.features(), &profile.hidden, task.test.classes());
        let mut setup =
            Setup { task, mlp, weights: &mlp.init(seed), batch: 32, seed, learning_rate: 0.1 };
        let tuned = synchronous(&setup, profile.baseline_steps);
        let (baseline, rate) = (tuned.accuracy, tuned.rate);
        setup.learning_rate = self.sync_rate.unwrap_or(rate);
        let outcome =
            run::run(&setup, &profile, self.variant, self.stop_s.unwrap_or(profile.duration_s));
        let passed_s = outcome.time_to_keep_s(baseline - 1.0).unwrap_or(f64::INFINITY);
        let best = outcome.curve.iter().fold(0.0, |best, point| point.1.max(best));
        let mut line = format!(
            "{name:24} seed {seed}  baseline {baseline:.2} at {rate:<7.4} end {:+.2}  best {:+.2}  \
             passed {passed_s:6.1} s  sweep {:.2} s",
            outcome.accuracy() - baseline,
            best - baseline,
            outcome.sweep_s,
        );
        for (time_s, accuracy) in outcome.curve.iter().filter(|_| self.curves) {
            line += &format!("\n  {time_s:.1} {accuracy:.2}");
        }
        Ok(line)
    }
}

fn main() -> Result<(), String> {
    let options = Options::parse();
    let runs: Vec<_> = options
        .tasks
        .iter()
        .flat_map(|task| options.seeds.iter().map(move |&s| (task, s)))
        .collect();
    let lines: Vec<_> = runs.par_iter().map(|&(task, seed)| options.study(task, seed)).collect();
    for line in lines {
        println!("{}", line.map_err(|error| error.to_string())?);
    }
    Ok(())
}
