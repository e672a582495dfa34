//! The same race on several seeds, judged by the worst.

use std::fmt;
use std::path::Path;

use anyhow::Result;

use super::{Race, race};
use crate::scenario::Scenario;

/// Races on seeds that follow each other. It is shown as a table.
#[derive(Clone, Debug)]
pub struct Series(Vec<Race>);

impl Series {
    /// Races on the scenario's seed and those after it, each in a folder `seed-N` of `out`. `tell`
    /// is given each run's summary, and each race's, as it ends.
    pub fn run(
        scenario: &Scenario,
        seeds: u32,
        out: &Path,
        tell: impl Fn(&dyn fmt::Display),
    ) -> Result<Series> {
        let on_seed = |later: u32| {
            let mut scenario = scenario.clone();
            scenario.seed = scenario.seed.wrapping_add(later.into());
            let out = out.join(format!("seed-{}", scenario.seed));
            let race = race(&scenario, &out, &tell)?;
            tell(&format!("\n{race}\n\nplot: {}\n", out.join("race.svg").display()));
            Ok(race)
        };
        (0..seeds).map(on_seed).collect::<Result<_>>().map(Series)
    }

    /// Whether Relaywood kept every promise in every race, and the rival's audits were clean too.
    pub fn passed(&self) -> bool {
        self.0.iter().all(|race| race.passed)
    }

    /// A runner's least time over Relaywood's. A seed on which it never arrived cannot be its best,
    /// and one on which Relaywood never did counts as 0.
    fn worst_ratio(&self, name: &str) -> Option<f64> {
        let ratio = |race: &Race| match race.runners[0].time_to_pass_mark_s {
            Some(_) => race.runner(name)?.ratio,
            None => Some(0.0),
        };
        self.0.iter().filter_map(ratio).min_by(f64::total_cmp)
    }
}

impl fmt::Display for Series {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:38}", "time to the pass mark")?;
        self.0.iter().try_for_each(|race| write!(f, " {:>9}", format!("seed {}", race.seed)))?;
        write!(f, "  worst ratio")?;
        for name in self.0.iter().take(1).flat_map(|race| &race.runners).map(|runner| runner.name) {
            write!(f, "\n{name:38}")?;
            for race in &self.0 {
                write!(f, " {:>9}", race.runner(name).map_or(String::new(), |r| r.time()))?;
            }
            if let Some(ratio) = self.worst_ratio(name) {
                write!(f, " {ratio:12.2}")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::race::Runner;

    fn series(times: &[[Option<f64>; 2]]) -> Series {
        let runner = |name, at_s: Option<f64>| {
            Runner::new(name, true, at_s.map(|at_s| (at_s, 80.0)).into_iter().collect(), 79.0)
        };
        let race = |&[ours, theirs]: &[Option<f64>; 2]| Race {
            name: String::new(),
            seed: 0,
            passed: true,
            pass_mark: 79.0,
            runners: Runner::compared(vec![runner("ours", ours), runner("theirs", theirs)]),
            synchronous_step_s: 1.0,
            trials: Vec::new(),
        };
        Series(times.iter().map(race).collect())
    }

    #[test]
    fn the_worst_seed_counts_even_if_we_never_arrive() {
        let won = [[Some(10.0), Some(40.0)], [Some(20.0), Some(50.0)], [Some(10.0), None]];
        assert_eq!(series(&won).worst_ratio("theirs"), Some(2.5));
        assert_eq!(series(&[won[0], [None, Some(40.0)]]).worst_ratio("theirs"), Some(0.0));
    }
}
