//! Promise 1, seen from its end: every live station has had every update, so all hold one model.

use super::records::NEVER;
use super::{Check, Evidence};

pub fn check(evidence: &Evidence) -> Check {
    let mut check = Check::new("identical_models", "every live station ends with the same model");
    let Evidence { records, models, seen, .. } = evidence;
    let last = records.seals().rfind(|seal| !seal.manifest.is_empty()).map(|seal| seal.round);
    let mut sorted: Vec<_> = models.iter().flatten().collect();
    sorted.sort();
    let commonest =
        sorted.chunk_by(|a, b| a == b).max_by_key(|same| same.len()).map(|same| same[0]);
    for station in (0..models.len()).filter(|station| seen.live[*station]) {
        if let Some(last) = last.filter(|last| records.stations[station].reached_us(*last) == NEVER)
        {
            check.fail(format_args!("station {station} never had the verdicts of round {last}"));
        } else if models[station].is_none() {
            check.fail(format_args!("station {station} has no whole model"));
        } else if models[station].as_ref() != commonest {
            check.fail(format_args!("station {station}'s model differs from the others'"));
        }
    }
    if !seen.live.contains(&true) {
        return check.unchecked("no station was alive at the end");
    }
    check
}
