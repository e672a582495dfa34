//! A term, which orders histories. From its highest bits down it has three parts:
//!
//! | part | it changes when |
//! | --- | --- |
//! | the *generation* | the stations found a new council. Its low bits are the founder's id, so no two share one |
//! | the *ballot* | a council that has had no leader since a restart asks the stations to vouch for it |
//! | Raft's own | there is an election |

use crate::StationId;

/// A ballot's first term is a multiple of this. It is more than any failing election goes through.
pub(crate) const TERM_LEAP: u64 = 1 << 20;
/// A station that asks for a later term than this, or claims one, is lying.
pub(crate) const MAX_TERM: u64 = 1 << 62;
const GENERATION_LEAP: u64 = 1 << 32;
/// How many stations have generations of their own.
const FOUNDERS: u64 = 1 << 14;

/// The council that the term is of. The run was founded with the first, which is zero.
pub fn generation(term: u64) -> u64 {
    term / GENERATION_LEAP
}

/// The generation and the ballot together.
pub(crate) fn ballot(term: u64) -> u64 {
    term / TERM_LEAP
}

/// A ballot's first term, beyond any that can have been voted in while `highest` was the latest. There is
/// none if the generation has run out of them.
pub(crate) fn next_ballot(highest: u64) -> Option<u64> {
    Some((ballot(highest) + 2) * TERM_LEAP).filter(|next| generation(*next) == generation(highest))
}

/// The first term after `highest` with which `founder`, and nobody else, may found a council.
pub(crate) fn founding_term(founder: StationId, highest: u64) -> Option<u64> {
    let (id, next) = (u64::from(founder.0), generation(highest) + 1);
    let own = next + (id + FOUNDERS - next % FOUNDERS) % FOUNDERS;
    own.checked_mul(GENERATION_LEAP).filter(|term| id < FOUNDERS && *term < MAX_TERM)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_stations_or_councils_can_ask_for_the_same_term() {
        for highest in [0, 2 * TERM_LEAP + 1, 5 * GENERATION_LEAP, FOUNDERS * GENERATION_LEAP + 7] {
            let terms = (0..20).map(|id| founding_term(StationId(id), highest).unwrap());
            let generations = std::collections::BTreeSet::from_iter(terms.map(generation));
            assert_eq!(generations.len(), 20);
            assert!(generations.first() > Some(&generation(next_ballot(highest).unwrap())));
        }
        assert_eq!(next_ballot(GENERATION_LEAP - 1), None);
    }
}
