//! Whether this station is doing its job.

use relaywood_proto::{Micros, Round, SECOND, Seal};

use super::Sources;
use crate::Error;

/// A station is unwell once it has had no seal for `LATE` plus `LATE_ROUNDS` rounds.
const LATE: Micros = 5 * SECOND;
const LATE_ROUNDS: i64 = 5;

/// It is also unwell once seals have come for `STUCK` plus `STUCK_SWEEPS` sweeps, and none has become stable.
const STUCK: Micros = 30 * SECOND;
const STUCK_SWEEPS: i64 = 2;

/// How long the stable round has stood still. Time in which nothing is sealed does not count, so
/// the end of an outage does not raise a second alarm.
#[derive(Default)]
pub(super) struct Stability {
    round: Round,
    stood: Micros,
    sealed_at: Micros,
}

impl Stability {
    pub fn note(&mut self, now: Micros, seal: &Seal) {
        let gap = (now - self.sealed_at).min(Micros::from(seal.period_us) * 2);
        self.stood = if seal.stable == self.round { self.stood + gap } else { 0 };
        (self.round, self.sealed_at) = (seal.stable, now);
    }
}

impl Sources {
    /// What is wrong with this station, if anything is.
    pub(super) fn ailment(&self) -> Option<String> {
        let status = match self.shared.status() {
            Ok(status) => status,
            Err(error) => return Some(error.to_string()),
        };
        let silence = self.shared.now() - self.shared.node.lock().monitor().sealed_at();
        let (node, stood) = (status.node, self.stability.lock().stood);
        let sweep = node.period * Micros::from(self.genesis.settings.layout.fragments);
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
        } else if stood > STUCK + STUCK_SWEEPS * sweep {
            Some(format!(
                "no round has become stable for {} s, so there are no receipts and the logs grow: \
                 most trusted stations must be up and saving. Start them, or remove those that are gone",
                stood / SECOND
            ))
        } else {
            None
        }
    }
}
