//! A small table in shared memory, with a row for each station.
//!
//! The lab sets each link's speed and partition here, and the stations' processes count their steps and
//! bytes here. Being shared memory, it lets the lab cut the link of a paused station, and lets a count
//! survive the station's death. The protocol never sees it.

use std::fs::OpenOptions;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::MmapRaw;
use relaywood_proto::StationId;

/// A number that every process can read and change.
#[repr(transparent)]
pub struct Cell(AtomicU64);

impl Cell {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub fn add(&self, value: u64) {
        self.0.fetch_add(value, Relaxed);
    }

    /// Changes the number in one step, and gives the new one.
    pub fn update(&self, change: impl Fn(u64) -> u64) -> u64 {
        let (Ok(old) | Err(old)) = self.0.fetch_update(Relaxed, Relaxed, |old| Some(change(old)));
        change(old)
    }
}

/// One station's row.
#[repr(C, align(128))]
pub struct Row {
    /// Its region.
    pub region: Cell,
    /// Its link's speed now.
    pub bits_per_s: Cell,
    /// Two stations can reach each other only if they are on the same side.
    pub side: Cell,
    /// When its link will have sent all that is queued, on the machine's monotonic clock.
    pub up_free_ns: Cell,
    /// The same for what it receives.
    pub down_free_ns: Cell,
    /// Bytes that it has put on its link.
    pub sent_bytes: Cell,
    /// Bytes that others have put on its link.
    pub received_bytes: Cell,
    /// Training steps finished.
    pub steps: Cell,
    /// The newest seal that it has carried out.
    pub round: Cell,
    /// 1 while it leads the council.
    pub leading: Cell,
    parent: Cell,
}

impl Row {
    pub fn parent(&self) -> Option<usize> {
        (self.parent.get() as usize).checked_sub(1)
    }

    pub fn set_parent(&self, parent: Option<StationId>) {
        self.parent.set(parent.map_or(0, |parent| u64::from(parent.0) + 1));
    }

    pub fn set_link_mbit(&self, mbit: f64) {
        self.bits_per_s.set((mbit * 1e6) as u64);
    }
}

/// The table.
pub struct Panel(MmapRaw);

impl Panel {
    /// Maps the table at `path`. A new one holds zeros.
    pub fn open(path: &Path, stations: usize) -> io::Result<Panel> {
        let file =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len((stations * size_of::<Row>()) as u64)?;
        MmapRaw::map_raw(&file).map(Panel)
    }

    /// Every station's row.
    #[expect(unsafe_code, reason = "memory shared between processes has no safe interface")]
    pub fn rows(&self) -> &[Row] {
        let rows = self.0.len() / size_of::<Row>();
        // SAFETY: the mapping is page-aligned, holds this many rows and lives as long as `self`.
        // A row is only atomics, so any bits are valid and other processes may change them.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), rows) }
    }
}
