//! The station's events as structured log lines.

use std::io::{IsTerminal, stderr};

use relaywood_proto::{Amendment, Event, Micros, SECOND, Start, Verdict, generation};
use tracing::{debug, error, info, warn};
pub use tracing_subscriber::filter::LevelFilter;

use super::STDERR;
use crate::shared::Shared;

/// Writes the process's log lines to standard error, unless they already go somewhere. Flush
/// [`STDERR`] before the process ends.
pub fn log_to_stderr(level: LevelFilter, as_json: bool) {
    let lines = tracing_subscriber::fmt().with_writer(|| &STDERR).with_max_level(level);
    // A log that cannot be written must not stop a station.
    let lines = lines.with_target(false).log_internal_errors(false);
    let started = if as_json {
        lines.json().flatten_event(true).try_init()
    } else {
        lines.with_ansi(stderr().is_terminal()).try_init()
    };
    started.ok();
}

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
    restarts: Throttle,
    /// The council that made the last seal.
    generation: Option<u64>,
    /// When to say next that the run is diverging.
    divergence_at: Micros,
}

impl Logger {
    pub fn note(&mut self, shared: &Shared, event: &Event) {
        match event {
            Event::Parent { parent: Some(parent), reason } => {
                info!(parent = parent.0, %reason, "took a parent");
            }
            Event::Parent { parent: None, reason } => info!(%reason, "has no parent"),
            Event::Halted(cause) => error!(cause = cause.name(), "halted: {cause}"),
            Event::Leading(true) => info!("leads the council"),
            Event::Leading(false) => info!("no longer leads the council"),
            Event::Restored { round, from: Some(from) } => {
                info!(round = round.0, from = from.0, "skipped ahead to a neighbour's metadata");
            }
            Event::Restored { round, from: None } => {
                info!(round = round.0, "started from its disk")
            }
            Event::Applied { seal, manifest, .. } => {
                debug!(round = seal.round.0, updates = manifest.len(), "applied a seal");
                let new = generation(seal.term);
                if self.generation.replace(new).is_some_and(|old| new > old) {
                    warn!(
                        round = seal.round.0,
                        "the council was lost or cut off, and the stations have founded a new one"
                    );
                }
                let diverging = seal.step.and_then(|step| step.progress.diverging());
                if let Some(diverging) = diverging.filter(|_| shared.now() >= self.divergence_at) {
                    self.divergence_at = shared.now() + 60 * SECOND;
                    warn!(round = seal.round.0, "{diverging}");
                }
                if seal.coarse.is_some_and(|coarse| coarse.start == Start::Restarted)
                    && let Some(count) = self.restarts.admit(shared.now())
                {
                    warn!(
                        round = seal.round.0,
                        count, "the council lost a fragment's momentum, and has started it afresh"
                    );
                }
                for amendment in &seal.amendments {
                    if let Amendment::RollBack { is_last: true, .. } = amendment {
                        warn!(round = seal.round.0, "the operator has rolled the model back");
                    }
                    debug!(round = seal.round.0, ?amendment, "the council amended the run");
                }
            }
            Event::Settled { id, outcome: Some((round, Verdict::Refused { age: age @ 1.. })) } => {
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
