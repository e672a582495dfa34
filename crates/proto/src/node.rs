//! One station: its roles, and which of them hears of what.
//!
//! Each role owns its state. It may read other roles, and it returns what has happened, for this file to
//! pass on. Four things concern several roles at once: [a change in the chain](Node::on_change),
//! [a new parent](Node::change_parent), [winning or losing the lead](Node::advance_lead) and
//! [a new plan](Node::replan). [`Node::advance`] gives the order in which the roles act.

use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::{Params, Sample};

use crate::council::{self, Consensus, Footing};
use crate::guard::{Guard, Request};
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::origin::outbox;
use crate::pacing::{self, Due, Pacing};
use crate::relay::Relay;
use crate::sealing::leader::Briefing;
use crate::sealing::table::{Summary, Table};
use crate::state::follower::{Change, Follower};
use crate::state::replay::Route;
use crate::state::storage::Saved;
use crate::telemetry::{Monitor, Telemetry};
use crate::timers::PING_INTERVAL;
use crate::tree::Tree;
use crate::{
    AdminCommand, Chain, CouncilMessage, Event, File, Flip, Flush, FragmentId, Genesis, Halt,
    Heartbeat, Incarnation, Keys, Link, Message, Micros, MoveReason, Output, Ping, Rejection,
    Remainder, Report, Round, Row, Schedule, SealedMetadata, StationId, Status, Ticket, Version,
    View, Write,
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
    /// Identity, time and the queue of outputs, which are lent to every role.
    cx: Context,

    // What must be right.
    /// Applies the seals, and holds the metadata and the model that follow from them.
    follower: Follower,
    /// Logs this station's own updates, and offers each until it has its verdict.
    origin: Origin,
    /// Adds up the open rounds, and feeds the children.
    relay: Relay,
    /// Agrees on the order of seals, if this station has a seat, and makes them if it leads.
    consensus: Consensus,
    /// Holds neighbours to the rules.
    guard: Guard,
    /// Holds each station's latest row, on its way to the leader.
    table: Table,

    // What must be quick. A mistake here costs only time.
    /// Decides who the parent is.
    tree: Tree,
    /// Decides when updates are flushed, sums are sent and rounds are sealed.
    pacing: Pacing,
    /// Tells operators how every station is doing.
    telemetry: Telemetry,
}

/// Time, the disk and the outputs.
impl Node {
    /// Starts a station. `read` gives the intact records of a file, or none if there is no such file.
    /// If any make no sense, the station starts [halted](Self::halted).
    pub fn new(config: NodeConfig, read: &mut dyn FnMut(File) -> Vec<Bytes>, now: Micros) -> Node {
        let NodeConfig { genesis, me, seed, keys, weights } = config;
        let mut cx = Context::new(genesis, me, keys, seed, now);
        let (saved, logged_seals) = Saved::read(&mut cx, read);
        let origin = Origin::open(&mut cx, &saved.chain, &read(File::Outbox));
        let consensus = Consensus::open(&mut cx, read, origin.is_first_start());
        let mut node = Node {
            origin,
            consensus,
            relay: Relay::new(&cx),
            guard: Guard::new(&cx),
            table: Table::new(saved.chain.metadata(), cx.settings().busy_time()),
            tree: Tree::new(&cx, &saved.chain),
            pacing: Pacing::new(now),
            telemetry: Telemetry::default(),
            follower: Follower::new(&mut cx, saved, weights),
            cx,
        };
        for proposal in logged_seals {
            let change = node.follower.replay_logged(&mut node.cx, proposal);
            node.on_change(change);
        }
        node.follower.resume_logging();
        node.check_version();
        node
    }

    /// Has the node pass for a build whose newest version is this one.
    pub fn speak_up_to(&mut self, newest: Version) {
        self.cx.newest = newest;
        self.check_version();
    }

    fn check_version(&mut self) {
        if let Err(build) = self.cx.newest.check(self.chain().metadata().admin.version) {
            self.halt(Halt::WrongBuild(build));
        }
    }

    /// The time given by [`poll_timeout`](Self::poll_timeout) has come.
    pub fn handle_timeout(&mut self, now: Micros) {
        self.on_input(now);
    }

