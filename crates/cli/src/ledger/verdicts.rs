//! The verdicts on single updates, from a station's record.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use relaywood_proto::{Entry, SealedMetadata, StationId, UpdateId, Verdict};
use relaywood_station::record::{Coverage, Ruling, each_verdict, has_accepted, refusal_reason};
use serde_json::json;

use super::{Kind, Ledger, range};
use crate::output::first_few;

/// A long list is aligned in pages, so that it need not be held whole.
const PAGE_LEN: u64 = 10_000;

impl Ledger {
    /// Every verdict in the record that the options ask for.
    pub(super) fn verdicts(
        &self,
        out: &mut dyn Write,
        record: &Path,
        origin: Option<StationId>,
        saved: Option<&SealedMetadata>,
    ) -> Result<()> {
        let mut found = 0;
        let coverage = each_verdict(record, |ruling| -> Result<()> {
            if origin.is_some_and(|origin| origin != ruling.entry.id.origin) || !self.wants(&ruling)
            {
                return Ok(());
            }
            if found % PAGE_LEN == 0 {
                out.flush()?;
            }
            if found == 0 && !self.json {
                writeln!(out, "ROUND\tTIME (UTC)\tORIGIN\tUPDATE\tVERDICT\tAGE\tWHY")?;
            }
            found += 1;
            self.verdict_line(out, ruling)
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

    fn wants(&self, Ruling { round, entry, .. }: &Ruling) -> bool {
        let kind = match entry.verdict {
            Verdict::Full => Kind::Full,
            Verdict::DownWeighted { .. } => Kind::DownWeighted,
            Verdict::Refused { .. } => Kind::Refused,
        };
        self.update.is_none_or(|id| id == entry.id)
            && self.round.as_ref().is_none_or(|rounds| rounds.contains(&round.0))
            && self.verdict.is_none_or(|wanted| wanted == kind || wanted == Kind::Any)
    }

    fn verdict_line(&self, out: &mut dyn Write, ruling: Ruling) -> Result<()> {
        let Ruling { at_us, round, round_params, entry: Entry { id, verdict } } = ruling;
        let (name, age) = (verdict.name(), verdict.age());
        let reason = match verdict {
            Verdict::Full => None,
            Verdict::DownWeighted { .. } => round_params.map(|round_params| {
                let (bound, weight) = (round_params.staleness_bound, round_params.weight(verdict));
                format!("older than the bound of {bound} sweeps, so weighted by {weight:.3}")
            }),
            Verdict::Refused { .. } => Some(refusal_reason(verdict, round_params)),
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
        let (age, reason) = (first_few(age.as_slice()), first_few(reason.as_slice()));
        Ok(writeln!(out, "{round}\t{time}\t{origin}\t{id}\t{name}\t{age}\t{reason}")?)
    }

    /// Says what is known of an update whose verdict is not in the record.
    fn no_verdict(
        &self,
        out: &mut dyn Write,
        id: UpdateId,
        record: &Path,
        saved: Option<&SealedMetadata>,
    ) -> Result<()> {
        let (verdict, reason) = if saved.is_some_and(|saved| saved.metadata.ledger.contains(id)) {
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
                first_few(&holes)
            );
        }
    }
}
