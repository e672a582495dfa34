//! The council's messages and log entries in our own encoding.
//!
//! The Raft library's types are Protocol Buffers, whose parser is kept away from the network and the
//! disk: only bytes made here ever reach it.

use bytes::Bytes;
use protobuf::{Message as _, ProtobufEnum as _};
use raft::eraftpb::{self, ConfChange, ConfChangeType, ConfState, EntryType, MessageType};
use serde::{Deserialize, Serialize};

use crate::state::replay::Proposal;
use crate::{Micros, Round, StationId, encode};

/// A message between members of the council.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CouncilMessage(pub(super) Body);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Body {
    Raft(RaftMessage),
    /// From a member that has just started. A receiver whose term is below `raise_to` raises it.
    Rejoin {
        nonce: u64,
        raise_to: u64,
        /// The last entry that it knows to be committed. It may be the only one left that does.
        committed: Position,
    },
    /// The answer to that, from anyone.
    Standing {
        nonce: u64,
        standing: Standing,
    },
    /// The answer from a leader, once it has committed `barrier` without the asker's help.
    Admit {
        nonce: u64,
        barrier: Position,
    },
    /// From the leader of `term`, which has given up the lead.
    Resigned {
        term: u64,
    },
}

/// A place in the log. A later term outranks a higher index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Standing {
    pub term: u64,
    /// The end of its log, if it has one.
    pub last: Option<Position>,
    /// Whether it leads, or follows a leader that it has heard lately.
    pub led: bool,
    /// The last entry that it knows to be committed, and the voters as of that one.
    pub voters: (Position, Vec<StationId>),
    /// The voters as they would be if its whole log were committed.
    pub proposed: Vec<StationId>,
    /// The last round in its log, committed or not.
    pub logged: Round,
    /// Whether this is its first start in the run, or it has just founded an epoch.
    pub is_new: bool,
    /// How far its metadata and its model have come.
    pub sealed: Progress,
}

/// How far a history goes: the term of its last seal, and that seal's round. A later term outranks a
/// higher round, since the earlier term's last seals may have been abandoned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub term: u64,
    pub round: Round,
}

/// A change to the members. One at a time is enough for a safe change of majority.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum SeatChange {
    Invite(StationId),
    Promote(StationId),
    Remove(StationId),
}

/// What an entry is for. It travels in the entry's context.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Purpose {
    Barrier,
    /// The entry's data is the round's proposal.
    Seal(Round),
    Seat(SeatChange),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub position: Position,
    pub purpose: Purpose,
    pub data: Bytes,
}

/// All that Raft needs in place of the entries up to some position. The model is not in it: a member
/// fetches that along the tree, like any other station.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Base {
    pub position: Position,
    /// The last round sealed by then.
    pub round: Round,
    pub voters: Vec<StationId>,
    pub learners: Vec<StationId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RaftMessage {
    kind: i32,
    pub term: u64,
    pub log: Position,
    pub commit: Position,
    reject: bool,
    reject_hint: u64,
    entries: Vec<Entry>,
    pub base: Option<Base>,
    /// The sender's clock, on a message with one seal. From it the member learns how fast its link is.
    pub sent_at: Option<Micros>,
}

/// Raft keeps zero for nobody.
pub(super) fn raft_id(station: StationId) -> u64 {
    u64::from(station.0) + 1
}

pub(super) fn station_of(raft_id: u64) -> Option<StationId> {
    Some(StationId(u32::try_from(raft_id.checked_sub(1)?).ok()?))
}

impl RaftMessage {
    /// The places that a leader's message says are in its log.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        let previous = (self.kind() == Some(MessageType::MsgAppend)).then_some(self.log);
        let entries = self.entries.iter().map(|entry| entry.position);
        previous.into_iter().chain(entries).chain(self.base.as_ref().map(|base| base.position))
    }
}

impl CouncilMessage {
    /// Whether the sender leads, or asks to.
    pub(crate) fn claims_the_lead(&self) -> bool {
        use MessageType::*;
        let Body::Raft(message) = &self.0 else { return false };
        matches!(
            message.kind(),
            Some(MsgAppend | MsgHeartbeat | MsgRequestPreVote | MsgRequestVote)
        )
    }

