//! The operator: founds a run, changes its roster, ends it, and rescues it.
//!
//! The operator's machine takes no part in training. It contacts stations only when a command is given.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use relaywood_proto::{
    Books, Change, Excerpt, Genesis, Order, Roster, Round, Settings, Station, StationId, Status,
};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::invitation::{self, Invitation};
use super::{Architecture, Rate};
use crate::disk::create_folder;
use crate::net::{Reply, Request, Tls, ask};
use crate::{Error, Identity, Result};

const REQUEST_LIMIT: Duration = Duration::from_secs(5);
const MAX_REQUESTS: usize = 200;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Longer than any election. A council without a leader for this long has lost its majority.
const LEADERLESS_LIMIT: Duration = Duration::from_secs(10);
/// How long an order may take to be sealed, once there is a leader.
const ORDER_LIMIT: Duration = Duration::from_secs(120);

/// What an operator decides at the start.
pub struct Founding {
    /// A name for people.
    pub name: String,
    /// The first stations.
    pub stations: Vec<Station>,
    /// A safetensors file of the model's first weights.
    pub weights: PathBuf,
    /// The rate that suits synchronous SGD with momentum 0.9, unless the file gives a rate.
    pub sync_rate: Option<f32>,
    /// How long training is meant to take.
    pub planned_s: f32,
}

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
    /// How many stations were told in person. They tell the rest.
    pub told: usize,
}

/// An operator's folder: the key that gives orders, and the invitation.
pub struct Operator {
    path: PathBuf,
    identity: Identity,
    invitation: Invitation,
}

impl Operator {
    /// Founds a run. `adjust` may change the settings that were derived for it.
    pub fn found(
        path: &Path,
        founding: Founding,
        adjust: impl FnOnce(&mut Settings),
    ) -> Result<Operator> {
        let folder = path.join("invitation");
        if Invitation::is_in(&folder) {
            return Err(Error::bad_file(path, "a run has been founded here: use another folder"));
        }
        let Founding { name, stations, weights: start, sync_rate, planned_s } = founding;
        let (architecture, weights) = Architecture::load(&start)?;
        let no_rate = || Error::bad_file(&start, "it names no learning rate: give one");
        let rate = sync_rate.map(Rate::Sgd).or(architecture.rate).ok_or_else(no_rate)?;
        let (Rate::Sgd(value) | Rate::Adam(value)) = rate;
        if ![value, planned_s].iter().all(|value| *value > 0.0 && value.is_finite()) {
            return Err(Error::Refused("the rate and the duration must be above zero".to_owned()));
        }
        let mut roster = Roster::default();
        stations.into_iter().try_for_each(|station| roster.add(station))?;
        roster.check_relays()?;

        create_folder(&folder)?;
        let key_path = path.join("operator.key");
        // A key that served another run would make that run's orders good in this one.
        let identity = Identity::generate();
        identity.save(&key_path)?;
        let mut settings = architecture.settings(&weights, &roster, rate, planned_s);
        settings.operator = Some(identity.public_key());
        adjust(&mut settings);
        let genesis = Arc::new(Genesis::new(name, settings, roster, &weights, |_| true));
        invitation::copy(&start, &Invitation::weights_in(&folder))?;
        let invitation = Invitation { genesis, excerpt: None };
        invitation.save(&folder)?;
        Ok(Operator { path: path.to_owned(), identity, invitation })
    }

    /// Opens the folder in which a run was founded.
    pub fn open(path: &Path) -> Result<Operator> {
        if !Invitation::is_in(&path.join("invitation")) {
            return Err(Error::bad_file(path, "no run was founded in this folder"));
        }
        let identity = Identity::load(&path.join("operator.key"))?;
        let invitation = Invitation::load(&path.join("invitation"))?;
        Ok(Operator { path: path.to_owned(), identity, invitation })
    }

    /// The folder to hand to stations. Every command brings it up to date.
    pub fn invitation(&self) -> PathBuf {
        self.path.join("invitation")
    }

    /// The run.
    pub fn genesis(&self) -> &Genesis {
        &self.invitation.genesis
    }

    /// The books, as last seen.
    pub fn books(&self) -> Books {
        self.invitation.books()
    }

    /// The run's clock, as last seen.
    pub fn elapsed_s(&self) -> f32 {
        self.invitation.excerpt.as_ref().map_or(0.0, |seen| seen.seal.elapsed_ms as f32 / 1e3)
    }

    /// Asks every station that may relay how it stands, and takes the newest books among them.
    pub fn survey(&mut self) -> Result<Vec<(StationId, io::Result<Status>)>> {
        let replies = self.ask(self.relays(), Request::Status)?;
        if let Some((station, _)) = answered(&replies).max_by_key(|(_, reply)| progress(reply)) {
            self.take_books(station)?;
        }
        Ok(replies.into_iter().map(|(id, reply)| (id, reply.map(|reply| reply.status))).collect())
    }

