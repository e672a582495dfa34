//! Putting one request to many stations at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use relaywood_proto::{Round, StationId};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::Operator;
use crate::net::{Found, Reply, Request, Tls, UPLOAD_LIMIT, ask};
use crate::{Error, Result};

const REQUEST_LIMIT: Duration = Duration::from_secs(5);
/// Each takes a file descriptor.
const MAX_REQUESTS: usize = 200;

impl Operator {
    /// Waits for every station to reply, fail or time out.
    pub(super) fn ask(&self, stations: Vec<StationId>, request: Request) -> Result<Replies> {
        self.ask_until(stations, request, |_| false)
    }

    /// What one station finds in answer to a request. It is nothing if the station fails to reply.
    pub(super) fn find(&self, station: StationId, request: Request) -> Result<Found> {
        let reply = self.ask(vec![station], request)?.pop().and_then(|(_, reply)| reply.ok());
        Ok(reply.map_or(Found::Nothing, |reply| reply.found))
    }

    /// Stops waiting for the others at the first reply that `is_enough`.
    pub(super) fn ask_until(
        &self,
        stations: Vec<StationId>,
        request: Request,
        is_enough: impl Fn(&Reply) -> bool,
    ) -> Result<Replies> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(Error::Threads)?;
        let tls = Tls::new(&self.identity, Arc::default());
        let common = Arc::new((tls, self.metadata(), request, Semaphore::new(MAX_REQUESTS)));
        let mut requests = JoinSet::new();
        for station in stations {
            let common = common.clone();
            let task = async move {
                let (tls, metadata, request, turns) = &*common;
                let _turn = turns.acquire().await;
                let is_long = matches!(request, Request::Checkpoint(Some(_)));
                let limit = if is_long { UPLOAD_LIMIT } else { REQUEST_LIMIT };
                let reply = tokio::time::timeout(limit, ask(tls, metadata, station, request));
                (station, reply.await.unwrap_or_else(|late| Err(late.into())))
            };
            requests.spawn_on(task, runtime.handle());
        }
        let mut replies = Vec::new();
        while let Some(joined) = runtime.block_on(requests.join_next()) {
            let (station, reply) = joined.map_err(|error| Error::Refused(error.to_string()))?;
            let is_last = reply.as_ref().is_ok_and(&is_enough);
            replies.push((station, reply));
            if is_last {
                break;
            }
        }
        runtime.shutdown_background();
        replies.sort_by_key(|(station, _)| *station);
        Ok(replies)
    }
}

pub type Replies = Vec<(StationId, io::Result<Reply>)>;

pub fn answered(replies: &Replies) -> impl Iterator<Item = (StationId, &Reply)> {
    replies.iter().filter_map(|(station, reply)| Some((*station, reply.as_ref().ok()?)))
}

/// Ranks stations by how far they have got. A later epoch beats any round of an earlier one.
pub fn progress(reply: &Reply) -> (u32, Round) {
    (reply.epoch, reply.status.round)
}
