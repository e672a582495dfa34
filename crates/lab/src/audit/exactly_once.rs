//! Promises 1 and 2: an accepted update gets one verdict, and each station carries it out once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use relaywood_proto::{Amendment, Round, StationId, UpdateId, Verdict, generation};
use serde::Serialize;

use super::outages::Electorate;
use super::records::{Acceptance, NEVER, Progress, Record, Sealed};
use super::{Check, Evidence};
use crate::faults::Episode;
use crate::scenario::Kind;

/// How long the stations wait for members that do not answer, before they found a new council.
const SILENCE_US: u64 = 5_000_000;

/// What became of the updates. All but the first and the last add up to `accepted`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Updates {
    pub accepted: usize,
    pub applied: usize,
    pub down_weighted: usize,
    pub refused: usize,
    pub held_by_dead_origin: usize,
    pub lost_with_disk: usize,
    pub lost: usize,
    pub duplicated: usize,
}

pub fn check(evidence: &Evidence) -> (Updates, Check) {
    let mut check = Check::new("exactly_once", "no accepted update is lost or applied twice");
    let mut duplicated = check_chain(evidence, &mut check);
    check_abandoned(evidence, &mut check);
    for (station, record) in evidence.records.stations.iter().enumerate() {
        for round in repeated_rounds(station, record, evidence.fragments, &mut check) {
            let manifest = evidence.records.chain.get(&round).map(|sealed| &sealed.seal.manifest);
            duplicated.extend(manifest.into_iter().flatten().map(|entry| entry.id));
        }
        for round in &record.disputed {
            check.fail(format_args!("station {station} and another differ on round {round}"));
        }
        for &(id, round, verdict) in &record.settled {
            if evidence.records.verdicts.get(&id) != Some(&(round, verdict)) {
                check.fail(format_args!("{id} is not in round {round} as its origin recorded"));
            }
        }
    }
    (Updates { duplicated: duplicated.len(), ..count(evidence, &mut check) }, check)
}

fn count(evidence: &Evidence, check: &mut Check) -> Updates {
    let mut updates = Updates::default();
    for (id, acceptance) in evidence.records.accepted() {
        updates.accepted += 1;
        match evidence.records.verdicts.get(&id) {
            Some((_, Verdict::Full)) => updates.applied += 1,
            Some((_, Verdict::DownWeighted { .. })) => updates.down_weighted += 1,
            Some((_, Verdict::Refused { .. })) => updates.refused += 1,
            None if went_with_disk(evidence, id, acceptance) => updates.lost_with_disk += 1,
            None if !evidence.seen.live[id.origin.index()] => updates.held_by_dead_origin += 1,
            None => {
                updates.lost += 1;
                check.fail(format_args!("{id} was accepted, and is in no seal"));
            }
        }
    }
    updates
}

/// Whether the lab destroyed the part of a disk that held the update, and it never turned up again.
fn went_with_disk(evidence: &Evidence, id: UpdateId, update: &Acceptance) -> bool {
    let mut erased = evidence.seen.episodes.iter().flat_map(|episode| &episode.erased_us);
    erased.any(|(station, span)| {
        *station == id.origin.index()
            && span.contains(&update.at_us)
            && update.last_held_us < span.end
    })
}

/// Checks that no abandoned seal was stable, and that the council had just then lost disks, or been replaced.
fn check_abandoned(evidence: &Evidence, check: &mut Check) {
    let records = evidence.records;
    let all = || records.seals().chain(records.abandoned.iter().map(|seal| &**seal));
    for seal in &records.abandoned {
        let round = seal.round;
        // The history that it was part of ends where a later term's begins.
        let is_later = |new: &&Sealed| new.seal.term > seal.term;
        let first = records.chain.values().find(is_later);
        let replaced_in = first.map(|new| new.seal.term);
        let is_new_council = |new: &&Sealed| generation(new.seal.term) > generation(seal.term);
        let founder = first.filter(is_new_council).map(|new| new.seal.signer);
        let last = records.chain.values().rfind(|old| !is_later(old));
        let gap_us = last.map_or(0, |old| old.at_us)..first.map_or(NEVER, |new| new.at_us);
        if all().filter(|one| Some(one.term) < replaced_in).any(|one| one.stable >= round) {
            check.fail(format_args!("round {round} was stable, and has been sealed again"));
        } else if !may_forget(evidence, &gap_us)
            && !founder.is_some_and(|id| may_replace(evidence, id, &gap_us))
        {
            check.fail(format_args!("round {round} was sealed again, though the council had it"));
        }
    }
    let count = records.abandoned.len();
    check.note = (count > 0).then(|| format!("{count} seals were abandoned"));
}

