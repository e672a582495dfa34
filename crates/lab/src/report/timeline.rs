//! How fast updates were sealed as the run went on.

use relaywood_proto::Verdict;
use serde::Serialize;

use crate::audit::Records;
use crate::clock::seconds;
use crate::run::Observed;

const MOST_SLICES: f64 = 240.0;
/// Any fewer, and the chart would show how rounds fall into slices.
const ROUNDS_A_SLICE: f64 = 5.0;

/// The updates sealed in one slice of the run, each a second.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Slice {
    pub start_s: f64,
    pub end_s: f64,
    pub full: f64,
    pub down_weighted: f64,
    pub refused: f64,
}

/// Slices end at seals, so that a stall shows as one long, low slice.
pub fn slices(seen: &Observed, records: &Records) -> Vec<Slice> {
    let sealed: Vec<_> =
        records.chain.values().filter(|sealed| sealed.at_us > seen.go_us).collect();
    let rounds = (sealed.len() as f64 / MOST_SLICES).max(ROUNDS_A_SLICE).ceil() as usize;
    let (mut slices, mut start_s) = (Vec::new(), 0.0);
    for chunk in sealed.chunks(rounds) {
        let end_s = seconds(seen.go_us, chunk[chunk.len() - 1].at_us).max(start_s + 1e-3);
        let mut slice = Slice { start_s, end_s, ..Slice::default() };
        for entry in chunk.iter().flat_map(|sealed| &sealed.seal.manifest) {
            let rate = match entry.verdict {
                Verdict::Full => &mut slice.full,
                Verdict::DownWeighted { .. } => &mut slice.down_weighted,
                Verdict::Refused { .. } => &mut slice.refused,
            };
            *rate += 1.0 / (end_s - start_s);
        }
        slices.push(slice);
        start_s = end_s;
    }
    slices
}
