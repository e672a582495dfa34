//! The Raft library, behind an interface in our own types. No other file names it.
//!
//! Some of these methods reach into the library's public fields, so read them all before changing its
//! version. Its types are Protocol Buffers, whose parser is kept away from the network and the disk:
//! only bytes made here ever reach it.

use bytes::Bytes;
use protobuf::{Message as _, ProtobufEnum as _};
use raft::eraftpb::{self, ConfChange, ConfChangeType, ConfState, EntryType, MessageType};
use raft::{
    Config, GetEntriesContext, ProgressState, RaftState, RawNode, SnapshotStatus, StateRole,
    Storage, StorageError,
};

use super::log::{HardState, Log};
use super::wire::{Base, Entry, Position, Purpose, RaftMessage, SeatChange};
use crate::config::MAX_IN_FLIGHT;
use crate::timers::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::{Micros, StationId, encode};

/// One member's Raft state machine, with its log.
pub(super) struct Raft {
    me: StationId,
    node: RawNode<Log>,
}

/// The kinds of message that members send each other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Append,
    Snapshot,
    Heartbeat,
    HeartbeatReply,
    PreVote,
    Vote,
    /// The reply to an append or to a request for a vote.
    Reply,
}

/// A message that Raft wants sent.
pub(super) struct Outgoing(eraftpb::Message);

/// One batch of Raft's work. The log in memory has it already.
pub(super) struct Batch {
    /// For [`Raft::note_synced`].
    pub number: u64,
    /// Whether a snapshot has replaced the whole log, so that the file must be rewritten.
    pub restored: bool,
    /// Otherwise, the records to append.
    pub records: Vec<Bytes>,
    /// The messages that may go at once.
    pub sendable: Vec<Outgoing>,
    /// The messages that must wait until the batch is on the disk.
    pub held: Vec<Outgoing>,
}

/// What a leader knows of another member's log.
pub(super) struct Replication {
    /// The last entry that the member has on its disk.
    pub matched: u64,
    /// The next entry to send.
    pub next: u64,
    /// Whether entries go out without waiting for replies. If not, the leader is probing.
    pub is_streaming: bool,
}

/// Raft keeps zero for nobody.
pub(super) fn raft_id(station: StationId) -> u64 {
    u64::from(station.0) + 1
}

fn station_of(raft_id: u64) -> Option<StationId> {
    Some(StationId(u32::try_from(raft_id.checked_sub(1)?).ok()?))
}

// The log.
impl Raft {
    pub fn new(me: StationId, log: Log) -> Raft {
        let config = Config {
            id: raft_id(me),
            applied: log.base.position.index,
            election_tick: ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            max_election_tick: usize::MAX,
            max_size_per_msg: 16 << 10,
            max_inflight_msgs: MAX_IN_FLIGHT,
            check_quorum: true,
            pre_vote: true,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &logger).expect("the settings and the log are valid");
        Raft { me, node }
    }

    pub fn log(&self) -> &Log {
        self.node.store()
    }

    pub fn log_mut(&mut self) -> &mut Log {
        self.node.mut_store()
    }

    /// The last entry, which may not have reached [`Raft::log`] yet.
    pub fn last(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    /// The last entry that is on our own disk.
    pub fn synced(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.term(log.persisted).unwrap_or(0), index: log.persisted }
    }

    pub fn committed_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub fn applied_index(&self) -> u64 {
        self.node.raft.raft_log.applied
    }

    pub fn step(&mut self, from: StationId, message: &RaftMessage) {
        // Raft refuses messages from stations that it does not count as members. That is no fault.
        _ = message.to_raft(from, self.me).map(|message| self.node.step(message));
    }

    pub fn has_batch(&self) -> bool {
        self.node.has_ready()
    }

