//! Rescuing a run whose council has lost its majority for good.

use std::collections::BTreeMap;

use relaywood_proto::{Metadata, Round, StationId, Status};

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
            let statuses = in_epoch.map(|(id, reply)| (id, &reply.status)).collect();
            check_nothing_is_lost(&start.metadata, (start.seal.term, start.seal.round), &statuses)?;
        }
        let start = start.refound(founder, accept_loss, &self.identity)?;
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

/// Checks that no origin can have let go of an update that the history which ends with this term and round
/// lacks. A station that does not answer may only be cut off, with its disk and its receipts.
fn check_nothing_is_lost(
    metadata: &Metadata,
    (term, round): (u64, Round),
    answers: &BTreeMap<StationId, &Status>,
) -> Result<()> {
    let may_be_further =
        |id| answers.get(&id).is_none_or(|one| (one.term, one.round) > (term, round));
    let stable = answers.values().map(|status| status.stable).max();
    let trouble = if let Some(newest) = stable.filter(|newest| *newest > round) {
        format!("round {newest} was stable, but the best station that answers has round {round}")
    } else if metadata.is_stable_among(may_be_further) {
        let further = metadata.roster.relays().filter(|id| may_be_further(*id)).count();
        format!(
            "{further} trusted stations are silent or beyond round {round}, which is enough to have \
             made later rounds stable"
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
    use relaywood_optim::Rate;
    use relaywood_proto::{Chain, Genesis, PublicKey, Roster, Settings, Station, Trust};

    use super::*;

    /// Whether a run whose first five stations sit on its council may go on from round 10. Each answer is
    /// a station, its round and its stable round.
    fn may_go_on(stations: u8, answers: &[(u32, u64, u64)]) -> bool {
        let station = |index: u8| Station {
            name: index.to_string(),
            key: PublicKey([index; 32]),
            region: 0,
            address: Some(String::new()),
            link_mbit: 1.0,
            trust: Trust::Full,
        };
        let roster = Roster((0..stations).map(station).collect());
        let settings = Settings::new(&[0.0], &[[1, 1]], &roster, Rate::Sgd(0.1), 60.0);
        let genesis = Genesis::new(String::new(), settings, roster, &[0.0], |_| true);
        let council = (0..5).map(StationId).collect();
        let metadata = Metadata { council, ..Chain::found(&genesis).metadata().clone() };
        let status = |&(_, round, stable): &(u32, u64, u64)| Status {
            round: Round(round),
            stable: Round(stable),
            ..Status::default()
        };
        let statuses: Vec<_> = answers.iter().map(status).collect();
        let answers = answers.iter().map(|(id, ..)| StationId(*id)).zip(&statuses).collect();
        check_nothing_is_lost(&metadata, (0, Round(10)), &answers).is_ok()
    }

    #[test]
    fn recovery_waits_while_a_stable_round_may_be_out_of_reach() {
        assert!(may_go_on(7, &[(0, 10, 8), (1, 10, 8), (2, 10, 10), (5, 10, 8)]));
        assert!(!may_go_on(7, &[(0, 10, 8), (1, 10, 8), (2, 12, 11), (5, 10, 8)]));
        assert!(!may_go_on(7, &[(0, 10, 8), (1, 10, 8), (5, 10, 8)]));
        assert!(may_go_on(7, &[(5, 10, 8), (6, 10, 8)]));
    }

    #[test]
    fn silent_members_that_could_have_given_receipts_by_themselves_stop_it() {
        assert!(!may_go_on(5, &[(0, 10, 8), (1, 10, 8)]));
        assert!(!may_go_on(6, &[(0, 10, 8), (5, 10, 8)]));
    }

    #[test]
    fn so_does_a_station_that_has_later_seals_and_no_model() {
        assert!(!may_go_on(7, &[(0, 10, 8), (1, 10, 8), (2, 12, 8), (5, 10, 8)]));
    }
}
