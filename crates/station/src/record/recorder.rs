//! Writing the record.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use relaywood_proto::{Entry, Event, Incarnation, Layout, PackedManifest, Seal, StationId, Update};

use super::{Applied, Fact, LatestIds, Logged, files};
use crate::disk::{BeforeReplace, create_folder, sync_parent};
use crate::frame::Header;
use crate::{Config, Error, Result};

const REJECTION_LINE_EVERY: Duration = Duration::from_millis(100);
/// While the disk refuses writes, this much waits in memory. Beyond it, only lines about the station's
/// own updates are kept. Those are few, because the station accepts no more updates meanwhile.
const MAX_UNWRITTEN_LEN: usize = 16 << 20;

/// The writer of one start's file.
pub struct Recorder {
    path: PathBuf,
    file: Arc<File>,
    layout: Layout,
    keeps_vectors: bool,
    keeps_heard: bool,
    latest: LatestIds,
    last_at_us: u64,
    /// The lines of the next frame.
    lines: Vec<u8>,
    /// Frames that the file has yet to take, and the offset after them.
    unwritten: Vec<u8>,
    end: u64,
    /// Lines dropped while the disk refused writes.
    left_out: u64,
    /// The rejections since the last line about them.
    rejections: Option<Fact<PackedManifest>>,
    next_rejection_line: Instant,
}

impl Recorder {
    pub fn start(config: &Config, station: StationId, incarnation: Incarnation) -> Result<Self> {
        create_folder(&config.record)?;
        let number = files(&config.record)?.last().map_or(0, |(number, _)| number + 1);
        let path = config.record.join(format!("{number:06}.rec"));
        let file = OpenOptions::new().append(true).create_new(true).open(&path);
        let file = file.and_then(|file| sync_parent(&path).map(|()| file));
        let mut recorder = Recorder {
            file: Arc::new(file.map_err(Error::disk("create", &path))?),
            path,
            layout: config.genesis.settings.layout.clone(),
            keeps_vectors: config.record_vectors,
            keeps_heard: config.record_heard,
            latest: LatestIds::default(),
            last_at_us: 0,
            lines: Vec::new(),
            unwritten: Vec::new(),
            end: 0,
            left_out: 0,
            rejections: None,
            next_rejection_line: Instant::now(),
        };
        recorder.push(&Fact::Start { station, incarnation, run: config.genesis.digest() });
        Ok(recorder)
    }

    /// A function that makes all that has been flushed durable. Any thread may call it.
    pub fn syncer(&self) -> BeforeReplace {
        let (file, path) = (self.file.clone(), self.path.clone());
        Box::new(move || file.sync_data().map_err(Error::disk("sync", &path)))
    }

    pub fn add_trouble(&mut self, trouble: String) {
        self.push(&Fact::Trouble(trouble));
    }

    pub fn add(&mut self, event: &Event) {
        let own = matches!(event, Event::Accepted(_) | Event::Recovered(_) | Event::Settled { .. });
        if self.unwritten.len() > MAX_UNWRITTEN_LEN && !own {
            self.left_out += 1;
            return;
        }
        let fact = match *event {
            Event::Accepted(ref update) => Fact::Accepted(self.logged(update)),
            Event::Recovered(ref update) => Fact::Recovered(self.logged(update)),
            Event::Offered { round, ref manifest, checksum } => {
                Fact::Offered { round, manifest: self.latest.pack(manifest), checksum }
            }
            Event::Settled { id, outcome } => Fact::Settled { id, outcome },
            Event::Heard { .. } if !self.keeps_heard => return,
            Event::Heard { from, round, ref manifest } => {
                Fact::Heard { from, round, manifest: self.latest.pack(manifest) }
            }
            Event::Applied { ref seal, ref manifest, sum_bytes } => {
                self.applied(seal, manifest, sum_bytes)
            }
            Event::Stepped { round, moved } => Fact::Stepped { round, moved },
            Event::Restored { round, from } => Fact::Restored { round, from },
            Event::Parent { parent, reason } => Fact::Parent { parent, reason: reason.to_owned() },
            Event::Leading(leading) => Fact::Leading(leading),
            Event::Halted(cause) => Fact::Trouble(format!("halted: {cause}")),
            Event::Rejected { peer, reason } => {
                match &mut self.rejections {
                    Some(Fact::Rejected { count, .. }) => *count = count.saturating_add(1),
                    none => {
                        *none = Some(Fact::Rejected { peer, reason: reason.to_string(), count: 1 })
                    }
                }
                return;
            }
        };
        self.push(&fact);
    }

    fn logged(&self, update: &Update) -> Logged {
        let Update { id, fragment, base, grid, checksum, .. } = *update;
        let values = self.keeps_vectors.then(|| update.values.clone());
        Logged { id, fragment, base, grid, checksum, values, len: self.layout.len(fragment) as u32 }
    }

    fn applied(
        &mut self,
        seal: &Seal,
        manifest: &[Entry],
        sum_bytes: Option<usize>,
    ) -> Fact<PackedManifest> {
        let packed = self.latest.pack(manifest);
        self.latest.follow(manifest);
        Fact::Applied(Box::new(Applied {
            round: seal.round,
            fragment: self.layout.fragment_of(seal.round),
            manifest: packed,
            stations: seal.stations,
            terms: seal.terms,
            step: seal.step,
            sum: seal.sum,
            checksum: seal.checksum,
            state: seal.state,
            seal: seal.digest(),
            elapsed_ms: seal.elapsed_ms,
            period_us: seal.period_us,
            signer: seal.signer,
            amendments: seal.amendments.clone(),
            sum_bytes: sum_bytes.map(|len| len as u32),
        }))
    }

    fn push(&mut self, fact: &Fact<PackedManifest>) {
        let at_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let since_us = at_us.wrapping_sub(std::mem::replace(&mut self.last_at_us, at_us)) as i64;
        postcard::to_io(&(since_us, fact), &mut self.lines).expect("a vector takes any write");
    }

    /// Hands everything to the kernel, where it survives the process. After an error, the next call
    /// goes on from the same byte.
    pub fn flush(&mut self) -> Result<()> {
        if self.unwritten.is_empty() {
            self.push_summaries();
        }
        if !self.lines.is_empty() {
            let before = self.unwritten.len();
            self.unwritten.extend(Header::of(&self.lines, false).encode(self.end));
            self.unwritten.append(&mut self.lines);
            self.end += (self.unwritten.len() - before) as u64;
        }
        while !self.unwritten.is_empty() {
            match (&*self.file).write(&self.unwritten) {
                Ok(len) => drop(self.unwritten.drain(..len)),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(Error::disk("write", &self.path)(error)),
            }
        }
        Ok(())
    }

    /// Adds the lines that stand for many events.
    fn push_summaries(&mut self) {
        let due = self.next_rejection_line;
        if let Some(rejections) = self.rejections.take_if(|_| Instant::now() >= due) {
            self.next_rejection_line = Instant::now() + REJECTION_LINE_EVERY;
            self.push(&rejections);
        }
        if let left_out @ 1.. = std::mem::take(&mut self.left_out) {
            self.add_trouble(format!("{left_out} lines were left out while the disk refused them"));
        }
    }

    pub fn stop(&mut self) -> Result<()> {
        self.next_rejection_line = Instant::now();
        self.push_summaries();
        self.push(&Fact::Stop);
        self.flush()?;
        self.syncer()()
    }
}
