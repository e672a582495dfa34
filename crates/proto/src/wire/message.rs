//! What stations say to each other.

use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::Params;
use serde::{Deserialize, Serialize};
use strum::EnumDiscriminants;

use crate::config::{MAX_DEPTH, MAX_REPORTED};
use crate::council::CouncilMessage;
use crate::{
    BufferMean, Entry, FragmentId, Layout, Metadata, Micros, Packed, Rejection, Round, RoundParams,
    Row, Schedule, Seal, SealedMetadata, StationId, TelemetryMessage, WorkReport,
};

/// Clock readings and rounds stay below this, so that no sum of a few of them overflows.
const MAX_NUMBER: u64 = 1 << 56;

/// One life of a tree edge. A child numbers its edges, so that what is still in flight from an old one
/// cannot enter a new one's tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeId(pub u32);

/// A connection carries two streams of messages, each in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Small messages. They may overtake bulk ones, and are never overtaken by them.
    Control,
    /// Messages with vectors.
    Bulk,
}

/// A message between two stations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(Kind), vis(pub(crate)), derive(Deserialize))]
pub enum Message {
    /// From the station that dialled: are you there?
    Ping(Ping),
    /// The answer.
    Heartbeat(Heartbeat),
    /// From a station that takes the receiver as its parent.
    Attach {
        /// The new edge.
        edge: EdgeId,
        /// The child's newest seal.
        round: Round,
    },
    /// A sum on its way, in either direction.
    Parcel(Parcel),
    /// From a parent: a seal, and what the child lacks of its sum.
    Sealed {
        /// The edge.
        edge: EdgeId,
        /// The parent's clock, from which the child learns how fast its link is.
        sent_at: Micros,
        /// The seal.
        seal: Arc<Seal>,
        /// The sum, or part of it.
        remainder: Remainder,
    },
    /// From a parent whose child is too far behind for seals: the metadata as of a seal.
    Metadata {
        /// The edge.
        edge: EdgeId,
        /// The seal that vouches for them.
        seal: Arc<Seal>,
        /// The metadata.
        metadata: Box<Metadata>,
    },
    /// From a child: one of its fragments is behind its metadata.
    Want {
        /// The edge.
        edge: EdgeId,
        /// The fragment.
        fragment: FragmentId,
        /// The round that the child's copy has reached, if it has one.
        have: Option<Round>,
    },
    /// From a parent: a fragment's state as of the seals sent before this message. Later ones may overtake it.
    Snapshot {
        /// The edge.
        edge: EdgeId,
        /// The fragment.
        fragment: FragmentId,
        /// Its weights and optimiser state as little-endian floats, or its rounded weights coded.
        tensors: Vec<Bytes>,
    },
    /// From a child in a synchronous run: its branch has nothing more for this round.
    Delivered {
        /// The edge.
        edge: EdgeId,
        /// The round.
        round: Round,
    },
    /// Between members of the council.
    Council(CouncilMessage),
    /// The sender's epoch. Once a run has had more than one, every connection starts with this.
    Epoch(u32),
    /// Metadata that nobody asked for: to a station of an earlier epoch, to one that dials by an old
    /// roster, or to a leader that is behind.
    Correction(Box<SealedMetadata>),
    /// Between a child and its parent: how stations are doing.
    Telemetry(TelemetryMessage),
    /// From a child whose parent's seals do not follow its own. The answer is a `Correction`.
    WantMetadata,
    /// From a parent on the coarse stream: the changes that a fragment has missed, as one.
    Merged {
        /// The edge.
        edge: EdgeId,
        /// The parent's clock, from which the child learns how fast its link is.
        sent_at: Micros,
        /// The fragment.
        fragment: FragmentId,
        /// The round that the child's copy had reached.
        since: Round,
        /// What takes it from there to the seals sent before this message.
        change: Packed,
    },
    /// From a member of the council, on the coarse stream: it lacks the optimiser's state for a fragment.
    WantOptimiser(FragmentId),
    /// The answer.
    Optimiser {
        /// The fragment.
        fragment: FragmentId,
        /// The round that the state is as of.
        round: Round,
        /// The state, as little-endian floats. There is none if the sender lacks it too, or is busy.
        tensors: Vec<Bytes>,
    },
    /// From a child, once training is over: the mean of its branch's buffers.
    Buffers(BufferMean),
}