    /// A write is durable.
    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        self.on_input(now);
        self.origin.handle_synced(&mut self.cx, ticket);
        self.follower.handle_synced(&self.cx, ticket);
        self.consensus.handle_synced(&self.cx, ticket);
    }

    /// For what share of the last few seconds the node's thread has been at work.
    pub fn handle_busy_share(&mut self, now: Micros, share: f32) {
        let (round, period) = (self.chain().round(), self.place().period());
        self.tree.processor.note(now, share, round, period);
    }

    /// Saves the metadata and the fragments now, rather than when they are next due.
    pub fn checkpoint(&mut self, now: Micros) {
        self.on_input(now);
        self.follower.checkpoint(&self.cx, self.chain().round());
    }

    /// Stops this station for good, because of bad state. See [`Halt`].
    pub fn halt(&mut self, cause: Halt) {
        self.cx.effects.halt(cause);
    }

    /// The next thing to do. Call it until it gives none, after each batch of inputs.
    pub fn poll_output(&mut self) -> Option<Output> {
        while self.cx.effects.is_empty() && std::mem::take(&mut self.cx.needs_pass) {
            self.advance();
        }
        let output = self.cx.effects.pop()?;
        if let Output::Event(event) = &output {
            self.telemetry.on_event(&self.cx, event);
        }
        if let Output::Event(Event::Halted(_)) = output {
            self.consensus.on_halt();
            self.follower.on_halt();
        }
        Some(output)
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Micros {
        if self.cx.needs_pass { self.cx.now } else { self.cx.effects.wake_at }
    }

    fn on_input(&mut self, now: Micros) {
        self.set_time(now);
        self.cx.needs_pass = true;
    }

    fn set_time(&mut self, now: Micros) {
        // A node asks to be woken more often than this.
        if now - self.cx.now > 5 * PING_INTERVAL {
            self.consensus.on_pause(self.follower.chain(), now - self.cx.now);
            self.table.on_pause(now, now - self.cx.now);
        }
        self.cx.now = self.cx.now.max(now);
    }

    fn footing(&self) -> Footing {
        Footing {
            is_rooted: self.tree.path(&self.cx).1,
            is_sure: self.origin.has_caught_up(self.chain()),
        }
    }

    fn place(&self) -> Place {
        let sealer = self.consensus.sealer();
        Place {
            parent: self.tree.parent(),
            leads: self.consensus.leads(),
            proposed: sealer.map(|sealer| sealer.tip().round()),
            schedule: sealer.map(|sealer| sealer.schedule()).or(self.pacing.schedule()),
            is_timed: pacing::is_timed(&self.cx, self.chain(), sealer),
        }
    }
}

/// The trainer.
impl Node {
    /// What the trainer needs for its next step on a fragment. There is none until the station has
    /// caught up after its start. A fragment that falls behind later is given as it is, with an older base.
    pub fn view(&self, now: Micros, id: FragmentId) -> Option<View> {
        let place = self.place();
        let view = self.origin.view(&self.cx, &self.follower, self.relay.sums(), place, now, id)?;
        Some(self.pacing.policy(place).adapt_view(view))
    }

    /// The trainer has finished one step or more. This is its latest step time, norm and loss.
    pub fn handle_sample(&mut self, now: Micros, sample: Sample) {
        self.set_time(now);
        self.origin.handle_sample(&self.cx, self.place(), sample);
    }

    /// The trainer has measured a validation loss. Only what operators see depends on it.
    pub fn handle_validation(&mut self, loss: f32) {
        self.telemetry.validation_loss = Some(loss).filter(|loss| loss.is_finite());
    }

    /// The trainer has logged a figure of its own. Only what operators see depends on it.
    pub fn handle_scalar(&mut self, name: String, value: f32) {
        self.telemetry.logged.add(name, value);
    }

    /// The trainer's buffers, of which the final model gets the mean over the stations. Those that no
    /// step `has_moved` since the start count only if nobody has better ones.
    pub fn handle_buffers(&mut self, values: Arc<[f32]>, has_moved: bool) {
        let chain = self.follower.chain();
        let trained_s = chain.elapsed_s().min(chain.planned_s(self.cx.settings()));
        self.relay.set_buffers(&self.cx, chain, values, if has_moved { trained_s } else { 0.0 });
    }

