//! A seat on the council: the few stations that agree, by Raft, on the order of seals.
//!
//! An entry holds a seal and its sum, so a committed round is on a majority's disks in full.

mod leading;
mod log;
mod rejoin;
pub(crate) mod seats;
mod wire;

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Config, ProgressState, RawNode, StateRole};

use self::leading::Office;
use self::log::Log;
pub(crate) use self::log::founding_log;
use self::rejoin::{Inquiry, Rejoin, TERM_LEAP};
pub use self::wire::CouncilMessage;
use self::wire::{
    Base, Body, Entry, Position, Purpose, RaftMessage, Standing, raft_id, station_of,
};
use crate::effects::Effects;
use crate::links::BEAT;
use crate::schedule::Recent;
use crate::{File, Link, MS, Message, Micros, Round, SECOND, StationId, Ticket};

/// A tick is this fraction of the election timeout, which follows the measured delays.
const ELECTION_TICKS: usize = 10;
const HEARTBEAT_TICKS: usize = 2;
/// Members stand for election one after another, this many ticks apart, so votes are seldom split.
const STAGGER_TICKS: usize = 3;
const MIN_TIMEOUT: Micros = 220 * MS;
/// A member with this many entries that it cannot drop, or writes that have not finished, takes no more.
const MAX_ENTRIES: usize = 1 << 14;
const MAX_UNSYNCED: usize = 256;

/// What the council needs to know of the rest of the node.
pub(crate) struct Circumstances<'a> {
    /// The seats according to the books, best link first.
    pub seats: &'a [StationId],
    /// The newest round that the books and every fragment have reached. The log can take them on.
    pub reached: Option<Round>,
    /// The newest round that checkpoints cover.
    pub durable: Option<Round>,
    /// The usual round trip to most other members. One slow link does not slow elections.
    pub round_trip: Micros,
    /// On the leader, the members that get their seals from Raft alone, and not along the tree too.
    pub relying: &'a [StationId],
    /// Whether our link has proved too slow for a leader.
    pub resting: bool,
}

/// One batch of Raft's work, waiting for the disk.
struct Unsynced {
    ticket: Option<Ticket>,
    since: Micros,
    number: u64,
    /// The log's last index at the time, and how long the other members took to commit that far.
    index: u64,
    others_took: Option<Micros>,
    messages: Vec<eraftpb::Message>,
}

pub(crate) struct Council {
    me: StationId,
    raft: RawNode<Log>,
    rejoin: Rejoin,
    nonce: u64,
    office: Option<Office>,
    unsynced: VecDeque<Unsynced>,
    sync_times: Recent,
    /// How long the latest write took.
    latest_sync: Micros,
    sync_timed_at: Micros,
    /// A leader's snapshot. It is taken once our own checkpoints cover it.
    offered: Option<(StationId, RaftMessage)>,
    /// The last entry that the node has taken.
    delivered: u64,
    /// The checkpoint before the latest. The log is kept back to it, for members that are behind.
    retained: (Round, Round),
    ticked_at: Micros,
    last_leader: Option<StationId>,
    leaderless_since: Option<Micros>,
}

/// The answer of a station with no seat to a member that is rejoining.
pub(crate) fn answer_without_seat(
    from: StationId,
    message: &CouncilMessage,
    effects: &mut Effects,
) {
    if let Body::Rejoin { nonce, .. } = message.0 {
        send(from, Body::Standing { nonce, standing: Standing::default() }, effects);
    }
}

fn send(to: StationId, body: Body, effects: &mut Effects) {
    // Raft's messages keep to the connection that their sender dialled, and so stay in order.
    let link = if matches!(body, Body::Standing { .. }) { Link::In(to) } else { Link::Out(to) };
    effects.send(link, Message::Council(CouncilMessage(body)));
}