/// A round, a manifest and one summed vector.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    /// The edge that it crosses.
    pub edge: EdgeId,
    /// The sender's clock when it was due to leave, from which the parent learns the edge's delay.
    pub sent_at: Micros,
    /// The round that it is offered to.
    pub round: Round,
    /// That round's parameters, as the sender has them. They differ from the receiver's only if one of the two
    /// has seals that the run has abandoned, and the sum is then in other units.
    pub round_params: Option<RoundParams>,
    /// The updates in the sum, sorted.
    pub manifest: Arc<[Entry]>,
    /// The sum of the checksums that the origins gave.
    pub checksum: u32,
    /// The sum.
    pub sum: Packed,
}

/// What turns an edge's tally into the sealed sum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Remainder {
    /// The whole sum, or the change on the coarse stream. The tally is not used.
    Whole(Packed),
    /// The sealed sum minus every parcel sent outward, and minus the first few sent inward.
    Beyond {
        /// How many of the child's parcels for this round had arrived.
        inward: u32,
        /// The difference.
        rest: Packed,
    },
    /// Nothing, because the child has said that its copy of this fragment is behind, or that its link
    /// cannot keep up.
    Withheld,
    /// Nothing, and the seal goes on the control lane, past sums or a snapshot that are slow to cross the link.
    Overtaking,
}

/// A request for a [`Heartbeat`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's clock.
    pub sent_at: Micros,
    /// From a child: its edge and its report. A ping without them ends any edge.
    pub as_child: Option<(EdgeId, Box<Report>)>,
}

/// What a branch tells the leader. Nothing in it is added up, so nothing can be counted twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The rows that have reached the sender since its last ping on this edge.
    pub rows: Vec<Row>,
    /// Planned parents, each with a station in the branch that has had to leave it.
    pub deserted: Vec<(StationId, StationId)>,
    /// Partly trusted stations, each with a parent that is not its sponsor.
    pub adopted: Vec<(StationId, StationId)>,
    /// Whether a sum has lately been dropped because a partly trusted station had offered twice.
    pub spoiled: bool,
    /// Stations that keep breaking the rules.
    pub accused: Vec<StationId>,
    /// Those of them that have been convicted of poisoning.
    pub convicted: Vec<StationId>,
    /// How far the partly trusted stations have drawn the model along.
    pub work: WorkReport,
    /// The longest that any station waits between a round's close and its seal.
    pub longest_wait: Micros,
    /// If the sender's own link cannot bring a round's vector within the round, the microseconds that one
    /// takes. It goes no further than the parent.
    pub slow_link: Option<u32>,
}

/// A station's account of itself, for a station that is or might become its child.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's clock.
    pub sent_at: Micros,
    /// The ping's `sent_at`, or none if the heartbeat was not asked for.
    pub echo: Option<Micros>,
    /// The edge that the sender has with the receiver.
    pub edge: Option<EdgeId>,
    /// The sender's newest seal.
    pub round: Round,
    /// The term in which that seal was made.
    pub term: u64,
    /// Whether it has the whole model and takes children.
    pub serving: bool,
    /// Whether its link seems too slow for relaying.
    pub congested: bool,
    /// Whether its processor has most of its time to spare.
    pub at_ease: bool,
    /// Its ancestors and then itself, from as near the centre as it knows.
    pub path: Vec<StationId>,
    /// Whether the path starts at the leader.
    pub rooted: bool,
    /// By when the child must send each round's parcel, on the child's own clock.
    pub schedule: Option<Schedule>,
    /// The leader's horizon, and at most how long ago that was so.
    pub horizon: Option<(Round, Micros)>,
}

impl Report {
    /// Takes in another branch's report, apart from its rows and what is only for its parent.
    pub fn merge(&mut self, other: &Report) {
        fn unite<T: Ord + Copy, K: Eq>(ours: &mut Vec<T>, theirs: &[T], key: fn(&mut T) -> K) {
            ours.extend(theirs);
            ours.sort_unstable();
            ours.dedup_by_key(key);
            ours.truncate(MAX_REPORTED);
        }
        self.spoiled |= other.spoiled;
        self.work.merge(&other.work);
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        unite(&mut self.deserted, &other.deserted, |pair| *pair);
        // One place for each leaf, or one with many parents would crowd out the rest.
        unite(&mut self.adopted, &other.adopted, |(leaf, _)| *leaf);
        unite(&mut self.accused, &other.accused, |station| *station);
        unite(&mut self.convicted, &other.convicted, |station| *station);
    }

