//! `relaywood lab`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use relaywood_lab::Options;
use relaywood_lab::scenario::Scenario;

use crate::output::with_stdout;

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario, one process for each station, and check it against the promises
    ///
    /// The exit status is 0 if every promise that was checked held, 1 if one was broken, and 2 if the
    /// run could not be made.
    Run(RunArgs),
    /// Race a scenario against tuned synchronous training on the same stations, links and faults
    Race {
        #[command(flatten)]
        scenario: ScenarioArgs,
        /// How many races to run, on the scenario's seed and those after it
        #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
        seeds: u32,
        /// The folder for each race's plot and two runs
        #[arg(long, value_name = "DIR", default_value = "race")]
        out: PathBuf,
    },
    /// Print every station's own record of a run, as JSON lines
    History {
        /// The folder that `lab run` wrote
        dir: PathBuf,
        /// Only these stations
        #[arg(long, value_name = "N", value_delimiter = ',')]
        station: Vec<usize>,
    },
    /// One station of a run. Only the lab starts these
    #[command(hide = true)]
    Station { number: usize },
}

#[derive(Args)]
pub struct RunArgs {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// The folder for the report, the models and the stations' disks
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Keep each accepted update's values, so that a checker can rebuild the model
    #[arg(long)]
    with_vectors: bool,
    /// Note every parcel that arrives in the stations' records
    #[arg(long)]
    with_heard: bool,
    /// Skip the baseline, and so the check of accuracy
    #[arg(long)]
    no_baseline: bool,
    /// Also run the gossip baseline, which can take minutes
    #[arg(long)]
    gossip: bool,
    /// The stations that serve the live page and metrics [default: a leaf that no fault names]
    #[arg(long, value_name = "N", value_delimiter = ',')]
    monitor: Vec<usize>,
}

#[derive(Args)]
pub struct ScenarioArgs {
    /// The scenario file
    scenario: PathBuf,
    /// Override one of its keys, as in `--set seed=2 --set stations.count=32`
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Leave out its faults and its churn
    #[arg(long)]
    no_faults: bool,
}

impl ScenarioArgs {
    fn load(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.scenario, &self.set)?;
        Ok(if self.no_faults { scenario.without_faults() } else { scenario })
    }
}

impl RunArgs {
    fn run(self) -> Result<ExitCode> {
        let options = Options {
            out: self.out,
            with_vectors: self.with_vectors,
            with_heard: self.with_heard,
            baseline: !self.no_baseline,
            gossip: self.gossip,
            monitors: self.monitor,
        };
        let report = relaywood_lab::run(&self.scenario.load()?, &options)?;
        println!("{report}\nreport     {}", options.out.join("report.html").display());
        Ok(ExitCode::from(u8::from(!report.passed())))
    }
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Run(run) => return run.run(),
            Command::Race { scenario, seeds, out } => {
                let series = relaywood_lab::Series::run(&scenario.load()?, seeds, &out, |news| {
                    println!("{news}")
                })?;
                println!("{series}");
                return Ok(ExitCode::from(u8::from(!series.passed())));
            }
            Command::History { dir, station } => {
                with_stdout(|out| relaywood_lab::write_history(out, &dir, &station))?;
            }
            Command::Station { number } => relaywood_lab::run_station(number)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
