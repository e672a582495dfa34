//! Rescuing a run whose council has lost its majority for good.

use relaywood_proto::{Round, StationId};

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
    /// The newest round that any survivor had seen. Those after `round` have been given up.
    pub newest_seen: Round,
    /// How many stations the operator told directly. They tell the rest.
    pub told: usize,
}

impl Operator {
    /// Founds a new council, from the most advanced station that holds the whole model.
    pub fn recover(&mut self) -> Result<Recovery> {
        match self.refresh() {
            Err(Error::NoLeader(_)) => {}
            Err(error) => return Err(error),
            Ok(_) => {
                return Err(Error::Refused("the council has a leader, and needs no help".into()));
            }
        }
        let replies = self.ask(self.relays(), Request::Status)?;
        let roster = self.books().ordered_roster();
        let newest = answered(&replies).map(|(_, reply)| progress(reply)).max();
        let fit = |(id, reply): &(StationId, &Reply)| {
            let in_epoch = newest.is_some_and(|(epoch, _)| reply.epoch == epoch);
            in_epoch && reply.status.whole && roster.may_relay(*id)
        };
        let nobody =
            || Error::Refused("no fully trusted station with the whole model answers".into());
        let survivors = answered(&replies).filter(fit);
        let best =
            survivors.max_by_key(|(id, reply)| (progress(reply), roster.link_mbit(*id) as u32));
        let founder = best.ok_or_else(nobody)?.0;

        let start = self.fetch_books(founder)?.ok_or_else(nobody)?;
        if start.books.mandate.epoch() < self.books().mandate.epoch() {
            return Err(Error::Refused("only stations of an earlier epoch answer".to_owned()));
        }
        let start = start.refound(founder, &self.identity)?;
        let (epoch, round) = (start.books.mandate.epoch(), start.seal.round);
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
