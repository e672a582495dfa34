use super::*;
use crate::state::fixtures::{ROUND_PARAMS, chain_at, entry, follow, open_chain};
use crate::state::term::TERM_LEAP;
use crate::{Output, Rollback};

struct Origin {
    outbox: Outbox,
    chain: Chain,
    effects: Effects,
}

impl Origin {
    fn new() -> Origin {
        let (mut effects, id) = (Effects::default(), entry(0).id);
        let (outbox, _) = Outbox::open(id.origin, id.incarnation, &[], &mut effects);
        Origin { outbox, chain: open_chain(), effects }
    }

    fn log(&mut self, base: u64, value: i32) -> Ticket {
        let (fragment, scale) = (FragmentId(0), ROUND_PARAMS.scale);
        let flush = Flush { fragment, weight: 1.0, backlog: 0, scale, cap: 100.0 };
        self.outbox.log(&flush, Round(base), Vector(vec![value]), &mut self.effects)
    }

    fn accept(&mut self, base: u64, value: i32) {
        let ticket = self.log(base, value);
        self.outbox.handle_synced(ticket, &mut self.effects);
    }

    /// The manifest and the sum of the offer to `round`.
    fn offer(&mut self, round: u64) -> Option<(Vec<Entry>, i32)> {
        let sum = self.outbox.offer(Round(round), &self.chain, f64::INFINITY, &mut self.effects)?;
        Some((sum.manifest.to_vec(), sum.vector.0[0]))
    }

    fn apply(&mut self, entries: &[Entry], stable: u64) {
        self.chain = follow(&self.chain, entries, |seal| seal.stable = Round(stable));
        self.outbox.settle(&self.chain, entries, &mut self.effects);
    }

    fn jump(&mut self, chain: Chain, abandoned: bool) {
        self.chain = chain;
        self.outbox.settle_after_jump(&self.chain, abandoned, &mut self.effects);
    }

    /// The round on each receipt since the last call.
    fn receipts(&mut self) -> Vec<Option<u64>> {
        let receipt = |output| match output {
            Output::Event(Event::Settled { outcome, .. }) => {
                Some(outcome.map(|(round, _)| round.0))
            }
            _ => None,
        };
        std::iter::from_fn(|| self.effects.pop()).filter_map(receipt).collect()
    }
}

/// An origin whose one update is in round 11, which is not stable.
fn sealed_origin() -> Origin {
    let mut origin = Origin::new();
    origin.accept(10, 7);
    origin.offer(11);
    origin.apply(&[entry(0)], 5);
    origin
}

#[test]
fn an_update_is_offered_once_it_is_durable_and_again_only_when_it_has_missed_its_round() {
    let mut origin = Origin::new();
    let ticket = origin.log(10, 7);
    assert_eq!(origin.offer(11), None);
    origin.outbox.handle_synced(ticket, &mut origin.effects);
    assert_eq!(origin.offer(12), Some((vec![entry(0)], 7)));
    origin.apply(&[], 5);
    assert_eq!(origin.offer(13), None);
    origin.apply(&[], 5);
    assert_eq!(origin.offer(13), Some((vec![entry(0)], 7)));
}

#[test]
fn an_old_update_is_down_weighted_or_refused() {
    let mut origin = Origin::new();
    [(7, 1), (3, 40), (2, 50)].into_iter().for_each(|(base, value)| origin.accept(base, value));
    let (manifest, sum) = origin.offer(11).unwrap();
    let verdicts: Vec<_> = manifest.iter().map(|entry| entry.verdict).collect();
    assert_eq!(
        verdicts,
        [Verdict::Full, Verdict::DownWeighted { age: 8 }, Verdict::Refused { age: 9 }]
    );
    assert_eq!(sum, 1 + 40 / 4);
}

#[test]
fn what_does_not_fit_under_the_cap_waits_for_the_next_round() {
    let mut origin = Origin::new();
    [60, 60, 30].into_iter().for_each(|value| origin.accept(10, value));
    assert_eq!(origin.offer(11), Some((vec![entry(0), entry(2)], 90)));
    assert_eq!(origin.offer(12), Some((vec![entry(1)], 60)));
}

