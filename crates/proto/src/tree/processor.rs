//! How busy this station's processor is. The node has no clock, so the process around it does the timing.

use crate::config::PROCESSOR_SHARE;
use crate::{Micros, Round};

/// A node that is busy for more than this share of the time cannot keep up.
const FULL: f32 = 0.95;
/// A member that is busy for less than this share would have time enough to lead.
const EASY: f32 = 0.2;

#[derive(Default)]
pub(crate) struct Processor {
    /// The share of the last few seconds for which the node was at work.
    share: f32,
    /// The work for each round, in the last two spells.
    per_round: [Micros; 2],
    /// When the last spell ended, and the newest seal then.
    last: Option<(Micros, Round)>,
}

impl Processor {
    pub fn note(&mut self, now: Micros, share: f32, round: Round, period: Micros) {
        let Some((then, first)) = self.last.replace((now, round)) else { return };
        // A busy leader's rounds take longer than they are meant to. So do anyone's during an election,
        // when the work is not that of rounds.
        let taken = ((now - then) / round.since(first).max(1) as Micros).min(2 * period);
        (self.share, self.per_round) =
            (share, [(share * taken as f32) as Micros, self.per_round[0]]);
    }

    /// The processor time that a round takes. One busy spell does not move it.
    pub fn per_round(&self) -> Micros {
        self.per_round[0].min(self.per_round[1])
    }

    pub fn is_full(&self) -> bool {
        self.share > FULL
    }

    /// Whether it is about as busy as a leader is allowed to be, or busier.
    pub fn sets_the_pace(&self) -> bool {
        self.share > 0.9 * PROCESSOR_SHARE
    }

    pub fn is_at_ease(&self) -> bool {
        self.share < EASY
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MS, SECOND};

    /// After spells of two seconds, each with its busy share and its rounds, which should take 100 ms.
    fn per_round_ms(spells: &[(f32, u64)]) -> Micros {
        let (mut processor, mut round) = (Processor::default(), Round(0));
        processor.note(0, 0.0, round, 100 * MS);
        for (spell, (share, rounds)) in (1..).zip(spells) {
            round = round + *rounds;
            processor.note(spell * 2 * SECOND, *share, round, 100 * MS);
        }
        processor.per_round() / MS
    }

    #[test]
    fn a_rounds_work_is_measured_even_if_rounds_are_late_and_one_burst_is_ignored() {
        assert_eq!(per_round_ms(&[(0.5, 20), (0.5, 20)]), 50);
        assert_eq!(per_round_ms(&[(1.0, 16), (1.0, 16)]), 125);
        assert_eq!(per_round_ms(&[(0.25, 20), (1.0, 20)]), 25);
        assert_eq!(per_round_ms(&[(0.25, 0), (0.25, 0)]), 50);
    }
}
