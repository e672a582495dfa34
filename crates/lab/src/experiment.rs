//! One scenario from start to finish.

use crate::founding::Founding;
use crate::options::Options;
use crate::report::Report;
use crate::run::conduct;
use crate::scenario::Scenario;

/// Runs a scenario, audits it and writes the report.
///
/// Stations are started as `lab station NUMBER` of this same program, which must then call
/// [`run_station`](crate::run_station).
pub fn run(scenario: &Scenario, options: &Options) -> anyhow::Result<Report> {
    run_founded(scenario, options, &Founding::new(scenario, options)?)
}

pub(crate) fn run_founded(
    scenario: &Scenario,
    options: &Options,
    founding: &Founding,
) -> anyhow::Result<Report> {
    for &station in &founding.briefing.monitors {
        let address = founding.briefing.addresses.monitor_of(station);
        println!("live page  http://{address} (station {station})");
    }
    let seen = conduct(scenario, founding)?;
    let spinner =
        indicatif::ProgressBar::new_spinner().with_message("auditing, and running baselines");
    spinner.enable_steady_tick(std::time::Duration::from_millis(200));
    let report = Report::new(scenario, options, founding, seen)?;
    spinner.finish_and_clear();
    report.write(&founding.briefing.folder)?;
    Ok(report)
}