    /// The trainer's answer to [`Output::Flush`]. `base` is the oldest [`View::base`] of the work in it.
    ///
    /// # Panics
    /// If `values` is not as long as the fragment.
    pub fn handle_update(&mut self, now: Micros, flush: Flush, base: Round, values: Vec<i32>) {
        self.on_input(now);
        let (chain, due_at) = (self.follower.chain(), self.pacing.flush_at());
        self.origin.handle_update(&mut self.cx, chain, flush, due_at, base, values);
    }

    /// Whether the trainer of a synchronous run should take a step now.
    pub fn wants_step(&self) -> bool {
        self.pacing.policy(self.place()).wants_step(self.chain())
    }

    /// The trainer of a synchronous run has taken its step.
    pub fn handle_step(&mut self, now: Micros) {
        self.on_input(now);
        self.pacing.policy_mut(self.place()).handle_step(self.follower.chain());
    }
}

/// The operator.
impl Node {
    /// The operator has brought a command. If this station leads, it goes into the next seal. That seal
    /// may never commit, so the operator watches the metadata and tries again.
    pub fn handle_command(&mut self, now: Micros, command: AdminCommand) -> Result<(), Rejection> {
        self.on_input(now);
        self.consensus.handle_command(&self.cx, self.follower.chain(), command)
    }

    /// The operator has brought a fragment of a [`Rollback`](crate::Rollback)'s checkpoint, or only asks.
    /// If this station leads and lacks any, it says which to bring next.
    pub fn handle_checkpoint(
        &mut self,
        now: Micros,
        part: Option<(FragmentId, Vec<f32>)>,
    ) -> Result<Option<FragmentId>, Rejection> {
        self.on_input(now);
        self.consensus.sealer_mut().map_or(Ok(None), |sealer| sealer.take_checkpoint(part))
    }

    /// The newest version that each station in reach speaks. Only the leader hears of them all.
    pub fn builds(&self) -> Vec<(StationId, Version)> {
        self.table.present(self.cx.now).map(|row| (row.station, row.newest)).collect()
    }

    /// The operator has connected to this station, and given it the start of a new epoch.
    pub fn handle_refounding(
        &mut self,
        now: Micros,
        start: SealedMetadata,
    ) -> Result<(), Rejection> {
        self.on_input(now);
        let change =
            self.follower.handle_refounding(&mut self.cx, start, self.origin.released())?;
        self.on_change(change);
        Ok(())
    }

    /// Somebody is looking: have every station's notes sent here for the next few seconds. Returns
    /// whether they have arrived. Until they have, stations outside this branch may seem silent.
    pub fn watch(&mut self) -> bool {
        self.telemetry.watch(&self.cx, &self.tree)
    }
}

/// The network.
impl Node {
    /// A connection is ready, and its far end has proved who it is.
    pub fn handle_connected(&mut self, now: Micros, link: Link) {
        self.on_input(now);
        if self.halted().is_some() {
            return self.cx.effects.hang_up(link);
        }
        self.cx.effects.backlogs.insert(link, 0);
        self.follower.announce_epoch(&mut self.cx, link);
        match link {
            Link::Out(peer) => self.tree.handle_connected(&mut self.cx, peer),
            Link::In(peer) if self.admit(link, Request::Edge) => {
                self.relay.handle_connected(&self.cx, peer);
                self.follower.correct_roster(&mut self.cx, link);
            }
            Link::In(_) => {}
        }
    }

    /// A connection has closed, or a dial has failed.
    pub fn handle_disconnected(&mut self, now: Micros, link: Link) {
        self.on_input(now);
        self.cx.effects.backlogs.remove(&link);
        match link {
            Link::Out(peer) => self.tree.handle_disconnected(&self.cx, peer),
            Link::In(peer) => {
                self.relay.handle_disconnected(peer);
                self.consensus.handle_disconnected(&self.cx, peer);
            }
        }
    }

    /// A bulk message has left the process.
    pub fn handle_sent(&mut self, now: Micros, link: Link) {
        self.on_input(now);
        let backlog = self.cx.effects.backlogs.entry(link);
        backlog.and_modify(|backlog| *backlog = backlog.saturating_sub(1));
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, now: Micros, link: Link, message: Message) {
        self.on_input(now);
        if self.cx.effects.is_open(link) && self.admit(link, Request::from(&message)) {
            self.relay.note_heard(&self.cx, link);
            match self.dispatch(link, message) {
                Ok(change) => self.on_change(change),
                Err(reason) => self.handle_malformed(now, link, reason),
            }
        }
    }

