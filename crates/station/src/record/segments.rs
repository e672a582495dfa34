//! A folder of numbered files, of which the newest is appended to and the oldest are deleted.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::mem::{replace, take};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use relaywood_proto::PackedManifest;

use super::{Fact, LatestIds, files};
use crate::disk::create_folder;
use crate::frame::Header;
use crate::{Error, Result};

const MAX_SEGMENT_LEN: u64 = 64 << 20;
/// A limit is shared among at least this many files, so that deleting one takes little of the whole.
const MIN_SEGMENTS: u64 = 16;

/// The files and folders that have changed since they were last synced. Any thread may sync them.
#[derive(Clone, Default)]
pub struct Unsynced {
    paths: Arc<Mutex<BTreeSet<PathBuf>>>,
    /// Held during a sync, so that another does not return before that one's files are on disk.
    syncing: Arc<Mutex<()>>,
}

impl Unsynced {
    fn add(&self, path: &Path) {
        self.paths.lock().insert(path.to_owned());
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.paths.lock().is_empty()
    }

    pub fn sync(&self) -> Result<()> {
        let _turn = self.syncing.lock();
        let mut paths = take(&mut *self.paths.lock());
        while let Some(path) = paths.first().cloned() {
            match File::open(&path).and_then(|file| file.sync_all()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    self.paths.lock().append(&mut paths);
                    return Err(Error::disk("sync", &path)(error));
                }
                _ => paths.remove(&path),
            };
        }
        Ok(())
    }
}

/// The writer of a folder of segments. Each segment can be read with nothing but itself.
pub struct Segments {
    folder: PathBuf,
    /// The most bytes that the folder keeps.
    limit: u64,
    /// The first line of each segment that is begun because the last one is full.
    heading: Fact<PackedManifest>,
    unsynced: Unsynced,
    /// There is no file until there is something to write.
    file: Option<(PathBuf, File)>,
    /// What manifests in the present segment are packed against.
    pub(super) latest: LatestIds,
    last_at_us: u64,
    /// The lines of the next frame.
    lines: Vec<u8>,
    /// Frames that the file has yet to take, and the offset after them.
    unwritten: Vec<u8>,
    end: u64,
}

impl Segments {
    pub fn new(
        folder: PathBuf,
        limit: u64,
        heading: Fact<PackedManifest>,
        unsynced: Unsynced,
    ) -> Segments {
        Segments {
            folder,
            limit,
            heading,
            unsynced,
            file: None,
            latest: LatestIds::default(),
            last_at_us: 0,
            lines: Vec::new(),
            unwritten: Vec::new(),
            end: 0,
        }
    }

    /// The bytes that wait because the disk has refused them.
    pub fn unwritten_len(&self) -> usize {
        self.unwritten.len()
    }

    pub fn push(&mut self, fact: &Fact<PackedManifest>) {
        let is_first = self.end == 0 && self.lines.is_empty();
        if is_first && !matches!(fact, Fact::Start { .. }) {
            self.push_line(&self.heading.clone());
        }
        self.push_line(fact);
    }

    fn push_line(&mut self, fact: &Fact<PackedManifest>) {
        let at_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let since_us = at_us.wrapping_sub(replace(&mut self.last_at_us, at_us)) as i64;
        postcard::to_io(&(since_us, fact), &mut self.lines).expect("a vector takes any write");
    }

    /// Hands everything to the kernel, where it survives the process. After an error, the next call
    /// goes on from the same byte.
    pub fn flush(&mut self) -> Result<()> {
        if !self.lines.is_empty() {
            let before = self.unwritten.len();
            self.unwritten.extend(Header::of(&self.lines, false).encode(self.end));
            self.unwritten.append(&mut self.lines);
            self.end += (self.unwritten.len() - before) as u64;
        }
        while !self.unwritten.is_empty() {
            let Some((path, file)) = &mut self.file else {
                self.begin_segment()?;
                continue;
            };
            match file.write(&self.unwritten) {
                Ok(len) => drop(self.unwritten.drain(..len)),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(Error::disk("write", path)(error)),
            }
            self.unsynced.add(path);
        }
        if self.end >= self.segment_len() {
            (self.file, self.latest, self.last_at_us, self.end) = Default::default();
        }
        Ok(())
    }

    fn segment_len(&self) -> u64 {
        (self.limit / MIN_SEGMENTS).min(MAX_SEGMENT_LEN)
    }

    /// Makes room for one more segment, and creates its file.
    pub fn begin_segment(&mut self) -> Result<()> {
        create_folder(&self.folder)?;
        let older = files(&self.folder)?;
        let path = self.folder.join(format!("{:06}.rec", older.last().map_or(0, |(n, _)| n + 1)));
        let file = OpenOptions::new().append(true).create_new(true).open(&path);
        self.file = Some((path.clone(), file.map_err(Error::disk("create", &path))?));
        self.unsynced.add(&self.folder);

        let mut kept = self.segment_len();
        for (_, path) in older.iter().rev() {
            kept += path.metadata().map_or(0, |metadata| metadata.len());
            if kept > self.limit {
                match fs::remove_file(path) {
                    Ok(()) => {
                        tracing::info!("the record is at its limit: deleted {}", path.display())
                    }
                    Err(error) => tracing::warn!(%error, "cannot delete {}", path.display()),
                }
            }
        }
        Ok(())
    }
}
