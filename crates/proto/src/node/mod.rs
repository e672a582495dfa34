//! One station's protocol. This file holds its state and its interface; the others hold its jobs.

mod counting;
mod epochs;
mod following;
mod guarding;
mod leading;
mod lockstep;
mod offering;
mod orders;
mod relaying;
mod tree;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use relaywood_optim::{Params, Sample};
use serde::{Deserialize, Serialize};

pub use self::counting::Sighting;
use self::epochs::Epochs;
use self::leading::Leadership;
use self::lockstep::Barrier;
use self::offering::{Cadence, Fence};
use crate::census::Census;
use crate::checkpoint::{self, Checkpoints};
use crate::children::{Children, Guest};
use crate::council::{self, Council, Outsider};
use crate::effects::Effects;
use crate::genesis::first_params;
use crate::guard::{Budgets, Conduct, Request};
use crate::links::{BEAT, Links};
use crate::outbox::{self, Outbox};
use crate::relay::Relay;
use crate::replica::{Fragment, Replica};
use crate::sealer::FIRST_PERIOD;
use crate::strain::Strain;
use crate::uplink::Uplink;
use crate::{
    Chain, Event, File, FragmentId, Genesis, Incarnation, Keys, Link, Message, Micros, Output,
    Plan, Rejection, Report, Round, Schedule, StationId, Ticket, Write,
};

/// What a node starts from, besides its disk.
pub struct NodeConfig<'a> {
    /// The run.
    pub genesis: Arc<Genesis>,
    /// This station.
    pub me: StationId,
    /// Fresh entropy for each start. The incarnation is drawn from it.
    pub seed: u64,
    /// This station's key.
    pub keys: Box<dyn Keys>,
    /// The model's first weights. If they are absent or not the run's, the parent supplies the model.
    pub weights: Option<&'a [f32]>,
}

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Starting anyway would silently drop accepted updates.
    #[error("the update log is intact but unreadable ({0}); was it written by another version?")]
    Outbox(postcard::Error),
}

/// A summary of a node's state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The newest seal.
    pub round: Round,
    /// The parent.
    pub parent: Option<StationId>,
    /// The number of children.
    pub children: u32,
    /// Hops to the leader, or to the head of a branch that is cut off.
    pub depth: u32,
    /// Whether the path inward ends at the leader.
    pub rooted: bool,
    /// Whether this station leads the council.
    pub leading: bool,
    /// Whether it has a seat.
    pub member: bool,
    /// Whether it has a seat, and has earned its vote back since it started.
    pub voting: bool,
    /// Whether every fragment is current.
    pub whole: bool,
    /// Its own updates that have had no verdict yet.
    pub waiting: u32,
    /// Whether the last sweep left the model unchanged.
    pub at_rest: bool,
    /// Whether the operator's run has had its training time, so that the trainer should stop.
    pub over: bool,
    /// Whether the run has closed, and its model is final.
    pub closed: bool,
    /// The length of a round.
    pub period: Micros,
    /// The report of this station's branch. The leader's covers the whole cluster.
    pub report: Report,
}

/// What goes on a station's disk once, before its very first start. A disk without it is taken to have
/// been lost, and its station is more careful.
pub fn founding_writes(genesis: &Genesis, me: StationId) -> Vec<Write> {
    let mut files = vec![(File::Outbox, outbox::unused_log())];
    if genesis.council.contains(&me) {
        files.push((File::Council, council::founding_log(&genesis.council, Round(0))));
    }
    files.into_iter().map(|(file, records)| Write { file, replace: true, records }).collect()
}

/// One station.
pub struct Node {
    me: StationId,
    genesis: Arc<Genesis>,
    keys: Box<dyn Keys>,
    rng: StdRng,
    effects: Effects,
    /// The time of the latest input.
    now: Micros,
    /// Whether an input has arrived since the parts last advanced.
    stirred: bool,

