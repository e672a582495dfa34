use super::*;
use crate::config::MAX_OFFERED;
use crate::state::fixtures::{
    PlainKeys, ROUND_PARAMS, chain_at, entry, follow, next_seal, open_chain,
};
use crate::{Decoder, EdgeId, Incarnation, Link, Message, Station, Trust, Verdict};

#[test]
fn only_the_councils_signed_seal_for_the_next_round_is_taken() {
    let chain = open_chain();
    let sound = next_seal(&chain, &[entry(0)], |_| {});
    assert_eq!(chain.check_next(&sound, &PlainKeys), Ok(vec![entry(0)]));
    let wrongs: [fn(&mut Seal); 3] = [
        |seal| seal.round = seal.round + 1,
        |seal| seal.previous = Digest::default(),
        |seal| seal.signer = StationId(1),
    ];
    for wrong in wrongs {
        assert!(chain.check_next(&next_seal(&chain, &[], wrong), &PlainKeys).is_err());
    }
    let altered = Seal { stable: Round(10), ..Seal::clone(&sound) };
    assert_eq!(
        chain.check_next(&altered, &PlainKeys),
        Err(Rejection::Mismatch("its signer's key"))
    );

    let unseated = follow(&chain, &[], |seal| seal.amendments = vec![Amendment::Council(vec![])]);
    let rejection = unseated.check_next(&next_seal(&unseated, &[], |_| {}), &PlainKeys);
    assert!(matches!(rejection, Err(Rejection::Forbidden(_))));
}

#[test]
fn no_seal_may_name_an_update_again() {
    let chain = follow(&open_chain(), &[entry(0), entry(2)], |_| {});
    let check =
        |sequence| chain.check_next(&next_seal(&chain, &[entry(sequence)], |_| {}), &PlainKeys);
    assert_eq!([0, 1, 2, 3].map(|sequence| check(sequence).is_ok()), [false, true, false, true]);
}

#[test]
fn new_round_parameters_start_beyond_the_rounds_that_were_open() {
    let (chain, tighter) = (open_chain(), RoundParams { cap: 50.0, ..ROUND_PARAMS });
    let chain = follow(&chain, &[], |seal| seal.amendments = vec![Amendment::RoundParams(tighter)]);
    let caps =
        [11, 12, 14, 15, 16].map(|round| chain.round_params(Round(round)).map(|one| one.cap));
    assert_eq!(caps, [None, Some(100.0), Some(100.0), Some(50.0), None]);
}

#[test]
fn metadata_must_match_its_seal_when_it_arrives_and_for_as_long_as_it_is_held() {
    let mut chain = follow(&open_chain(), &[entry(0)], |_| {});
    let (head, stale) = (chain.head().unwrap().clone(), open_chain().metadata().clone());
    assert!(Chain::resume(chain.layout().clone(), head, stale).is_err());
    assert_eq!(chain.verify(), Ok(()));
    chain.flip_bit(0).unwrap();
    assert_eq!(chain.verify(), Err(Corruption::Metadata));
}

#[test]
fn the_longest_metadata_that_leaves_can_bring_about_still_decodes() {
    const LEAVES: u32 = 200;
    let with_leaves = |metadata: &mut Metadata| {
        let leaf = Station { trust: Trust::Partial, ..metadata.roster.0[0].clone() };
        Arc::make_mut(&mut metadata.roster).0.extend(vec![leaf; LEAVES as usize]);
    };
    let behind = chain_at(Round(9), Round(5), with_leaves);
    let mut chain = follow(&behind, &[], |seal| seal.elapsed_ms = u64::MAX / 2);

    // One leaf fills its account but for one span, and then every round that could be open.
    let mut ids = (0..).map(|count| UpdateId {
        origin: StationId(1),
        incarnation: Incarnation(u32::MAX - count),
        sequence: u32::MAX,
    });
    let mut fill = |chain: &Chain, ahead: u64, most: usize| {
        let mut offer = Vec::new();
        for id in ids.by_ref().take(most) {
            if chain.has_room_for(chain.round() + ahead, id, &offer) {
                offer.push(Entry { id, verdict: Verdict::Full });
            }
        }
        offer
    };
    let mut taken = Vec::new();
    while let [entry] = fill(&chain, 1, 1)[..] {
        taken.push(entry);
        chain.metadata.ledger.record(Round(10), entry);
    }
    chain.metadata.ledger = Ledger::default();
    taken.pop();
    taken.iter().for_each(|entry| chain.metadata.ledger.record(Round(10), *entry));
    taken.extend((1..=MAX_WINDOW).flat_map(|ahead| fill(&chain, ahead, MAX_OFFERED)));
    assert!(taken.len() > 1000);

    for origin in (1..=LEAVES).map(StationId).skip(1) {
        for entry in &taken {
            let id = UpdateId { origin, ..entry.id };
            chain.metadata.ledger.record(Round(10), Entry { id, ..*entry });
        }
    }
    let (seal, metadata) = (chain.head().unwrap().clone(), Box::new(chain.metadata));
    let bytes = Message::Metadata { edge: EdgeId(1), seal, metadata }.encode();
    let decoder = Decoder::new(&behind, Link::Out(StationId(0)));
    assert!(bytes.len() <= decoder.max_len());
    assert_eq!(decoder.decode(&bytes).err(), None);
}
