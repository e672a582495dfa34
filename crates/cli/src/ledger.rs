//! `relaywood ledger`.

use std::io::Write;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use relaywood_proto::{Entry, Excerpt, Incarnation, StationId, UpdateId, Verdict};
use relaywood_station::monitor::Verdicts;
use relaywood_station::record::{
    Applied, Coverage, SealedSequences, each_verdict, has_accepted, refusal_reason, saved_books,
};
use serde_json::json;

use crate::output::{some, station_folder, with_columns};

/// A long list is aligned in pages, so that it need not be held whole.
const PAGE_LEN: u64 = 10_000;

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
        let books = saved_books(&folder.join("state"), &record)?;
        let origin = self.station.as_deref().map(|text| find(text, books.as_ref())).transpose()?;
        with_columns(|out| {
            if self.update.is_some() || self.round.is_some() || self.verdict.is_some() {
                return self.verdicts(out, &record, origin, books.as_ref());
            }
            self.accounts(out, origin, books.as_ref().context(NO_BOOKS)?)
        })?;
        Ok(ExitCode::SUCCESS)
    }

    /// The totals of every origin, or the incarnations of one.
    fn accounts(
        &self,
        out: &mut dyn Write,
        origin: Option<StationId>,
        saved: &Excerpt,
    ) -> Result<()> {
        let (books, as_of) = (&saved.books, saved.seal.round);
        if !self.json {
            writeln!(out, "The ledger as of round {as_of}, this station's latest checkpoint.\n")?;
            writeln!(
                out,
                "ID\tNAME\tFULL\tDOWN-WEIGHTED\tREFUSED\tLAST ROUND\tINCARNATIONS\tIN GAPS"
            )?;
        }
        let stations = (0..).map(StationId).zip(&books.roster.0);
        for (id, station) in stations.filter(|(id, _)| origin.is_none_or(|origin| origin == *id)) {
            let (name, account) = (&station.name, books.ledger.account(id));
            let (updates, sequences) =
                (Verdicts::of(account), account.map_or(Vec::new(), SealedSequences::all_in));
            let last_round = account.map(|account| account.last_round);
            if self.json {
                let line = json!({
                    "station": id, "name": name, "as_of": as_of, "updates": updates,
                    "last_round": last_round, "incarnations": sequences,
                });
                writeln!(out, "{line}")?;
                continue;
            }
            let Verdicts { full, down_weighted, refused } = updates;
            let gaps = sequences.iter().flat_map(|sealed| &sealed.gaps);
            let missing: u64 = gaps.map(|[first, last]| u64::from(last - first) + 1).sum();
            let (last_round, starts) = (some(last_round.as_slice()), sequences.len());
            writeln!(
                out,
                "{id}\t{name}\t{full}\t{down_weighted}\t{refused}\t{last_round}\t{starts}\t{missing}"
            )?;
            if origin.is_some() {
                incarnations(out, &sequences)?;
            }
        }
        Ok(())
    }

    /// Every verdict in the record that the options ask for.
    fn verdicts(
        &self,
        out: &mut dyn Write,
        record: &Path,
        origin: Option<StationId>,
        saved: Option<&Excerpt>,
    ) -> Result<()> {
        let mut found = 0;
        let coverage = each_verdict(record, |at_us, seal, entry| -> Result<()> {
            if origin.is_some_and(|origin| origin != entry.id.origin) || !self.wants(seal, entry) {
                return Ok(());
            }
            if found % PAGE_LEN == 0 {
                out.flush()?;
            }
            if found == 0 && !self.json {
                writeln!(out, "ROUND\tTIME (UTC)\tORIGIN\tUPDATE\tVERDICT\tAGE\tWHY")?;
            }
            found += 1;
            self.verdict_line(out, at_us, seal, entry)
        })?;
        match self.update {
            Some(id) if found == 0 && self.round.is_none() && self.verdict.is_none() => {
                self.no_verdict(out, id, record, saved)?;
            }
            _ if found == 0 => eprintln!("Nothing matches, up to round {}.", coverage.last_round()),
            Some(_) => return Ok(()),
            None => {}
        }
        out.flush()?;
        self.warn_of_holes(&coverage);
        Ok(())
    }

    fn wants(&self, seal: &Applied, entry: &Entry) -> bool {
        let kind = match entry.verdict {
            Verdict::Full => Kind::Full,
            Verdict::DownWeighted { .. } => Kind::DownWeighted,
            Verdict::Refused { .. } => Kind::Refused,
        };
        self.update.is_none_or(|id| id == entry.id)
            && self.round.as_ref().is_none_or(|rounds| rounds.contains(&seal.round.0))
            && self.verdict.is_none_or(|wanted| wanted == kind || wanted == Kind::Any)
    }

    fn verdict_line(
        &self,
        out: &mut dyn Write,
        at_us: u64,
        seal: &Applied,
        entry: &Entry,
    ) -> Result<()> {
        let (Entry { id, verdict }, round) = (*entry, seal.round);
        let (name, age) = (verdict.name(), verdict.age());
        let reason = match verdict {
            Verdict::Full => None,
            Verdict::DownWeighted { .. } => seal.terms.map(|terms| {
                let (bound, weight) = (terms.staleness_bound, terms.weight(verdict));
                format!("older than the bound of {bound} sweeps, so weighted by {weight:.3}")
            }),
            Verdict::Refused { .. } => Some(refusal_reason(seal.terms)),
        };
        let origin = id.origin;
        if self.json {
            let line = json!({
                "id": id.to_string(), "origin": origin, "round": round, "at_us": at_us,
                "verdict": name, "age": age, "reason": reason,
            });
            return Ok(writeln!(out, "{line}")?);
        }
        let time = humantime::format_rfc3339_seconds(
            std::time::UNIX_EPOCH + std::time::Duration::from_micros(at_us),
        );
        let (age, reason) = (some(age.as_slice()), some(reason.as_slice()));
        Ok(writeln!(out, "{round}\t{time}\t{origin}\t{id}\t{name}\t{age}\t{reason}")?)
    }

    /// Says what is known of an update whose verdict is not in the record.
    fn no_verdict(
        &self,
        out: &mut dyn Write,
        id: UpdateId,
        record: &Path,
        saved: Option<&Excerpt>,
    ) -> Result<()> {
        let (verdict, reason) = if saved.is_some_and(|saved| saved.books.ledger.contains(id)) {
            (
                "sealed",
                "it was sealed in a round that this record lacks; another station has the verdict",
            )
        } else if has_accepted(record, id)? {
            ("accepted", "this station accepted it, and has seen no verdict on it")
        } else {
            (
                "unknown",
                "this station has seen no verdict on it; its origin can say if it was accepted",
            )
        };
        let line = json!({ "id": id.to_string(), "origin": id.origin, "verdict": verdict, "reason": reason });
        Ok(if self.json { writeln!(out, "{line}") } else { writeln!(out, "{id}: {reason}") }?)
    }

    fn warn_of_holes(&self, coverage: &Coverage) {
        coverage.damage.iter().for_each(|error| eprintln!("warning: {error}"));
        let wanted = self.round.clone().unwrap_or(0..=u64::MAX);
        let mut skipped = coverage.skipped();
        skipped.retain(|hole| hole.start() <= wanted.end() && wanted.start() <= hole.end());
        if !skipped.is_empty() {
            let holes: Vec<_> =
                skipped.iter().map(|hole| range(*hole.start(), *hole.end())).collect();
            eprintln!(
                "warning: this record lacks rounds {}; ask another station about those",
                some(&holes)
            );
        }
    }
}