    /// Enters Raft's latest work in the log, and carries out the changes of seats that have committed.
    pub fn take_batch(&mut self) -> Batch {
        let mut ready = self.node.ready();
        let log = self.log_mut();
        let restored = Base::from_raft(ready.snapshot()).map(|base| log.restore(base)).is_some();
        let hard =
            ready.hs().map(|hs| HardState { term: hs.term, vote: hs.vote, commit: hs.commit });
        let records = log.update(hard, ready.entries().iter().map(Entry::from_raft));
        for entry in ready.take_committed_entries().iter().map(Entry::from_raft) {
            self.log_mut().applied.pass(&entry);
            if let Purpose::Seat(change) = entry.purpose {
                _ = self.node.apply_conf_change(&change.to_raft());
            }
        }
        // An answer to a heartbeat promises nothing, so a slow disk need not make us look dead.
        let (prompt, held): (Vec<_>, _) =
            (ready.take_persisted_messages().into_iter().map(Outgoing))
                .partition(|message| message.kind() == Some(Kind::HeartbeatReply));
        let sendable = ready.take_messages().into_iter().map(Outgoing).chain(prompt).collect();
        let number = ready.number();
        self.node.advance_append_async(ready);
        Batch { number, restored, records, sendable, held }
    }

    /// Takes word that the batches up to `number` are on the disk.
    pub fn note_synced(&mut self, number: u64) {
        self.node.on_persist_ready(number);
    }

    /// Counts entries as applied, as far as they are both committed and on our own disk.
    pub fn apply_synced(&mut self) {
        let index = self.log().applied.position.index.min(self.synced().index);
        self.node.advance_apply_to(index.max(self.applied_index()));
    }

    /// Takes a member's word that an entry of our log is committed. If that entry removed the member,
    /// it will never vote again, and without knowing so we would go on counting it among the voters.
    pub fn learn_commit(&mut self, entry: Position) {
        let may_learn = !self.is_leader() && entry.index <= self.last().index;
        // A candidate must not have its voters changed in the middle of a count.
        if may_learn && self.node.raft.raft_log.maybe_commit(entry.index, entry.term) {
            self.stand_down();
        }
    }
}

// Elections.
impl Raft {
    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn leader(&self) -> Option<StationId> {
        station_of(self.node.raft.leader_id)
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Whether we lead, or follow a leader that we have heard lately.
    pub fn is_led(&self) -> bool {
        self.leader().is_some() && self.node.raft.election_elapsed < ELECTION_TICKS
    }

    pub fn has_voted_for_itself(&self) -> bool {
        self.node.raft.vote == self.node.raft.id
    }

    /// Becomes a follower of nobody, in the same term.
    pub fn resign(&mut self) {
        self.node.raft.become_follower(self.term(), 0);
    }

    /// Resigns, if we lead or are a candidate.
    pub fn stand_down(&mut self) {
        if self.node.raft.state != StateRole::Follower {
            self.resign();
        }
    }

    /// Enters `term` as if we had already voted in it, as we may have.
    pub fn raise_term(&mut self, term: u64) {
        let raft = &mut self.node.raft;
        if term > raft.term {
            raft.become_follower(term, 0);
        }
        if term == raft.term && raft.vote == 0 {
            raft.vote = raft.id;
        }
    }

    pub fn forget_leader(&mut self) {
        self.node.raft.leader_id = 0;
    }

    /// The ticks since we last heard from a leader.
    pub fn silent_ticks(&mut self) -> &mut usize {
        &mut self.node.raft.election_elapsed
    }

    /// Lets a tick pass. We stand for election after `turn` silent ticks, if there is one. That replaces
    /// the library's own draw, which a seed could not replay.
    pub fn tick(&mut self, turn: Option<usize>, pre_vote: bool, is_learner: bool) {
        // A lone voter wins at once, and the library would panic if its log were not synced.
        let turn = turn.filter(|_| self.synced().index == self.last().index);
        let raft = &mut self.node.raft;
        raft.pre_vote = pre_vote;
        raft.set_randomized_election_timeout(turn.unwrap_or(usize::MAX - 1));
        // The library never has a learner stand.
        if is_learner && raft.state != StateRole::Leader && raft.pass_election_timeout() {
            raft.election_elapsed = 0;
            _ = self.node.campaign();
        }
        self.node.tick();
    }
}

// Leading.
impl Raft {
    /// Returns whether Raft took the proposal.
    pub fn propose(&mut self, purpose: Purpose, data: Bytes) -> bool {
        match purpose {
            Purpose::Seat(change) => {
                self.node.propose_conf_change(encode(&purpose), change.to_raft())
            }
            _ => self.node.propose(encode(&purpose), data.into()),
        }
        .is_ok()
    }

