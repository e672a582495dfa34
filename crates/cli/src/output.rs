//! What `status`, `ledger` and `history` share: finding a station's folder, and writing for people.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use relaywood_proto::Metadata;
use tabwriter::TabWriter;

/// `folder` itself, or if it is a lab's, the first of its stations' folders that holds `needed`.
pub fn station_folder(folder: &Path, needed: &Path) -> Option<PathBuf> {
    let stations = folder.join("stations").read_dir().into_iter().flatten().flatten();
    let folders = stations.map(|entry| entry.path()).chain([folder.to_owned()]);
    folders.filter(|folder| folder.join(needed).exists()).min()
}

/// Runs `write` with standard output. A closed pipe, as after `| head`, is no error.
pub fn with_stdout(write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let mut stdout = io::BufWriter::new(io::stdout().lock());
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    match write(&mut stdout).and_then(|()| Ok(stdout.flush()?)) {
        Err(error) if error.downcast_ref().is_some_and(is_closed) => Ok(()),
        written => written,
    }
}

/// [`with_stdout`], with tabs turned into aligned columns.
pub fn with_columns(write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    with_stdout(|stdout| {
        let mut out = TabWriter::new(stdout);
        write(&mut out)?;
        Ok(out.flush()?)
    })
}

/// What to say of the stations that the closing seal names, if it names any.
pub fn undrained_warning<'a>(names: impl Iterator<Item = &'a str>) -> Option<String> {
    let names = names.collect::<Vec<_>>().join(", ");
    let warning = "Updates that they had accepted may have no verdict";
    (!names.is_empty())
        .then(|| format!("These stations had not drained at the close: {names}. {warning}."))
}

/// [`undrained_warning`], from a station's metadata.
pub fn undrained_in(metadata: &Metadata) -> Option<String> {
    let stations = metadata.admin.undrained.iter().filter_map(|id| metadata.roster.get(*id));
    undrained_warning(stations.map(|station| &*station.name))
}

/// A span of time, in the unit that suits it.
pub fn duration(seconds: f64) -> String {
    match seconds {
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..10.0 => format!("{seconds:.1} s"),
        ..120.0 => format!("{seconds:.0} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        ..172_800.0 => format!("{:.1} h", seconds / 3600.0),
        _ => format!("{:.1} d", seconds / 86_400.0),
    }
}

/// The first few of a list, or a dash if it is empty.
pub fn first_few(items: &[impl ToString]) -> String {
    const SHOWN: usize = 4;
    let shown = items.iter().take(SHOWN).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match items.len() {
        0 => "-".to_owned(),
        1..=SHOWN => shown,
        all => format!("{shown} and {} more", all - SHOWN),
    }
}
