//! The station's events as structured log lines.

use relaywood_proto::{Event, Micros, SECOND, Verdict};
use tracing::{debug, info, warn};

use crate::station::Shared;

/// Lets one line a second through, and counts those that it stands for.
#[derive(Default)]
struct Throttle {
    next_at: Micros,
    count: u64,
}

impl Throttle {
    fn admit(&mut self, now: Micros) -> Option<u64> {
        self.count += 1;
        (now >= self.next_at).then(|| {
            self.next_at = now + SECOND;
            std::mem::take(&mut self.count)
        })
    }
}

/// Logs what an operator would want to know. No peer can make it write much.
#[derive(Default)]
pub(crate) struct Logger {
    refusals: Throttle,
    rejections: Throttle,
}

impl Logger {
    pub fn note(&mut self, shared: &Shared, event: &Event) {
        match event {
            Event::Parent { parent: Some(parent), reason } => {
                info!(parent = parent.0, reason, "took a parent");
            }
            Event::Parent { parent: None, reason } => info!(reason, "has no parent"),
            Event::Leading(true) => info!("leads the council"),
            Event::Leading(false) => info!("no longer leads the council"),
            Event::Restored { round, from: Some(from) } => {
                info!(round = round.0, from = from.0, "skipped ahead to a neighbour's books");
            }
            Event::Restored { round, from: None } => {
                info!(round = round.0, "started from its disk")
            }
            Event::Applied { seal, manifest, .. } => {
                debug!(round = seal.round.0, updates = manifest.len(), "applied a seal");
                for amendment in &seal.amendments {
                    debug!(round = seal.round.0, ?amendment, "the council amended the run");
                }
            }
            Event::Settled { id, outcome: Some((round, Verdict::Refused { age })) } => {
                if let Some(count) = self.refusals.admit(shared.now()) {
                    warn!(%id, round = round.0, age, count, "own update refused as too old");
                }
            }
            Event::Rejected { peer, reason } => {
                if let Some(count) = self.rejections.admit(shared.now()) {
                    warn!(peer = peer.0, %reason, count, "rejected a message");
                }
            }
            _ => {}
        }
    }
}
