//! The stations' records, boiled down to what the checkers compare.
//!
//! Every station records every verdict, which is billions of them in a large run. So each seal is
//! kept once, and each station's copy is compared with it as it is read. Seals that the run abandoned
//! are set apart, and deliver nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, PoisonError, RwLock};

use anyhow::Result;
use rayon::prelude::*;
use relaywood_proto::{Entry, FragmentId, Round, UpdateId, Verdict};
use relaywood_station::record::{Applied, Fact, Line, Logged};

/// A moment that never came.
pub const NEVER: u64 = u64::MAX;

/// An update, as its origin recorded it.
#[derive(Clone, Debug)]
pub struct Acceptance {
    pub fragment: FragmentId,
    pub base: Round,
    pub weight: f32,
    pub backlog: u32,
    pub quant_step: f32,
    pub checksum: u32,
    pub at_us: u64,
    /// The last time that the origin said it had the update on disk.
    pub last_held_us: u64,
}

/// Some updates, as their origin offered them to a round.
#[derive(Clone, Debug)]
pub struct Offer {
    pub round: Round,
    pub manifest: Vec<Entry>,
    pub checksum: u32,
}

/// A change to a station's copy of the run.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    Started,
    Restored(Round),
    Applied(Round),
    Stepped(Round, f32),
}

/// One station's record.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub accepted: BTreeMap<UpdateId, Acceptance>,
    pub offers: Vec<Offer>,
    pub settled: Vec<(UpdateId, Round, Verdict)>,
    pub progress: Vec<Progress>,
    /// By round: when the station first had that round's verdicts, from its seal or in a snapshot.
    reached_us: Vec<u64>,
    /// Rounds that this station recorded differently from another.
    pub disputed: Vec<Round>,
    /// The messages that it rejected, by sender.
    pub rejected: BTreeMap<u32, u64>,
    pub parent_changes: BTreeMap<String, u64>,
    pub troubles: Vec<String>,
}

/// A round, as the stations recorded it.
#[derive(Clone, Debug)]
pub struct Sealed {
    pub seal: Arc<Applied>,
    /// When any station first had it.
    pub at_us: u64,
}

/// Every station's record.
#[derive(Clone, Debug)]
pub struct Records {
    pub stations: Vec<Record>,
    pub chain: BTreeMap<Round, Sealed>,
    /// The seals that some station applied, and whose place those of a later term then took.
    pub abandoned: Vec<Arc<Applied>>,
    /// The first round to name each update, and its verdict there.
    pub verdicts: HashMap<UpdateId, (Round, Verdict)>,
}

/// Seals by round and term.
#[derive(Default)]
struct Seals {
    all: RwLock<BTreeMap<(Round, u64), Arc<Applied>>>,
    abandoned: BTreeSet<(Round, u64)>,
}

impl Seals {
    /// A history's round parameters never go back, so a seal is abandoned if a later term has its round or an
    /// earlier one.
    fn find_abandoned(&mut self) {
        let all = self.all.get_mut().unwrap_or_else(PoisonError::into_inner);
        let (mut keys, mut latest): (Vec<_>, _) = (all.keys().copied().collect(), 0);
        keys.sort_by_key(|&(round, term)| (round, Reverse(term)));
        keys.retain(|&(_, term)| {
            latest = latest.max(term);
            term < latest
        });
        self.abandoned = keys.into_iter().collect();
    }

    fn has_abandoned(&self, round: Round) -> bool {
        self.abandoned.range((round, 0)..=(round, u64::MAX)).next().is_some()
    }
}

impl Records {
    pub fn read<Lines: Iterator<Item = Result<Line>>>(
        stations: usize,
        open: impl Fn(usize) -> Result<Lines> + Sync,
    ) -> Result<Records> {
        let read_all = |seals: &Seals| -> Result<Vec<Record>> {
            let read_one = |station| {
                let mut record = Record::default();
                for line in open(station)? {
                    record.take(line?, seals);
                }
                Ok(record)
            };
            (0..stations).into_par_iter().map(read_one).collect()
        };
        let mut seals = Seals::default();
        let mut stations = read_all(&seals)?;
        // Only all the records together show which seals were abandoned.
        seals.find_abandoned();
        if !seals.abandoned.is_empty() {
            stations = read_all(&seals)?;
        }
        let date = |((round, _), seal)| {
            let at_us = stations.iter().map(|record| record.reached_us(round)).min();
            (round, Sealed { seal, at_us: at_us.unwrap_or(NEVER) })
        };
        let mut all = seals.all.into_inner().unwrap_or_else(PoisonError::into_inner);
        let abandoned = seals.abandoned.iter().filter_map(|key| all.remove(key)).collect();
        let chain: BTreeMap<_, _> = all.into_iter().map(date).collect();
        let mut verdicts = HashMap::new();
        for (round, sealed) in chain.iter().rev() {
            verdicts.extend(sealed.seal.manifest.iter().map(|e| (e.id, (*round, e.verdict))));
        }
        Ok(Records { stations, chain, abandoned, verdicts })
    }