    /// If it carries one seal: when it was sent, and its size in bytes.
    pub(crate) fn load(&self) -> Option<(Micros, usize)> {
        let Body::Raft(message) = &self.0 else { return None };
        let bytes = message.entries.iter().map(|entry| entry.data.len()).sum();
        Some((message.sent_at?, bytes))
    }

    /// Appends stay in order with each other, whether or not they carry entries.
    pub(crate) fn is_bulk(&self) -> bool {
        matches!(&self.0, Body::Raft(message) if message.kind() == Some(MessageType::MsgAppend))
    }
}

impl SeatChange {
    pub fn to_raft(self) -> ConfChange {
        let (change_type, station) = match self {
            SeatChange::Invite(station) => (ConfChangeType::AddLearnerNode, station),
            SeatChange::Promote(station) => (ConfChangeType::AddNode, station),
            SeatChange::Remove(station) => (ConfChangeType::RemoveNode, station),
        };
        ConfChange { change_type, node_id: raft_id(station), ..ConfChange::default() }
    }
}

impl Purpose {
    pub fn of(entry: &eraftpb::Entry) -> Purpose {
        // The entry with which a leader opens its term has no context.
        postcard::from_bytes(&entry.context).unwrap_or(Purpose::Barrier)
    }
}

impl Entry {
    pub fn is_intact(&self) -> bool {
        !matches!(self.purpose, Purpose::Seal(_)) || Proposal::is_intact(&self.data)
    }

    pub fn from_raft(entry: &eraftpb::Entry) -> Entry {
        let purpose = Purpose::of(entry);
        let data =
            if matches!(purpose, Purpose::Seal(_)) { entry.data.clone() } else { Bytes::new() };
        Entry { position: Position { term: entry.term, index: entry.index }, purpose, data }
    }

    pub fn to_raft(&self) -> eraftpb::Entry {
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
    /// Moves past a committed entry.
    pub fn pass(&mut self, entry: &Entry) {
        self.position = entry.position;
        match entry.purpose {
            Purpose::Barrier => {}
            Purpose::Seal(round) => self.round = round,
            Purpose::Seat(change) => {
                let (SeatChange::Invite(id) | SeatChange::Promote(id) | SeatChange::Remove(id)) =
                    change;
                self.voters.retain(|voter| *voter != id);
                self.learners.retain(|learner| *learner != id);
                match change {
                    SeatChange::Invite(_) => self.learners.push(id),
                    SeatChange::Promote(_) => self.voters.push(id),
                    SeatChange::Remove(_) => {}
                }
            }
        }
    }

    pub fn members(&self) -> impl Iterator<Item = StationId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn conf_state(&self) -> ConfState {
        let ids =
            |stations: &[StationId]| stations.iter().copied().map(raft_id).collect::<Vec<_>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }

    pub fn to_raft(&self) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot { data: encode(self).into(), ..Default::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.position.term, self.position.index);
        metadata.set_conf_state(self.conf_state());
        snapshot
    }

    pub fn from_raft(snapshot: &eraftpb::Snapshot) -> Option<Base> {
        postcard::from_bytes(&snapshot.data).ok()
    }
}

impl RaftMessage {
    /// The kinds that members send each other. The library has others, for local use.
    pub fn kind(&self) -> Option<MessageType> {
        use MessageType::*;
        MessageType::from_i32(self.kind).filter(|kind| {
            matches!(
                kind,
                MsgAppend | MsgAppendResponse | MsgHeartbeat | MsgHeartbeatResponse | MsgSnapshot
            ) || matches!(kind, MsgRequestPreVote | MsgRequestPreVoteResponse)
                || matches!(kind, MsgRequestVote | MsgRequestVoteResponse)
        })
    }

    /// Whether no bit has flipped in the proposals that it carries.
    pub fn is_intact(&self) -> bool {
        self.entries.iter().all(Entry::is_intact)
    }

    pub fn from_raft(now: Micros, message: &eraftpb::Message) -> RaftMessage {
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

    pub fn to_raft(&self, from: StationId, to: StationId) -> Option<eraftpb::Message> {
        Some(eraftpb::Message {
            msg_type: self.kind()?,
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
