//! The seals since the last checkpoints, with their sums, on the disk of every station that may relay.
//!
//! Checkpoints are of different rounds, so they alone do not make a model. With this log they do, and
//! the run then rests on most stations' disks, and not only on the council's. Two files take turns: one
//! grows until the checkpoints cover all of the other, which is then written over.

use bytes::Bytes;

use crate::config::MAX_PENDING_SEAL_BYTES;
use crate::io::effects::Effects;
use crate::state::replay::Proposal;
use crate::timers::SEAL_BATCH_TIME;
use crate::{File, Micros, Round, Ticket, encode};

#[derive(Default)]
pub(crate) struct SealLog {
    /// The file that grows.
    active: u8,
    /// The last round in each file.
    ends: [Round; 2],
    /// The first and last of the latest consecutive rounds that have been added.
    added: Option<(Round, Round)>,
    /// The last round that is durable.
    synced: Round,
    pending: Vec<Bytes>,
    pending_bytes: usize,
    /// The write under way, and its last round.
    writing: Option<(Ticket, Round)>,
    written_at: Micros,
    /// Whether the checkpoints may still be of a history that the log's seals would not continue.
    awaits_checkpoints: bool,
}

impl SealLog {
    /// Reads the log, and gives its seals in order. A file that cannot be decoded is the error.
    pub fn open(
        read: &mut dyn FnMut(File) -> Vec<Bytes>,
    ) -> Result<(SealLog, Vec<Proposal>), File> {
        let (mut log, mut seals) = (SealLog::default(), Vec::new());
        for (file, end) in File::SEALS.into_iter().zip(&mut log.ends) {
            for record in read(file) {
                let sealed: Proposal = postcard::from_bytes(&record).map_err(|_| file)?;
                *end = sealed.seal.round.max(*end);
                seals.push(sealed);
            }
        }
        log.active = u8::from(log.ends[1] > log.ends[0]);
        seals.sort_by_key(|sealed| sealed.seal.round);
        Ok((log, seals))
    }

    /// Notes that the disk has just given a whole model as of `round`. What was added meanwhile came
    /// from the log itself.
    pub fn resume(&mut self, whole_at: Option<Round>) {
        (self.pending, self.pending_bytes) = (Vec::new(), 0);
        self.added = whole_at.map(|round| (Round(0), round));
        self.synced = whole_at.unwrap_or_default();
    }

    pub fn add(&mut self, sealed: &Proposal) {
        let round = sealed.seal.round;
        if self.awaits_checkpoints || self.pending_bytes > MAX_PENDING_SEAL_BYTES {
            return;
        }
        let unbroken = self.added.filter(|(_, last)| *last + 1 == round);
        self.added = Some((unbroken.map_or(round, |(first, _)| first), round));
        let record = encode(sealed);
        self.pending_bytes += record.len();
        self.pending.push(record.into());
    }

    /// Writes what has been added: at once if `prompt`, and otherwise in batches.
    pub fn advance(
        &mut self,
        now: Micros,
        prompt: bool,
        checkpointed: Option<Round>,
        effects: &mut Effects,
    ) {
        self.awaits_checkpoints &= checkpointed.is_none();
        let Some((_, last)) = self.added.filter(|_| !self.pending.is_empty()) else { return };
        if self.writing.is_some()
            || !prompt && !effects.is_due(now, self.written_at + SEAL_BATCH_TIME)
        {
            return;
        }
        let records = std::mem::take(&mut self.pending);
        let other = 1 - self.active;
        let ticket = if checkpointed > Some(self.ends[usize::from(other)]) {
            (self.active, self.ends[usize::from(other)]) = (other, last);
            effects.replace(File::Seals(other), records)
        } else {
            let end = &mut self.ends[usize::from(self.active)];
            *end = last.max(*end);
            effects.append(File::Seals(self.active), records)
        };
        (self.writing, self.written_at, self.pending_bytes) = (Some((ticket, last)), now, 0);
    }

    pub fn handle_synced(&mut self, ticket: Ticket) {
        if let Some((_, last)) = self.writing.take_if(|(writing, _)| *writing == ticket) {
            self.synced = last;
        }
    }

    /// Whether this round's seal is on its way to the disk.
    pub fn is_unsynced(&self, round: Round) -> bool {
        round > self.synced && self.added.is_some_and(|(_, last)| round <= last)
    }

    /// The newest round as of which the disk holds the whole model, given what the checkpoints cover.
    pub fn durable_round(&self, checkpointed: Option<Round>) -> Option<Round> {
        checkpointed.map(|round| if self.joins(round) { round.max(self.synced) } else { round })
    }

    /// Whether the latest seals go on from checkpoints that cover `round`.
    pub fn joins(&self, round: Round) -> bool {
        self.added.is_some_and(|(first, _)| first <= round + 1)
    }

    /// Empties the log, because its seals have been abandoned. It starts again with new checkpoints.
    pub fn erase(&mut self, effects: &mut Effects) -> [Ticket; 2] {
        *self = SealLog { awaits_checkpoints: true, ..SealLog::default() };
        File::SEALS.map(|file| effects.replace(file, Vec::new()))
    }
}