    /// Finds the leader, and takes its books.
    pub fn refresh(&mut self) -> Result<StationId> {
        let (began, mut everyone) = (Instant::now(), false);
        loop {
            let asked = if everyone { self.relays() } else { self.books().council };
            // Once the leader has answered, dead members need not be waited for.
            let epoch = self.books().mandate.epoch();
            let leads = |reply: &Reply| reply.status.leading && reply.epoch >= epoch;
            let replies = self.ask_until(asked, Request::Status, leads)?;
            let newest =
                answered(&replies).max_by_key(|(_, r)| (r.epoch, r.status.leading, progress(r)));
            if let Some((station, reply)) = newest
                && self.take_books(station)?
                && reply.status.leading
            {
                return Ok(station);
            }
            if everyone && began.elapsed() > LEADERLESS_LIMIT {
                return Err(self.no_leader(&replies));
            }
            everyone = true;
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// Has the council seal the change that `decide` makes of the latest books, if it makes one.
    pub fn order(
        &mut self,
        decide: impl FnOnce(&Operator) -> Result<Option<Change>>,
    ) -> Result<()> {
        let mut leader = self.refresh()?;
        let Some(change) = decide(self)? else { return Ok(()) };
        let order = Order::sign(change, &self.books(), &self.identity)?;
        let began = Instant::now();
        while self.books().mandate.orders() < order.warrant.number {
            if began.elapsed() > ORDER_LIMIT || self.books().mandate.closed {
                return Err(Error::Refused("the council has not sealed the order".to_owned()));
            }
            // A refusal only means that the lead has moved, or that the order is in already.
            self.ask(vec![leader], Request::Order(Box::new(order.clone())))?;
            std::thread::sleep(RETRY_AFTER);
            leader = self.refresh()?;
        }
        if self.books().mandate.warrant != Some(order.warrant) {
            return Err(Error::Refused("another order was given meanwhile: try again".to_owned()));
        }
        Ok(())
    }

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

    /// The stations that can be reached, and whose word on the run is worth having.
    fn relays(&self) -> Vec<StationId> {
        let roster = self.books().roster;
        roster.iter().map(|(id, _)| id).filter(|id| roster.may_relay(*id)).collect()
    }

    /// A station's books, if it gives any that the genesis vouches for.
    fn fetch_books(&self, station: StationId) -> Result<Option<Excerpt>> {
        let reply = self.ask(vec![station], Request::Books)?.pop();
        let founding = Invitation { excerpt: None, ..self.invitation.clone() }.books();
        let is_genuine = |excerpt: &Excerpt| {
            [&self.books(), &founding]
                .iter()
                .any(|known| excerpt.check(known, &self.identity).is_ok())
        };
        Ok(reply.and_then(|(_, reply)| reply.ok()?.books).filter(is_genuine))
    }

    /// Keeps a station's books, and says whether they have every order that we know of.
    fn take_books(&mut self, station: StationId) -> Result<bool> {
        let orders = |books: &Books| (books.mandate.epoch(), books.mandate.orders());
        match self.fetch_books(station)? {
            Some(excerpt) if orders(&excerpt.books) >= orders(&self.books()) => {
                self.keep(excerpt).map(|()| true)
            }
            // Before the first seal, the genesis is all the books there are.
            found => Ok(found.is_none() && self.invitation.excerpt.is_none()),
        }
    }

    fn keep(&mut self, excerpt: Excerpt) -> Result<()> {
        self.invitation.excerpt = Some(excerpt);
        self.invitation.save(&self.invitation())
    }

    fn no_leader(&self, replies: &Replies) -> Error {
        let Books { roster, council, .. } = self.books();
        let seats = replies.iter().filter(|(id, _)| council.contains(id));
        let describe = |(id, reply): &(StationId, io::Result<Reply>)| match reply {
            Ok(reply) => {
                format!("{} is at round {}", roster.0[id.index()].name, reply.status.round)
            }
            Err(error) => format!("{}: {error}", roster.0[id.index()].name),
        };
        Error::NoLeader(seats.map(describe).collect())
    }

    /// Puts one request to many stations at once.
    fn ask(&self, stations: Vec<StationId>, request: Request) -> Result<Replies> {
        self.ask_until(stations, request, |_| false)
    }

    fn ask_until(
        &self,
        stations: Vec<StationId>,
        request: Request,
        is_enough: impl Fn(&Reply) -> bool,
    ) -> Result<Replies> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(Error::Threads)?;
        let (run, roster) = (self.genesis().digest(), self.books().roster);
        let tls = Tls::new(&self.identity, Arc::default());
        let errand = Arc::new((tls, roster, request, Semaphore::new(MAX_REQUESTS)));
        let mut requests = JoinSet::new();
        for station in stations {
            let errand = errand.clone();
            let task = async move {
                let (tls, roster, request, turns) = &*errand;
                let _turn = turns.acquire().await;
                let reply =
                    tokio::time::timeout(REQUEST_LIMIT, ask(tls, (run, roster), station, request));
                (station, reply.await.unwrap_or_else(|late| Err(late.into())))
            };
            requests.spawn_on(task, runtime.handle());
        }
        let mut replies = Vec::new();
        while let Some(ask) = runtime.block_on(requests.join_next()) {
            let (station, reply) = ask.map_err(|error| Error::Refused(error.to_string()))?;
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

type Replies = Vec<(StationId, io::Result<Reply>)>;

fn answered(replies: &Replies) -> impl Iterator<Item = (StationId, &Reply)> {
    replies.iter().filter_map(|(station, reply)| Some((*station, reply.as_ref().ok()?)))
}

fn progress(reply: &Reply) -> (u32, Round) {
    (reply.epoch, reply.status.round)
}
