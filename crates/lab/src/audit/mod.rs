//! Checks a finished run against the promises. `docs/lab.md` says what each figure means.
//!
//! The evidence is what each station wrote in its own record, the models that the stations exported,
//! and the lab's list of what it did to them. No checker trusts a count that a station kept.

mod accuracy;
mod bystanders;
mod checksums;
mod delivery;
mod exactly_once;
mod identical_models;
mod norm_bound;
mod outages;
mod quarantine;
mod records;
mod repair;
mod rounds;
mod staleness;
#[cfg(test)]
mod tests;

use relaywood_proto::{Digest, Roster, StationId};
use serde::Serialize;

use crate::run::Observed;
use crate::scenario::Scenario;
pub use bystanders::UpdateRate;
pub use delivery::Bound;
pub use exactly_once::Updates;
use outages::Outages;
pub use quarantine::Quarantine;
pub use records::Records;
pub use repair::{Effect, RoundPace};
pub use staleness::Refusal;

use crate::stats::Spread;

/// Violations that are spelt out. The rest are only counted.
const MAX_EXAMPLES: usize = 10;

/// All that the checkers see.
pub struct Evidence<'a> {
    pub scenario: &'a Scenario,
    pub parameters: usize,
    pub fragments: u32,
    /// What the drawn links leave for one edge of the tree, as it was planned at the founding.
    pub bottleneck_mbit: f64,
    pub norm_bound: f32,
    pub roster: &'a Roster,
    pub founding_council: &'a [StationId],
    pub seen: &'a Observed,
    pub records: &'a Records,
    /// The digest of each station's exported model.
    pub models: &'a [Option<Digest>],
    pub accuracy: f32,
    pub baseline_accuracy: Option<f32>,
}

/// One checker's finding.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    pub name: &'static str,
    pub promise: &'static str,
    /// None if the run could not show either way. The note says why.
    pub held: Option<bool>,
    pub note: Option<String>,
    pub violations: usize,
    pub examples: Vec<String>,
}

impl Check {
    fn new(name: &'static str, promise: &'static str) -> Check {
        Check { name, promise, held: Some(true), note: None, violations: 0, examples: Vec::new() }
    }

    fn fail(&mut self, violation: impl std::fmt::Display) {
        self.held = Some(false);
        self.violations += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(violation.to_string());
        }
    }

    fn unchecked(self, why: &str) -> Check {
        Check { held: None, note: Some(why.into()), ..self }
    }
}

/// The audit's part of the report.
#[derive(Clone, Debug, Serialize)]
pub struct Audit {
    pub updates: Updates,
    pub delivery_ms: Spread,
    pub delivery_in_faults_ms: Spread,
    pub delivery_bound: Bound,
    pub repair_ms: Spread,
    pub rounds_per_s: RoundPace,
    pub bystander_step_rate: f64,
    pub bystander_update_rate: UpdateRate,
    pub max_move: f32,
    pub rejected_messages: u64,
    pub quarantines: Vec<Quarantine>,
    pub checks: Vec<Check>,
    pub faults: Vec<Effect>,
    /// These go in a file of their own.
    #[serde(skip)]
    pub refusals: Vec<Refusal>,
}

impl Audit {
    pub fn of(evidence: &Evidence) -> Audit {
        let outages = Outages::new(evidence);
        let (updates, exactly_once) = exactly_once::check(evidence);
        let (delivery_ms, delivery_in_faults_ms) = delivery::measure(evidence, &outages);
        let (delivery_bound, delivery) = delivery::check(evidence, &outages);
        let (refusals, staleness) = staleness::check(evidence);
        let (max_move, norm_bound) = norm_bound::check(evidence);
        let excuses = delivery_bound.excuses(evidence, &outages);
        let (bystander_step_rate, bystander_update_rate, bystanders) =
            bystanders::check(evidence, &delivery_bound, &excuses);
        let (quarantines, quarantine) = quarantine::check(evidence);
        let faults = repair::effects(evidence, &outages);
        let rejected = evidence.records.stations.iter().flat_map(|record| record.rejected.values());
        Audit {
            updates,
            delivery_ms,
            delivery_in_faults_ms,
            delivery_bound,
            repair_ms: faults.iter().filter_map(|effect| effect.repair_ms).collect(),
            rounds_per_s: repair::round_pace(evidence),
            bystander_step_rate,
            bystander_update_rate,
            max_move,
            rejected_messages: rejected.sum(),
            quarantines,
            checks: vec![
                exactly_once,
                checksums::check(evidence),
                identical_models::check(evidence),
                delivery,
                bystanders,
                staleness,
                norm_bound,
                quarantine,
                accuracy::check(evidence),
                stayed_up(evidence),
            ],
            faults,
            refusals,
        }
    }

    /// Whether every promise that was checked held.
    pub fn passed(&self) -> bool {
        self.checks.iter().all(|check| check.held != Some(false))
    }
}

fn stayed_up(evidence: &Evidence) -> Check {
    let mut check = Check::new("no_crashes", "no station ends or hangs by itself");
    evidence.seen.failures.iter().for_each(|failure| check.fail(failure));
    check
}