const NO_BOOKS: &str = "this station has no checkpoint yet: try again in ten seconds";

fn find(text: &str, saved: Option<&Excerpt>) -> Result<StationId> {
    let roster = &saved.context(NO_BOOKS)?.books.roster.0;
    let by_id = text.parse().ok().filter(|id| *id < roster.len());
    let place = by_id.or_else(|| roster.iter().position(|station| station.name == text));
    Ok(
        StationId(
            place.with_context(|| format!("there is no station {text} on the roster"))? as u32
        ),
    )
}

fn range(first: u64, last: u64) -> String {
    if first == last { first.to_string() } else { format!("{first}-{last}") }
}

fn incarnations(out: &mut dyn Write, sequences: &[SealedSequences]) -> Result<()> {
    writeln!(out, "\nINCARNATION\tLAST SEQUENCE\tGAPS")?;
    for (place, SealedSequences { incarnation, last_sequence, gaps }) in
        sequences.iter().enumerate()
    {
        let gaps: Vec<_> =
            gaps.iter().map(|[first, last]| range((*first).into(), (*last).into())).collect();
        let gaps = if gaps.is_empty() { "none".to_owned() } else { gaps.join(", ") };
        let latest = if place + 1 == sequences.len() { " (latest)" } else { "" };
        writeln!(out, "{incarnation}{latest}\t{last_sequence}\t{gaps}")?;
    }
    Ok(())
}
