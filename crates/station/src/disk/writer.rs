//! A thread that makes writes durable, and keeps trying when the disk refuses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use relaywood_proto::{File, Ticket, Write};
use tokio::sync::mpsc::UnboundedSender;

use super::log::Log;
use super::older::Older;
use crate::{Error, Result};

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// What a writer tells the driver.
#[derive(Debug, PartialEq)]
pub enum DiskEvent {
    /// These writes are durable.
    Synced(Vec<Ticket>),
    /// The named writer has begun to fail, for this reason, or has ceased to.
    Trouble(&'static str, Option<String>),
}

/// Something that must succeed before any of a writer's files is replaced.
pub type BeforeReplace = Box<dyn FnMut() -> Result<()> + Send>;

/// All the waiting writes to one file, which one fsync will cover.
struct Commit {
    write: Write,
    tickets: Vec<Ticket>,
}

impl Commit {
    fn absorb(&mut self, later: Commit) {
        self.tickets.extend(later.tickets);
        if later.write.replace {
            self.write = later.write;
        } else {
            self.write.records.extend(later.write.records);
        }
    }
}

#[derive(Default)]
struct Queue {
    /// At most one for each file, so a stalled disk holds at most one checkpoint in memory.
    commits: VecDeque<Commit>,
    closing: bool,
}

impl Queue {
    fn push(&mut self, commit: Commit) {
        match self.commits.iter_mut().find(|waiting| waiting.write.file == commit.write.file) {
            Some(waiting) => waiting.absorb(commit),
            None => self.commits.push_back(commit),
        }
    }

    /// Puts a failed commit back, ahead of any later writes to its file.
    fn put_back(&mut self, mut failed: Commit) {
        let later = self.commits.iter().position(|later| later.write.file == failed.write.file);
        if let Some(later) = later.and_then(|index| self.commits.remove(index)) {
            failed.absorb(later);
        }
        self.commits.push_back(failed);
    }
}

/// The handle of a writing thread.
pub struct Writer {
    queue: Arc<(Mutex<Queue>, Condvar)>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Writer {
    pub fn spawn(
        name: &'static str,
        logs: BTreeMap<File, Log>,
        before_replace: Option<BeforeReplace>,
        reports: UnboundedSender<DiskEvent>,
    ) -> Result<Writer> {
        let queue = Arc::<(Mutex<Queue>, Condvar)>::default();
        let worker = Worker {
            name,
            logs,
            older: Older::default(),
            before_replace,
            reports,
            queue: queue.clone(),
        };
        let thread = thread::Builder::new().name(name.to_owned()).spawn(|| worker.run());
        Ok(Writer { queue, thread: Some(thread.map_err(Error::Threads)?) })
    }

    pub fn submit(&self, ticket: Ticket, write: Write) {
        self.queue.0.lock().push(Commit { write, tickets: vec![ticket] });
        self.queue.1.notify_one();
    }

    /// Finishes the waiting writes, or gives up at the first that fails.
    pub fn close(&mut self) -> Result<()> {
        self.queue.0.lock().closing = true;
        self.queue.1.notify_one();
        self.thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or(Err(Error::Stopped)))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.close().ok();
    }
}

struct Worker {
    name: &'static str,
    logs: BTreeMap<File, Log>,
    older: Older,
    before_replace: Option<BeforeReplace>,
    reports: UnboundedSender<DiskEvent>,
    queue: Arc<(Mutex<Queue>, Condvar)>,
}

impl Worker {
    fn run(mut self) -> Result<()> {
        let mut failing = None;
        while let Some(commit) = self.next() {
            let file = commit.write.file;
            match self.carry_out(&commit.write) {
                Ok(()) => {
                    if failing.take_if(|failed| *failed == file).is_some() {
                        self.report(DiskEvent::Trouble(self.name, None));
                    }
                    self.report(DiskEvent::Synced(commit.tickets));
                }
                Err(error) if self.queue.0.lock().closing => return Err(error),
                Err(error) => {
                    if failing.replace(file).is_none() {
                        self.report(DiskEvent::Trouble(self.name, Some(error.to_string())));
                    }
                    self.retry_later(commit);
                }
            }
        }
        Ok(())
    }

    fn next(&self) -> Option<Commit> {
        let mut queue = self.queue.0.lock();
        self.queue.1.wait_while(&mut queue, |queue| queue.commits.is_empty() && !queue.closing);
        queue.commits.pop_front()
    }

    fn carry_out(&mut self, write: &Write) -> Result<()> {
        let log = self.logs.get_mut(&write.file).expect("every file is opened at the start");
        if !write.replace {
            return log.append(&write.records);
        }
        self.before_replace.as_mut().map_or(Ok(()), |before| before())?;
        if matches!(write.file, File::Metadata | File::Fragment(_)) {
            self.older.before_replacing(log.path(), Instant::now());
        }
        log.replace(&write.records)
    }

    fn retry_later(&self, failed: Commit) {
        let mut queue = self.queue.0.lock();
        queue.put_back(failed);
        let until = Instant::now() + RETRY_AFTER;
        self.queue.1.wait_while_until(&mut queue, |queue| !queue.closing, until);
    }

    fn report(&self, report: DiskEvent) {
        // If the driver has gone, nobody is waiting.
        self.reports.send(report).ok();
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use relaywood_proto::Digest;

    use super::*;

    #[test]
    fn a_refused_write_is_reported_only_once_it_has_been_done_again() {
        let folder = tempfile::tempdir().unwrap();
        let (path, owner) = (folder.path().join("outbox"), Digest::default());
        let obstacle = path.with_extension("new");
        std::fs::create_dir(&obstacle).unwrap();
        let logs = [(File::Outbox, Log::open(path.clone(), owner).unwrap().0)].into();
        let (sender, mut reports) = tokio::sync::mpsc::unbounded_channel();
        let writer = Writer::spawn("outbox", logs, None, sender).unwrap();
        let append = |ticket, record: &'static str| {
            let records = vec![Bytes::from(record)];
            writer.submit(Ticket(ticket), Write { file: File::Outbox, replace: false, records });
        };

        append(1, "first");
        assert!(matches!(reports.blocking_recv(), Some(DiskEvent::Trouble(_, Some(_)))));
        append(2, "second");
        std::fs::remove_dir(&obstacle).unwrap();
        assert_eq!(reports.blocking_recv(), Some(DiskEvent::Trouble("outbox", None)));
        drop(writer);
        let tickets = std::iter::from_fn(|| reports.blocking_recv()).flat_map(|report| {
            let DiskEvent::Synced(tickets) = report else { panic!("{report:?}") };
            tickets
        });
        assert_eq!(tickets.collect::<Vec<_>>(), [Ticket(1), Ticket(2)]);
        assert_eq!(Log::open(path, owner).unwrap().1.records, ["first", "second"]);
    }
}
