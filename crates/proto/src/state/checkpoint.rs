//! Saving the metadata and the fragments now and then, each on its own.
//!
//! Checkpoints shorten a restart, and let the council drop old entries. Only on a council member is
//! anything lost with them, and there the log reaches back to the oldest of them.
//!
//! The log of seals is a write-ahead log: a checkpoint waits until the seal that it is as of has been
//! synced there. Otherwise a crash could leave one file ahead of anything that the others can reach.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::Params;
use serde::{Deserialize, Serialize};

use crate::config::CHECKPOINTS_IN_FLIGHT;
use crate::io::effects::Effects;
use crate::state::replica::{Fragment, Replica};
use crate::state::seal_log::SealLog;
use crate::timers::CHECKPOINT_INTERVAL;
use crate::{
    Chain, Corruption, Digest, File, FragmentId, Genesis, Halt, Layout, Metadata, Micros, Round,
    SECOND, Seal, SealedMetadata, Ticket, encode,
};

/// When a file is due that somebody is waiting for.
const HURRIED: Micros = Micros::MIN;

/// The first record of a [`File::Fragment`]. The tensors follow.
#[derive(Serialize, Deserialize)]
struct Header {
    round: Round,
    ancestor: (u32, Round),
    digest: Digest,
}

pub(crate) struct Checkpoints {
    /// For each file, the round that it holds durably, and when it is next to be written.
    files: BTreeMap<File, (Option<Round>, Micros)>,
    /// Copies that wait for the log of seals, each with its round.
    held: Vec<(File, Round, Vec<Bytes>)>,
    in_flight: BTreeMap<Ticket, (File, Round)>,
    next_at: Micros,
    /// The least time from one fragment's routine save to the next's.
    pub rest: Micros,
    /// When a fragment was last copied.
    saved_at: Micros,
}

/// The chain in the records of [`File::Metadata`], or as it was founded if there are none.
pub fn saved_chain(genesis: &Genesis, records: &[Bytes]) -> Result<Chain, Halt> {
    let Some(record) = records.first() else { return Ok(Chain::found(genesis)) };
    let saved = postcard::from_bytes::<(Arc<Seal>, Metadata)>(record).ok();
    let resume =
        |(seal, metadata)| Chain::resume(genesis.settings.layout.clone(), seal, metadata).ok();
    saved.and_then(resume).ok_or(Halt::Undecodable(File::Metadata))
}

/// The state in the records of a [`File::Fragment`], and the round that it is as of.
pub fn saved_params(
    layout: &Layout,
    id: FragmentId,
    records: &[Bytes],
) -> Result<Option<(Round, Arc<Params>)>, Halt> {
    Ok(load_fragment(layout, id, records)?.map(|fragment| (fragment.round, fragment.params)))
}

impl SealedMetadata {
    /// The records of a [`File::Metadata`] from which a station would start at this seal.
    pub fn records(&self) -> Vec<Bytes> {
        vec![encode(&(&self.seal, &self.metadata)).into()]
    }
}

pub(crate) fn load_fragment(
    layout: &Layout,
    id: FragmentId,
    records: &[Bytes],
) -> Result<Option<Fragment>, Halt> {
    let Some((header, tensors)) = records.split_first() else { return Ok(None) };
    let decode = || {
        let Header { round, ancestor, digest } = postcard::from_bytes(header).ok()?;
        let fragment = Fragment::from_tensors(round, tensors, layout, id)?;
        // A bit that flipped on its way to the disk is damage, and the fragment is fetched again.
        Some((fragment.digest == digest).then_some(Fragment { ancestor, ..fragment }))
    };
    decode().ok_or(Halt::Undecodable(File::Fragment(id)))
}

impl Checkpoints {
    /// `saved` gives the round on disk of each fragment. The first writes are spread by `offset`, so
    /// that stations that share a disk do not all write at once.
    pub fn new(now: Micros, chain: &Chain, saved: &[Option<Round>], offset: u64) -> Checkpoints {
        let due = now + (offset % CHECKPOINT_INTERVAL as u64) as Micros;
        let fragments = chain.layout().fragment_ids().map(File::Fragment);
        let files = fragments.zip(saved.iter().map(|round| (*round, due)));
        let files = files.chain([(File::Metadata, (Some(chain.round()), due))]).collect();
        Checkpoints {
            files,
            held: Vec::new(),
            in_flight: BTreeMap::new(),
            next_at: due,
            rest: 0,
            saved_at: now,
        }
    }

    /// Treats every file as never written, because what it holds may be of an earlier epoch.
    pub fn forget(&mut self, now: Micros) {
        self.files.values_mut().for_each(|file| *file = (None, now));
        self.held.clear();
        self.in_flight.clear();
        self.next_at = now;
    }