/// Whether the council lost more during `gap_us` than it bears by itself: the disks of two members, or that
/// of one if it has never had three seats.
fn may_forget(evidence: &Evidence, gap_us: &Range<u64>) -> bool {
    let mut members = BTreeSet::from_iter(evidence.founding_council);
    let earlier = evidence.records.chain.values().filter(|sealed| sealed.at_us < gap_us.end);
    for amendment in earlier.flat_map(|sealed| &sealed.seal.amendments) {
        if let Amendment::Council(seats) = amendment {
            members.extend(seats);
        }
    }
    let is_member = |station: &usize| members.contains(&StationId(*station as u32));
    let episodes = evidence.seen.episodes.iter().filter(|one| overlap_us(one, gap_us).is_some());
    let erased = episodes.flat_map(|episode| &episode.erased_us).map(|(station, _)| *station);
    let lost: BTreeSet<_> = erased.filter(is_member).collect();
    lost.len() > usize::from(members.len() >= 3)
}

/// Whether half of the members were out of the `founder`'s reach during `gap_us`, and one of them for long.
fn may_replace(evidence: &Evidence, founder: StationId, gap_us: &Range<u64>) -> bool {
    let council = Electorate::at(evidence, gap_us.start).council;
    let away_us = |member: &StationId| {
        let takes_away = |one: &&Episode| {
            let is_target = |id: &StationId| one.targets.contains(&id.index());
            match one.fault.kind {
                Kind::Partition => is_target(member) != is_target(&founder),
                Kind::Kill | Kind::Pause | Kind::Wipe | Kind::Rollback => is_target(member),
                _ => false,
            }
        };
        evidence
            .seen
            .episodes
            .iter()
            .filter(takes_away)
            .filter_map(|one| overlap_us(one, gap_us))
            .max()
    };
    let away: Vec<_> = council.iter().filter_map(away_us).collect();
    2 * away.len() >= council.len() && away.iter().any(|span_us| *span_us >= SILENCE_US)
}

fn overlap_us(episode: &Episode, span_us: &Range<u64>) -> Option<u64> {
    episode.end_us.min(span_us.end).checked_sub(episode.start_us.max(span_us.start))
}

/// Checks that the rounds have no gap, and name only real updates. Gives those that they name twice.
fn check_chain(evidence: &Evidence, check: &mut Check) -> BTreeSet<UpdateId> {
    let attacks = evidence.seen.episodes.iter().filter(|e| e.fault.kind == Kind::Hostile);
    let liars: BTreeSet<usize> = attacks.flat_map(|episode| episode.targets.clone()).collect();
    let (records, mut twice, mut last) = (evidence.records, BTreeSet::new(), Round(0));
    for seal in records.seals() {
        let round = seal.round;
        if round != std::mem::replace(&mut last, round) + 1 {
            check.fail(format_args!("no station recorded the round before {round}"));
        }
        let mut named = BTreeSet::new();
        for id in seal.manifest.iter().map(|entry| entry.id) {
            let first = records.verdicts[&id].0;
            if !named.insert(id) || first != round {
                twice.insert(id);
                check.fail(format_args!("{id} is in round {first}, and again in round {round}"));
            }
            // A hostile station can make up updates of its own, within its allowance.
            if records.acceptance(id).is_none() && !liars.contains(&id.origin.index()) {
                check.fail(format_args!(
                    "{id} is in round {round}, and its origin never accepted it"
                ));
            }
        }
    }
    twice
}

/// Checks that the station took the rounds in order. Gives those that it applied to a state that
/// already had them. A restart goes back to a checkpoint, so rounds after that are due again.
fn repeated_rounds(
    station: usize,
    record: &Record,
    fragments: u32,
    check: &mut Check,
) -> Vec<Round> {
    let (mut metadata, mut stepped, mut repeated) = (Round(0), BTreeMap::new(), Vec::new());
    for progress in &record.progress {
        match *progress {
            Progress::Started => (metadata, stepped) = (Round(0), BTreeMap::new()),
            Progress::Restored(round) => metadata = round,
            Progress::Applied(round) => {
                if round != metadata + 1 {
                    check.fail(format_args!(
                        "station {station} applied round {round} after {metadata}"
                    ));
                }
                repeated.extend((round <= metadata).then_some(round));
                metadata = round;
            }
            Progress::Stepped(round, _) => {
                let before = stepped.insert(round.0 % u64::from(fragments), round);
                if before.is_some_and(|before| before >= round) {
                    check.fail(format_args!("station {station} took round {round}'s step again"));
                    repeated.push(round);
                }
            }
        }
    }
    repeated
}
