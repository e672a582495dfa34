//! Reads the stations' records from a run's folder.

use std::io::Write;
use std::path::Path;

use anyhow::{Result, ensure};
use relaywood_proto::StationId;
use relaywood_station::record::{Line, Reader};

use crate::folder::Folder;

/// The lines of a station's record. One that never started has none.
pub fn lines(
    folder: &Folder,
    station: usize,
) -> Result<impl Iterator<Item = Result<Line>> + use<>> {
    let record = folder.record(station);
    let reader = record.exists().then(|| Reader::open(&record)).transpose()?;
    Ok(reader.into_iter().flatten().map(|line| Ok(line?)))
}

/// Writes the record of every station in a run's folder, or of only some, as JSON lines.
pub fn write_history(out: &mut dyn Write, folder: &Path, only: &[usize]) -> Result<()> {
    let folder = Folder(folder.to_owned());
    let count = (0..).take_while(|station| folder.station(*station).exists()).count();
    ensure!(count > 0, "{} holds no run; give the `--out` of `lab run`", folder.0.display());
    ensure!(only.iter().all(|station| *station < count), "the run has stations 0 to {}", count - 1);
    for station in (0..count).filter(|station| only.is_empty() || only.contains(station)) {
        for line in lines(&folder, station)? {
            writeln!(out, "{}", line?.to_json(StationId(station as u32)))?;
        }
    }
    Ok(())
}
