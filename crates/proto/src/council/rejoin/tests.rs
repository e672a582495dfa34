use super::*;
use crate::Round;
use crate::state::quorum::Quorum;

fn floor_from(logs: &[Option<u64>], voters: u32) -> Option<u64> {
    floor_with(logs, voters, |_| {})
}

/// Every voter promises what it is asked, and then has its testimony changed by `amend`.
fn floor_with(logs: &[Option<u64>], voters: u32, amend: fn(&mut Testimony)) -> Option<u64> {
    let voters: Vec<_> = (0..voters).map(StationId).collect();
    let mut inquiry = Inquiry::new(0, 0);
    inquiry.witnesses.quorum = Quorum::of(voters.clone(), Vec::new(), [&BTreeSet::new()]);
    let mut ask = || {
        for (id, index) in voters.iter().zip(logs) {
            let last = index.map(|index| Position { term: 1, index });
            let mut standing = Standing { term: inquiry.raise_to, last, ..Standing::default() };
            standing.testimony.promised = inquiry.raise_to;
            amend(&mut standing.testimony);
            inquiry.note(10, *id, standing);
        }
        inquiry.review(10, &voters, Progress::default(), 5)
    };
    assert_eq!(ask(), None, "no floor is taken before the terms are raised");
    ask().map(|floor| floor.index)
}

#[test]
fn a_bare_majority_is_not_enough_because_one_of_its_disks_may_be_old() {
    assert_eq!(floor_from(&[Some(4), Some(9), Some(9)], 5), None);
    assert_eq!(floor_from(&[Some(4), Some(9), Some(9), Some(11)], 5), Some(11));
}

#[test]
fn a_station_vouches_only_once_its_promise_is_on_disk() {
    assert_eq!(floor_with(&[Some(9); 3], 3, |testimony| testimony.promised = 0), None);
}

#[test]
fn no_log_will_do_that_lacks_a_round_which_is_known_to_be_stable() {
    assert_eq!(floor_with(&[Some(9); 3], 3, |testimony| testimony.stable.round = Round(1)), None);
    assert_eq!(floor_with(&[Some(9); 3], 3, |testimony| testimony.stable.term = 2), None);
}

#[test]
fn a_station_that_knows_of_a_later_change_to_who_counts_does_not_vouch() {
    assert_eq!(floor_with(&[Some(9); 3], 3, |testimony| testimony.recounted.term = 1), None);
}

#[test]
fn two_voters_count_a_third_that_one_of_their_logs_would_add() {
    let ids = |count| Vec::from_iter((0..count).map(StationId));
    let mut inquiry = Inquiry::new(0, 0);
    for (id, index, proposed) in [(0, 5, 2), (1, 6, 3)] {
        let (last, voters) = (Some(Position { term: 1, index }), (FOUNDING, ids(2)));
        let standing = Standing { last, voters, proposed: ids(proposed), ..Standing::default() };
        inquiry.note(0, StationId(id), standing);
    }
    assert_eq!(inquiry.logs.latest_voters(), ids(3));
}

#[test]
fn a_member_below_its_floor_votes_for_no_log_that_is_too() {
    let at = |index| Position { term: 1, index };
    let behind = |admitted| Rejoin::Behind { floor: at(9), admitted };
    assert_eq!([8, 9].map(|index| behind(false).may_vote_for(at(index))), [false, true]);
    assert!(!behind(true).may_vote_for(at(9)));
}

#[test]
fn an_empty_disk_counts_only_when_everyone_has_answered() {
    assert_eq!(floor_from(&[None, Some(9), Some(9), Some(9)], 5), None);
    assert_eq!(floor_from(&[None, Some(9), Some(8)], 3), Some(9));
    assert_eq!(floor_from(&[None, None, Some(8)], 3), None);
}