    chain: Chain,
    replica: Replica,
    checkpoints: Checkpoints,
    /// When the chain last moved.
    applied_at: Micros,
    /// When the chain or a fragment last moved.
    progress_at: Micros,
    /// The fragments that the present parent has been asked for.
    asked: BTreeSet<FragmentId>,

    outbox: Outbox,
    cadence: Cadence,
    fence: Fence,
    sample: Sample,
    relay: Relay,
    /// The number of updates in a usual round.
    usual_entries: usize,
    /// When each round closes here, according to the parent.
    schedule: Option<Schedule>,
    barrier: Barrier,

    plan: Plan,
    links: Links,
    uplink: Uplink,
    strain: Strain,
    children: Children,
    budgets: Budgets,
    conduct: Conduct,
    census: Census,

    council: Option<Council>,
    outsider: Outsider,
    leadership: Option<Leadership>,
    epochs: Epochs,
}

impl Node {
    /// Starts a station. `read` gives the intact records of a file, or none if there is no such file.
    pub fn new(
        config: NodeConfig,
        read: &mut dyn FnMut(File) -> Vec<Bytes>,
        now: Micros,
    ) -> Result<Node, StartError> {
        let NodeConfig { genesis, me, seed, keys, weights } = config;
        let (settings, layout) = (&genesis.settings, genesis.settings.layout.clone());
        let mut rng = StdRng::seed_from_u64(seed);
        let mut effects = Effects::default();

        let chain = checkpoint::saved_chain(&genesis, &read(File::Books));
        effects.event(Event::Restored { round: chain.round(), from: None });
        let load = |id| checkpoint::load_fragment(&layout, id, &read(File::Fragment(id)));
        let mut fragments: Vec<_> = layout.fragment_ids().map(load).collect();
        let saved: Vec<_> =
            fragments.iter().map(|fragment| Some(fragment.as_ref()?.round)).collect();
        if let Some(weights) = weights.filter(|weights| weights.len() == layout.parameters) {
            let firsts = first_params(&layout, weights).zip(&genesis.initial);
            for (slot, (params, digest)) in
                fragments.iter_mut().zip(firsts).filter(|(s, _)| s.is_none())
            {
                *slot =
                    Some(Fragment::new(Round(0), params)).filter(|first| first.digest == *digest);
            }
        }

        let incarnation = Incarnation(rng.random());
        let (mut outbox, first_start) =
            Outbox::open(me, incarnation, &read(File::Outbox), &mut effects)
                .map_err(StartError::Outbox)?;
        outbox.settle(&chain, &[], &mut effects);
        let council_log = read(File::Council);
        let council = (!council_log.is_empty())
            .then(|| Council::new(now, me, rng.random(), &council_log, &mut effects));
        let books = chain.books();
        let plan = Plan::new(settings, &books.roster, &books.council, &books.benched);
        Ok(Node {
            me,
            keys,
            effects,
            now,
            stirred: true,
            replica: Replica::new(layout.clone(), settings.norm_bound, fragments),
            checkpoints: Checkpoints::new(now, &chain, &saved, rng.random()),
            applied_at: now,
            progress_at: now,
            asked: BTreeSet::new(),
            outbox,
            cadence: Cadence::new(now, &layout),
            fence: Fence::new(now, first_start),
            sample: Sample::default(),
            relay: Relay::default(),
            usual_entries: 0,
            schedule: None,
            barrier: Barrier::default(),
            links: Links::new(settings.busy_time()),
            uplink: Uplink::new(me, plan.choices(chain.roster(), me)),
            strain: Strain::new(chain.layout()),
            children: Children::new(settings.busy_time()),
            budgets: Budgets::default(),
            conduct: Conduct::new(layout.fragments),
            census: Census::default(),
            council,
            outsider: Outsider::default(),
            leadership: None,
            epochs: Epochs::default(),
            plan,
            chain,
            rng,
            genesis,
        })
    }

    fn set_time(&mut self, now: Micros) {
        // A node asks to be woken more often than this, so it has been paused.
        if now - self.now > 5 * BEAT {
            self.doubt_the_lead();
        }
        self.now = self.now.max(now);
    }

