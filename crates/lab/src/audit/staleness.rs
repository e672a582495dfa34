//! Promise 3: an old update is down-weighted or refused, by one rule, and each refusal is visible.

use relaywood_proto::{Entry, Round, StationId, UpdateId, Verdict};
use serde::Serialize;

use super::records::Acceptance;
use super::{Check, Evidence};

/// An update that was refused.
#[derive(Clone, Debug, Serialize)]
pub struct Refusal {
    pub origin: StationId,
    pub id: String,
    pub round: Round,
    pub age_sweeps: u32,
    pub reason: String,
}

/// Works out every verdict afresh, from the base and the backlog that were recorded at acceptance.
pub fn check(evidence: &Evidence) -> (Vec<Refusal>, Check) {
    let mut check = Check::new("staleness", "old updates are down-weighted or refused by the rule");
    let (limits, mut refusals) = (&evidence.scenario.limits, Vec::new());
    for seal in evidence.records.seals().filter(|seal| !seal.manifest.is_empty()) {
        let round = seal.round;
        let Some(round_params) = seal.round_params else {
            check.fail(format_args!("round {round} has verdicts and no limits"));
            continue;
        };
        let bound = limits.staleness_bound.unwrap_or(round_params.staleness_bound);
        let refuse_after = limits.refuse_after.unwrap_or(round_params.refuse_after);
        for &Entry { id, verdict } in &seal.manifest {
            if let Verdict::Refused { age } = verdict {
                let reason = format!("older than the limit of {refuse_after} sweeps");
                let (origin, id) = (id.origin, id.to_string());
                refusals.push(Refusal { origin, id, round, age_sweeps: age, reason });
            }
            let Some(update) = evidence.records.acceptance(id) else { continue };
            let sweeps = (round.since(update.base) / u64::from(evidence.fragments)) as u32;
            let due = match sweeps.max(update.backlog) {
                age if age > refuse_after => Verdict::Refused { age },
                age if age > bound => Verdict::DownWeighted { age },
                _ => Verdict::Full,
            };
            if verdict != due {
                check.fail(format_args!("{id} is {verdict:?} in round {round}, and not {due:?}"));
            } else if update.backlog > sweeps && is_backlog_overstated(evidence, id, update) {
                check.fail(format_args!("{id} has less work before it than its backlog says"));
            } else if update.fragment != seal.fragment {
                check.fail(format_args!("{id} is in round {round}, of another fragment"));
            }
        }
    }
    (refusals, check)
}

/// A backlog is work that was logged since the origin last heard a seal. So it is no more than the
/// updates just before this one that were not sealed by its base.
fn is_backlog_overstated(evidence: &Evidence, id: UpdateId, update: &Acceptance) -> bool {
    let (records, mut unexplained) = (evidence.records, f64::from(update.backlog));
    for sequence in (0..id.sequence).rev() {
        let id = UpdateId { sequence, ..id };
        let Some(earlier) = records.acceptance(id) else { return false };
        if earlier.fragment != update.fragment {
            continue;
        }
        let was_sealed = records.verdicts.get(&id).is_some_and(|(round, _)| *round <= update.base);
        if was_sealed || unexplained < 1.0 {
            break;
        }
        unexplained -= f64::from(earlier.weight);
    }
    // A base that was abandoned says nothing of the rounds that replaced it.
    unexplained >= 1.0 && !records.abandoned.iter().any(|seal| seal.round == update.base)
}
