use MoveReason::*;

use super::*;
use crate::MS;

/// All is well with a parent that is second in the plan.
const CONTENT: ParentStatus = ParentStatus {
    failed: None,
    margin: Some((5, Slow)),
    place: 1,
    searched: None,
    lacks_fragments: false,
};

const FIRST: CandidateStatus = CandidateStatus {
    place: Some(0),
    lead: 0,
    rooted: true,
    congested: false,
    late: false,
    past: Past::Clean,
};
const THIRD: CandidateStatus = CandidateStatus { place: Some(2), ..FIRST };
const LAST_RESORT: CandidateStatus = CandidateStatus { place: None, ..FIRST };

fn failed(reason: MoveReason, searched_ms: Micros) -> ParentStatus {
    ParentStatus { failed: Some(reason), margin: None, searched: Some(searched_ms * MS), ..CONTENT }
}

fn stalled(searched_ms: Micros) -> ParentStatus {
    ParentStatus {
        margin: Some((CLEAR_LEAD, Stalled)),
        searched: Some(searched_ms * MS),
        ..CONTENT
    }
}

fn lead(lead: i64, candidate: CandidateStatus) -> CandidateStatus {
    CandidateStatus { lead, ..candidate }
}

fn unrooted(candidate: CandidateStatus) -> CandidateStatus {
    CandidateStatus { rooted: false, ..candidate }
}

fn past(past: Past, candidate: CandidateStatus) -> CandidateStatus {
    CandidateStatus { past, ..candidate }
}

/// What the case shows, the parent, the candidates, and which of them is chosen and why.
type Case<'a> = (&'a str, ParentStatus, &'a [CandidateStatus], Option<(usize, MoveReason)>);

fn check(cases: &[Case]) {
    for (name, parent, candidates, expected) in cases {
        assert_eq!(choose(parent, candidates.iter().copied().enumerate()), *expected, "{name}");
    }
}

#[test]
#[rustfmt::skip]
fn a_working_parent_is_left_only_for_a_sound_station_that_is_clearly_better() {
    let (congested, late) = (CandidateStatus { congested: true, ..FIRST }, CandidateStatus { late: true, ..FIRST });
    check(&[
        ("nobody else", CONTENT, &[], None),
        ("a later place", CONTENT, &[THIRD, LAST_RESORT], None),
        ("an earlier place", CONTENT, &[FIRST, THIRD], Some((0, BetterPlace))),
        ("no wish to return", ParentStatus { place: 0, ..CONTENT }, &[FIRST], None),
        ("a little behind", CONTENT, &[lead(-2, FIRST)], Some((0, BetterPlace))),
        ("still catching up", CONTENT, &[lead(-3, FIRST)], None),
        ("short of the margin", CONTENT, &[lead(4, THIRD)], None),
        ("a lead outranks a place", CONTENT, &[FIRST, lead(5, THIRD)], Some((1, Slow))),
        ("a place decides between leads", CONTENT, &[lead(5, FIRST), lead(9, THIRD)], Some((0, Slow))),
        ("cut off", CONTENT, &[lead(9, unrooted(FIRST))], None),
        ("congested", CONTENT, &[lead(9, congested)], None),
        ("late", CONTENT, &[lead(9, late)], None),
        ("backed off from", CONTENT, &[lead(9, past(Past::Left, FIRST))], None),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_failed_parent_is_left_for_the_best_in_reach_and_doubtful_stations_wait_their_turn() {
    let (late, left) = (CandidateStatus { late: true, ..THIRD }, past(Past::Left, FIRST));
    let faulty = past(Past::Faulty, FIRST);
    check(&[
        ("the earliest place", failed(Silent, 0), &[FIRST, THIRD], Some((0, Silent))),
        ("any place will do", failed(BadMessage, 0), &[THIRD], Some((0, BadMessage))),
        ("so will a cut-off one", failed(Silent, 0), &[unrooted(THIRD)], Some((0, Silent))),
        ("but a sound one is better", failed(Silent, 0), &[unrooted(FIRST), THIRD], Some((1, Silent))),
        ("of equals, the first", failed(Silent, 0), &[unrooted(FIRST), unrooted(THIRD)], Some((0, Silent))),
        ("doubtful, too soon", failed(Silent, 999), &[left, late, LAST_RESORT], None),
        ("left before, in time", failed(Silent, 1000), &[left], Some((0, Silent))),
        ("late, in time", failed(Silent, 1000), &[late], Some((0, Silent))),
        ("a last resort, in time", failed(Silent, 1000), &[LAST_RESORT], Some((0, Silent))),
        ("an orphan does not mind lateness", failed(Orphaned, 0), &[late], Some((0, Orphaned))),
        ("faulty, while there is a parent", failed(Silent, 60_000), &[faulty], None),
        ("faulty, after the last resorts", failed(Orphaned, 1000), &[faulty, LAST_RESORT], Some((1, Orphaned))),
        ("faulty, rather than none", failed(Orphaned, 1300), &[faulty], Some((0, Orphaned))),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_stall_is_blamed_on_the_parent_only_if_another_station_has_the_seals() {
    let withholder = lead(9, past(Past::Left, FIRST));
    check(&[
        ("everyone is stalled", stalled(60_000), &[THIRD, LAST_RESORT], None),
        ("one seal more is chance", stalled(60_000), &[lead(1, THIRD)], None),
        ("a fallback has seals", stalled(0), &[lead(2, THIRD)], Some((0, Stalled))),
        ("a member has seals", stalled(0), &[lead(2, LAST_RESORT)], Some((0, Stalled))),
        ("one that kept its seals from us", stalled(999), &[withholder], None),
        ("the plan still counts", stalled(0), &[FIRST], Some((0, BetterPlace))),
    ]);
}

/// The council cannot elect until its members have the metadata and the model, and nobody is rooted till then.
#[test]
#[rustfmt::skip]
fn without_a_leader_a_station_still_finds_newer_metadata_and_a_source_of_fragments() {
    let (orphan, stranger) = (failed(Orphaned, 1000), unrooted(LAST_RESORT));
    let outran = ParentStatus { margin: Some((0, Behind)), lacks_fragments: true, ..stalled(1000) };
    let fetching = ParentStatus { lacks_fragments: true, ..CONTENT };
    check(&[
        ("nothing to gain", orphan, &[stranger], None),
        ("newer metadata", orphan, &[lead(1, stranger)], Some((0, Orphaned))),
        ("fragments", ParentStatus { lacks_fragments: true, ..orphan }, &[stranger], Some((0, Orphaned))),
        ("the parent is behind our metadata", outran, &[lead(-1, FIRST), stranger], Some((1, Behind))),
        ("no return to one that is behind", fetching, &[lead(-1, FIRST)], None),
    ]);
}
