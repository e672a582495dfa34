//! Proof that a station has sat on the council, for those that missed the seal which seated it.
//!
//! A station that has been away may know none of the present members. So the leader that first seats a
//! station signs a voucher for it, and the vouchers lead back from any member to the founders.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amendment, Books, Digest, Keys, PublicKey, Roster, Signature, StationId};

/// Somebody's word that a station was given a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Voucher {
    /// The leader at the time, or none for the operator.
    by: Option<StationId>,
    signature: Signature,
}

/// Every station that has had a seat. The founders' vouchers are blank, since all books name them.
pub type Vouchers = BTreeMap<StationId, Voucher>;

/// It names the run, since a station may have the same key in several.
fn digest(run: Digest, seated: &PublicKey) -> Digest {
    Digest::of(&("seated", run, seated))
}

impl Voucher {
    /// A voucher for the holder of `seated`. The `keys` are those of `by`, or else the operator's.
    pub(crate) fn sign(
        run: Digest,
        seated: &PublicKey,
        by: Option<StationId>,
        keys: &dyn Keys,
    ) -> Voucher {
        Voucher { by, signature: keys.sign(&digest(run, seated)) }
    }
}

/// The vouchers that must go in the seal which gives out `seats`.
pub(crate) fn for_newcomers(
    seats: &[StationId],
    books: &Books,
    leader: StationId,
    keys: &dyn Keys,
) -> Vec<Amendment> {
    let vouch = |id: &StationId| {
        let voucher =
            Voucher::sign(books.mandate.run, &books.roster.get(*id)?.key, Some(leader), keys);
        Some(Amendment::Vouch(*id, voucher))
    };
    seats.iter().filter(|id| !books.vouchers.contains_key(id)).filter_map(vouch).collect()
}

/// Whether `vouchers` lead from `station` to the operator, or to one that `known` says has sat.
/// The keys come from `roster`, which must have been checked.
pub(crate) fn has_sat(
    mut station: StationId,
    (vouchers, roster): (&Vouchers, &Roster),
    known: &Books,
    keys: &dyn Keys,
) -> bool {
    let key = |id: StationId| Some(roster.0.get(id.index())?.key);
    // Forged vouchers may go round in a circle.
    for _ in 0..=roster.0.len() {
        if known.vouchers.contains_key(&station) {
            return true;
        }
        let Some(Voucher { by, signature }) = vouchers.get(&station) else { return false };
        let signer = by.map_or(known.mandate.operator, key);
        let both = signer.zip(key(station));
        if !both.is_some_and(|(signer, seated)| {
            keys.verify(&signer, &digest(known.mandate.run, &seated), signature)
        }) {
            return false;
        }
        let Some(by) = by else { return true };
        station = *by;
    }
    false
}
