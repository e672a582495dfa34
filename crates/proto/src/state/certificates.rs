//! Proof that a station has sat on the council, for those that missed the seal which seated it.
//!
//! A station that has been away may know none of the present members. So the leader that first seats a
//! station signs a certificate for it, and the certificates lead back from any member to the founders.
//! A station that founds a new council has no such leader, and is *seconded* by one that vouches for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amendment, Chain, Digest, Keys, Metadata, PublicKey, Roster, Signature, StationId};

/// Somebody's word that a station was given a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    /// The leader at the time, a seconder, or none for the operator.
    by: Option<StationId>,
    signature: Signature,
}

/// Every station that has had a seat. The founders' certificates are blank, since all metadata names them.
pub type Certificates = BTreeMap<StationId, Certificate>;

/// It names the run, since a station may have the same key in several.
fn digest(run: Digest, seated: &PublicKey) -> Digest {
    Digest::of(&("seated", run, seated))
}

fn seconding(run: Digest, founder: &PublicKey) -> Digest {
    Digest::of(&("seconded", run, founder))
}

impl Certificate {
    /// The word of `by`, which has no leader, for a `founder` that has never had a seat.
    pub(crate) fn second(
        chain: &Chain,
        founder: StationId,
        by: StationId,
        keys: &dyn Keys,
    ) -> Option<Certificate> {
        let digest = seconding(chain.metadata().admin.run, &chain.roster().get(founder)?.key);
        let is_needed = !chain.metadata().certificates.contains_key(&founder);
        is_needed.then(|| Certificate { by: Some(by), signature: keys.sign(&digest) })
    }

    /// A certificate for the holder of `seated`. The `keys` are those of `by`, or else the operator's.
    pub(crate) fn sign(
        run: Digest,
        seated: &PublicKey,
        by: Option<StationId>,
        keys: &dyn Keys,
    ) -> Certificate {
        Certificate { by, signature: keys.sign(&digest(run, seated)) }
    }
}

/// The certificates that must go in the seal which gives out `seats`.
pub(crate) fn for_newcomers(
    seats: &[StationId],
    metadata: &Metadata,
    leader: StationId,
    keys: &dyn Keys,
) -> Vec<Amendment> {
    let vouch = |id: &StationId| {
        let certificate = Certificate::sign(
            metadata.admin.run,
            &metadata.roster.get(*id)?.key,
            Some(leader),
            keys,
        );
        Some(Amendment::Vouch(*id, certificate))
    };
    seats.iter().filter(|id| !metadata.certificates.contains_key(id)).filter_map(vouch).collect()
}

/// Whether `certificates` lead from `station` to the operator, to a seconder, or to one that `known` says
/// has sat. The keys come from `roster`, which must have been checked.
pub(crate) fn has_sat(
    mut station: StationId,
    (certificates, roster): (&Certificates, &Roster),
    known: &Metadata,
    keys: &dyn Keys,
) -> bool {
    let key = |id: StationId| Some(roster.0.get(id.index())?.key);
    // Forged certificates may go round in a circle.
    for _ in 0..=roster.0.len() {
        if known.certificates.contains_key(&station) {
            return true;
        }
        let Some(Certificate { by, signature }) = certificates.get(&station) else { return false };
        let signer = by.map_or(known.admin.operator, key);
        let Some((signer, seated)) = signer.zip(key(station)) else { return false };
        if !keys.verify(&signer, &digest(known.admin.run, &seated), signature) {
            let is_trusted = |id| roster.is_trusted(id) || known.roster.is_trusted(id);
            return by.is_some_and(|by| by != station && is_trusted(by) && is_trusted(station))
                && keys.verify(&signer, &seconding(known.admin.run, &seated), signature);
        }
        let Some(by) = by else { return true };
        station = *by;
    }
    false
}
