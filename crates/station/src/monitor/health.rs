//! Whether this station is doing its job.

use relaywood_proto::{Micros, SECOND};

use super::Sources;
use crate::Error;

/// A station is unwell once it has had no seal for `LATE` plus `LATE_ROUNDS` rounds.
const LATE: Micros = 5 * SECOND;
const LATE_ROUNDS: i64 = 5;

impl Sources {
    /// What is wrong with this station, if anything is.
    pub(super) fn ailment(&self) -> Option<String> {
        let status = match self.shared.status() {
            Ok(status) => status,
            Err(error) => return Some(error.to_string()),
        };
        let silence = self.shared.now() - self.shared.node.lock().monitor().sealed_at();
        let node = status.node;
        if let Some(cause) = node.halted {
            Some(Error::Halted(cause).to_string())
        } else if status.trouble.is_some() {
            status.trouble
        } else if !node.rooted {
            let detail = status.join_failure.map_or(String::new(), |why| format!(": {why}"));
            Some(format!("there is no path to a leader{detail}"))
        } else if let Some(part) = node.bottleneck {
            Some(part.to_string())
        } else if !node.whole {
            Some("the model is still being fetched".to_owned())
        } else if silence > LATE + LATE_ROUNDS * node.period {
            Some(format!("no round has been sealed here for {} s", silence / SECOND))
        } else {
            None
        }
    }
}
