//! Knowing when a command can no longer be abandoned.

use relaywood_proto::{Round, Seal};

/// Follows the newest seal, for as long as its metadata has the command.
#[derive(Default)]
pub(super) struct Stability {
    /// The term and the round of the first seal that showed the command.
    seen: Option<(u64, Round)>,
}

impl Stability {
    /// Takes the newest seal, or none if its metadata lacks the command. Says whether the command is stable.
    pub fn is_over(&mut self, newest: Option<&Seal>) -> bool {
        self.note(newest.map(|seal| (seal.term, seal.round, seal.stable)))
    }

    fn note(&mut self, newest: Option<(u64, Round, Round)>) -> bool {
        // A later term may be another history, which has the command in a later round.
        self.seen.take_if(|(term, _)| newest.is_none_or(|(now, ..)| now != *term));
        newest
            .is_some_and(|(term, round, stable)| stable >= self.seen.get_or_insert((term, round)).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdicts(seals: &[Option<(u64, u64, u64)>]) -> Vec<bool> {
        let mut wait = Stability::default();
        let rounds = |(term, round, stable)| (term, Round(round), Round(stable));
        seals.iter().map(|seal| wait.note(seal.map(rounds))).collect()
    }

    #[test]
    fn a_command_is_done_only_when_a_seal_that_has_it_is_stable() {
        let seals = [None, Some((1, 10, 4)), Some((1, 14, 9)), Some((1, 18, 10))];
        assert_eq!(verdicts(&seals), [false, false, false, true]);
    }

    #[test]
    fn the_wait_starts_again_in_another_history() {
        assert_eq!(verdicts(&[Some((1, 10, 4)), Some((2, 15, 12))]), [false, false]);
        assert_eq!(verdicts(&[Some((1, 10, 4)), None, Some((1, 15, 12))]), [false; 3]);
    }
}