    /// Bytes have arrived that are not a message.
    pub fn handle_malformed(&mut self, now: Micros, link: Link, reason: Rejection) {
        self.on_input(now);
        let place = self.place();
        if self.admit(link, Request::Message) {
            self.guard.reject(&mut self.cx, self.follower.chain(), place, link, reason);
        }
        if let Link::Out(peer) = link {
            self.tree.on_wrong_message(&self.cx, peer);
            // The edge's tallies can no longer be relied on.
            if place.is_below(peer) {
                self.change_parent(None, MoveReason::BadMessage);
            }
        }
    }

    fn admit(&mut self, link: Link, request: Request) -> bool {
        let place = self.place();
        let admitted = self.guard.admit(&mut self.cx, self.follower.chain(), place, link, request);
        if !admitted {
            self.relay.handle_disconnected(link.peer());
        }
        admitted
    }

    /// Takes a message to its role. `In` links come from children, and `Out` links go to parents.
    fn dispatch(&mut self, link: Link, message: Message) -> Result<Option<Change>, Rejection> {
        use {Link::*, Message::*};
        if !message.is_sane() {
            return Err(Rejection::Malformed("a number out of range"));
        }
        let place = self.place();
        let Node { cx, follower, origin, relay, consensus, guard, tree, telemetry, .. } = self;
        let chain = follower.chain();
        match (link, message) {
            (_, Epoch(epoch)) => follower.handle_epoch(cx, link, epoch)?,
            (_, Correction(theirs))
                if theirs.metadata.admin.epoch() == follower.epoch()
                    && consensus.has_replaced(chain, &theirs.seal) => {}
            (_, Correction(theirs)) => {
                let released = origin.released();
                let (peer, is_dialled) = (link.peer(), matches!(link, Out(_)));
                let change = follower.handle_correction(cx, place, peer, *theirs, released)?;
                if change.is_some() && is_dialled && !follower.chain().roster().may_relay(peer) {
                    tree.borrow_from(peer);
                }
                return Ok(change);
            }
            _ if !follower.shares_epoch(link) => {}

            (In(peer), Ping(ping)) => self.on_ping(peer, ping),
            (In(peer), Attach { edge, round }) => {
                relay.handle_attach(peer, edge, round, tree.is_serving(cx, follower));
            }
            (In(peer), Parcel(parcel)) => {
                relay.handle_inward(cx, follower, origin, guard, place, (peer, parcel))?;
            }
            (In(peer), Delivered { edge, round }) => relay.handle_delivered(peer, edge, round),
            (In(peer), Want { edge, fragment, have }) => {
                relay.handle_want(chain, peer, edge, fragment, have)?;
            }
            (In(peer), Buffers(mean)) => relay.handle_buffers(chain, peer, mean),
            (In(_), WantMetadata) => follower.handle_want_metadata(cx, link),

            (Out(peer), Heartbeat(heartbeat)) => self.on_heartbeat(peer, heartbeat)?,
            (Out(peer), Parcel(parcel)) => relay.handle_outward(cx, chain, place, peer, parcel)?,
            (
                Out(peer),
                Sealed { edge, .. }
                | Metadata { edge, .. }
                | Snapshot { edge, .. }
                | Merged { edge, .. },
            ) if !place.is_on_edge(peer, edge) => {}
            (Out(_), Sealed { sent_at, seal, remainder, .. }) => {
                let has_sum = !matches!(remainder, Remainder::Withheld | Remainder::Overtaking);
                tree.time_arrival(cx, place, Route::Tree, has_sum.then_some(sent_at));
                let open = relay.sums().get(seal.round);
                let complete = |inward, rest| open?.complete(inward, rest);
                return follower.handle_sealed(cx, seal, remainder, complete);
            }
            (Out(peer), Metadata { seal, metadata, .. }) => {
                let theirs = SealedMetadata { seal, metadata: *metadata };
                return follower.handle_metadata(cx, peer, theirs, origin.released());
            }
            (Out(_), Snapshot { fragment, tensors, .. }) => {
                tree.time_arrival(cx, place, Route::Tree, None);
                follower.handle_snapshot(cx, fragment, &tensors)?;
            }
            (Out(_), Merged { sent_at, fragment, since, change, .. }) => {
                tree.time_arrival(cx, place, Route::Tree, Some(sent_at));
                follower.handle_merged(cx, fragment, since, &change)?;
            }

            (In(peer), WantOptimiser(fragment)) => {
                if Guard::may_do_council_business(cx, chain, peer) {
                    consensus.handle_want_optimiser(cx, chain, peer, fragment);
                }
            }
            (Out(peer), Optimiser { fragment, round, tensors }) => {
                consensus.handle_optimiser(cx, follower, peer, (fragment, round, &tensors))?;
            }
            (_, Telemetry(message)) => telemetry.handle(cx, chain, relay, place, link, message)?,
            (_, Council(message)) => self.on_council(link.peer(), message),
            _ => return Err(Rejection::Forbidden("a message that does not go in that direction")),
        }
        Ok(None)
    }

