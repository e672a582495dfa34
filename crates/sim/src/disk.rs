//! A disk that keeps no more of its promises than a real one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use relaywood_proto::{File, Layout, Micros, Round, Seal, Ticket, Write};

use crate::Dice;

type Files = BTreeMap<File, Vec<Bytes>>;

#[derive(Default)]
pub(crate) struct Disk {
    durable: Files,
    /// Writes that a crash may lose, each with the time at which it will be synced.
    unsynced: BTreeMap<File, VecDeque<(Micros, Ticket, Write)>>,
    copies: Vec<(Micros, Files)>,
    /// No write that is begun before this time is synced before it.
    pub stalled_until: Micros,
    /// How long each sync takes, and until when.
    pub slow: (Micros, Micros),
    /// A full disk syncs nothing more, until its station is restarted.
    pub full: bool,
}

impl Disk {
    /// A disk that already holds `writes`.
    pub fn with(writes: Vec<Write>) -> Disk {
        let mut disk = Disk::default();
        writes.into_iter().for_each(|write| apply(&mut disk.durable, write));
        disk
    }

    pub fn read(&self, file: File) -> Vec<Bytes> {
        self.durable.get(&file).cloned().unwrap_or_default()
    }

    /// Begins a write, and says when it will be synced. Files do not wait for each other.
    pub fn begin(&mut self, earliest: Micros, ticket: Ticket, write: Write) -> Micros {
        let queue = self.unsynced.entry(write.file).or_default();
        let (last, (each, slow_until)) = (queue.back().map_or(0, |last| last.0), self.slow);
        // A write cannot join a sync that has begun.
        let slowed = if last - each >= earliest { last } else { last.max(earliest) + each };
        let at = slowed.min(slow_until).max(earliest).max(self.stalled_until).max(last);
        queue.push_back((at, ticket, write));
        at
    }

    /// Makes the oldest unsynced write to `file` durable.
    pub fn sync(&mut self, file: File) -> Option<Ticket> {
        let (_, ticket, write) =
            self.unsynced.get_mut(&file).filter(|_| !self.full)?.pop_front()?;
        apply(&mut self.durable, write);
        Some(ticket)
    }

    /// The seal to which the log of seals can bring the metadata and every fragment, if there is one.
    pub fn whole_model(&self, layout: &Layout) -> Option<Arc<Seal>> {
        // The metadata and the log's records begin with a seal. A seal and a fragment begin with a round.
        let round_of = |record: &Bytes| postcard::from_bytes::<Round>(record).unwrap_or_default();
        let records = |file| self.durable.get(&file).into_iter().flatten();
        let logged = File::SEALS.into_iter().flat_map(records).rev();
        let logged: BTreeMap<_, _> = logged.map(|record| (round_of(record), record)).collect();
        let mut reached = records(File::Metadata).next();
        let mut round = reached.map_or(Round(0), round_of);
        while let Some(record) = logged.get(&(round + 1)) {
            (reached, round) = (Some(*record), round + 1);
        }
        // Each fragment needs only its own rounds.
        for id in layout.fragment_ids() {
            let saved =
                records(File::Fragment(id)).next().map(round_of).filter(|at| *at <= round)?;
            let next = |round: &Round| Some(layout.next_round(id, *round));
            let mut needed =
                std::iter::successors(next(&saved), next).take_while(|at| *at <= round);
            needed.all(|at| logged.contains_key(&at)).then_some(())?;
        }
        postcard::from_bytes(reached?).ok().map(Arc::new)
    }

    /// The bytes that `file` holds, and the writes to it that wait.
    pub fn usage(&self, file: File) -> (usize, usize) {
        let bytes = self.durable.get(&file).map_or(0, |file| file.iter().map(Bytes::len).sum());
        (bytes, self.unsynced.get(&file).map_or(0, VecDeque::len))
    }

    /// Keeps some first part of each file's unsynced writes, and loses the rest.
    pub fn crash(&mut self, dice: &mut Dice) {
        for (_, queue) in std::mem::take(&mut self.unsynced) {
            let kept = if self.full { 0 } else { dice.random_range(0..=queue.len()) };
            let mut writes = queue.into_iter().map(|(_, _, write)| write);
            writes.by_ref().take(kept).for_each(|write| apply(&mut self.durable, write));
            if let Some(mut torn) = writes.next().filter(|write| !write.replace) {
                torn.records.truncate(dice.random_range(0..torn.records.len().max(1)));
                apply(&mut self.durable, torn);
            }
        }
        self.full = false;
    }

    pub fn take_copy(&mut self, now: Micros) {
        self.copies.push((now, self.durable.clone()));
    }

    /// Goes back to the last copy made by `time`, or else to the first. Says when it was made.
    pub fn roll_back(&mut self, time: Micros) -> Micros {
        let copy = self.copies.iter().rfind(|(at, _)| *at <= time).or(self.copies.first());
        let (at, files) = copy.cloned().unwrap_or_default();
        self.durable = files;
        at
    }

    pub fn wipe(&mut self) {
        self.durable.clear();
    }
}

fn apply(files: &mut Files, write: Write) {
    let records = files.entry(write.file).or_default();
    if write.replace {
        records.clear();
    }
    records.extend(write.records);
}