    /// What the update's origin recorded when it accepted it.
    pub fn acceptance(&self, id: UpdateId) -> Option<&Acceptance> {
        self.stations.get(id.origin.index())?.accepted.get(&id)
    }

    /// Every accepted update.
    pub fn accepted(&self) -> impl Iterator<Item = (UpdateId, &Acceptance)> {
        self.stations.iter().flat_map(|record| &record.accepted).map(|(id, update)| (*id, update))
    }

    /// Every seal, in order.
    pub fn seals(&self) -> impl DoubleEndedIterator<Item = &Applied> {
        self.chain.values().map(|sealed| &*sealed.seal)
    }
}

impl Record {
    /// When the station first had the verdicts of `round`, or [`NEVER`].
    pub fn reached_us(&self, round: Round) -> u64 {
        self.reached_us.get(round.0 as usize).copied().unwrap_or(NEVER)
    }

    fn take(&mut self, Line { at_us, fact }: Line, seals: &Seals) {
        match fact {
            Fact::Start { .. } => self.progress.push(Progress::Started),
            Fact::Accepted(update) | Fact::Recovered(update) => self.hold(&update, at_us),
            Fact::Offered { round, manifest, checksum } => {
                self.offers.push(Offer { round, manifest, checksum });
            }
            Fact::Settled { id, outcome } => {
                self.settled.extend(outcome.map(|(round, verdict)| (id, round, verdict)));
            }
            Fact::Applied(seal) => {
                self.progress.push(Progress::Applied(seal.round));
                if !seals.abandoned.contains(&(seal.round, seal.term)) {
                    self.reach(seal.round, at_us);
                }
                self.compare(*seal, seals);
            }
            Fact::Restored { round, .. } => {
                self.progress.push(Progress::Restored(round));
                // The line does not say of which history the metadata is. The next seal will.
                if !seals.has_abandoned(round) {
                    self.reach(round, at_us);
                }
            }
            Fact::Stepped { round, moved } => self.progress.push(Progress::Stepped(round, moved)),
            Fact::Parent { reason, .. } => *self.parent_changes.entry(reason).or_default() += 1,
            Fact::Rejected { peer, count, .. } => {
                *self.rejected.entry(peer.0).or_default() += u64::from(count);
            }
            Fact::Trouble(trouble) => self.troubles.push(trouble),
            Fact::Abandoned { .. }
            | Fact::Heard { .. }
            | Fact::Leading(_)
            | Fact::Stop
            | Fact::Continued { .. } => {}
        }
    }

    /// A station can die between an update's fsync and its line in the record. Its first mention is
    /// then its recovery.
    fn hold(&mut self, update: &Logged, at_us: u64) {
        let &Logged { id, fragment, base, weighting, quant_step, checksum, .. } = update;
        let (weight, backlog) = (weighting.weight, weighting.backlog);
        let first = Acceptance {
            fragment,
            base,
            weight,
            backlog,
            quant_step,
            checksum,
            at_us,
            last_held_us: at_us,
        };
        self.accepted.entry(id).or_insert(first).last_held_us = at_us;
    }

    fn reach(&mut self, round: Round, at_us: u64) {
        self.reached_us.resize(self.reached_us.len().max(round.0 as usize + 1), at_us);
    }

    fn compare(&mut self, seal: Applied, seals: &Seals) {
        let (round, ours) = (seal.round, Arc::new(Applied { sum_bytes: None, ..seal }));
        let key = (round, ours.term);
        let known = seals.all.read().unwrap_or_else(PoisonError::into_inner).get(&key).cloned();
        let theirs = known.unwrap_or_else(|| {
            let mut seals = seals.all.write().unwrap_or_else(PoisonError::into_inner);
            seals.entry(key).or_insert_with(|| ours.clone()).clone()
        });
        if ours != theirs {
            self.disputed.push(round);
        }
    }
}