    fn is_sane(&self) -> bool {
        let longest = self.deserted.len().max(self.adopted.len()).max(self.accused.len());
        let longest = longest.max(self.convicted.len());
        let is_span = |span: Micros| (0..MAX_NUMBER as Micros).contains(&span);
        is_span(self.longest_wait) && longest.max(self.work.debts.len()) <= MAX_REPORTED
    }
}

impl Message {
    /// The most bytes that an honest message takes. Check a frame's length before allocating it.
    pub fn max_len(layout: &Layout, stations: usize) -> usize {
        let snapshot = layout.fragment_ids().map(|id| 4 * Params::most_values(layout.strips(id)));
        (1 << 20) + snapshot.max().unwrap_or(0).max(24 * layout.longest()) + 2048 * stations
    }

    /// The same for a partly trusted sender, whose longest message is a parcel of its own.
    pub fn max_leaf_len(layout: &Layout) -> usize {
        (1 << 16) + 5 * layout.longest()
    }

    /// The message's bytes.
    pub fn encode(&self) -> Vec<u8> {
        crate::encode(self)
    }

    /// Reverses [`encode`](Self::encode). Bytes from a neighbour go through a [`Decoder`](crate::Decoder).
    pub fn decode(bytes: &[u8]) -> Result<Message, Rejection> {
        match postcard::take_from_bytes(bytes) {
            Ok((message, [])) => Ok(message),
            _ => Err(Rejection::Malformed("bytes that are not a message")),
        }
    }

    /// The lane that the message takes.
    pub fn lane(&self) -> Lane {
        match self {
            Message::Ping(_) | Message::Heartbeat(_) | Message::Attach { .. } => Lane::Control,
            Message::Want { .. }
            | Message::WantMetadata
            | Message::WantOptimiser(_)
            | Message::Epoch(_)
            | Message::Telemetry(_) => Lane::Control,
            Message::Sealed { remainder: Remainder::Overtaking, .. } => Lane::Control,
            Message::Council(message) if !message.is_bulk() => Lane::Control,
            _ => Lane::Bulk,
        }
    }

    /// Leaves out of a seal's time on the link what it has `waited` for either end's processor.
    pub fn discount_wait(&mut self, waited: Micros) {
        let stamp = match self {
            Message::Sealed { sent_at, .. } | Message::Merged { sent_at, .. } => Some(sent_at),
            Message::Council(message) => message.sent_at_mut(),
            _ => None,
        };
        stamp.into_iter().for_each(|at| *at = at.saturating_add(waited));
    }

    /// Whether every number is in the range that the rest of the protocol assumes.
    pub(crate) fn is_sane(&self) -> bool {
        let time = |at: Micros| at.unsigned_abs() < MAX_NUMBER;
        match self {
            Message::Ping(ping) => {
                time(ping.sent_at)
                    && ping.as_child.as_ref().is_none_or(|(_, report)| report.is_sane())
            }
            Message::Heartbeat(heartbeat) => {
                time(heartbeat.sent_at)
                    && heartbeat.echo.is_none_or(time)
                    && heartbeat.round.0 < MAX_NUMBER
                    && (1..=MAX_DEPTH).contains(&heartbeat.path.len())
                    && heartbeat.horizon.is_none_or(|(_, age)| age >= 0 && time(age))
                    && heartbeat.schedule.is_none_or(|s| time(s.at) && s.is_sane())
            }
            Message::Want { have: Some(round), .. } | Message::Optimiser { round, .. } => {
                round.0 < MAX_NUMBER
            }
            Message::Telemetry(telemetry) => telemetry.is_sane(),
            Message::Council(message) => message.sent_at().is_none_or(time),
            Message::Parcel(Parcel { sent_at, .. })
            | Message::Sealed { sent_at, .. }
            | Message::Merged { sent_at, .. } => time(*sent_at),
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leaf_with_many_parents_does_not_crowd_another_out_of_the_report() {
        let adoption = |leaf, parent| (StationId(leaf), StationId(parent));
        let mut report = Report { adopted: vec![adoption(2, 9)], ..Report::default() };
        for parent in 10..200 {
            report.merge(&Report { adopted: vec![adoption(1, parent)], ..Report::default() });
        }
        assert!(report.adopted.contains(&adoption(2, 9)));
    }
}