#[test]
fn a_receipt_comes_once_and_only_when_the_seal_is_stable() {
    let mut origin = sealed_origin();
    origin.apply(&[], 10);
    assert_eq!((origin.receipts(), origin.outbox.is_drained()), (vec![], false));
    origin.apply(&[], 11);
    origin.apply(&[], 12);
    assert_eq!((origin.receipts(), origin.outbox.is_drained()), (vec![Some(11)], true));
}

#[test]
fn an_update_in_an_abandoned_seal_is_offered_again_and_gets_one_receipt() {
    let mut origin = sealed_origin();
    origin.jump(follow(&open_chain(), &[], |_| {}), true);
    assert_eq!(origin.offer(12), Some((vec![entry(0)], 7)));
    origin.apply(&[entry(0)], 11);
    origin.apply(&[], 12);
    assert_eq!(origin.receipts(), [Some(12)]);
}

#[test]
fn a_receipt_names_no_round_if_another_history_may_have_sealed_the_update() {
    for (term, round) in [(2, Some(11)), (2 * TERM_LEAP, None)] {
        let mut origin = sealed_origin();
        let later = follow(&origin.chain, &[], |seal| (seal.term, seal.stable) = (term, Round(11)));
        origin.jump(later, false);
        origin.apply(&[], 12);
        assert_eq!(origin.receipts(), [round]);
    }
}

/// A leader on an old disk can end a restarted station's wait too early.
#[test]
fn after_a_jump_an_earlier_starts_update_is_not_taken_to_be_in_the_round_of_our_offer() {
    let id = UpdateId { origin: StationId(0), incarnation: Incarnation(1), sequence: 0 };
    let update = Update {
        id,
        fragment: FragmentId(0),
        base: Round(1),
        quant_step: 1.0,
        checksum: 0,
        values: Default::default(),
        weighting: Weighting { weight: 1.0, backlog: 0, capped: false },
    };
    let (log, effects) = ([encode(&Record::Update(update)).into()], &mut Effects::default());
    let (mut outbox, _) = Outbox::open(id.origin, Incarnation(2), &log, effects);
    outbox.waiting[0].1 = State::Offered(Round(7), Verdict::Full);
    let chain = chain_at(Round(9), Round(9), |metadata| {
        metadata.ledger.record(Round(5), Entry { id, verdict: Verdict::Full })
    });
    outbox.settle_after_jump(&chain, false, effects);
    let outcomes = std::iter::from_fn(|| effects.pop()).filter_map(|output| match output {
        Output::Event(Event::Settled { outcome, .. }) => Some(outcome),
        _ => None,
    });
    assert_eq!(outcomes.collect::<Vec<_>>(), [None]);
}

#[test]
fn an_earlier_starts_update_keeps_its_verdict_over_a_jump_if_the_council_has_not_restarted() {
    let mut origin = Origin::new();
    origin.accept(10, 3);
    (origin.outbox.next_id.incarnation.0, origin.outbox.saved_ballot) =
        (77, Some(origin.chain.ballot()));
    origin.offer(11).unwrap();
    let sealed = follow(&origin.chain, &[entry(0)], |seal| seal.stable = Round(11));
    origin.jump(sealed, false);
    assert_eq!(origin.receipts(), [Some(11)]);
}

#[test]
fn a_receipt_names_no_verdict_if_a_rollback_may_have_overruled_the_offer() {
    let refused = Entry { verdict: Verdict::ROLLED_BACK, ..entry(0) };
    for (sealed, receipt) in [(entry(0), Some(11)), (refused, None)] {
        let mut origin = Origin::new();
        let rollback = Rollback { command: 1, checkpoint: Digest::of(&0), arrived_at: None };
        let pending =
            chain_at(Round(10), Round(5), |metadata| metadata.admin.rollback = Some(rollback));
        origin.outbox.settle(&pending, &[], &mut origin.effects);
        origin.accept(10, 7);
        origin.offer(11);
        let later =
            chain_at(Round(20), Round(20), |metadata| metadata.ledger.record(Round(11), sealed));
        origin.jump(later, false);
        assert_eq!(origin.receipts(), [receipt]);
    }
}
