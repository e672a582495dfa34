//! Promise 1, for the values: each sealed sum is the sum of what the origins say they put into it.
//!
//! Checksums are linear. So a seal's must equal the total of the offers that it names, and an offer at
//! full weight on an unchanged quantisation step must equal the total of its updates as they were accepted.

use std::collections::{BTreeMap, BTreeSet};

use relaywood_proto::{Entry, Round, StationId, Verdict};
use relaywood_station::record::Applied;

use super::records::Offer;
use super::{Check, Evidence};
use crate::clock::SECOND_US;
use crate::scenario::{Attack, Kind};

/// A parcel is sealed or dropped well within this time.
const IN_FLIGHT_US: u64 = 5 * SECOND_US;

pub fn check(evidence: &Evidence) -> Check {
    let mut check = Check::new("checksums", "each sealed sum is the sum of the origins' offers");
    let mut offers: BTreeMap<Round, Vec<&Offer>> = BTreeMap::new();
    for offer in evidence.records.stations.iter().flat_map(|record| &record.offers) {
        offers.entry(offer.round).or_default().push(offer);
    }
    let (mut tampered, mut relayed) = (0, 0);
    for (round, sealed) in &evidence.records.chain {
        let offers = offers.get(round).map_or(&[][..], Vec::as_slice);
        match compare(evidence, &sealed.seal, offers) {
            Ok(()) => {}
            Err(_) if names_an_attacker(evidence, &sealed.seal, sealed.at_us) => tampered += 1,
            Err(_) if had_a_lying_relay(evidence, sealed.at_us) => relayed += 1,
            Err(problem) => check.fail(format_args!("round {round} {problem}")),
        }
    }
    let note = format!(
        "{tampered} rounds that name an attacker's update do not match the records, nor do \
         {relayed} more from while a trusted station was flipping what it relayed"
    );
    Check { note: (tampered + relayed > 0).then_some(note), ..check }
}

fn compare(evidence: &Evidence, seal: &Applied, offers: &[&Offer]) -> Result<(), String> {
    let mut unexplained: BTreeSet<&Entry> = seal.manifest.iter().collect();
    let mut total = 0u32;
    // An origin offers to a round again if its first seal is abandoned.
    for offer in offers.iter().rev() {
        if !offer.manifest.iter().all(|entry| unexplained.contains(entry)) {
            continue;
        }
        offer.manifest.iter().for_each(|entry| _ = unexplained.remove(entry));
        total = total.wrapping_add(offer.checksum);
        if as_accepted(evidence, seal, offer).is_some_and(|checksum| checksum != offer.checksum) {
            return Err(format!("holds other values than {} had", offer.manifest[0].id));
        }
    }
    match unexplained.first() {
        Some(entry) => Err(format!("names {}, which was not offered to it", entry.id)),
        None if total != seal.checksum => Err("has a sum that is not that of its offers".into()),
        None => Ok(()),
    }
}

/// The offer's checksum by its updates' own, unless one of them had to be rounded again.
fn as_accepted(evidence: &Evidence, seal: &Applied, offer: &Offer) -> Option<u32> {
    offer.manifest.iter().try_fold(0u32, |total, entry| {
        let update = evidence.records.acceptance(entry.id)?;
        match entry.verdict {
            Verdict::Refused { .. } => Some(total),
            Verdict::Full => {
                let step = seal.round_params?.scale.quant_step;
                let multiple = f64::from(update.quant_step) / f64::from(step);
                let scaled = update.checksum.wrapping_mul(multiple as u32);
                (multiple.fract() == 0.0 && multiple <= 8.0).then(|| total.wrapping_add(scaled))
            }
            _ => None,
        }
    })
}

/// Whether the round names an update that its origin may have sent while it was hostile. What such a
/// station sends need not be what it records.
fn names_an_attacker(evidence: &Evidence, seal: &Applied, sealed_us: u64) -> bool {
    let attacks = evidence.seen.episodes.iter().filter(|e| e.fault.kind == Kind::Hostile);
    attacks.filter(|attack| attack.start_us <= sealed_us).any(|attack| {
        seal.manifest.iter().filter(|e| attack.targets.contains(&e.id.origin.index())).any(
            |entry| {
                evidence
                    .records
                    .acceptance(entry.id)
                    .is_none_or(|update| update.at_us <= attack.end_us)
            },
        )
    })
}

/// Whether a trusted station was changing others' sums within the bound, which nothing prevents.
fn had_a_lying_relay(evidence: &Evidence, sealed_us: u64) -> bool {
    let is_trusted = |station: &usize| evidence.roster.is_trusted(StationId(*station as u32));
    evidence.seen.episodes.iter().any(|episode| {
        episode.fault.attack == Some(Attack::Flip)
            && episode.targets.iter().any(is_trusted)
            && (episode.start_us..episode.end_us.saturating_add(IN_FLIGHT_US)).contains(&sealed_us)
    })
}
