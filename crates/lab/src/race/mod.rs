//! Races Relaywood against synchronous training on the same stations, links and faults.

mod plot;
mod rival;
mod series;

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use relaywood_task::baseline::Tuned;
use serde::Serialize;

use crate::baselines::{Baselines, MARGIN};
use crate::experiment;
use crate::founding::Founding;
use crate::options::Options;
use crate::report::Report;
use crate::run::{Curve, time_to_stay};
use crate::scenario::Scenario;
use rival::{Course, Trial};
pub use series::Series;

/// The rival gets this many times as long as its plan should take, so that it is sure to finish.
const SPARE_TIME: f64 = 1.1;
/// A long plan is cut short at this many times the steps in which it should reach the mark.
const SPARE_STEPS: f64 = 1.4;
/// The rival's norm bound, against ours.
const RIVAL_BOUND: f32 = 100.0;

/// One way of training, and how it did.
#[derive(Clone, Debug, Serialize)]
struct Runner {
    name: &'static str,
    /// Whether it ran as real processes, rather than in virtual time with no faults.
    real: bool,
    accuracy: f32,
    time_to_pass_mark_s: Option<f64>,
    /// Its time over Relaywood's.
    ratio: Option<f64>,
    curve: Curve,
}

/// The contents of `race.json`. It is shown as a table.
#[derive(Clone, Debug, Serialize)]
struct Race {
    name: String,
    seed: u64,
    /// Whether Relaywood kept every promise, and the rival's audit was clean too.
    passed: bool,
    pass_mark: f32,
    /// Relaywood first, and then the real synchronous run.
    runners: Vec<Runner>,
    /// The mean time of the real synchronous run's steps.
    synchronous_step_s: f64,
    trials: Vec<Trial>,
}

impl Runner {
    fn new(name: &'static str, real: bool, curve: Curve, mark: f32) -> Runner {
        let accuracy = curve.last().map_or(0.0, |(_, accuracy)| *accuracy);
        let time_to_pass_mark_s = time_to_stay(&curve, mark);
        Runner { name, real, accuracy, time_to_pass_mark_s, ratio: None, curve }
    }

    /// Fills in each runner's ratio to the first.
    fn compared(mut runners: Vec<Runner>) -> Vec<Runner> {
        let our_s = runners[0].time_to_pass_mark_s;
        for runner in &mut runners {
            runner.ratio =
                runner.time_to_pass_mark_s.zip(our_s).map(|(theirs, ours)| theirs / ours);
        }
        runners
    }

    fn time(&self) -> String {
        self.time_to_pass_mark_s.map_or("never".into(), |at_s| format!("{at_s:.1} s"))
    }
}

/// Runs the scenario, then tunes and runs its synchronous rival, and draws the two with the
/// baselines. `tell` is given each run's summary as it ends.
fn race(scenario: &Scenario, out: &Path, tell: impl Fn(&dyn fmt::Display)) -> Result<Race> {
    let options = Options::new(out.join("relaywood"));
    let founding = Founding::new(scenario, &options)?;
    let (task, mlp) = (founding.workload.built_in()).context(
        "a race needs the baselines, which a script has not; use `[model]` and `[data]`",
    )?;
    let ours = experiment::run_founded(scenario, &options, &founding)?;
    tell(&ours);
    let baselines = Baselines::new(scenario, task, mlp);
    let mark = baselines.synchronous(scenario.baseline_steps()).accuracy - MARGIN;
    tell(&"\ntuning the synchronous rival ...");
    let fragments = founding.briefing.genesis.settings.layout.fragments as usize;
    let course = Course { baselines: &baselines, fragments };
    let trials = rival::search(&course, scenario.baseline_steps(), mark);

    let chosen = rival::dependable(&trials, mark);
    let options = Options { baseline: false, ..Options::new(out.join("synchronous")) };
    let rival = in_lockstep(scenario, &founding, &ours, chosen);
    let theirs = experiment::run(&rival, &options)?;
    tell(&theirs);
    let synchronous_step_s = theirs.sweep_s();
    // When its time is up, our own rules take over for the drain. That is not held against it.
    let last_step_s = rival.duration_s - synchronous_step_s;
    let in_step = theirs.curve().iter().copied().take_while(|(at_s, _)| *at_s < last_step_s);
    let mut runners = vec![
        Runner::new("Relaywood", true, ours.curve().to_vec(), mark),
        Runner::new("synchronous", true, in_step.collect(), mark),
    ];
    let best = rival::curve(&course, trials[0].plan);
    let others = virtual_curves(scenario, &founding, &baselines, &best, synchronous_step_s);
    runners.extend(others.into_iter().map(|(name, curve)| Runner::new(name, false, curve, mark)));
    let race = Race {
        name: scenario.name.clone(),
        seed: scenario.seed,
        passed: ours.passed() && theirs.passed(),
        pass_mark: mark,
        runners: Runner::compared(runners),
        synchronous_step_s,
        trials,
    };
    race.write(out)?;
    Ok(race)
}