    /// Makes every file due that does not cover `round` yet.
    pub fn hurry(&mut self, now: Micros, round: Round, layout: &Layout) {
        for (file, (saved, due)) in &mut self.files {
            if covered(layout, *file, *saved) < Some(round) {
                (*due, self.next_at) = (HURRIED, now);
            }
        }
    }

    /// Writes the copies whose seals the log has.
    pub fn write_logged(&mut self, log: &SealLog, effects: &mut Effects) {
        for (file, round, records) in self.held.extract_if(.., |held| !log.is_unsynced(held.1)) {
            self.in_flight.insert(effects.replace(file, records), (file, round));
        }
    }

    /// Whether a checkpoint is waiting for the log of seals.
    pub fn awaits_log(&self) -> bool {
        !self.held.is_empty()
    }

    /// Copies the files that are due.
    pub fn copy_due(
        &mut self,
        now: Micros,
        chain: &Chain,
        replica: &Replica,
        effects: &mut Effects,
    ) {
        if now < self.next_at {
            return;
        }
        self.next_at = now + SECOND;
        // Each seal checks the metadata too, but its corruption may be why no seal is taken.
        effects.require(chain.verify());
        while self.held.len() + self.in_flight.len() < CHECKPOINTS_IN_FLIGHT
            && let Some(file) = self.stalest_due(now, chain, replica)
            && let Some(round) = round_held(file, chain, replica)
            && let Some(records) = effects.require(contents(file, chain, replica))
        {
            self.files.entry(file).and_modify(|(_, due)| *due = now + CHECKPOINT_INTERVAL);
            self.held.push((file, round, records));
            if file != File::Metadata {
                self.saved_at = now;
            }
        }
        if self.saved_at + self.rest > now {
            self.next_at = self.next_at.min(self.saved_at + self.rest);
        }
    }

    /// The file to write next. The one that is furthest behind goes first, so a disk that cannot keep
    /// up with the rounds still comes to every file in turn.
    fn stalest_due(&self, now: Micros, chain: &Chain, replica: &Replica) -> Option<File> {
        let is_writing = |file| {
            self.held.iter().any(|(held, ..)| *held == file)
                || self.in_flight.values().any(|(writing, _)| *writing == file)
        };
        let wanted = self.files.iter().filter(|(file, (saved, due))| {
            let is_routine = **file != File::Metadata && saved.is_some() && *due != HURRIED;
            *due <= now
                && (!is_routine || self.saved_at + self.rest <= now)
                && round_held(**file, chain, replica).is_some_and(|round| Some(round) != *saved)
                && !is_writing(**file)
        });
        let stalest =
            wanted.min_by_key(|(file, (saved, _))| covered(chain.layout(), **file, *saved));
        stalest.map(|(file, _)| *file)
    }

    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        if let Some((file, round)) = self.in_flight.remove(&ticket) {
            self.files.entry(file).and_modify(|(saved, _)| *saved = Some(round));
            self.next_at = now;
        }
    }

    /// The newest round that any file is as of.
    pub fn newest_round(&self) -> Option<Round> {
        self.files.values().filter_map(|(saved, _)| *saved).max()
    }

    /// The newest round from which everything could be rebuilt after a crash, given the later seals.
    pub fn durable_round(&self, layout: &Layout) -> Option<Round> {
        self.files.iter().map(|(file, (saved, _))| covered(layout, *file, *saved)).min().flatten()
    }
}

/// The round that a file would be as of, if it were written now.
fn round_held(file: File, chain: &Chain, replica: &Replica) -> Option<Round> {
    match file {
        File::Fragment(id) => replica.get(id).map(|fragment| fragment.round),
        _ => chain.head().map(|seal| seal.round),
    }
}

/// The file's records as of that round. A corrupt state must never replace a good checkpoint, so a
/// fragment is verified here, as the metadata has just been.
fn contents(file: File, chain: &Chain, replica: &Replica) -> Result<Vec<Bytes>, Corruption> {
    if let File::Fragment(id) = file {
        let fragment = replica.get(id).ok_or(Corruption::Fragment)?;
        let &Fragment { round, ancestor, digest, .. } = fragment;
        let header = encode(&Header { round, ancestor, digest }).into();
        return Ok([vec![header], fragment.tensors(chain.layout(), id)?].concat());
    }
    Ok(vec![encode(&(chain.head().ok_or(Corruption::Metadata)?, chain.metadata())).into()])
}

/// The last round at which a file saved at some round is still current.
fn covered(layout: &Layout, file: File, saved: Option<Round>) -> Option<Round> {
    match file {
        File::Fragment(id) => saved.map(|round| Round(layout.next_round(id, round).0 - 1)),
        _ => saved,
    }
}