    pub fn is_changing_seats(&self) -> bool {
        self.node.raft.has_pending_conf()
    }

    pub fn replication(&self, member: StationId) -> Option<Replication> {
        self.node.raft.prs().get(raft_id(member)).map(|progress| Replication {
            matched: progress.matched,
            next: progress.next_idx,
            is_streaming: progress.state == ProgressState::Replicate,
        })
    }

    /// Forgets all that a member has acknowledged, and probes it from `next`. Says whether it is a member.
    pub fn forget_acknowledged(&mut self, member: StationId, next: u64) -> bool {
        let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(member)) else {
            return false;
        };
        (progress.matched, progress.committed_index, progress.pending_snapshot) = (0, 0, 0);
        progress.become_probe();
        progress.next_idx = next;
        true
    }

    /// Limits the appends that may be on their way to a member.
    pub fn limit_in_flight(&mut self, member: StationId, most: usize) {
        self.node.raft.adjust_max_inflight_msgs(raft_id(member), most);
    }

    /// Takes word that an append to the member was not sent.
    pub fn note_unsent(&mut self, member: StationId) {
        self.node.report_unreachable(raft_id(member));
    }

    /// Has the snapshot sent again, if the member is waiting for one.
    pub fn retry_snapshot(&mut self, member: StationId) {
        self.node.report_snapshot(raft_id(member), SnapshotStatus::Failure);
    }
}

impl Kind {
    fn of(kind: MessageType) -> Option<Kind> {
        use MessageType::*;
        Some(match kind {
            MsgAppend => Kind::Append,
            MsgSnapshot => Kind::Snapshot,
            MsgHeartbeat => Kind::Heartbeat,
            MsgHeartbeatResponse => Kind::HeartbeatReply,
            MsgRequestPreVote => Kind::PreVote,
            MsgRequestVote => Kind::Vote,
            MsgAppendResponse | MsgRequestPreVoteResponse | MsgRequestVoteResponse => Kind::Reply,
            _ => return None,
        })
    }
}

impl Outgoing {
    pub fn to(&self) -> Option<StationId> {
        station_of(self.0.to)
    }

    pub fn kind(&self) -> Option<Kind> {
        Kind::of(self.0.msg_type)
    }

    pub fn sent_at(&self, now: Micros) -> RaftMessage {
        RaftMessage::from_raft(now, &self.0)
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit } = self.hard;
        let hard = eraftpb::HardState { term, vote, commit, ..Default::default() };
        Ok(RaftState::new(hard, self.base.conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let (max_size, mut size, mut entries) =
            (max_size.into().unwrap_or(u64::MAX), 0, Vec::new());
        for index in low..high {
            let entry = self.get(index).ok_or(StorageError::Compacted)?;
            size += 32 + entry.data.len() as u64;
            if size > max_size && !entries.is_empty() {
                break;
            }
            entries.push(entry.to_raft());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.position.term),
            None if index == self.base.position.index => Ok(self.base.position.term),
            None if index < self.base.position.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.position.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(self.applied.to_raft())
    }
}

impl SeatChange {
    fn to_raft(self) -> ConfChange {
        let (change_type, station) = match self {
            SeatChange::Invite(station) => (ConfChangeType::AddLearnerNode, station),
            SeatChange::Promote(station) => (ConfChangeType::AddNode, station),
            SeatChange::Remove(station) => (ConfChangeType::RemoveNode, station),
        };
        ConfChange { change_type, node_id: raft_id(station), ..ConfChange::default() }
    }
}

impl Purpose {
    fn of(entry: &eraftpb::Entry) -> Purpose {
        // The entry with which a leader opens its term has no context.
        postcard::from_bytes(&entry.context).unwrap_or(Purpose::Barrier)
    }
}

impl Entry {
    fn from_raft(entry: &eraftpb::Entry) -> Entry {
        let purpose = Purpose::of(entry);
        let data =
            if matches!(purpose, Purpose::Seal(_)) { entry.data.clone() } else { Bytes::new() };
        Entry { position: Position { term: entry.term, index: entry.index }, purpose, data }
    }

