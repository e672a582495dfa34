//! `relaywood ledger`.

mod accounts;
mod verdicts;

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use relaywood_proto::{Incarnation, SealedMetadata, StationId, UpdateId};
use relaywood_station::record::saved_metadata;

use crate::output::{station_folder, with_columns};

const NO_METADATA: &str = "this station has no checkpoint yet: try again in ten seconds";

#[derive(Args)]
pub struct Ledger {
    /// Any station's folder, running or not, or a lab's
    dir: PathBuf,
    /// Only this origin, by id or name. Alone, it shows each of its incarnations
    #[arg(long, value_name = "ID|NAME")]
    station: Option<String>,
    /// What became of this update
    #[arg(long, value_name = "ORIGIN/INCARNATION/SEQUENCE", value_parser = parse_update)]
    update: Option<UpdateId>,
    /// The updates of a round, or of a range such as 100-120 or 100-
    #[arg(long, value_name = "N[-M]", value_parser = parse_rounds)]
    round: Option<RangeInclusive<u64>>,
    /// The updates that had this verdict
    #[arg(long)]
    verdict: Option<Kind>,
    /// Print JSON lines
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Kind {
    Full,
    #[value(alias = "down_weighted")]
    DownWeighted,
    Refused,
    Any,
}

fn parse_update(text: &str) -> Result<UpdateId> {
    let [origin, incarnation, sequence] = text.split('/').collect::<Vec<_>>()[..] else {
        anyhow::bail!("an update's id looks like 3/9f2c01aa/17");
    };
    let incarnation = Incarnation(u32::from_str_radix(incarnation, 16)?);
    Ok(UpdateId { origin: StationId(origin.parse()?), incarnation, sequence: sequence.parse()? })
}

fn parse_rounds(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(first.parse()?..=if last.is_empty() { u64::MAX } else { last.parse()? })
}

impl Ledger {
    pub fn run(self) -> Result<ExitCode> {
        let folder = station_folder(&self.dir, "record".as_ref());
        let folder =
            folder.with_context(|| format!("no station has run in {}", self.dir.display()))?;
        let record = folder.join("record");
        let metadata = saved_metadata(&folder.join("state"), &record)?;
        let origin =
            self.station.as_deref().map(|text| find(text, metadata.as_ref())).transpose()?;
        with_columns(|out| {
            if self.update.is_some() || self.round.is_some() || self.verdict.is_some() {
                return self.verdicts(out, &record, origin, metadata.as_ref());
            }
            self.accounts(out, origin, metadata.as_ref().context(NO_METADATA)?)
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The station that has this id or name.
fn find(text: &str, saved: Option<&SealedMetadata>) -> Result<StationId> {
    let roster = &saved.context(NO_METADATA)?.metadata.roster.0;
    let by_id = text.parse().ok().filter(|id| *id < roster.len());
    let place = by_id.or_else(|| roster.iter().position(|station| station.name == text));
    let place = place.with_context(|| format!("there is no station {text} on the roster"))?;
    Ok(StationId(place as u32))
}

fn range(first: u64, last: u64) -> String {
    if first == last { first.to_string() } else { format!("{first}-{last}") }
}
