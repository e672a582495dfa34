//! Reading a record.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use relaywood_proto::PackedManifest;

use super::{Applied, Fact, LatestIds, Line, files};
use crate::frame::{HEADER_LEN, Header, has_unwritten_sector};
use crate::{Error, Result};

/// A line that claims more origins or values than this is taken for damage, since believing it would
/// allocate without bound.
const MAX_ORIGINS: u32 = 1 << 20;
const MAX_VALUES: u32 = 1 << 22;

/// The lines of a station's record, over all of its starts. It may be read while the station runs.
///
/// An unfinished write just ends its file. Other damage gives an error, and reading goes on with the
/// next file.
pub struct Reader {
    files: std::vec::IntoIter<(u32, PathBuf)>,
    current: Option<FileReader>,
}

impl Reader {
    /// Opens the record in `folder`.
    pub fn open(folder: &Path) -> Result<Reader> {
        Ok(Reader { files: files(folder)?.into_iter(), current: None })
    }

    /// Whether the record's first files have been deleted. Ask before reading.
    pub fn lacks_its_beginning(&self) -> bool {
        self.files.as_slice().first().is_some_and(|(number, _)| *number > 0)
    }

    fn next_line(&mut self) -> Result<Option<Line>> {
        loop {
            if let Some(line) = self.current.as_mut().map_or(Ok(None), FileReader::next_line)? {
                return Ok(Some(line));
            }
            let Some((_, path)) = self.files.next() else { return Ok(None) };
            // A station that runs may have deleted the file since it was listed.
            self.current = match FileReader::open(&path) {
                Err(_) if !path.exists() => None,
                opened => Some(opened?),
            };
        }
    }
}

impl Iterator for Reader {
    type Item = Result<Line>;

    fn next(&mut self) -> Option<Result<Line>> {
        let line = self.next_line().transpose();
        if !matches!(line, Some(Ok(_))) {
            self.current = None;
        }
        line
    }
}

struct FileReader {
    path: PathBuf,
    input: BufReader<File>,
    /// Where the next frame starts.
    offset: u64,
    /// The current frame, header and all, and how much of it has been used.
    frame: Vec<u8>,
    used: usize,
    latest: LatestIds,
    at_us: u64,
}

impl FileReader {
    fn open(path: &Path) -> Result<FileReader> {
        let file = File::open(path).map_err(Error::disk("read", path))?;
        let path = path.to_owned();
        let (input, latest) = (BufReader::with_capacity(1 << 16, file), LatestIds::default());
        Ok(FileReader { path, input, offset: 0, frame: Vec::new(), used: 0, latest, at_us: 0 })
    }

    fn next_line(&mut self) -> Result<Option<Line>> {
        if self.used == self.frame.len() && !self.next_frame()? {
            return Ok(None);
        }
        let decoded = postcard::take_from_bytes::<(i64, _)>(&self.frame[self.used..]);
        let ((since_us, fact), rest) = decoded.map_err(|_| self.damage())?;
        self.used = self.frame.len() - rest.len();
        self.at_us = self.at_us.wrapping_add_signed(since_us);
        let fact = self.unpack(fact).ok_or_else(|| self.damage())?;
        Ok(Some(Line { at_us: self.at_us, fact }))
    }

    /// False at the end of what was written.
    fn next_frame(&mut self) -> Result<bool> {
        self.frame.clear();
        if !self.read_more(HEADER_LEN)? {
            return Ok(false);
        }
        if let Some(header) = Header::decode(&self.frame, self.offset) {
            if !self.read_more(header.len)? {
                return Ok(false);
            }
            if header.matches(&self.frame[HEADER_LEN..]) {
                self.offset += self.frame.len() as u64;
                self.used = HEADER_LEN;
                return Ok(true);
            }
        }
        if has_unwritten_sector(&self.frame, self.offset) { Ok(false) } else { Err(self.damage()) }
    }

    fn read_more(&mut self, len: usize) -> Result<bool> {
        let read = (&mut self.input).take(len as u64).read_to_end(&mut self.frame);
        Ok(read.map_err(Error::disk("read", &self.path))? == len)
    }

    fn damage(&self) -> Error {
        Error::bad_file(&self.path, format!("the record is damaged near byte {}", self.offset))
    }

    fn unpack(&mut self, fact: Fact<PackedManifest>) -> Option<Fact> {
        Some(match fact {
            Fact::Offered { round, manifest, checksum } => {
                Fact::Offered { round, manifest: self.latest.unpack(&manifest).ok()?, checksum }
            }
            Fact::Heard { from, round, manifest } => {
                Fact::Heard { from, round, manifest: self.latest.unpack(&manifest).ok()? }
            }
            Fact::Applied(applied) => Fact::Applied(Box::new(self.unpack_applied(*applied)?)),
            Fact::Start { station, incarnation, run } => Fact::Start { station, incarnation, run },
            Fact::Accepted(logged) | Fact::Recovered(logged)
                if logged.values.is_some() && logged.len > MAX_VALUES =>
            {
                return None;
            }
            Fact::Accepted(logged) => Fact::Accepted(logged),
            Fact::Recovered(logged) => Fact::Recovered(logged),
            Fact::Settled { id, outcome } => Fact::Settled { id, outcome },
            Fact::Stepped { round, moved } => Fact::Stepped { round, moved },
            Fact::Restored { round, from } => Fact::Restored { round, from },
            Fact::Parent { parent, reason } => Fact::Parent { parent, reason },
            Fact::Leading(leading) => Fact::Leading(leading),
            Fact::Rejected { peer, reason, count } => Fact::Rejected { peer, reason, count },
            Fact::Trouble(trouble) => Fact::Trouble(trouble),
            Fact::Stop => Fact::Stop,
            Fact::Abandoned { stable } => Fact::Abandoned { stable },
            Fact::Continued { station, incarnation, run } => {
                Fact::Continued { station, incarnation, run }
            }
        })
    }

    fn unpack_applied(&mut self, packed: Applied<PackedManifest>) -> Option<Applied> {
        let manifest = self.latest.unpack(&packed.manifest).ok()?;
        if manifest.last().is_some_and(|last| last.id.origin.0 >= MAX_ORIGINS) {
            return None;
        }
        self.latest.follow(&manifest);
        Some(Applied {
            round: packed.round,
            fragment: packed.fragment,
            manifest,
            stations: packed.stations,
            round_params: packed.round_params,
            step: packed.step,
            sum: packed.sum,
            checksum: packed.checksum,
            coarse: packed.coarse,
            state: packed.state,
            seal: packed.seal,
            term: packed.term,
            stable: packed.stable,
            elapsed_ms: packed.elapsed_ms,
            period_us: packed.period_us,
            signer: packed.signer,
            amendments: packed.amendments,
            sum_bytes: packed.sum_bytes,
        })
    }
}
