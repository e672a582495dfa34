//! Which updates have been sealed.

use serde::{Deserialize, Serialize};

use crate::{Entry, Incarnation, Round, StationId, UpdateId, Verdict};

/// A run of consecutive sealed updates from one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The incarnation.
    pub incarnation: Incarnation,
    /// The first sequence number.
    pub first: u32,
    /// The last sequence number.
    pub last: u32,
}

impl Span {
    /// The most that one takes on the wire: three numbers of up to five bytes.
    pub(crate) const MAX_BYTES: usize = 15;
}

/// What has been sealed from one origin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// One span for each incarnation, and one more for each gap. The latest to grow comes last.
    /// A gap in an incarnation that has ended is an update that went with its origin's disk.
    pub spans: Vec<Span>,
    /// How many of them were down-weighted.
    pub down_weighted: u32,
    /// How many of them were refused.
    pub refused: u32,
    /// The last round that named this origin.
    pub last_round: Round,
}

/// Every update that has had its verdict. Its size follows restarts, not updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    accounts: Vec<Account>,
}

/// The updates that an origin has let go, and so could not offer again.
#[derive(Default)]
pub(crate) struct Released {
    /// The last before this start. The log keeps no more.
    pub before_start: Ledger,
    pub since_start: Ledger,
}

impl Ledger {
    /// Notes an update, whatever became of it.
    pub(crate) fn note(&mut self, id: UpdateId) {
        self.record(Round(0), Entry { id, verdict: Verdict::Full });
    }

    /// The account of an origin, if anything from it has been sealed.
    pub fn account(&self, origin: StationId) -> Option<&Account> {
        self.accounts.get(origin.index()).filter(|account| !account.spans.is_empty())
    }

    /// Whether the update has been sealed.
    pub fn contains(&self, id: UpdateId) -> bool {
        let covers = |span: &Span| {
            span.incarnation == id.incarnation && (span.first..=span.last).contains(&id.sequence)
        };
        self.account(id.origin).is_some_and(|account| account.spans.iter().rev().any(covers))
    }

    /// Whether every update in `other` is in this ledger too.
    pub fn includes(&self, other: &Ledger) -> bool {
        other.accounts.iter().enumerate().all(|(origin, theirs)| {
            let ours = self.accounts.get(origin).map_or(&[][..], |account| &account.spans);
            theirs.spans.iter().all(|inner| {
                ours.iter().any(|outer| {
                    outer.incarnation == inner.incarnation
                        && outer.first <= inner.first
                        && inner.last <= outer.last
                })
            })
        })
    }

    /// The end of the origin's latest span, against which manifests are packed.
    pub fn latest(&self, origin: StationId) -> Option<UpdateId> {
        let span = self.account(origin)?.spans.last()?;
        Some(UpdateId { origin, incarnation: span.incarnation, sequence: span.last })
    }

    /// Records a verdict on an update that has had none.
    pub fn record(&mut self, round: Round, entry: Entry) {
        let UpdateId { origin, incarnation, sequence } = entry.id;
        if self.accounts.len() <= origin.index() {
            self.accounts.resize_with(origin.index() + 1, Account::default);
        }
        let account = &mut self.accounts[origin.index()];
        account.last_round = round;
        account.down_weighted += u32::from(matches!(entry.verdict, Verdict::DownWeighted { .. }));
        account.refused += u32::from(matches!(entry.verdict, Verdict::Refused { .. }));

        let mut joined = Span { incarnation, first: sequence, last: sequence };
        account.spans.retain(|span| {
            let touches = span.incarnation == incarnation
                && (span.last.checked_add(1) == Some(sequence)
                    || sequence.checked_add(1) == Some(span.first));
            if touches {
                joined.first = joined.first.min(span.first);
                joined.last = joined.last.max(span.last);
            }
            !touches
        });
        account.spans.reserve_exact(1);
        account.spans.push(joined);
    }

    pub(crate) fn flip_bit(&mut self, bit: usize) -> Option<()> {
        let mut spans: Vec<_> = self.accounts.iter_mut().flat_map(|one| &mut one.spans).collect();
        let place = (bit / 32).checked_rem(spans.len())?;
        spans[place].last ^= 1 << (bit % 32);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_stays_open_until_it_is_filled_and_then_takes_no_room() {
        let id =
            |sequence| UpdateId { origin: StationId(2), incarnation: Incarnation(9), sequence };
        let mut ledger = Ledger::default();
        for sequence in [0, 1, 3, 4] {
            ledger.record(Round(1), Entry { id: id(sequence), verdict: Verdict::Full });
        }
        assert_eq!([1, 2, 3, 5].map(|s| ledger.contains(id(s))), [true, false, true, false]);
        assert!(!ledger.contains(UpdateId { incarnation: Incarnation(8), ..id(1) }));

        ledger.record(Round(2), Entry { id: id(2), verdict: Verdict::Refused { age: 99 } });
        let account = ledger.account(StationId(2)).unwrap();
        assert_eq!(account.spans, [Span { incarnation: Incarnation(9), first: 0, last: 4 }]);
        assert_eq!(account.refused, 1);
    }
}
