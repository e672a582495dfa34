//! Raft's writes on their way to the disk, and the messages that wait for them.

use std::collections::VecDeque;

use super::Council;
use super::raft::{Batch, Outgoing};
use crate::config::{MAX_DISK_LAG, MAX_UNSYNCED_BATCHES};
use crate::io::effects::Effects;
use crate::timers::recent::Recent;
use crate::{File, Micros, SECOND, Ticket};

/// One batch of Raft's work, waiting for the disk.
struct Unsynced {
    ticket: Option<Ticket>,
    since: Micros,
    number: u64,
    messages: Vec<Outgoing>,
}

pub(super) struct Writes {
    unsynced: VecDeque<Unsynced>,
    sync_times: Recent,
    /// How long the latest write took.
    pub latest_sync: Micros,
    sync_timed_at: Micros,
}

impl Writes {
    pub fn new(now: Micros) -> Writes {
        Writes {
            unsynced: VecDeque::new(),
            sync_times: Recent::default(),
            latest_sync: 0,
            sync_timed_at: now,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unsynced.len() < MAX_UNSYNCED_BATCHES
    }

    pub fn usual_sync(&self) -> Micros {
        self.sync_times.quantile(0.4).unwrap_or(0)
    }
}

impl Council {
    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        if let Some(batch) =
            self.writes.unsynced.iter_mut().find(|batch| batch.ticket == Some(ticket))
        {
            batch.ticket = None;
            self.writes.latest_sync = now - batch.since;
            // One stall holds up many writes, and must not fill the record by itself.
            if batch.since >= self.writes.sync_timed_at {
                self.writes.sync_times.push(now, now - batch.since);
                self.writes.sync_timed_at = now;
            }
        }
    }

    /// Writes something, if the last write was slow and is no longer news. Without a leader nothing else
    /// is written, and the timeouts would be fitted to a stall long after it had ended.
    fn time_the_disk(&mut self, now: Micros, effects: &mut Effects) {
        let Writes { unsynced, latest_sync, sync_timed_at, .. } = &mut self.writes;
        let is_stale = *latest_sync > SECOND / 4 && now - *sync_timed_at > SECOND;
        if is_stale && unsynced.is_empty() && self.raft.leader().is_none() {
            let ticket = Some(effects.append(File::Council, vec![self.raft.log().commit_record()]));
            unsynced.push_back(Unsynced { ticket, since: now, number: 0, messages: Vec::new() });
        }
    }

    /// Hands Raft's work to the disk, and sends what the disk no longer holds up.
    pub(super) fn advance_writes(&mut self, now: Micros, effects: &mut Effects) {
        self.time_the_disk(now, effects);
        while self.finish_synced(now, effects) || self.raft.has_batch() {
            if self.raft.has_batch() {
                self.write_batch(now, effects);
            }
        }
    }

    /// Whether this member should leave the lead to another. Seals commit without the leader's disk, so
    /// a leader goes only when the others are far ahead of it. When all are slow, it stays.
    pub(super) fn disk_is_stuck(&self, now: Micros, timeout: Micros) -> bool {
        match self.leading_term() {
            Some(_) => self.raft.committed_index() > self.raft.synced().index + MAX_DISK_LAG,
            None => {
                self.writes.unsynced.front().is_some_and(|batch| now - batch.since > 8 * timeout)
            }
        }
    }

    fn write_batch(&mut self, now: Micros, effects: &mut Effects) {
        let Batch { number, restored, records, sendable, held: messages } = self.raft.take_batch();
        let log = self.raft.log();
        let ticket = if restored {
            self.delivered = log.base.position.index;
            Some(effects.replace(File::Council, log.records()))
        } else {
            (!records.is_empty()).then(|| effects.append(File::Council, records))
        };
        match self.writes.unsynced.back_mut() {
            Some(last) if ticket.is_none() && messages.is_empty() => last.number = number,
            _ => self.writes.unsynced.push_back(Unsynced { ticket, since: now, number, messages }),
        }
        // A leader can inherit its own removal. The library would let it lead on, and then panic.
        if self.leading_term().is_some() && !self.may_lead() {
            self.resign();
        }
        self.send_raft(now, sendable, effects);
    }

    /// Acts on the batches that are durable. Returns whether there were any.
    fn finish_synced(&mut self, now: Micros, effects: &mut Effects) -> bool {
        let synced = self.writes.unsynced.iter().take_while(|batch| batch.ticket.is_none()).count();
        for batch in self.writes.unsynced.drain(..synced).collect::<Vec<_>>() {
            self.raft.note_synced(batch.number);
            self.send_raft(now, batch.messages, effects);
        }
        self.raft.apply_synced();
        synced > 0
    }
}