/// The time of the slowest station's step.
fn slowest_step_s(founding: &Founding) -> f64 {
    founding.draws.iter().map(|draw| 1.0 / draw.steps_per_s).fold(0.0, f64::max)
}

fn in_lockstep(
    scenario: &Scenario,
    founding: &Founding,
    ours: &Report,
    chosen: &Trial,
) -> Scenario {
    let step_s = slowest_step_s(founding) + ours.sweep_s() + ours.delivery_s();
    let mut rival = scenario.clone();
    rival.name += "-synchronous";
    let needed = chosen.steps_to_mark.map_or(f64::INFINITY, |steps| SPARE_STEPS * f64::from(steps));
    rival.duration_s = (SPARE_TIME * step_s * needed.min(chosen.plan.steps.into())).ceil();
    rival.protocol.lockstep = Some(chosen.plan);
    // One of its steps covers dozens of our rounds, so our norm bound would hold it back.
    rival.limits.norm_bound = Some(RIVAL_BOUND * founding.briefing.genesis.settings.norm_bound);
    rival
}

fn virtual_curves(
    scenario: &Scenario,
    founding: &Founding,
    baselines: &Baselines,
    best: &Curve,
    measured_step_s: f64,
) -> Vec<(&'static str, Curve)> {
    let free_step_s = slowest_step_s(founding);
    let stations = founding.draws.len() as f64;
    let slowest_mbit = founding.draws.iter().map(|draw| draw.link_mbit).fold(f64::MAX, f64::min);
    let model_mbit = 16.0 * founding.briefing.genesis.settings.layout.parameters as f64 / 1e6;
    // A ring sends the model nearly twice over every link. Its 2n delays are left out.
    let ring_s = 2.0 * (stations - 1.0) / stations * model_mbit / slowest_mbit;

    let at = |step_s: f64| best.iter().map(|(steps, y)| (steps * step_s, *y)).collect();
    let over = |outcome: Tuned, total_s: f64| {
        outcome.curve.iter().map(|(share, y)| (f64::from(*share) * total_s, *y)).collect()
    };
    let steps = scenario.baseline_steps();
    let total_s = steps as f64 * free_step_s;
    let mut curves = vec![
        ("synchronous, as tuned, at that pace", at(measured_step_s)),
        ("synchronous, free network", at(free_step_s)),
        ("synchronous, bf16 ring", at(free_step_s.max(ring_s))),
        ("plain SGD, free network", over(baselines.synchronous(steps), total_s)),
        ("RelaySGD, free network", over(baselines.relay_sgd(steps), total_s)),
    ];
    if baselines.gossip_is_cheap() {
        curves.push(("gossip, free network", over(baselines.gossip(), scenario.duration_s)));
    }
    curves
}

impl Race {
    fn runner(&self, name: &str) -> Option<&Runner> {
        self.runners.iter().find(|runner| runner.name == name)
    }

    fn write(&self, out: &Path) -> Result<()> {
        let files =
            [("race.json", serde_json::to_string_pretty(self)?), ("race.svg", plot::draw(self)?)];
        files.into_iter().try_for_each(|(name, text)| {
            let path = out.join(name);
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
        })
    }
}

impl fmt::Display for Race {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let heading = format!("to reach {:.2}% and stay", self.pass_mark);
        write!(f, "{heading:38} {:>8} {:>9} {:>7}", "final", "time", "ratio")?;
        for runner in &self.runners {
            let time = runner.time();
            let ratio = runner.ratio.map_or(String::new(), |ratio| format!("{ratio:.2}"));
            let kind = if runner.real { "real cluster" } else { "virtual time" };
            write!(
                f,
                "\n{:38} {:7.2}% {time:>9} {ratio:>7}  {kind}",
                runner.name, runner.accuracy
            )?;
        }
        Ok(())
    }
}
