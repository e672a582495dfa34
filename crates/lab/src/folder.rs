//! Where things are in a run's output folder.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FlockOperation, flock};
use serde::{Deserialize, Serialize};

/// Marks a folder as the lab's own, and so as safe to clear.
const MARKER: &str = ".lab";

/// A run's output folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// Makes the folder, or clears an earlier run out of it. It is ours while the file is kept open.
    /// `data/` is left alone unless the run is going to make it, since the run may be reading it.
    pub fn claim(&self, makes_data: bool) -> Result<File> {
        let shown = self.0.display();
        let unwritable = || format!("cannot write to {shown}; choose another `--out`");
        fs::create_dir_all(&self.0).with_context(unwritable)?;
        let ours = ["stations", "models", "report.json", "report.html", "refusals.jsonl"];
        let ours = ours.into_iter().chain(makes_data.then_some("data")).map(|name| self.file(name));
        let ours: Vec<_> = ours.filter(|path| path.exists()).collect();
        if let Some(path) = ours.first().filter(|_| !self.file(MARKER).exists()) {
            anyhow::bail!("{} is not from a lab run; choose another `--out`", path.display());
        }
        let marker = File::create(self.file(MARKER)).with_context(unwritable)?;
        let free = flock(&marker, FlockOperation::NonBlockingLockExclusive).is_ok();
        ensure!(free, "another lab is running in {shown}; choose another `--out`");
        for path in ours {
            let removed =
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
            removed.with_context(unwritable)?;
        }
        fs::create_dir(self.file("models")).with_context(unwritable)?;
        fs::create_dir(self.file("stations")).with_context(unwritable)?;
        Ok(marker)
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    pub fn initial(&self) -> PathBuf {
        self.file("initial.safetensors")
    }

    pub fn panel(&self) -> PathBuf {
        self.file("stations/panel")
    }

    pub fn model(&self, station: usize) -> PathBuf {
        self.file(&format!("models/station-{station:04}.safetensors"))
    }

    pub fn station(&self, station: usize) -> PathBuf {
        self.file(&format!("stations/{station:04}"))
    }

    pub fn key(&self, station: usize) -> PathBuf {
        self.station(station).join("key")
    }

    /// The station's disk, as far as faults are concerned.
    pub fn state(&self, station: usize) -> PathBuf {
        self.station(station).join("state")
    }

    /// The station's account of what it did. It is evidence, so no fault touches it.
    pub fn record(&self, station: usize) -> PathBuf {
        self.station(station).join("record")
    }

    pub fn log(&self, station: usize) -> PathBuf {
        self.station(station).join("log")
    }
}

/// The bytes in the files under `folder`. Files that vanish meanwhile count as empty.
pub fn size_of_folder(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => size_of_folder(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Copies a folder and all that is in it.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
