//! A member's log, in memory and as records on disk.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::raft::raft_id;
use super::wire::{Base, Entry, Position, Progress, Purpose};
use crate::config::SCRUB_BYTES;
use crate::io::effects::Effects;
use crate::state::flips::flipped;
use crate::timers::SCRUB_EVERY;
use crate::{Corruption, File, Halt, Micros, Round, StationId, decode, encode};

/// The log of a founding member starts here, so that it is ahead of an empty one.
pub(super) const FOUNDING: Position = Position { term: 1, index: 1 };

/// No real term or index comes near this, and no sum of a few below it overflows.
const MAX_POSITION: u64 = crate::state::term::MAX_TERM;

#[derive(Serialize, Deserialize)]
enum Record {
    Base(Base),
    Vote {
        term: u64,
        vote: u64,
    },
    /// It replaces any entries from its index on.
    Entry(Entry),
    Commit(u64),
}

/// What Raft must find again after a restart, besides the entries.
#[derive(Clone, Copy, Default)]
pub(super) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

#[derive(Default)]
pub(super) struct Log {
    /// What stands for the entries that have been dropped.
    pub base: Base,
    /// The same, for every entry that is committed and on our own disk too.
    pub applied: Base,
    entries: VecDeque<Entry>,
    pub hard: HardState,
    /// When the last scrub was, and the entry that it reached.
    scrubbed: (Micros, usize),
}

fn record(record: Record) -> Bytes {
    encode(&record).into()
}

pub(crate) fn founding_log(council: &[StationId], round: Round) -> Vec<Bytes> {
    let base = Base { position: FOUNDING, round, voters: council.to_vec(), ..Base::default() };
    vec![record(Record::Base(base))]
}

/// A log that starts at `base`, of a member that may have voted in `term`.
pub(super) fn fresh_log(base: Base, term: u64, me: StationId) -> Vec<Bytes> {
    vec![record(Record::Base(base)), record(Record::Vote { term, vote: raft_id(me) })]
}

impl Log {
    pub fn load(records: &[Bytes]) -> Option<Log> {
        let mut log = Log::default();
        for bytes in records {
            match decode(bytes)? {
                Record::Base(base) => {
                    (base.position.index < MAX_POSITION).then(|| log.restore(base))?
                }
                Record::Vote { term, vote } => (log.hard.term, log.hard.vote) = (term, vote),
                Record::Entry(entry) => {
                    let follows = log.base.position.index + 1..=log.last().index + 1;
                    follows.contains(&entry.position.index).then(|| log.push(entry))?;
                }
                Record::Commit(index) => {
                    log.hard.commit = index.max(log.hard.commit).min(log.last().index)
                }
            }
        }
        log.is_sound().then_some(log)
    }