    fn on_ping(&mut self, peer: StationId, ping: Ping) {
        let (chain, echo) = (self.follower.chain(), ping.sent_at);
        let rows = self.relay.handle_ping(&mut self.cx, chain, peer, ping, self.origin.wait(false));
        if let Some(rows) = rows {
            rows.into_iter().for_each(|row| self.table.keep(self.cx.now, row));
            self.guard.note_child(&self.cx, chain, peer);
        }
        self.send_heartbeats([peer], Some(echo));
        let Node { cx, follower, relay, tree, telemetry, .. } = self;
        telemetry.send_outward(cx, follower.chain(), tree, relay, peer);
    }

    fn on_heartbeat(&mut self, peer: StationId, heartbeat: Heartbeat) -> Result<(), Rejection> {
        // It would look like news of every later edge, and end each as soon as it began.
        if heartbeat.echo > Some(self.cx.now) {
            return Err(Rejection::Malformed("an answer to a ping that has not been sent"));
        }
        if self.place().is_below(peer) {
            let old = self.pacing.adopt(heartbeat.schedule);
            // A heartbeat that nobody asked for brings a change from nearer the centre.
            self.announce_schedule(old.filter(|_| heartbeat.echo.is_none()));
            self.origin.handle_parents_heartbeat(&heartbeat);
            self.follower.handle_parents_heartbeat(&self.cx, &heartbeat);
        }
        let has_seat = self.consensus.seat().is_some();
        self.follower.correct_leader(&mut self.cx, peer, &heartbeat, has_seat);
        self.tree.handle_heartbeat(&self.cx, &self.follower, peer, heartbeat);
        Ok(())
    }

    fn on_council(&mut self, peer: StationId, message: CouncilMessage) {
        let (place, footing) = (self.place(), self.footing());
        let Node { cx, follower, consensus, guard, tree, .. } = self;
        if !Guard::may_do_council_business(cx, follower.chain(), peer) {
            return;
        }
        if place.is_below(peer) && message.sent_at().is_some() {
            tree.time_arrival(cx, place, Route::Raft, message.sent_at());
        }
        // If most members stop hearing a leader that they have caught out, they elect another.
        if !(message.claims_the_lead() && guard.has_caught(cx, message.author(peer))) {
            consensus.handle_message(cx, follower, footing, peer, message);
        }
    }
}

/// The pass, in which each role acts on what has happened, and says when it next has something to do.
impl Node {
    fn advance(&mut self) {
        self.cx.effects.wake_at = self.cx.now + 2 * PING_INTERVAL;
        if self.halted().is_some() {
            return;
        }
        self.advance_council();
        self.advance_lead();
        let place = self.place();
        self.telemetry.advance(&self.cx, &self.follower, &self.origin, &self.tree, place);
        self.advance_tree();
        self.advance_origin();
        self.advance_sealing();

        let place = self.place();
        let Node { cx, follower, origin, relay, consensus, pacing, .. } = self;
        pacing.policy_mut(place).relay(cx, follower, origin, relay, place);
        relay.take_over_from_raft(|child| consensus.has_stored(child));
        relay.feed_children(cx, follower);
        relay.send_buffers(cx, follower.chain(), place);
        follower.advance(cx, place, consensus.seat().is_some());
    }

