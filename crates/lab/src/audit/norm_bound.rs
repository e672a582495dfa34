//! Promise 4: no message moves a model further than the norm bound.

use super::records::Progress;
use super::{Check, Evidence};

/// Gives the largest move that any station measured in its own weights.
pub fn check(evidence: &Evidence) -> (f32, Check) {
    let mut check = Check::new("norm_bound", "no message moves a model beyond the norm bound");
    let mut max_move = 0f32;
    for (station, record) in evidence.records.stations.iter().enumerate() {
        for progress in &record.progress {
            let Progress::Stepped(round, moved) = *progress else { continue };
            max_move = max_move.max(moved);
            if moved.is_nan() || moved > evidence.norm_bound {
                check.fail(format_args!("round {round} moved station {station} by {moved}"));
            }
        }
    }
    (max_move, check)
}