    /// Whether Raft would take it. The library panics on anything else.
    fn is_sound(&self) -> bool {
        let members: BTreeSet<_> = self.base.members().collect();
        let terms = || self.entries.iter().map(|entry| entry.position.term);
        members.len() == self.base.members().count()
            && (members.is_empty() || !self.base.voters.is_empty())
            && [self.base.position.term].into_iter().chain(terms()).is_sorted()
            && self.hard.commit <= self.last().index
            && self.hard.term.max(self.last().term).max(self.last().index) < MAX_POSITION
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base.position, |entry| entry.position)
    }

    /// The last entry that is known to be committed. It may not be on our own disk yet.
    pub fn committed(&self) -> Position {
        self.get(self.hard.commit).map_or(self.base.position, |entry| entry.position)
    }

    /// Whether a log that has an entry at `theirs` differs from what this one knows to be committed.
    pub fn is_contradicted_by(&self, theirs: Position) -> bool {
        let ours = self.get(theirs.index).map(|entry| entry.position.term);
        theirs.index <= self.hard.commit
            && ours.map_or(theirs.term > self.base.position.term, |term| term != theirs.term)
    }

    /// The last round that the entries up to `index` seal. It must not be before `applied`.
    pub fn round_at(&self, index: u64) -> Round {
        let unapplied = self.applied.position.index + 1..=index.min(self.last().index);
        let round = |index| match self.get(index)?.purpose {
            Purpose::Seal(round) => Some(round),
            _ => None,
        };
        unapplied.rev().find_map(round).unwrap_or(self.applied.round)
    }

    /// The entry with that seal, if it is not known to be committed. A term has one seal for each round.
    pub fn uncommitted_seal(&self, seal: Progress) -> Option<Position> {
        let mut entries = (self.hard.commit + 1..=self.last().index).filter_map(|at| self.get(at));
        let is_it = |one: &&Entry| {
            (one.position.term, one.purpose) == (seal.term, Purpose::Seal(seal.round))
        };
        entries.find(is_it).map(|entry| entry.position)
    }

    /// The voters as of the last entry, committed or not.
    pub fn proposed_voters(&self) -> Vec<StationId> {
        let mut base = self.applied.clone();
        let unapplied = self.applied.position.index + 1..=self.last().index;
        unapplied.filter_map(|index| self.get(index)).for_each(|entry| base.pass(entry));
        base.voters
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.position.index + 1)? as usize)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    fn push(&mut self, entry: Entry) {
        self.entries.truncate((entry.position.index - self.base.position.index - 1) as usize);
        self.entries.push_back(entry);
    }

    /// Replaces the whole log.
    pub fn restore(&mut self, base: Base) {
        self.entries.clear();
        self.hard.commit = base.position.index;
        self.hard.term = self.hard.term.max(base.position.term);
        (self.base, self.applied) = (base.clone(), base);
    }

    /// Takes in Raft's changes, and returns the records that must be durable before they are acted on.
    /// Any first few of the records make a valid log.
    pub fn update(
        &mut self,
        hard: Option<HardState>,
        entries: impl Iterator<Item = Entry>,
    ) -> Vec<Bytes> {
        let (mut records, committed) = (Vec::new(), self.hard.commit);
        if let Some(hard) = hard {
            if (hard.term, hard.vote) != (self.hard.term, self.hard.vote) {
                records.push(record(Record::Vote { term: hard.term, vote: hard.vote }));
            }
            self.hard = hard;
        }
        for entry in entries {
            records.push(record(Record::Entry(entry.clone())));
            self.push(entry);
        }
        // Other commits can be learnt again, but this kind says who may be asked.
        let mut passed = (committed..self.hard.commit).filter_map(|index| self.get(index + 1));
        if !records.is_empty() || passed.any(|entry| matches!(entry.purpose, Purpose::Seat(_))) {
            records.push(self.commit_record());
        }
        records
    }

    /// A record that is true at any time.
    pub fn commit_record(&self) -> Bytes {
        record(Record::Commit(self.hard.commit))
    }

    /// Drops entries up to `index`, as far as their rounds are no later than `round`.
    pub fn compact(&mut self, index: u64, round: Round) {
        while let Some(entry) = self.entries.front() {
            let too_new = matches!(entry.purpose, Purpose::Seal(sealed) if sealed > round);
            if too_new || entry.position.index > index {
                break;
            }
            self.base.pass(entry);
            self.entries.pop_front();
        }
    }

    /// A copy without the entries that [`compact`](Self::compact) would drop.
    pub fn compacted(&self, index: u64, round: Round) -> Log {
        let (base, entries) = (self.base.clone(), self.entries.clone());
        let mut copy = Log { base, entries, hard: self.hard, ..Log::default() };
        copy.compact(index, round);
        copy
    }

    /// Checks the next few entries. An old one is next read when another member is in trouble, which is
    /// the worst time to find that this one must restart.
    pub fn scrub(&mut self, now: Micros) -> Result<(), Corruption> {
        let (at, place) = &mut self.scrubbed;
        if now - *at < SCRUB_EVERY {
            return Ok(());
        }
        *at = now;
        let mut bytes = 0;
        for _ in 0..self.entries.len() {
            *place = (*place + 1) % self.entries.len();
            let entry = &self.entries[*place];
            entry.is_intact().then_some(()).ok_or(Corruption::Proposal)?;
            bytes += entry.data.len();
            if bytes > SCRUB_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Replaces the file, unless a bit has flipped in a proposal since it was written. Returns the records.
    pub fn rewrite(&self, effects: &mut Effects) -> Vec<Bytes> {
        let records = self.records();
        if !self.entries.iter().all(Entry::is_intact) {
            effects.halt(Halt::Corrupt(Corruption::Proposal));
        }
        effects.replace(File::Council, records.clone());
        records
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        let entry = self.entries.iter_mut().rfind(|entry| !entry.data.is_empty())?;
        flipped(&entry.data, bit).map(|data| entry.data = data)
    }

    /// The whole log, to replace the file.
    pub fn records(&self) -> Vec<Bytes> {
        let HardState { term, vote, commit } = self.hard;
        let head = [Record::Base(self.base.clone()), Record::Vote { term, vote }];
        let entries = self.entries.iter().cloned().map(Record::Entry);
        head.into_iter().chain(entries).chain([Record::Commit(commit)]).map(record).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_with_bytes_to_spare_is_no_part_of_a_log() {
        let commit = record(Record::Commit(1));
        assert!(Log::load(std::slice::from_ref(&commit)).is_some());
        assert!(Log::load(&[[&commit[..], &[0]].concat().into()]).is_none());
    }
}