impl Council {
    /// Takes a seat, with whatever log the disk has. A log that makes no sense counts as none.
    pub fn new(
        now: Micros,
        me: StationId,
        nonce: u64,
        records: &[Bytes],
        effects: &mut Effects,
    ) -> Council {
        let log = Log::load(records).unwrap_or_else(|| {
            effects.replace(File::Council, Vec::new());
            Log::default()
        });
        let (delivered, round) = (log.base.position.index, log.base.round);
        let config = Config {
            id: raft_id(me),
            applied: delivered,
            election_tick: ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            max_election_tick: usize::MAX,
            max_size_per_msg: 16 << 10,
            max_inflight_msgs: 64,
            check_quorum: true,
            pre_vote: true,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Council {
            me,
            raft: RawNode::new(&config, log, &logger).expect("the settings and the log are valid"),
            rejoin: Rejoin::Asking(Inquiry::new(now, nonce)),
            nonce,
            office: None,
            unsynced: VecDeque::new(),
            sync_times: Recent::default(),
            latest_sync: 0,
            sync_timed_at: now,
            offered: None,
            delivered,
            retained: (round, round),
            ticked_at: now,
            last_leader: None,
            leaderless_since: None,
        }
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    /// Raft's members, which may differ from the seats in the books for a while.
    pub fn members(&self) -> impl Iterator<Item = StationId> {
        self.log().applied.members()
    }

    /// The last round that this member knows to be committed.
    pub fn committed_round(&self) -> Round {
        self.log().applied.round
    }

    pub fn is_voting(&self) -> bool {
        matches!(self.rejoin, Rejoin::Done) && self.log().applied.voters.contains(&self.me)
    }

    /// The round that checkpoints must cover before this member can go on.
    pub fn awaited_checkpoint(&self) -> Option<Round> {
        Some(self.offered.as_ref()?.1.base.as_ref()?.round)
    }

    /// The oldest committed proposal that the node has not taken yet.
    pub fn peek_committed(&mut self) -> Option<(Round, Bytes)> {
        while self.delivered < self.log().applied.position.index {
            if let Some(Entry { purpose: Purpose::Seal(round), data, .. }) =
                self.log().get(self.delivered + 1)
            {
                return Some((*round, data.clone()));
            }
            self.delivered += 1;
        }
        None
    }

    pub fn pop_committed(&mut self) {
        self.delivered += 1;
    }

    pub fn handle_message(
        &mut self,
        now: Micros,
        from: StationId,
        message: CouncilMessage,
        effects: &mut Effects,
    ) {
        if let Some(office) = &mut self.office {
            office.watch.heard(now, from);
        }
        match (message.0, &mut self.rejoin) {
            (Body::Rejoin { nonce, raise_to }, _) => {
                self.raise_term(raise_to);
                self.begin_admission(from, nonce);
                send(from, Body::Standing { nonce, standing: self.standing() }, effects);
            }
            (Body::Standing { nonce, standing }, Rejoin::Asking(inquiry))
                if nonce == inquiry.nonce =>
            {
                inquiry.note(now, from, standing);
            }
            (Body::Admit { nonce, barrier }, Rejoin::Asking(inquiry)) if nonce == inquiry.nonce => {
                self.raise_term(barrier.term);
                self.rejoin = Rejoin::Behind { floor: barrier, admitted: true, since: now };
            }
            (Body::Raft(message), Rejoin::Behind { .. } | Rejoin::Done) => self.step(from, message),
            _ => {}
        }
    }

    /// A leader whose connection has closed need not be waited for. If it is in fact alive, the others
    /// will turn down the pre-vote.
    pub fn handle_disconnected(&mut self, now: Micros, peer: StationId) {
        if self.raft.raft.leader_id == raft_id(peer) {
            self.raft.raft.election_elapsed = self.raft.raft.election_elapsed.max(ELECTION_TICKS);
            self.ticked_at = now - SECOND;
        }
    }

    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        if let Some(batch) = self.unsynced.iter_mut().find(|batch| batch.ticket == Some(ticket)) {
            batch.ticket = None;
            self.latest_sync = now - batch.since;
            // One stall holds up many writes, and must not fill the record by itself.
            if batch.since >= self.sync_timed_at {
                self.sync_times.push(now, now - batch.since);
                self.sync_timed_at = now;
            }
        }
    }

    fn standing(&self) -> Standing {
        let raft = &self.raft.raft;
        let has_log = self.members().any(|id| id == self.me);
        let last = Position { term: raft.raft_log.last_term(), index: raft.raft_log.last_index() };
        let led = raft.leader_id != 0 && raft.election_elapsed < ELECTION_TICKS;
        let voters = (self.log().applied.position, self.log().applied.voters.clone());
        Standing { term: raft.term, last: has_log.then_some(last), led, voters }
    }

    /// Enters `term` as if we had already voted in it, as we may have.
    fn raise_term(&mut self, term: u64) {
        let raft = &mut self.raft.raft;
        if term > raft.term {
            raft.become_follower(term, 0);
        }
        if term == raft.term && raft.vote == 0 {
            raft.vote = raft.id;
        }
    }

    fn step(&mut self, from: StationId, message: RaftMessage) {
        let takes = match message.kind() {
            Some(MessageType::MsgRequestVote | MessageType::MsgRequestPreVote) => {
                self.rejoin.may_vote_for(message.log)
            }
            Some(MessageType::MsgAppend) => {
                self.log().len() < MAX_ENTRIES && self.unsynced.len() < MAX_UNSYNCED
            }
            // It can only be from before our restart, and the library would panic.
            Some(MessageType::MsgHeartbeat) => {
                message.commit.index <= self.raft.raft.raft_log.last_index()
            }
            Some(MessageType::MsgSnapshot) => {
                // An earlier offer is kept, or we would chase a moving target.
                if self.offered.as_ref().is_none_or(|(_, offered)| offered.term < message.term) {
                    self.offered = message.base.is_some().then_some((from, message));
                }
                return;
            }
            kind => kind.is_some(),
        };
        if let Some(message) = message.to_raft(from, self.me).filter(|_| takes) {
            // Raft refuses messages from stations that it does not count as members. That is no fault.
            _ = self.raft.step(message);
        }
    }

    pub fn advance(&mut self, now: Micros, around: &Circumstances, effects: &mut Effects) {
        let timeout = self.election_timeout(now, around);
        if self.awaited_checkpoint().is_some_and(|round| Some(round) <= around.durable)
            && let Some(message) =
                self.offered.take().and_then(|(from, m)| m.to_raft(from, self.me))
        {
            _ = self.raft.step(message);
        }
        self.advance_rejoin(now, around, timeout, effects);
        self.tick(now, around, timeout, effects);
        while self.finish_synced(effects) || self.raft.has_ready() {
            if self.raft.has_ready() {
                self.take_ready(now, effects);
            }
        }
        self.advance_office(now, (around.relying, timeout), effects);
        if let Some(durable) = around.durable.filter(|round| *round > self.retained.1 + 32) {
            self.retained = (self.retained.1, durable);
            let index = self.delivered.min(self.raft.raft.raft_log.applied);
            self.raft.mut_store().compact(index, self.retained.0);
            effects.replace(File::Council, self.log().records());
        }
    }

    fn election_timeout(&mut self, now: Micros, around: &Circumstances) -> Micros {
        let leader = station_of(self.raft.raft.leader_id);
        self.last_leader = leader.or(self.last_leader);
        self.leaderless_since = leader.is_none().then(|| self.leaderless_since.unwrap_or(now));
        // Without a leader nothing is written, so a figure from a stall would never be corrected.
        let sync = self.sync_times.quantile(0.4).unwrap_or(0).min(SECOND);
        let measured = 2 * around.round_trip + 3 * sync + 50 * MS;
        // If elections keep failing, something is slower than was measured.
        let struggle = self.leaderless_since.map_or(0, |since| (now - since) / 4);
        let struggle = struggle.min(SECOND.max(3 * self.latest_sync));
        measured.max(MIN_TIMEOUT).max(struggle)
    }

    fn advance_rejoin(
        &mut self,
        now: Micros,
        around: &Circumstances,
        timeout: Micros,
        effects: &mut Effects,
    ) {
        if let Rejoin::Asking(Inquiry { raise_to, .. }) = self.rejoin {
            self.raise_term(raise_to);
        }
        let (standing, members) = (self.standing(), self.log().applied.clone());
        match &mut self.rejoin {
            Rejoin::Asking(inquiry) => {
                inquiry.note(now, self.me, Standing { led: false, ..standing });
                // A member with no log can only wait for a leader.
                let voters = standing.last.map_or(Vec::new(), |_| inquiry.latest_voters());
                if let Some(floor) = inquiry.review(now, &voters, 4 * timeout) {
                    self.rejoin = Rejoin::Behind { floor, admitted: false, since: now };
                } else if inquiry.asked_at.is_none_or(|at| effects.is_due(now, at + BEAT)) {
                    inquiry.asked_at = Some(now);
                    let body = Body::Rejoin { nonce: inquiry.nonce, raise_to: inquiry.raise_to };
                    let unseated = members.members().filter(|id| !around.seats.contains(id));
                    for peer in around.seats.iter().copied().chain(unseated) {
                        send(peer, body.clone(), effects);
                    }
                }
            }
            Rejoin::Behind { floor, .. } if standing.last >= Some(*floor) => {
                self.rejoin = Rejoin::Done
            }
            Rejoin::Behind { since, .. } if standing.led => *since = now,
            // Whoever had the floor's log has gone.
            Rejoin::Behind { since, .. } if now - *since > 8 * timeout => {
                self.nonce = self.nonce.wrapping_add(1);
                self.rejoin = Rejoin::Asking(Inquiry::new(now, self.nonce));
            }
            _ => {}
        }
    }

    fn tick(
        &mut self,
        now: Micros,
        around: &Circumstances,
        timeout: Micros,
        effects: &mut Effects,
    ) {
        let tick = timeout / ELECTION_TICKS as Micros;
        // Ticks missed in a pause are not made up: the others' messages have not been read either.
        if effects.is_due(now, self.ticked_at + tick) {
            self.ticked_at = now;
            effects.is_due(now, now + tick);
            let disk_is_stuck = self.disk_is_stuck(now, timeout);
            let needed = self.log().applied.voters.len() == 1
                || self.leaderless_since.is_some_and(|since| now - since > 8 * timeout);
            let fit = self.is_voting()
                && !disk_is_stuck
                && (needed || !around.resting)
                && around.reached >= Some(self.log().base.round);
            let others = around.seats.iter().filter(|id| Some(**id) != self.last_leader);
            let rank = others.take_while(|id| **id != self.me).count();
            let raft = &mut self.raft.raft;
            if !fit && raft.state != StateRole::Follower {
                raft.become_follower(raft.term, 0);
            }
            // This replaces the library's own draw, which a seed could not replay.
            let mut turn = ELECTION_TICKS + 1 + rank * STAGGER_TICKS;
            // Two members that have split a vote may hold the same rank, and would split the next.
            let stood = raft.vote == raft.id && !raft.term.is_multiple_of(TERM_LEAP);
            if stood && raft.leader_id == 0 {
                turn += self.nonce.rotate_right(4 * (raft.term % 16) as u32) as usize % 16;
            }
            // A lone voter wins at once, and the library would panic if its log were not synced.
            let stands = fit && raft.raft_log.persisted == raft.raft_log.last_index();
            raft.set_randomized_election_timeout(if stands { turn } else { usize::MAX - 1 });
            self.raft.tick();
        }
    }

    /// Whether this member should leave the lead to another. A leader does so only if the others' disks
    /// are much faster than its own: when all are slow, an election would only add to the delay.
    fn disk_is_stuck(&mut self, now: Micros, timeout: Micros) -> bool {
        let committed = self.raft.raft.raft_log.committed;
        for batch in self.unsynced.iter_mut().take_while(|batch| batch.index <= committed) {
            batch.others_took.get_or_insert(now - batch.since);
        }
        let leads = self.leading_term().is_some();
        self.unsynced.front().is_some_and(|batch| {
            let usual = if leads { batch.others_took } else { Some(0) };
            usual.is_some_and(|usual| now - batch.since > 8 * timeout.max(usual))
        })
    }

    fn take_ready(&mut self, now: Micros, effects: &mut Effects) {
        let mut ready = self.raft.ready();
        let log = self.raft.mut_store();
        let restored = Base::from_raft(ready.snapshot()).map(|base| log.restore(base)).is_some();
        let records = log.update(ready.hs(), ready.entries());
        let ticket = if restored {
            self.delivered = log.base.position.index;
            Some(effects.replace(File::Council, log.records()))
        } else {
            (!records.is_empty()).then(|| effects.append(File::Council, records))
        };
        for entry in ready.take_committed_entries().iter().map(Entry::from_raft) {
            self.raft.mut_store().applied.pass(&entry);
            if let Purpose::Seat(change) = entry.purpose {
                _ = self.raft.apply_conf_change(&change.to_raft());
            }
        }
        // An answer to a heartbeat promises nothing, so a slow disk need not make us look dead.
        let is_prompt = |m: &eraftpb::Message| m.msg_type == MessageType::MsgHeartbeatResponse;
        let (prompt, messages): (Vec<_>, _) =
            ready.take_persisted_messages().into_iter().partition(is_prompt);
        let sendable = [ready.take_messages(), prompt].concat();
        match self.unsynced.back_mut() {
            Some(last) if ticket.is_none() && messages.is_empty() => last.number = ready.number(),
            _ => self.unsynced.push_back(Unsynced {
                ticket,
                since: now,
                number: ready.number(),
                index: self.raft.raft.raft_log.last_index(),
                others_took: None,
                messages,
            }),
        }
        self.raft.advance_append_async(ready);
        self.send_raft(sendable, effects);
    }

    /// Acts on the batches that are durable. Returns whether there were any.
    fn finish_synced(&mut self, effects: &mut Effects) -> bool {
        let synced = self.unsynced.iter().take_while(|batch| batch.ticket.is_none()).count();
        for batch in self.unsynced.drain(..synced).collect::<Vec<_>>() {
            self.raft.on_persist_ready(batch.number);
            self.send_raft(batch.messages, effects);
        }
        let log = &self.raft.raft.raft_log;
        self.raft.advance_apply_to(
            self.log().applied.position.index.min(log.persisted).max(log.applied),
        );
        synced > 0
    }

    fn send_raft(&mut self, messages: Vec<eraftpb::Message>, effects: &mut Effects) {
        for message in messages {
            let Some(to) = station_of(message.to) else { continue };
            // Heartbeats overtake appends, and each answer to one makes a probing leader send again.
            let progress = self.raft.raft.prs().get(message.to);
            let streaming =
                progress.is_some_and(|progress| progress.state == ProgressState::Replicate);
            let room = if streaming { 64 } else { 1 };
            let backlog = effects.backlog(Link::Out(to));
            if message.msg_type == MessageType::MsgAppend && (backlog >= room || self.spares(to)) {
                self.raft.report_unreachable(message.to);
            } else {
                send(to, Body::Raft(RaftMessage::from_raft(&message)), effects);
            }
        }
    }
}
