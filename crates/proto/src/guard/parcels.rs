//! The checks on a parcel that no honest sender can fail, in either direction.

use std::sync::Arc;

use super::Budgets;
use crate::config::MAX_OFFERED;
use crate::relay::sums::Sum;
use crate::{Chain, Entry, Parcel, Rejection, RoundParams, StationId, Verdict};

/// Checks that a neighbour may offer the updates that its parcel names.
pub(crate) fn check_names(
    chain: &Chain,
    peer: StationId,
    parcel: &Parcel,
) -> Result<(), Rejection> {
    let (ledger, roster) = (&chain.metadata().ledger, chain.roster());
    let ids = || parcel.manifest.iter().map(|entry| entry.id);
    let is_alone = parcel.manifest.len() <= MAX_OFFERED && ids().all(|id| id.origin == peer);
    if !is_alone && !roster.is_trusted(peer) {
        return Err(Rejection::Forbidden("a leaf that speaks for another origin"));
    }
    // An update is offered again only after its last round has been sealed without it.
    // A relay cannot answer for a leaf, which may have offered it through another parent too.
    let mut vouched = ids().filter(|id| id.origin == peer || roster.is_trusted(id.origin));
    if parcel.round > chain.round() && vouched.any(|id| ledger.contains(id)) {
        return Err(Rejection::Forbidden("an offer of an update that is sealed already"));
    }
    Ok(())
}

pub(crate) fn unpack(chain: &Chain, parcel: &Parcel) -> Result<Sum, Rejection> {
    let layout = chain.layout();
    let vector = Arc::new(parcel.sum.unpack(layout.len(layout.fragment_of(parcel.round)))?);
    Ok(Sum { manifest: parcel.manifest.clone(), vector, checksum: parcel.checksum, packed: None })
}

/// Checks a sum's manifest, norm and checksum. One from m origins is held to m caps, so an honest
/// sum always passes. An origin that offers only refused updates does not count.
pub(crate) fn check_sum(
    chain: &Chain,
    sum: &Sum,
    round_params: &RoundParams,
) -> Result<(), Rejection> {
    let (manifest, roster) = (&sum.manifest, chain.roster());
    let is_known = |last: &Entry| last.id.origin.index() < roster.0.len();
    if !manifest.is_sorted_by(|a, b| a.id < b.id) || !manifest.last().is_some_and(is_known) {
        return Err(Rejection::Malformed("a manifest that is empty, unsorted or names a stranger"));
    }
    let follows_rule = |entry: &Entry| match entry.verdict {
        Verdict::Full => true,
        Verdict::DownWeighted { age } | Verdict::Refused { age } => {
            round_params.verdict(age) == entry.verdict
        }
    };
    if !manifest.iter().all(follows_rule) {
        return Err(Rejection::Malformed("a verdict against the staleness rule"));
    }
    let origins = Budgets::payers(manifest).count();
    let (norm, limit) = (sum.vector.norm(), origins as f64 * round_params.cap_steps(roster.size()));
    // Only adding origins' norms can round up: a lone origin has made this very comparison.
    if norm > limit * (1.0 + 1e-9 * origins.saturating_sub(1) as f64) {
        let quant_step = f64::from(round_params.scale.quant_step);
        return Err(Rejection::TooLarge { norm: norm * quant_step, limit: limit * quant_step });
    }
    if sum.vector.checksum() != sum.checksum {
        return Err(Rejection::Mismatch("the origins' checksums"));
    }
    Ok(())
}
