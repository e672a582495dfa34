//! Counting a round's updates, from which the optimiser learns how many stations are taking part.
//!
//! Too high a count hides the stations that are missing, for whom the run should wait. A partly trusted
//! station can name any number of empty updates. So each counts once a round, and a token bucket holds
//! them all to a little over what as many honest stations would send.

use crate::config::PARTICIPATION_HEADROOM;
use crate::{Entry, Roster, Verdict};

#[derive(Default)]
pub(crate) struct Participation {
    tokens: f32,
}

impl Participation {
    /// How many of a round's updates count. A typical station sends `expected` to each round.
    pub fn count(&mut self, manifest: &[Entry], roster: &Roster, expected: f32) -> u32 {
        let (mut trusted, mut others) = (0, 0);
        for offer in manifest.chunk_by(|a, b| a.id.origin == b.id.origin) {
            let full = offer.iter().filter(|entry| entry.verdict == Verdict::Full).count() as u32;
            match roster.is_trusted(offer[0].id.origin) {
                true => trusted += full,
                false => others += full.min(1),
            }
        }
        let leaves = roster.iter().filter(|(id, _)| !roster.is_trusted(*id)).count() as f32;
        self.tokens = (self.tokens + PARTICIPATION_HEADROOM * expected * leaves).min(2.0 * leaves);
        let others = others.min(self.tokens as u32);
        self.tokens -= others as f32;
        trusted + others
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::fixtures::genesis;
    use crate::{Incarnation, Station, StationId, Trust, UpdateId};

    #[test]
    fn a_partly_trusted_station_counts_once_however_many_updates_it_names() {
        let mut roster = genesis().roster;
        roster.0.push(Station { trust: Trust::Partial, ..roster.0[0].clone() });
        let offer = |origin| {
            let id = |sequence| UpdateId {
                origin: StationId(origin),
                incarnation: Incarnation(1),
                sequence,
            };
            Vec::from_iter(
                (0..5).map(|sequence| Entry { id: id(sequence), verdict: Verdict::Full }),
            )
        };
        let count = |origin| Participation::default().count(&offer(origin), &roster, 1.0);
        assert_eq!([0, 1].map(count), [5, 1]);
    }
}
