//! What a station learns about itself from its own events.

use std::collections::BTreeMap;

use super::millis;
use super::notes::Repair;
use crate::{Event, Micros, MoveReason, Round, StationId, UpdateId};

/// How one of a station's own updates fared.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Timing {
    /// From its acceptance to its seal's arrival.
    pub delivery_ms: u32,
    /// From its base to the round that sealed it.
    pub age_rounds: u64,
}

/// Times a station's updates. It holds no more of them than the outbox does.
#[derive(Default)]
pub struct Stopwatch(BTreeMap<UpdateId, (Micros, Round)>);

impl Stopwatch {
    /// Give it every event. It answers when an update that it saw accepted has been sealed.
    pub fn note(&mut self, now: Micros, event: &Event) -> Option<Timing> {
        match event {
            Event::Accepted(update) => {
                self.0.insert(update.id, (now, update.base));
                None
            }
            Event::Sealed { id, round } => {
                let ((accepted_at, base), round) = self.0.remove(id).zip(*round)?;
                Some(Timing {
                    delivery_ms: millis(now - accepted_at),
                    age_rounds: round.since(base),
                })
            }
            _ => None,
        }
    }
}

/// The figures for this station's own notes.
#[derive(Default)]
pub(crate) struct EventStats {
    stopwatch: Stopwatch,
    /// The worst of the timings since the last reading, or those of the last reading if there are none.
    worst: Timing,
    worst_is_read: bool,
    pub accepted_at: Option<Micros>,
    pub rejected: u32,
    sealed_at: Micros,
    parent: Option<StationId>,
    /// The parent that was lost since the last seal, and why.
    lost: Option<(StationId, MoveReason)>,
}

impl EventStats {
    /// Notes an event, and gives the repair that it completes.
    pub fn note(&mut self, now: Micros, event: &Event) -> Option<Repair> {
        if let Some(timing) = self.stopwatch.note(now, event) {
            let so_far = if std::mem::take(&mut self.worst_is_read) { timing } else { self.worst };
            self.worst.delivery_ms = so_far.delivery_ms.max(timing.delivery_ms);
            self.worst.age_rounds = so_far.age_rounds.max(timing.age_rounds);
        }
        match *event {
            Event::Accepted(_) => self.accepted_at = Some(now),
            Event::Rejected { .. } => self.rejected = self.rejected.saturating_add(1),
            Event::Parent { parent, reason } => {
                let old = std::mem::replace(&mut self.parent, parent);
                // Moving about before the first seal, or back to the plan, mends nothing.
                let is_loss = self.sealed_at > 0 && reason != MoveReason::BetterPlace;
                self.lost = self.lost.or(old.filter(|_| is_loss).map(|old| (old, reason)));
            }
            Event::Applied { .. } => {
                let silence_ms = millis(now - std::mem::replace(&mut self.sealed_at, now));
                let (from, reason) = self.lost.take()?;
                return Some(Repair { from, to: self.parent, reason, silence_ms });
            }
            _ => {}
        }
        None
    }

    /// An update that is still waiting counts too, or a station that is stuck would look its best.
    pub fn read_worst(&mut self, now: Micros) -> Timing {
        self.worst_is_read = true;
        let oldest = self.stopwatch.0.values().next();
        let waited_ms = oldest.map_or(0, |(accepted_at, _)| millis(now - accepted_at));
        Timing { delivery_ms: self.worst.delivery_ms.max(waited_ms), ..self.worst }
    }
}
