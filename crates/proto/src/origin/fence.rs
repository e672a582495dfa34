//! The restart fence.

use crate::{Chain, Micros, Round};

/// Keeps a restarted station from offering until every offer that it has forgotten has been decided.
///
/// None of those was beyond the leader's horizon at the time of the start. A neighbour's own horizon
/// will not do, as the neighbour may be behind, so the leader's is passed along with its age.
pub(super) struct Fence {
    started_at: Micros,
    first_start: bool,
    /// The leader's horizon, and a time at or after which it was so.
    word: Option<(Round, Micros)>,
    /// The first such horizon from after our start.
    round: Option<Round>,
}

impl Fence {
    pub fn new(now: Micros, first_start: bool) -> Fence {
        Fence { started_at: now, first_start, word: None, round: None }
    }

    pub fn is_first_start(&self) -> bool {
        self.first_start
    }

    pub fn hear(&mut self, horizon: Round, as_of: Micros) {
        if self.word.is_none_or(|(_, known)| as_of > known) {
            self.word = Some((horizon, as_of));
        }
        if as_of >= self.started_at {
            // Any such horizon is safe, and the least is not at the mercy of one parent's word.
            self.round = Some(self.round.map_or(horizon, |round| round.min(horizon)));
        }
    }

    pub fn word(&self) -> Option<(Round, Micros)> {
        self.word
    }

    /// Whether `chain` has come as far as the leader had when we started.
    pub fn has_caught_up(&self, chain: &Chain) -> bool {
        self.round.is_some_and(|round| chain.horizon() >= round)
    }

    pub fn is_passed(&self, chain: &Chain) -> bool {
        self.first_start || self.round.is_some_and(|round| chain.round() >= round)
    }
}
