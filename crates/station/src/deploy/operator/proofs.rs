//! Believing a partly trusted station only as far as it can show a signed seal.
//!
//! Without a council it cannot be removed, so its word alone must never stand in the way of a recovery.
//! But it may be the last to have heard a stable seal, and then it can prove that.

use std::collections::BTreeMap;

use relaywood_proto::{Roster, Round, SealedMetadata, StationId};

use super::Operator;
use super::requests::{Replies, answered};
use crate::Result;
use crate::net::{Reply, Request};

impl Operator {
    /// The replies, with what partly trusted stations say of the run cut down to what they can prove.
    pub(super) fn proven(&self, roster: &Roster, mut replies: Replies) -> Result<Replies> {
        let asked = self.ask(doubted(roster, &replies), Request::Metadata)?;
        let mut proofs = BTreeMap::new();
        for (station, reply) in asked {
            let proof = reply.ok().and_then(|reply| reply.found.metadata());
            let proof = proof.filter(|proof| self.is_genuine(proof));
            proofs.insert(station, proof.as_ref().map(Claim::shown_by).unwrap_or_default());
        }
        cut_down(&mut replies, &proofs);
        Ok(replies)
    }
}

fn cut_down(replies: &mut Replies, proofs: &BTreeMap<StationId, Claim>) {
    for (station, reply) in replies {
        if let (Some(proof), Ok(reply)) = (proofs.get(station), reply) {
            (reply.epoch, reply.status.round) = (proof.epoch, proof.round);
            reply.status.stable = proof.stable;
        }
    }
}

/// How far a station says that the run has come.
#[derive(Clone, Copy, Default)]
struct Claim {
    epoch: u32,
    round: Round,
    stable: Round,
}

impl Claim {
    fn of(reply: &Reply) -> Claim {
        Claim { epoch: reply.epoch, round: reply.status.round, stable: reply.status.stable }
    }

    fn shown_by(SealedMetadata { seal, metadata }: &SealedMetadata) -> Claim {
        Claim { epoch: metadata.admin.epoch(), round: seal.round, stable: seal.stable }
    }

    fn bears_out(self, other: Claim) -> bool {
        self.epoch == other.epoch && self.round >= other.round && self.stable >= other.stable
    }
}

/// The partly trusted stations that say what no trusted one bears out.
fn doubted(roster: &Roster, replies: &Replies) -> Vec<StationId> {
    let claims = answered(replies).map(|(station, reply)| (station, Claim::of(reply)));
    let (trusted, others): (Vec<_>, Vec<_>) = claims.partition(|(id, _)| roster.is_trusted(*id));
    let is_doubted = |claim| !trusted.iter().any(|(_, known)| known.bears_out(claim));
    others.into_iter().filter(|(_, claim)| is_doubted(*claim)).map(|(id, _)| id).collect()
}

#[cfg(test)]
mod tests {
    use relaywood_proto::{PublicKey, Station, Status, Trust};

    use super::*;

    #[test]
    fn a_partly_trusted_station_must_prove_a_later_epoch_round_or_stable_round() {
        let station = |index: u8| Station {
            name: index.to_string(),
            key: PublicKey([index; 32]),
            region: 0,
            address: Some(String::new()),
            link_mbit: 1.0,
            trust: if index < 2 { Trust::Full } else { Trust::Partial },
        };
        let said =
            [(0, 9, 7), (0, 10, 8), (0, 10, 8), (99, 1, 1), (0, 11, 8), (0, 9, 99), (0, 3, 2)];
        let reply = |(epoch, round, stable)| {
            let status = Status { round: Round(round), stable: Round(stable), ..Status::default() };
            Ok(Reply { status, epoch, found: crate::net::Found::Nothing })
        };
        let mut replies = (0..).map(StationId).zip(said.map(reply)).collect();
        let roster = Roster((0..7).map(station).collect());
        assert_eq!(doubted(&roster, &replies), [3, 4, 5].map(StationId));

        // The second of those has a seal to show for it.
        let shown = Claim { epoch: 0, round: Round(11), stable: Round(9) };
        let proofs = [(3, Claim::default()), (4, shown), (5, Claim::default())];
        cut_down(&mut replies, &proofs.map(|(id, claim)| (StationId(id), claim)).into());
        let believed = || answered(&replies).map(|(_, reply)| Claim::of(reply));
        assert_eq!(believed().map(|claim| (claim.epoch, claim.round)).max(), Some((0, Round(11))));
        assert_eq!(believed().map(|claim| claim.stable).max(), Some(Round(9)));
    }
}
