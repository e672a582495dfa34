//! A whole Relaywood cluster on one machine: one process for each station, on shaped links, through
//! a scenario's faults, and then audited. `docs/lab.md` is the guide.
//!
//! The lab only launches, injects faults and observes. It takes no part in training.
//!
//! A run is founded (`founding`), conducted (`run`, with `cluster` and `faults`), checked (`audit`)
//! and written up (`report`). Each station's process is a `worker` on the lab's `network`.

mod audit;
mod baselines;
mod clock;
mod cluster;
mod control;
mod faults;
mod folder;
mod founding;
mod history;
mod network;
mod panel;
mod python;
mod race;
mod report;
mod run;
pub mod scenario;
mod stats;
mod worker;
mod workload;

use std::path::PathBuf;

use founding::Founding;
pub use history::write_history;
pub use race::Series;
pub use report::Report;
use scenario::Scenario;
pub use worker::run_station;

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// The folder for the report, the models and the stations' disks.
    pub out: PathBuf,
    /// Whether the stations' records keep each accepted update's values.
    pub with_vectors: bool,
    /// Whether they note every parcel that arrives.
    pub with_heard: bool,
    /// Whether to run the synchronous baseline.
    pub baseline: bool,
    /// Whether to run gossip too, which can take minutes.
    pub gossip: bool,
    /// The stations that serve a monitor. If none is named, the lab picks one.
    pub monitors: Vec<usize>,
}

impl Options {
    /// The usual options: lean records, and the synchronous baseline.
    pub fn new(out: PathBuf) -> Options {
        let monitors = Vec::new();
        Options {
            out,
            with_vectors: false,
            with_heard: false,
            baseline: true,
            gossip: false,
            monitors,
        }
    }
}

/// Runs a scenario, audits it and writes the report.
///
/// Stations are started as `lab station NUMBER` of this same program, which must then call
/// [`run_station`].
pub fn run(scenario: &Scenario, options: &Options) -> anyhow::Result<Report> {
    run_founded(scenario, options, &Founding::new(scenario, options)?)
}

fn run_founded(
    scenario: &Scenario,
    options: &Options,
    founding: &Founding,
) -> anyhow::Result<Report> {
    for &station in &founding.briefing.monitors {
        let address = founding.briefing.addresses.monitor_of(station);
        println!("live page  http://{address} (station {station})");
    }
    let seen = run::conduct(scenario, founding)?;
    let spinner =
        indicatif::ProgressBar::new_spinner().with_message("auditing, and running baselines");
    spinner.enable_steady_tick(std::time::Duration::from_millis(200));
    let report = Report::new(scenario, options, founding, seen)?;
    spinner.finish_and_clear();
    report.write(&founding.briefing.folder)?;
    Ok(report)
}
