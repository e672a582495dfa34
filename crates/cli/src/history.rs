//! `relaywood history`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Args;
use relaywood_proto::StationId;
use relaywood_station::record::{Fact, Reader};

use crate::output::with_stdout;

#[derive(Args)]
pub struct History {
    /// The station's folder
    folder: PathBuf,
}

impl History {
    /// Damage is reported and read past, and makes the exit status 1.
    pub fn run(self) -> Result<ExitCode> {
        let record = self.folder.join("record");
        ensure!(record.is_dir(), "no station has run in {}", self.folder.display());
        let (mut station, mut damaged) = (StationId(0), false);
        let reader = Reader::open(&record)?;
        if reader.lacks_its_beginning() {
            eprintln!("warning: the oldest files of this record have been deleted or moved");
        }
        with_stdout(|out| {
            for line in reader {
                let Ok(line) = line.inspect_err(|error| eprintln!("warning: {error}")) else {
                    damaged = true;
                    continue;
                };
                // Every file begins with one of these.
                if let Fact::Start { station: id, .. } | Fact::Continued { station: id, .. } =
                    line.fact
                {
                    station = id;
                }
                writeln!(out, "{}", line.to_json(station))?;
            }
            Ok(())
        })?;
        Ok(ExitCode::from(u8::from(damaged)))
    }
}
