//! Rescuing a run whose council has lost its majority for good.

use std::collections::BTreeMap;

use relaywood_proto::{Roster, Round, StationId};

use super::Operator;
use super::requests::{answered, progress};
use crate::net::{Reply, Request};
use crate::{Error, Result};

/// What [`Operator::recover`] did.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    /// The new epoch.
    pub epoch: u32,
    /// The round from which it goes on.
    pub round: Round,
    /// The new council's first member.
    pub founder: StationId,
    /// The newest round that any survivor had seen. Those after `round` have been abandoned.
    pub newest_seen: Round,
    /// How many stations the operator told directly. They tell the rest.
    pub told: usize,
}

impl Operator {
    /// Founds a new council, from the most advanced station that holds the whole model.
    ///
    /// Origins hold the updates of every round that was not stable, and offer them again. Unless
    /// `accept_loss` is set, this refuses to go on if a stable round is, or may be, out of reach.
    pub fn recover(&mut self, accept_loss: bool) -> Result<Recovery> {
        match self.refresh() {
            Err(Error::NoLeader(_)) => {}
            Err(error) => return Err(error),
            Ok(_) => {
                return Err(Error::Refused("the council has a leader, and needs no help".into()));
            }
        }
        let roster = self.metadata().commanded_roster();
        let listening = roster.iter().filter(|(_, station)| station.address.is_some());
        let replies = self.ask(listening.map(|(id, _)| id).collect(), Request::Status)?;
        let replies = self.proven(&roster, replies)?;
        let newest = answered(&replies).map(|(_, reply)| progress(reply)).max();
        let fit = |(id, reply): &(StationId, &Reply)| {
            let in_epoch = newest.is_some_and(|(epoch, _)| reply.epoch == epoch);
            in_epoch && reply.status.whole && roster.may_relay(*id)
        };
        let nobody =
            || Error::Refused("no fully trusted station with the whole model answers".into());
        let survivors = answered(&replies).filter(fit);
        let best = survivors.max_by_key(|(id, reply)| {
            (reply.status.term, reply.status.round, roster.link_mbit(*id) as u32)
        });
        let founder = best.ok_or_else(nobody)?.0;

        let start = self.fetch_metadata(founder)?.ok_or_else(nobody)?;
        if start.metadata.admin.epoch() < self.metadata().admin.epoch() {
            return Err(Error::Refused("only stations of an earlier epoch answer".to_owned()));
        }
        if !accept_loss {
            let epoch = start.metadata.admin.epoch();
            let in_epoch = answered(&replies).filter(|(_, reply)| reply.epoch == epoch);
            let stable = in_epoch.map(|(id, reply)| (id, reply.status.stable)).collect();
            check_nothing_is_lost((&roster, &start.metadata.council), start.seal.round, &stable)?;
        }
        let start = start.refound(founder, &self.identity)?;
        let (epoch, round) = (start.metadata.admin.epoch(), start.seal.round);
        let request = Request::Refound(Box::new(start.clone()));
        for (_, reply) in self.ask(vec![founder], request.clone())? {
            reply.map_err(|error| Error::Refused(format!("the founder failed: {error}")))?;
        }
        self.keep(start)?;
        let told = answered(&self.ask(self.relays(), request)?).count();
        let newest_seen = newest.map_or(round, |(_, round)| round);
        Ok(Recovery { epoch, round, founder, newest_seen, told })
    }
}

/// Checks that no origin can have let go of an update sealed after `round`. `stable` has the newest
/// stable round that each station which answered knows of.
fn check_nothing_is_lost(
    (roster, council): (&Roster, &[StationId]),
    round: Round,
    stable: &BTreeMap<StationId, Round>,
) -> Result<()> {
    let answering = roster.relays().filter(|id| stable.contains_key(id)).count();
    let relays = roster.relays().count();
    let only_members_are_silent =
        roster.iter().all(|(id, _)| stable.contains_key(&id) || council.contains(&id));
    let trouble = if let Some(newest) = stable.values().max().filter(|newest| **newest > round) {
        format!("round {newest} was stable, but the best station that answers has round {round}")
    } else if 2 * answering < relays && !only_members_are_silent {
        format!(
            "only {answering} of {relays} trusted stations answer, and the rest may be further on"
        )
    } else {
        return Ok(());
    };
    Err(Error::Refused(format!(
        "{trouble}. Start more stations, or use --accept-loss to give up the updates of later rounds"
    )))
}

#[cfg(test)]
mod tests {
    use relaywood_proto::{PublicKey, Station, Trust};

    use super::*;

    /// Whether a run of seven, the first five on its council, may go on from round 10.
    fn may_go_on(stable: &[(u32, u64)]) -> bool {
        let station = |index: u8| Station {
            name: index.to_string(),
            key: PublicKey([index; 32]),
            region: 0,
            address: Some(String::new()),
            link_mbit: 1.0,
            trust: Trust::Full,
        };
        let (roster, council) =
            (Roster((0..7).map(station).collect()), [0, 1, 2, 3, 4].map(StationId));
        let stable = stable.iter().map(|(id, round)| (StationId(*id), Round(*round))).collect();
        check_nothing_is_lost((&roster, &council), Round(10), &stable).is_ok()
    }

    #[test]
    fn recovery_waits_while_a_stable_round_may_be_out_of_reach() {
        assert!(may_go_on(&[(0, 8), (1, 8), (2, 10), (5, 8)]));
        assert!(!may_go_on(&[(0, 8), (1, 8), (2, 11), (5, 8)]));
        assert!(!may_go_on(&[(0, 8), (1, 8), (5, 8)]));
        assert!(may_go_on(&[(5, 8), (6, 8)]));
    }
}