    fn stir(&mut self, now: Micros) {
        self.set_time(now);
        self.stirred = true;
    }

    /// A connection is ready, and its far end has proved who it is.
    pub fn handle_connected(&mut self, now: Micros, link: Link) {
        self.stir(now);
        self.effects.backlogs.insert(link, 0);
        self.announce_epoch(link);
        match link {
            Link::In(_) if !self.admit(link, Request::Edge) => {}
            Link::In(peer) => {
                let mut guest = Guest::default();
                guest.heard_at = self.now;
                self.children.guests.insert(peer, guest);
                self.correct_roster(link);
            }
            Link::Out(peer) if self.links.handle_connected(peer) => {}
            Link::Out(_) => self.effects.hang_up(link),
        }
    }

    /// A connection has closed, or a dial has failed.
    pub fn handle_disconnected(&mut self, now: Micros, link: Link) {
        self.stir(now);
        self.effects.backlogs.remove(&link);
        match link {
            Link::Out(peer) => self.links.handle_disconnected(self.now, peer),
            Link::In(peer) => {
                self.children.guests.remove(&peer);
                if let Some(council) = &mut self.council {
                    council.handle_disconnected(self.now, peer);
                }
            }
        }
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, now: Micros, link: Link, message: Message) {
        self.stir(now);
        if !self.effects.is_open(link) || !self.admit(link, Request::from(&message)) {
            return;
        }
        if let Link::In(peer) = link {
            self.children.guests.entry(peer).and_modify(|guest| guest.heard_at = self.now);
        }
        if let Err(reason) = self.dispatch(link, message) {
            self.handle_malformed(now, link, reason);
        }
    }

    /// Bytes have arrived that are not a message.
    pub fn handle_malformed(&mut self, now: Micros, link: Link, reason: Rejection) {
        self.stir(now);
        if self.admit(link, Request::Message) {
            self.reject(link, reason);
        }
        if let Link::Out(peer) = link {
            self.uplink.shunned.add_liar(self.now, peer);
            // The edge's tallies can no longer be relied on.
            if self.uplink.parent().is_some_and(|parent| parent.station == peer) {
                self.change_parent(None, "the parent sent something wrong");
            }
        }
    }

    fn dispatch(&mut self, link: Link, message: Message) -> Result<(), Rejection> {
        if !message.is_sane() {
            return Err(Rejection::Malformed("a number out of range"));
        }
        match (link, message) {
            (_, Message::Epoch(epoch)) => self.on_epoch(link, epoch),
            (_, Message::Refounded(excerpt)) => self.on_refounded(link.peer(), *excerpt),
            _ if !self.shares_epoch(link) => Ok(()),
            (Link::In(peer), Message::Ping(ping)) => self.on_ping(peer, ping),
            (Link::In(peer), Message::Attach { edge, round }) => self.on_attach(peer, edge, round),
            (Link::In(peer), Message::Parcel(parcel)) => self.on_inward_parcel(peer, parcel),
            (Link::In(peer), Message::Want { edge, fragment, have }) => {
                self.on_want(peer, edge, fragment, have)
            }
            (Link::In(peer), Message::Delivered { edge, round }) => {
                self.on_delivered(peer, edge, round);
                Ok(())
            }
            (Link::Out(peer), Message::Pulse(pulse)) => self.on_pulse(peer, pulse),
            (Link::Out(peer), Message::Parcel(parcel)) => self.on_outward_parcel(peer, parcel),
            (
                Link::Out(peer),
                Message::Sealed { edge, .. }
                | Message::Books { edge, .. }
                | Message::Image { edge, .. },
            ) if !self.is_parent(peer, edge) => Ok(()),
            (Link::Out(_), Message::Sealed { seal, remainder, .. }) => {
                self.on_sealed(seal, remainder)
            }
            (Link::Out(peer), Message::Books { seal, books, .. }) => {
                self.on_books(peer, seal, *books)
            }
            (Link::Out(_), Message::Image { fragment, tensors, .. }) => {
                self.on_image(fragment, &tensors)
            }
            (_, Message::Census(message)) => self.on_census(link, message),
            (_, Message::Council(message)) => self.on_council(link.peer(), message),
            _ => Err(Rejection::Forbidden("a message that does not go in that direction")),
        }
    }

