//! Each origin's totals, from the metadata in a station's checkpoint.

use std::io::Write;

use anyhow::Result;
use relaywood_proto::{SealedMetadata, StationId};
use relaywood_station::monitor::Verdicts;
use relaywood_station::record::SealedSequences;
use serde_json::json;

use super::{Ledger, range};
use crate::output::{first_few, undrained_in};

impl Ledger {
    /// The totals of every origin, or the incarnations of one.
    pub(super) fn accounts(
        &self,
        out: &mut dyn Write,
        origin: Option<StationId>,
        saved: &SealedMetadata,
    ) -> Result<()> {
        let (metadata, as_of) = (&saved.metadata, saved.seal.round);
        if !self.json {
            undrained_in(metadata).iter().try_for_each(|warning| writeln!(out, "{warning}"))?;
            writeln!(out, "The ledger as of round {as_of}, this station's latest checkpoint.\n")?;
            writeln!(
                out,
                "ID\tNAME\tFULL\tDOWN-WEIGHTED\tREFUSED\tLAST ROUND\tINCARNATIONS\tIN GAPS"
            )?;
        }
        let stations = (0..).map(StationId).zip(&metadata.roster.0);
        for (id, station) in stations.filter(|(id, _)| origin.is_none_or(|origin| origin == *id)) {
            let (name, account) = (&station.name, metadata.ledger.account(id));
            let (updates, sequences) =
                (Verdicts::of(account), account.map_or(Vec::new(), SealedSequences::all_in));
            let last_round = account.map(|account| account.last_round);
            if self.json {
                let line = json!({
                    "station": id, "name": name, "as_of": as_of, "updates": updates,
                    "last_round": last_round, "incarnations": sequences,
                    "undrained": metadata.admin.undrained.contains(&id),
                });
                writeln!(out, "{line}")?;
                continue;
            }
            let Verdicts { full, down_weighted, refused } = updates;
            let gaps = sequences.iter().flat_map(|sealed| &sealed.gaps);
            let missing: u64 = gaps.map(|[first, last]| u64::from(last - first) + 1).sum();
            let (last_round, starts) = (first_few(last_round.as_slice()), sequences.len());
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