    fn to_raft(&self) -> eraftpb::Entry {
        let (entry_type, data) = match self.purpose {
            Purpose::Seat(change) => {
                let data = change.to_raft().write_to_bytes().unwrap_or_default();
                (EntryType::EntryConfChange, data.into())
            }
            _ => (EntryType::EntryNormal, self.data.clone()),
        };
        let Position { term, index } = self.position;
        let context = encode(&self.purpose).into();
        eraftpb::Entry { entry_type, term, index, data, context, ..eraftpb::Entry::default() }
    }
}

impl Base {
    fn conf_state(&self) -> ConfState {
        let ids =
            |stations: &[StationId]| stations.iter().copied().map(raft_id).collect::<Vec<_>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }

    fn to_raft(&self) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot { data: encode(self).into(), ..Default::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.position.term, self.position.index);
        metadata.set_conf_state(self.conf_state());
        snapshot
    }

    fn from_raft(snapshot: &eraftpb::Snapshot) -> Option<Base> {
        postcard::from_bytes(&snapshot.data).ok()
    }
}

impl RaftMessage {
    /// Its kind, unless that is one which the library keeps for local use.
    pub fn kind(&self) -> Option<Kind> {
        Kind::of(MessageType::from_i32(self.kind)?)
    }

    fn from_raft(now: Micros, message: &eraftpb::Message) -> RaftMessage {
        RaftMessage {
            kind: message.msg_type.value(),
            term: message.term,
            log: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject: message.reject,
            reject_hint: message.reject_hint,
            entries: message.entries.iter().map(Entry::from_raft).collect(),
            base: message.snapshot.as_ref().and_then(Base::from_raft),
            sent_at: matches!(message.entries.as_slice(), [one] if !one.data.is_empty())
                .then_some(now),
        }
    }

    fn to_raft(&self, from: StationId, to: StationId) -> Option<eraftpb::Message> {
        Some(eraftpb::Message {
            msg_type: self.kind().and(MessageType::from_i32(self.kind))?,
            from: raft_id(from),
            to: raft_id(to),
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject,
            reject_hint: self.reject_hint,
            entries: self.entries.iter().map(Entry::to_raft).collect(),
            snapshot: self.base.as_ref().map(Base::to_raft).into(),
            ..eraftpb::Message::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The library parses only the changes of members that it is asked to propose. `deny.toml` relies on this.
    #[test]
    fn a_peer_cannot_reach_the_protobuf_parser() {
        let (change, data) = (SeatChange::Invite(StationId(5)), Bytes::from_static(b"hostile"));
        let entry = Entry { position: Position::default(), purpose: Purpose::Seat(change), data };
        assert_eq!(entry.to_raft().data, change.to_raft().write_to_bytes().unwrap());

        let passes = |msg_type| {
            let message = eraftpb::Message { msg_type, ..eraftpb::Message::default() };
            RaftMessage::from_raft(0, &message).to_raft(StationId(0), StationId(1)).is_some()
        };
        assert!(passes(MessageType::MsgAppend) && !passes(MessageType::MsgPropose));
    }
}