    fn advance_council(&mut self) {
        let (place, footing) = (self.place(), self.footing());
        let Node { cx, follower, relay, consensus, tree, .. } = self;
        consensus.take_or_leave_seat(cx, follower);
        if let Some(round) = consensus.advance_takeover(cx, follower, footing) {
            follower.checkpoint(cx, round);
        }
        if let Some(members) = tree.watch_council(cx, follower.chain(), consensus, place) {
            if let Some(round) = consensus.awaited_checkpoint(follower) {
                follower.checkpoint(cx, round);
            }
            consensus.advance(cx, follower, footing, &members, &relay.children_fed_by_raft());
        }
        while let Some((_, proposal)) = self.consensus.next_committed(&self.follower) {
            self.on_committed(&proposal);
        }
        let mut proven = self.consensus.proven_committed(&self.follower);
        while let Some((_, proposal)) = proven.next(&self.follower) {
            self.on_committed(&proposal);
        }
    }

    /// Passes on that this station has won or lost the lead, and then that it has begun to seal.
    fn advance_lead(&mut self) {
        let schedule = self.place().schedule;
        if let Some(leads) = self.consensus.poll_lead(&mut self.cx) {
            self.pacing.adopt(schedule);
            self.tree.on_lead(&mut self.cx, leads);
            if leads {
                self.change_parent(None, MoveReason::Leading);
            }
            self.send_heartbeats(self.relay.guests(), None);
        }
        if let Some(horizon) = self.consensus.confirm_horizon(self.follower.chain()) {
            self.origin.hear_horizon(horizon, self.cx.now);
        }
        if self.consensus.start_sealing(&self.cx, &self.follower, self.pacing.schedule()) {
            self.send_heartbeats(self.relay.guests(), None);
        }
    }

    fn advance_tree(&mut self) {
        let place = self.place();
        let Node { cx, follower, relay, consensus, tree, .. } = self;
        let load = relay.review_load(cx, follower, place);
        tree.review_link(cx, place, load, consensus.seat());
        if !tree.is_serving(cx, follower) {
            relay.release_children(cx);
        }
        if let Some(better) = tree.review_parent(cx, follower, place, load) {
            self.change_parent(better.to, better.reason);
        }
        let report = self.tree.owes_report(&self.cx).then(|| {
            self.refresh_row();
            Report { rows: self.table.take_unsent(), ..self.report() }
        });
        let Node { cx, follower, relay, tree, telemetry, .. } = self;
        if let Some(parent) = tree.send_pings(cx, report) {
            telemetry.send_inward(cx, follower.chain(), relay, parent);
        }
    }

    fn advance_origin(&mut self) {
        let place = self.place();
        let Node { cx, follower, origin, relay, guard, pacing, .. } = self;
        let chain = follower.chain();
        origin.note_readiness(cx, follower);
        for due in pacing.policy_mut(place).poll_origin(cx, follower, origin, relay, place) {
            match due {
                Due::Flush(flush) => cx.effects.push(Output::Flush(flush)),
                Due::Offer(round) if relay.sums().holds_origin(round, cx.me) => {}
                Due::Offer(round) => {
                    if let Some(sum) = origin.offer(cx, chain, guard, place, round) {
                        relay.hold_own(chain, round, sum);
                    }
                }
            }
        }
    }

    fn advance_sealing(&mut self) {
        let place = self.place();
        let Some(sealer) = self.consensus.sealer_mut() else { return };
        let schedule = sealer.schedule();
        if !self.pacing.policy(place).poll_deadline(&mut self.cx, sealer) {
            return;
        }
        self.refresh_row();
        let (summary, policy) = (self.summary(), self.pacing.policy(place));
        let Node { cx, follower, origin, relay, consensus, .. } = &*self;
        if policy.is_ready(cx, follower, origin, relay, &summary, schedule.round)
            && consensus.may_seal(cx, follower.chain(), &self.table, &summary)
        {
            let (report, table, tree) = (&self.report(), &self.table, &mut self.tree);
            let mut briefing = Briefing { report, summary: &summary, table, tree, place };
            self.consensus.seal(&mut self.cx, &self.follower, &self.relay, &mut briefing);
            self.announce_schedule(Some(schedule));
            self.cx.needs_pass = true;
        } else if let Some(until) = policy.retry_at(cx) {
            self.consensus.postpone(until);
            self.cx.needs_pass = true;
        }
    }
}

