//! Older checkpoints, kept for an operator who finds that the model has gone wrong.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

const KEEP_EVERY: Duration = Duration::from_secs(3600);

/// The folder with the checkpoints of up to so many hours ago.
pub fn older_in(state: &Path, hours: u8) -> PathBuf {
    state.join(format!("older-{hours}"))
}

/// When each file was last kept, or first seen.
#[derive(Default)]
pub struct Older(BTreeMap<PathBuf, Instant>);

impl Older {
    /// Keeps a file that is about to be replaced, if its last copy is old enough. The station does not
    /// depend on these, so a failure is only logged.
    pub fn before_replacing(&mut self, path: &Path, now: Instant) {
        let kept_at = self.0.entry(path.to_owned()).or_insert(now);
        if now - *kept_at >= KEEP_EVERY {
            *kept_at = now;
            if let Err(error) = keep(path) {
                tracing::warn!(%error, "cannot keep an older copy of {}", path.display());
            }
        }
    }
}

/// A checkpoint is only ever replaced whole, so a hard link is as good as a copy.
fn keep(path: &Path) -> io::Result<()> {
    let folders = [1, 2].map(|hours| older_in(path.parent().unwrap_or(path), hours));
    folders.iter().try_for_each(fs::create_dir_all)?;
    let [newer, older] = folders.map(|folder| folder.join(path.file_name().unwrap_or_default()));
    if newer.exists() {
        fs::rename(&newer, older)?;
    }
    fs::hard_link(path, newer)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::disk::replace_file;

    #[test]
    fn the_checkpoints_of_the_last_two_full_hours_are_kept() {
        let folder = tempfile::tempdir().unwrap();
        let (path, start, mut older) =
            (folder.path().join("metadata"), Instant::now(), Older::default());
        for minute in (0..=200).step_by(10) {
            older.before_replacing(&path, start + Duration::from_secs(60 * minute));
            replace_file(&path, |file| write!(file, "{minute}")).unwrap();
        }
        let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
        assert_eq!(
            ["metadata", "older-1/metadata", "older-2/metadata"].map(read),
            ["200", "170", "110"]
        );
    }
}
