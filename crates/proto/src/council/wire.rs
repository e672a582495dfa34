//! The council's messages and log entries in our own encoding.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::raft::Kind;
use crate::state::replay::Proposal;
use crate::state::term::generation;
use crate::{Certificate, Chain, Micros, Round, StationId};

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
    /// From the leader of `term`: so many stations have promised a later one that nothing can become
    /// stable. Every member must ask them again.
    Superseded {
        term: u64,
    },
    /// From the leader: an append without its entries' data, to be filled in and passed on.
    Pass {
        to: StationId,
        append: RaftMessage,
    },
    /// An append that another member has passed on.
    Passed {
        leader: StationId,
        append: RaftMessage,
    },
    /// From a member: the stations have vouched, in the ballot of `term`, for any log that reaches `floor`.
    Vouched {
        term: u64,
        floor: Position,
    },
    /// From any trusted station that has long had no leader. It would found a council in `term`, unless
    /// that is zero.
    Canvass {
        nonce: u64,
        term: u64,
        /// Whether it could, as things are. If not, it only looks for a model or a leader.
        is_fit: bool,
    },
    /// The answer to that, with the sender's word for a founder that has never had a seat.
    Canvassed {
        nonce: u64,
        answer: Box<(Standing, Option<Certificate>)>,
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
    pub testimony: Testimony,
}

/// What a station can say of the run, whether or not it has a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// How far its metadata and its model have come.
    pub sealed: Progress,
    /// The newest seal that it knows to be stable, even if it has no model to show for it.
    pub stable: Progress,
    /// No seal that its model has had, after this one, has changed which stations count.
    pub recounted: Progress,
    /// The term that it has promised on disk.
    pub promised: u64,
    /// Whether it leads, or has a way to a leader. If so, it promises nothing.
    pub has_leader: bool,
    /// Whether it has caught up with a leader since it started, and has a model. If not, it may have lost seals.
    pub is_sure: bool,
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
    /// Makes a learner of a newcomer, or of a voter.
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
    /// The library's number for its [`Kind`].
    pub kind: i32,
    pub term: u64,
    pub log: Position,
    pub commit: Position,
    pub reject: bool,
    pub reject_hint: u64,
    pub entries: Vec<Entry>,
    pub base: Option<Base>,
    /// The sender's clock, on a message with one seal. From it the member learns how fast its link is.
    pub sent_at: Option<Micros>,
}

impl Standing {
    /// Whether this log goes as far as a history that ends at `progress`.
    pub fn covers(&self, progress: Progress) -> bool {
        self.last
            .is_some_and(|last| Progress { term: last.term, round: self.logged }.includes(progress))
    }

    /// The council that this log is of.
    pub fn generation(&self) -> u64 {
        self.last.map_or(0, |last| generation(last.term))
    }
}

impl Progress {
    /// Whether a history that ends here has the `stable` seal. One of an earlier term may be longer, and lack it.
    pub fn includes(self, stable: Progress) -> bool {
        self.term >= stable.term && self.round >= stable.round
    }

    pub fn of(chain: &Chain) -> Progress {
        Progress { term: chain.term(), round: chain.round() }
    }
}

impl RaftMessage {
    /// Whether no bit has flipped in the proposals that it carries.
    pub fn is_intact(&self) -> bool {
        self.entries.iter().all(Entry::is_intact)
    }

    pub fn emptied(mut self) -> RaftMessage {
        self.entries.iter_mut().for_each(|entry| entry.data = Bytes::new());
        self
    }

    /// The places that a leader's message says are in its log.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        let previous = (self.kind() == Some(Kind::Append)).then_some(self.log);
        let entries = self.entries.iter().map(|entry| entry.position);
        previous.into_iter().chain(entries).chain(self.base.as_ref().map(|base| base.position))
    }
}

impl CouncilMessage {
    fn raft(&self) -> Option<&RaftMessage> {
        match &self.0 {
            Body::Raft(message) | Body::Passed { append: message, .. } => Some(message),
            _ => None,
        }
    }

    /// The station that it is from, which is its `sender` unless that one has only passed it on.
    pub(crate) fn author(&self, sender: StationId) -> StationId {
        if let Body::Passed { leader, .. } = self.0 { leader } else { sender }
    }

    /// The term that the sender wants promised, if it has found no leader.
    pub(crate) fn asks_for_promise(&self) -> Option<u64> {
        match self.0 {
            Body::Rejoin { raise_to: term @ 1.., .. } | Body::Canvass { term: term @ 1.., .. } => {
                Some(term)
            }
            _ => None,
        }
    }

    /// Whether the sender leads, or asks to.
    pub(crate) fn claims_the_lead(&self) -> bool {
        let Some(message) = self.raft() else { return false };
        matches!(message.kind(), Some(Kind::Append | Kind::Heartbeat | Kind::PreVote | Kind::Vote))
    }

    /// When it was sent, if it carries one seal.
    pub(crate) fn sent_at(&self) -> Option<Micros> {
        self.raft()?.sent_at
    }

    pub(crate) fn sent_at_mut(&mut self) -> Option<&mut Micros> {
        match &mut self.0 {
            Body::Raft(message) | Body::Passed { append: message, .. } => message.sent_at.as_mut(),
            _ => None,
        }
    }

    /// Appends stay in order with each other, whether or not they carry entries.
    pub(crate) fn is_bulk(&self) -> bool {
        self.raft().is_some_and(|message| message.kind() == Some(Kind::Append))
    }
}

impl Entry {
    pub fn is_intact(&self) -> bool {
        !matches!(self.purpose, Purpose::Seal(_)) || Proposal::is_intact(&self.data)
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
}
