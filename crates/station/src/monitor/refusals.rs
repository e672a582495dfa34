//! The latest refusals, for the overview. The record has the earlier ones.

use std::collections::VecDeque;

use relaywood_proto::{Entry, Micros, SECOND, Seal, Verdict};

use super::{Refusals, seconds};
use crate::record::refusal_reason;

const MAX_KEPT: usize = 256;
/// A backlog is refused a few updates a round, and should still take one line.
const TOGETHER: Micros = 10 * SECOND;

/// The newest comes first.
#[derive(Default)]
pub(super) struct RecentRefusals(VecDeque<(Micros, Refusals)>);

impl RecentRefusals {
    pub fn note(&mut self, now: Micros, seal: &Seal, manifest: &[Entry]) {
        for Entry { id, verdict } in manifest {
            let Verdict::Refused { age } = *verdict else { continue };
            let mut close = self.0.iter().take_while(|(at, _)| now - at < TOGETHER);
            let place = close.position(|(_, line)| line.origin == id.origin);
            let before = place.and_then(|place| self.0.remove(place)).map(|(_, line)| line);
            let count = before.as_ref().map_or(1, |line| line.count.saturating_add(1));
            let oldest = before.filter(|line| line.age >= age).unwrap_or_else(|| Refusals {
                ago_s: 0.0,
                origin: id.origin,
                count,
                id: id.to_string(),
                round: seal.round,
                age,
                reason: refusal_reason(*verdict, seal.round_params),
            });
            self.0.push_front((now, Refusals { count, ..oldest }));
            self.0.truncate(MAX_KEPT);
        }
    }

    pub fn list(&self, now: Micros) -> Vec<Refusals> {
        let dated =
            |(at, line): &(Micros, Refusals)| Refusals { ago_s: seconds(now - at), ..line.clone() };
        self.0.iter().map(dated).collect()
    }
}
