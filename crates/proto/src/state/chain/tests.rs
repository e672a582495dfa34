use super::*;
use crate::state::fixtures::{PlainKeys, ROUND_PARAMS, entry, follow, next_seal, open_chain};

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
