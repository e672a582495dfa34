//! Asking a station's folder what became of updates. The station may be running, or not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

use relaywood_proto::{
    Account, Entry, File, Incarnation, Round, RoundParams, SealedMetadata, UpdateId, Verdict,
};
use serde::Serialize;

use super::{Applied, Fact, REFUSALS, Reader};
use crate::{Error, Result, disk};

/// Why a round with these round parameters refused an update.
pub fn refusal_reason(verdict: Verdict, round_params: Option<RoundParams>) -> String {
    if verdict == Verdict::ROLLED_BACK {
        return "the operator was taking the run back to a checkpoint".into();
    }
    let known = |round_params: RoundParams| {
        format!("older than the limit of {} sweeps", round_params.refuse_after)
    };
    round_params.map_or("older than the limit then in force".into(), known)
}

/// What a search of a record came across, besides the verdicts that it was looking for.
#[derive(Debug, Default)]
pub struct Coverage {
    /// The start of each round's digest, or zero if the record does not have that round.
    seals: Vec<u64>,
    /// The places where the record is damaged.
    pub damage: Vec<Error>,
}

impl Coverage {
    /// Whether the seal is new to the search. A restart applies some seals a second time.
    fn admit(&mut self, seal: &Applied) -> bool {
        // The lowest bit is set so that no digest looks like a missing round.
        let mark =
            seal.seal.0.iter().take(8).fold(0, |mark, byte| mark << 8 | u64::from(*byte)) | 1;
        let place = seal.round.0 as usize;
        self.seals.resize(self.seals.len().max(place + 1), 0);
        std::mem::replace(&mut self.seals[place], mark) != mark
    }

    fn has(&self, round: Round) -> bool {
        self.seals.get(round.0 as usize).is_some_and(|mark| *mark != 0)
    }

    /// The newest round in the record.
    pub fn last_round(&self) -> Round {
        Round(self.seals.len().saturating_sub(1) as u64)
    }

    /// The rounds before that which the record lacks, because its station was away or their files have
    /// been deleted.
    pub fn skipped(&self) -> Vec<RangeInclusive<u64>> {
        let (mut skipped, mut first) = (Vec::new(), 1);
        for run in self.seals.get(1..).unwrap_or_default().chunk_by(|a, b| (*a == 0) == (*b == 0)) {
            skipped.extend((run[0] == 0).then_some(first..=first + run.len() as u64 - 1));
            first += run.len() as u64;
        }
        skipped
    }
}

/// One update's verdict, as a record has it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ruling {
    /// When the station learnt of it.
    pub at_us: u64,
    /// The round that gave it.
    pub round: Round,
    /// That round's parameters, unless the station skipped its seal.
    pub round_params: Option<RoundParams>,
    /// The update and the verdict.
    pub entry: Entry,
}

/// Shows `visit` every verdict in a record once, apart from those that the record shows to have been
/// abandoned. Those on the station's own updates in rounds that it skipped come last, and then the
/// refusals whose files have been deleted.
pub fn each_verdict<E: From<Error>>(
    record: &Path,
    mut visit: impl FnMut(Ruling) -> Result<(), E>,
) -> Result<Coverage, E> {
    let facts = |folder: &Path| {
        Reader::open(folder).map(|lines| lines.map(|line| line.map(|line| (line.at_us, line.fact))))
    };
    let mut without_seal = BTreeSet::new();
    let mut coverage = each_verdict_in(facts(record)?, |ruling| {
        without_seal.extend(ruling.round_params.is_none().then_some(ruling.entry.id));
        visit(ruling)
    })?;
    let refusals = record.join(REFUSALS);
    if refusals.exists() {
        let is_new = |ruling: &Ruling| {
            !coverage.has(ruling.round) && !without_seal.contains(&ruling.entry.id)
        };
        let visit_new = |ruling| if is_new(&ruling) { visit(ruling) } else { Ok(()) };
        let damage = each_verdict_in(facts(&refusals)?, visit_new)?.damage;
        coverage.damage.extend(damage);
    }
    Ok(coverage)
}

fn each_verdict_in<E>(
    facts: impl Iterator<Item = Result<(u64, Fact)>>,
    mut visit: impl FnMut(Ruling) -> Result<(), E>,
) -> Result<Coverage, E> {
    let (mut coverage, mut own) = (Coverage::default(), BTreeMap::new());
    // A seal is shown once it is stable, or the record ends. Until then another may take its place.
    let mut held: BTreeMap<Round, (u64, Box<Applied>)> = BTreeMap::new();
    let mut show = |coverage: &mut Coverage, (at_us, seal): (u64, Box<Applied>)| {
        let Applied { round, round_params, .. } = *seal;
        let ruling = |entry: &Entry| Ruling { at_us, round, round_params, entry: *entry };
        let entries = if coverage.admit(&seal) { &seal.manifest[..] } else { &[] };
        entries.iter().map(ruling).try_for_each(&mut visit)
    };
    for fact in facts {
        let mut stable = Round(0);
        match fact {
            Ok((at_us, Fact::Applied(seal))) => {
                if held.get(&seal.round).is_some_and(|(_, first)| first.seal != seal.seal) {
                    held.retain(|round, _| *round < seal.round);
                }
                stable = seal.stable;
                held.entry(seal.round).or_insert((at_us, seal));
            }
            Ok((_, Fact::Abandoned { stable })) => held.retain(|round, _| *round <= stable),
            Ok((at_us, Fact::Settled { id, outcome: Some((round, verdict)) }))
                if !coverage.has(round) =>
            {
                own.insert(
                    id,
                    Ruling { at_us, round, round_params: None, entry: Entry { id, verdict } },
                );
            }
            Ok(_) => {}
            Err(error) => coverage.damage.push(error),
        }
        while let Some(oldest) = held.first_entry().filter(|oldest| *oldest.key() <= stable) {
            show(&mut coverage, oldest.remove())?;
        }
    }
    held.into_values().try_for_each(|seal| show(&mut coverage, seal))?;
    // A restart may have gone through those rounds after all.
    own.into_values().filter(|ruling| !coverage.has(ruling.round)).try_for_each(visit)?;
    Ok(coverage)
}