/// What one role has found, and the others must hear of.
impl Node {
    fn on_committed(&mut self, proposal: &[u8]) {
        let outcome = |seal: &_| self.consensus.sealer()?.outcome(seal);
        let change = self.follower.handle_committed(&mut self.cx, proposal, outcome);
        self.on_change(change);
    }

    /// The chain has moved, or the follower has found that its parent cannot move it.
    fn on_change(&mut self, change: Option<Change>) {
        let Some(change) = change else { return };
        self.check_version();
        let place = self.place();
        let Node { cx, follower, origin, relay, consensus, guard, table, tree, pacing, .. } = self;
        let chain = follower.chain();
        match change {
            Change::Applied(applied) => {
                guard.meter(cx, follower, relay.sums(), &applied);
                let sealed = relay.on_seal(cx, chain, &applied, |child| consensus.feeds(child));
                let outcome = origin.on_seal(cx, chain, place, &applied.manifest);
                tree.on_outcome(cx, chain, outcome, origin.commit_latency_s());
                guard.on_seal(cx, &applied.seal);
                table.on_seal(cx, chain, &applied.manifest);
                pacing.on_seal(&applied.manifest);
                sealed
                    .into_iter()
                    .for_each(|sealed| follower.keep(sealed, !relay.guests().is_empty()));
                if applied.reshapes_tree() || tree.plan().has_old_leader(follower.chain()) {
                    self.replan();
                }
            }
            Change::Jumped => {
                relay.on_jump(chain);
                origin.on_jump(cx, chain);
                self.replan();
            }
            Change::Abandoned => self.on_new_history(MoveReason::Diverged, false),
            Change::NewEpoch { founding } => self.on_new_history(MoveReason::NewCouncil, founding),
            Change::SealSkipped => self.change_parent(None, MoveReason::SkippedSeal),
            Change::Unverifiable(peer) if place.is_below(peer) => {
                tree.avoid(cx, peer, MoveReason::UnknownSigner);
                self.change_parent(None, MoveReason::UnknownSigner);
            }
            Change::Outranked(peer) if place.is_below(peer) => {
                tree.avoid(cx, peer, MoveReason::ParentDiverged);
            }
            Change::Unverifiable(_) | Change::Outranked(_) => {}
        }
    }

    /// The chain is now of a history that may not have our last seals, so all that came of those must go.
    fn on_new_history(&mut self, reason: MoveReason, founding: bool) {
        self.consensus.on_new_history(self.cx.now, founding);
        self.relay.on_new_history();
        self.guard.on_new_history();
        self.origin.on_new_history(&mut self.cx, self.follower.chain());
        self.change_parent(None, reason);
        // No connection may span two histories.
        for link in Vec::from_iter(self.cx.effects.backlogs.keys().copied()) {
            self.cx.effects.hang_up(link);
            self.handle_disconnected(self.cx.now, link);
        }
        self.replan();
    }

    fn change_parent(&mut self, to: Option<StationId>, reason: MoveReason) {
        let Node { cx, follower, relay, guard, table, tree, pacing, .. } = self;
        let moved = tree.change_parent(cx, follower.chain(), to, reason);
        follower.on_new_parent();
        relay.on_new_parent(moved.may_resend);
        guard.on_new_parent(cx, follower.chain());
        table.resend(cx.now);
        let old = pacing.adopt(moved.schedule);
        self.announce_schedule(old);
        self.cx.effects.event(Event::Parent { parent: to, reason });
        self.cx.needs_pass = true;
    }

    /// The roster, the council or the demoted stations may have changed.
    fn replan(&mut self) {
        self.tree.replan(&self.cx, self.follower.chain());
        self.table.replan(self.follower.chain().metadata());
        // They may have dialled before we knew that we are no relay.
        for guest in self.relay.guests() {
            self.follower.correct_roster(&mut self.cx, Link::In(guest));
        }
    }

    /// Tells the children at once, if keeping to the `old` schedule would do them harm.
    fn announce_schedule(&mut self, old: Option<Schedule>) {
        if pacing::is_urgent_change(self.cx.now, old, self.place().schedule) {
            self.send_heartbeats(Vec::from_iter(self.relay.children()), None);
        }
    }

