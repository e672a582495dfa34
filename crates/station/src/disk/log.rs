//! One file of records: appended to, replaced whole, and read back after a crash.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use relaywood_proto::{Digest, STATE_VERSION};

use crate::frame::{HEADER_LEN, Header, has_unwritten_sector};
use crate::{Error, Result};

const MAGIC: &[u8; 7] = b"rlywood";
/// The first frame holds the magic, the version, the owner, and the file's length when it was put in
/// place. Every version starts with the first two.
const LABEL_LEN: usize = MAGIC.len() + 1 + 32 + 8;
/// A version is written as its digit.
const VERSION: u8 = b'0' + STATE_VERSION;

/// Small appends go into zeros that were written ahead, this many at a time. A sync that neither
/// allocates nor grows the file has no block map to write, and no journal to wait for.
const RESERVE_LEN: usize = 256 << 10;

/// What a file held.
#[derive(Default)]
pub struct Contents {
    /// Every intact record, apart from any in a torn tail.
    pub records: Vec<Bytes>,
    /// What is wrong with the file, if a crash cannot explain it.
    pub damage: Option<String>,
    /// The file's version, if it is not ours. Nothing more of such a file is read.
    pub other_version: Option<u8>,
}

/// A file of records.
pub struct Log {
    path: PathBuf,
    /// Names the run and the station, so that another's files are never taken for ours.
    owner: Digest,
    /// How much of the file is durable. Zero if there is no file.
    synced_len: u64,
    /// The file's length, with the zeros, while `handle` is open.
    reserved_len: u64,
    /// Kept open only by appends: a large model has hundreds of files that are only replaced.
    handle: Option<File>,
}

impl Log {
    /// Reads a file, and changes nothing. Also gives the length of its sound part.
    pub fn peek(path: &Path, owner: Digest) -> Result<(Contents, u64)> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Default::default()),
            read => Bytes::from(read.map_err(Error::disk("read", path))?),
        };
        let label = frame_at(&bytes, 0).map(|(_, label)| label).unwrap_or_default();
        let version = label.strip_prefix(MAGIC).and_then(<[u8]>::first);
        if let Some(other) = version.filter(|version| **version != VERSION) {
            let other_version = Some(other.wrapping_sub(b'0'));
            return Ok((Contents { other_version, ..Contents::default() }, 0));
        }
        let label = parse_label(&label);
        if label.is_some_and(|(found, _)| found != owner) {
            let problem = "this belongs to another run or another station: use another folder";
            return Err(Error::bad_file(path, problem));
        }
        Ok(scan(&bytes, label.map(|(_, placed_len)| placed_len)))
    }

    /// Reads a file, and cuts off a torn tail. A damaged file is left as it is, and the caller must
    /// [`set_aside`](Self::set_aside) it.
    pub fn open(path: PathBuf, owner: Digest) -> Result<(Log, Contents)> {
        let (contents, sound_len) = Log::peek(&path, owner)?;
        let synced_len = if contents.damage.is_none() { sound_len } else { 0 };
        if synced_len > 0 {
            // What the last process wrote may be in the page cache only, and we are about to rely on it.
            let file = OpenOptions::new().write(true).open(&path);
            file.and_then(|file| file.set_len(synced_len).and_then(|()| file.sync_all()))
                .map_err(Error::disk("repair", &path))?;
        }
        Ok((Log { path, owner, synced_len, reserved_len: 0, handle: None }, contents))
    }

    /// Keeps a damaged file under another name, and starts again with `records`.
    pub fn set_aside(&mut self, records: &[Bytes]) -> Result<PathBuf> {
        let aside = self.path.with_extension("damaged");
        // A copy, because the intact records must never be without a file of the proper name.
        fs::copy(&self.path, &aside).map_err(Error::disk("write", &aside))?;
        self.replace(records)?;
        Ok(aside)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Adds records durably. After an error, call it again with the same records first.
    pub fn append(&mut self, records: &[Bytes]) -> Result<()> {
        if self.synced_len == 0 {
            return self.replace(records);
        }
        let appended = self.try_append(records);
        if appended.is_err() {
            // After a failed fsync the kernel may call pages clean that never reached the disk, so a
            // second fsync proves nothing. They are dropped here, and written again by the next try.
            self.handle.take().map(|file| file.set_len(self.synced_len));
        }
        appended.map_err(Error::disk("write", &self.path))
    }

    fn try_append(&mut self, records: &[Bytes]) -> io::Result<()> {
        let file = match &mut self.handle {
            Some(file) => file,
            closed => {
                let mut file = OpenOptions::new().write(true).open(&self.path)?;
                file.set_len(self.synced_len)?;
                file.seek(SeekFrom::Start(self.synced_len))?;
                self.reserved_len = self.synced_len;
                closed.insert(file)
            }
        };
        let len = write_frames(file, self.synced_len, records.iter().map(|record| &record[..]))?;
        if len > self.reserved_len && len - self.synced_len < RESERVE_LEN as u64 / 8 {
            file.write_all_at(&vec![0; RESERVE_LEN], len)?;
            self.reserved_len = len + RESERVE_LEN as u64;
        }
        file.sync_data()?;
        self.synced_len = len;
        Ok(())
    }

    /// Replaces the contents durably, all or nothing. After an error, replace them again.
    pub fn replace(&mut self, records: &[Bytes]) -> Result<()> {
        let framed: usize = records.iter().map(|record| HEADER_LEN + record.len()).sum();
        let len = (HEADER_LEN + LABEL_LEN + framed) as u64;
        let label = [&MAGIC[..], &[VERSION], &self.owner.0, &len.to_le_bytes()].concat();
        let payloads = [&label[..]].into_iter().chain(records.iter().map(|record| &record[..]));
        self.handle = None;
        replace_file(&self.path, |file| write_frames(file, 0, payloads).map(drop))?;
        self.synced_len = len;
        Ok(())
    }
}