/// Whether the record's own station accepted this update.
pub fn has_accepted(record: &Path, id: UpdateId) -> Result<bool> {
    let mut facts = Reader::open(record)?.flatten().map(|line| line.fact);
    Ok(facts.any(|fact| matches!(fact, Fact::Accepted(own) | Fact::Recovered(own) if own.id == id)))
}

/// The metadata in a station's latest checkpoint, if it has made one. It covers the whole run.
pub fn saved_metadata(state: &Path, record: &Path) -> Result<Option<SealedMetadata>> {
    let start = Reader::open(record)?.flatten().find_map(|line| match line.fact {
        Fact::Start { station, run, .. } | Fact::Continued { station, run, .. } => {
            Some((run, station))
        }
        _ => None,
    });
    let Some((run, station)) = start else { return Ok(None) };
    let records = disk::peek(state, run, station, File::Metadata)?;
    let decode = |record: &bytes::Bytes| postcard::from_bytes(record);
    records.first().map(decode).transpose().map_err(|error| Error::bad_file(state, error))
}

/// Which updates of one incarnation of an origin the ledger holds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SealedSequences {
    /// The incarnation, in hexadecimal.
    pub incarnation: String,
    /// The highest sequence number that has been sealed.
    pub last_sequence: u32,
    /// The `[first, last]` ranges below that which have not. They are waiting in the origin's log, or
    /// went with its disk.
    pub gaps: Vec<[u32; 2]>,
}

impl SealedSequences {
    /// An origin's incarnations. The one that was last heard of comes last.
    pub fn all_in(account: &Account) -> Vec<SealedSequences> {
        let mut incarnations = Vec::new();
        for span in &account.spans {
            incarnations.retain(|known| *known != span.incarnation);
            incarnations.push(span.incarnation);
        }
        let of_incarnation = |incarnation: Incarnation| {
            let mut spans: Vec<_> =
                account.spans.iter().filter(|span| span.incarnation == incarnation).collect();
            spans.sort_by_key(|span| span.first);
            let (mut gaps, mut last_sequence) = (Vec::new(), None);
            for span in spans {
                let expected = last_sequence.replace(span.last).map_or(0, |last| last + 1);
                gaps.extend((span.first > expected).then(|| [expected, span.first - 1]));
            }
            let last_sequence = last_sequence.unwrap_or(0);
            SealedSequences { incarnation: incarnation.to_string(), last_sequence, gaps }
        };
        incarnations.into_iter().map(of_incarnation).collect()
    }
}

#[cfg(test)]
mod tests {
    use relaywood_proto::{Ledger, StationId, Verdict};

    use super::*;

    #[test]
    fn an_ended_incarnation_shows_its_last_sequence_and_its_gaps() {
        let (origin, mut ledger) = (StationId(0), Ledger::default());
        for (incarnation, sequence) in [(0xa, 7), (0xa, 2), (0xa, 3), (0xb, 0)] {
            let id = UpdateId { origin, incarnation: Incarnation(incarnation), sequence };
            ledger.record(Round(1), Entry { id, verdict: Verdict::Full });
        }
        let of_incarnation = |name: &str, last_sequence, gaps| SealedSequences {
            incarnation: name.into(),
            last_sequence,
            gaps,
        };
        assert_eq!(
            SealedSequences::all_in(ledger.account(origin).unwrap()),
            [
                of_incarnation("0000000a", 7, vec![[0, 1], [4, 6]]),
                of_incarnation("0000000b", 0, vec![])
            ]
        );
    }

    #[test]
    fn an_origin_lists_its_refusal_once_though_it_skipped_the_seal() {
        let id = UpdateId { origin: StationId(0), incarnation: Incarnation(1), sequence: 4 };
        let (round, verdict) = (Round(900), Verdict::Refused { age: 450 });
        let settled = |at_us| Ok((at_us, Fact::Settled { id, outcome: Some((round, verdict)) }));
        let mut listed = Vec::new();
        let list = |ruling: Ruling| -> Result<()> {
            listed.push((ruling.round, ruling.entry));
            Ok(())
        };
        each_verdict_in([settled(1), settled(2)].into_iter(), list).unwrap();
        assert_eq!(listed, [(round, Entry { id, verdict })]);
    }

    #[test]
    fn rounds_that_the_record_lacks_are_named() {
        let coverage = Coverage { seals: vec![0, 0, 5, 5, 0, 0, 5], damage: Vec::new() };
        assert_eq!((coverage.skipped(), coverage.last_round()), (vec![1..=1, 4..=5], Round(6)));
    }
}