    fn send_heartbeats(
        &mut self,
        peers: impl IntoIterator<Item = StationId>,
        echo: Option<Micros>,
    ) {
        let place = self.place();
        let Node { cx, follower, origin, relay, tree, .. } = self;
        for peer in peers {
            let heartbeat = Heartbeat { echo, ..tree.heartbeat(cx, follower, origin, place) };
            relay.send_heartbeat(cx, follower.chain(), peer, heartbeat);
        }
    }

    fn refresh_row(&mut self) {
        let Node { cx, follower, origin, relay, consensus, tree, .. } = &*self;
        let row = Row::own(cx, follower, origin, consensus, relay.has_buffers(), tree.need());
        self.table.keep_own(self.cx.now, row);
    }

    fn report(&self) -> Report {
        self.tree.report(&self.cx, self.chain(), &self.origin, &self.relay, &self.guard)
    }

    fn summary(&self) -> Summary {
        let has_waited = self.origin.has_had_time_to_step(&self.cx);
        self.table.summary(self.cx.now, self.chain().roster(), has_waited)
    }
}

/// Questions.
impl Node {
    /// The name of this start.
    pub fn incarnation(&self) -> Incarnation {
        self.origin.incarnation()
    }

    /// The newest seal and the metadata.
    pub fn chain(&self) -> &Chain {
        self.follower.chain()
    }

    /// A fragment's sealed state, unless it is catching up.
    pub fn params(&self, fragment: FragmentId) -> Option<&Arc<Params>> {
        Some(&self.follower.fragment(fragment)?.params)
    }

    /// Every fragment's sealed state, unless any is catching up or is corrupt. This hashes the model.
    pub fn all_params(&self) -> Option<Vec<Arc<Params>>> {
        self.follower.verified_params()
    }

    /// Whether the operator's run has had its training time. Stations then flush no more updates.
    pub fn is_over(&self) -> bool {
        self.chain().is_over(self.cx.settings())
    }

    /// Why this station has halted, if it has.
    pub fn halted(&self) -> Option<Halt> {
        self.cx.effects.halted()
    }

    /// A summary of this node's state.
    pub fn status(&self) -> Status {
        let Node { cx, follower, origin, relay, consensus, table, tree, .. } = self;
        let reach = table.present(cx.now).count() as u32;
        let bottleneck = Telemetry::bottleneck(cx, origin, tree, self.place());
        Status {
            reach,
            bottleneck,
            ..Status::new(cx, follower, origin, relay, consensus, tree, self.place())
        }
    }

    /// What is known here of how every station is doing.
    pub fn monitor(&self) -> Monitor<'_> {
        self.telemetry.monitor(&self.cx, &self.follower, &self.tree)
    }

    /// The round of this station's copy of a fragment, which may be behind the metadata or ahead of it.
    pub fn fragment_round(&self, id: FragmentId) -> Option<Round> {
        Some(self.follower.replica().get(id)?.round)
    }

    /// Panics if any role's invariants are broken. They hold whenever [`poll_output`](Self::poll_output)
    /// has just given none. The simulator calls this every time, and a real station never does.
    pub fn assert_invariants(&self) {
        if self.halted().is_none() {
            let (cx, chain, place) = (&self.cx, self.chain(), self.place());
            self.follower.assert_invariants(cx, place);
            self.origin.assert_invariants(chain);
            self.relay.assert_invariants(cx, &self.follower);
            self.consensus.assert_invariants(chain);
            self.guard.assert_invariants();
            self.table.assert_invariants(cx, self.incarnation());
            self.tree.assert_invariants(cx, place);
            self.pacing.assert_invariants(cx);
            self.telemetry.assert_invariants();
        }
    }

    /// Flips a bit, as faulty hardware would, and says whether there was one to flip. Any `bit` will do:
    /// it wraps around. Only tests call this.
    pub fn flip_bit(&mut self, place: Flip, bit: usize) -> bool {
        let flipped = match place {
            Flip::Fragment(_) | Flip::Ledger | Flip::Steps(_) => self.follower.flip_bit(place, bit),
            Flip::ProposedLedger | Flip::Proposal | Flip::Optimiser(_) => {
                self.consensus.flip_bit(place, bit)
            }
            Flip::Sum => self.relay.flip_bit(bit),
            Flip::Update => self.origin.flip_bit(bit),
        };
        flipped.is_some()
    }
}