    /// A bulk message has left the process.
    pub fn handle_sent(&mut self, now: Micros, link: Link) {
        self.stir(now);
        self.effects
            .backlogs
            .entry(link)
            .and_modify(|backlog| *backlog = backlog.saturating_sub(1));
    }

    /// A write is durable.
    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        self.stir(now);
        self.outbox.handle_synced(ticket, &mut self.effects);
        self.cadence.handle_synced(self.now, ticket);
        self.checkpoints.handle_synced(self.now, ticket);
        self.epochs.handle_synced(ticket);
        if let Some(council) = &mut self.council {
            council.handle_synced(self.now, ticket);
        }
    }

    /// The trainer's latest step time, norm and loss.
    pub fn handle_sample(&mut self, now: Micros, sample: Sample) {
        self.set_time(now);
        self.sample = sample;
    }

    /// The time given by [`poll_timeout`](Self::poll_timeout) has come.
    pub fn handle_timeout(&mut self, now: Micros) {
        self.stir(now);
    }

    /// Saves the books and the fragments now, rather than when they are next due.
    pub fn checkpoint(&mut self, now: Micros) {
        self.stir(now);
        self.checkpoints.hurry(self.now, self.chain.round(), self.chain.layout());
    }

    /// The next thing to do. Call it until it gives none, after each batch of inputs.
    pub fn poll_output(&mut self) -> Option<Output> {
        while self.effects.outputs.is_empty() && std::mem::take(&mut self.stirred) {
            self.advance();
        }
        let output = self.effects.outputs.pop_front();
        if let Some(Output::Event(event)) = &output {
            self.census.note_event(self.now, self.me, event);
        }
        output
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Micros {
        if self.stirred { self.now } else { self.effects.wake_at }
    }

    /// Lets every part act on what has happened, and say when it next has something to do.
    fn advance(&mut self) {
        self.effects.wake_at = self.now + 2 * BEAT;
        self.advance_council();
        self.advance_census();
        self.advance_tree();
        self.advance_offers();
        self.advance_sealing();
        self.advance_relay();
        self.children.advance(self.now, &self.chain, &self.replica, &mut self.effects);
        self.ask_for_fragments();
        if self.epochs.may_checkpoint() {
            self.checkpoints.advance(self.now, &self.chain, &self.replica, &mut self.effects);
        }
    }

    /// The name of this start.
    pub fn incarnation(&self) -> Incarnation {
        self.outbox.incarnation()
    }

    /// The newest seal and the books.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// A fragment's sealed state, unless it is catching up.
    pub fn params(&self, fragment: FragmentId) -> Option<&Arc<Params>> {
        Some(&self.replica.current(&self.chain, fragment)?.params)
    }

    /// When each round closes here.
    fn schedule(&self) -> Option<Schedule> {
        self.sealer().map(|sealer| sealer.schedule()).or(self.schedule)
    }

    fn period(&self) -> Micros {
        self.schedule().map_or(FIRST_PERIOD, |schedule| schedule.period)
    }

    /// A summary of this node's state.
    pub fn status(&self) -> Status {
        let (path, rooted) = self.path();
        Status {
            round: self.chain.round(),
            parent: self.uplink.parent().map(|parent| parent.station),
            children: self.children.iter().count() as u32,
            depth: path.len() as u32 - 1,
            rooted,
            leading: self.leadership.is_some(),
            member: self.council.is_some(),
            voting: self.council.as_ref().is_some_and(Council::is_voting),
            whole: self.replica.is_whole(&self.chain),
            waiting: self.outbox.len() as u32,
            at_rest: self.chain.books().marks.iter().all(|mark| mark.at_rest),
            over: self.is_over(),
            closed: self.chain.books().mandate.closed,
            period: self.period(),
            report: self.report(),
        }
    }
}