/// Gives `path` the contents that `fill` writes, durably and all or nothing.
pub fn replace_file(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let draft = path.with_extension("new");
    let attempt = || {
        let mut file = File::create(&draft)?;
        fill(&mut file)?;
        put_in_place(&file, &draft, path)
    };
    let replaced = attempt();
    if replaced.is_err() {
        // Half a draft only takes up room, on a disk that is probably short of it.
        fs::remove_file(&draft).ok();
    }
    replaced.map_err(Error::disk("write", path))
}

/// Syncs a finished draft, and gives it its proper name.
pub fn put_in_place(file: &File, draft: &Path, path: &Path) -> io::Result<()> {
    file.sync_data()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}

/// Makes the name of a new file or folder durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    File::open(parent.unwrap_or(Path::new(".")))?.sync_all()
}

/// Writes one commit at `start`, and gives the offset of its end.
fn write_frames<'a>(
    file: &mut File,
    start: u64,
    payloads: impl Iterator<Item = &'a [u8]>,
) -> io::Result<u64> {
    let mut out = BufWriter::with_capacity(1 << 16, file);
    let mut offset = start;
    for payload in payloads {
        out.write_all(&Header::of(payload, offset == start).encode(offset))?;
        out.write_all(payload)?;
        offset += (HEADER_LEN + payload.len()) as u64;
    }
    out.flush().map(|()| offset)
}

fn parse_label(label: &[u8]) -> Option<(Digest, u64)> {
    let (owner, placed_len) =
        label.strip_prefix(MAGIC)?.strip_prefix(&[VERSION])?.split_first_chunk()?;
    Some((Digest(*owner), u64::from_le_bytes(placed_len.try_into().ok()?)))
}

fn frame_at(bytes: &Bytes, offset: usize) -> Option<(Header, Bytes)> {
    let header = Header::decode(bytes.get(offset..)?, offset as u64)?;
    let payload = bytes.get(offset + HEADER_LEN..)?.get(..header.len)?;
    header.matches(payload).then(|| (header, bytes.slice_ref(payload)))
}

/// Finds the records, and the length of the part of the file before the first bad frame.
/// `placed_len` is the length in the file's label, or none if the label is damaged.
pub fn scan(bytes: &Bytes, placed_len: Option<u64>) -> (Contents, u64) {
    let (mut records, mut offset) = (Vec::new(), HEADER_LEN + LABEL_LEN);
    while let Some((_, record)) = frame_at(bytes, offset) {
        offset += HEADER_LEN + record.len();
        records.push(record);
    }
    let (sound_len, sound_records) = (offset, records.len());
    let (mut later_commit, mut bad_bytes) = (false, 0);
    let written_len = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
    while offset < written_len {
        if let Some((header, record)) = frame_at(bytes, offset) {
            later_commit |= header.opens_commit;
            offset += HEADER_LEN + record.len();
            records.push(record);
        } else {
            bad_bytes += 1;
            offset += 1;
        }
    }
    // Only the last commit can be torn, and never the one that put the file in place.
    let placed_whole = placed_len.is_some_and(|len| len <= sound_len as u64);
    let damage = if placed_whole && !later_commit && is_torn(bytes, sound_len) {
        records.truncate(sound_records);
        None
    } else if placed_len.is_none() {
        Some("its first bytes fail their checksum".to_owned())
    } else if bad_bytes == 0 {
        Some(format!("everything from byte {sound_len} on is missing"))
    } else {
        Some(format!("{bad_bytes} bytes, from byte {sound_len} on, fail their checksums"))
    };
    (Contents { records, damage, other_version: None }, sound_len as u64)
}

/// Whether the bad frame at `offset` is cut short or has a hole, as an unfinished write leaves it.
fn is_torn(bytes: &[u8], offset: usize) -> bool {
    let tail = &bytes[offset..];
    let len = HEADER_LEN + Header::decode(tail, offset as u64).map_or(0, |header| header.len);
    tail.get(..len).is_none_or(|frame| has_unwritten_sector(frame, offset as u64))
}

#[cfg(test)]
mod tests;
