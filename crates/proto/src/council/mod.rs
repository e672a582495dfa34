//! A seat on the council: the few stations that agree, by Raft, on the order of seals.
//!
//! An entry holds a seal and its sum, so a committed round is on a majority's disks in full.
//!
//! | file | its concern |
//! | --- | --- |
//! | this one | the seat itself: messages in and out, and committed seals for the node |
//! | `consensus` | the role that the node holds: an outsider, a member or the leader |
//! | `election` | when to stand for the lead |
//! | `writes` | nothing is promised before it is on the disk |
//! | `rejoin` | earning the vote back after a start |
//! | `takeover` | founding a new council, when the old one cannot go on |
//! | `witnesses` | what the other stations must say first, if there is no leader |
//! | `promise` | what they promise by it. `state::quorum` has how many must |
//! | `outsider` | what a station with no seat keeps, and answers |
//! | `leading` | what only a leader does |
//! | `passing` | how one member passes the leader's entries on to another |
//! | `handover` | when a leader makes way for another |
//! | `seats` | who sits, and how a member is replaced |
//! | `log`, `wire` | the log and the messages, in our own encoding |
//! | `raft` | the library, which no other file names |

mod consensus;
mod election;
mod handover;
mod leading;
mod log;
mod outsider;
mod passing;
mod promise;
mod raft;
mod rejoin;
pub(crate) mod seats;
mod takeover;
mod wire;
mod witnesses;
mod writes;

use bytes::Bytes;

pub(crate) use self::consensus::{Consensus, Footing, Members};
use self::election::Timer;
use self::leading::Office;
pub(crate) use self::log::founding_log;
use self::log::{Log, fresh_log};
pub(crate) use self::outsider::Outsider;
use self::passing::Passing;
pub(crate) use self::promise::Promise;
use self::raft::{Kind, Outgoing, Raft};
use self::rejoin::{Inquiry, Rejoin};
pub use self::wire::CouncilMessage;
use self::wire::{Base, Body, Entry, Position, Purpose, RaftMessage};
pub(crate) use self::wire::{Progress, Testimony};
use self::writes::Writes;
use crate::config::{MAX_ENTRIES, MOST_KEPT_FOR_TIME};
use crate::io::effects::Effects;
use crate::state::term::generation;
use crate::timers::KEPT_ENTRIES_TIME;
use crate::{Amendment, Chain, Corruption, File, Halt, Link, Message, Micros, Round, StationId};

/// What the council needs to know of the rest of the node.
pub(crate) struct Circumstances<'a> {
    /// The seats according to the metadata, best link first.
    pub seats: &'a [StationId],
    /// The newest seal, and the metadata.
    pub chain: &'a Chain,
    /// What this station can say of the run.
    pub testimony: Testimony,
    /// The newest round that the metadata and every fragment have reached. The log can take them on.
    pub reached: Option<Round>,
    /// The newest round that checkpoints cover.
    pub durable: Option<Round>,
    /// On the coarse stream, the newest round that they cover together with the log of seals.
    pub logged: Option<Round>,
    /// The usual round trip to most other members. One slow link does not slow elections.
    pub round_trip: Micros,
    /// On the leader, the members that get their seals from Raft alone, and not along the tree too.
    pub relying: &'a [StationId],
    /// Members whose entries should come through another, each with that one.
    pub feeders: &'a [(StationId, StationId)],
    /// The other members that have found their links too slow.
    pub others_backing_off: &'a [StationId],
    /// Whether our link has proved too slow for a leader.
    pub backing_off: bool,
    /// Whether we lack some of the optimiser's state, and would have to restart it if we led.
    pub lacks_optimiser: bool,
}

pub(crate) struct Council {
    me: StationId,
    raft: Raft,
    rejoin: Rejoin,
    nonce: u64,
    /// Whether this is the station's first start in the run, or it has just founded an epoch.
    is_new: bool,
    /// The latest term that the stations are known to have vouched for, and the floor that goes with it.
    vouched: (u64, Position),
    /// Since when it has been waiting for another member to stand.
    waiting_since: Micros,
    asked_at: Option<Micros>,
    /// If it has just founded this council, the amendments that tell everyone so.
    founding: Vec<Amendment>,
    office: Option<Office>,
    passing: Passing,
    writes: Writes,
    timer: Timer,
    /// The last term whose leader is known to have resigned.
    resigned_term: Option<u64>,
    /// A leader's snapshot. It is taken once our own checkpoints cover it.
    offered: Option<(StationId, RaftMessage)>,
    /// The last entry that the node has taken.
    delivered: u64,
    /// The round that the disk covered at the last compaction. The next keeps the log back to it.
    retained: Round,
}

fn send(to: StationId, body: Body, effects: &mut Effects) {
    let link = match body {
        // A leader that resigns closes the connections on which its entries queue.
        Body::Standing { .. } | Body::Canvassed { .. } | Body::Resigned { .. } => Link::In(to),
        // Raft's messages keep to the connection that their sender dialled, and so stay in order.
        _ => Link::Out(to),
    };
    effects.send(link, Message::Council(CouncilMessage(body)));
}

impl Council {
    /// Takes a seat, with whatever log the disk has. A log that makes no sense halts the station.
    pub fn new(
        now: Micros,
        me: StationId,
        nonce: u64,
        records: &[Bytes],
        effects: &mut Effects,
    ) -> Council {
        let log = Log::load(records).unwrap_or_else(|| {
            effects.halt(Halt::Undecodable(File::Council));
            Log::default()
        });
        let (delivered, round) = (log.base.position.index, log.base.round);
        Council {
            me,
            raft: Raft::new(me, log),
            rejoin: Rejoin::Asking(Inquiry::new(now, nonce)),
            nonce,
            is_new: false,
            vouched: Default::default(),
            waiting_since: now,
            asked_at: None,
            founding: Vec::new(),
            office: None,
            passing: Passing::default(),
            writes: Writes::new(now),
            timer: Timer::new(now),
            resigned_term: None,
            offered: None,
            delivered,
            retained: round,
        }
    }

    /// Founds a council in a `term` that the stations have promised, on the model as of `round`.
    fn found(
        now: Micros,
        (me, nonce): (StationId, u64),
        (term, round): (u64, Round),
        founding: Vec<Amendment>,
        effects: &mut Effects,
    ) -> Council {
        let position = Position { term, index: 1 };
        let records =
            fresh_log(Base { position, round, voters: vec![me], ..Base::default() }, term, me);
        effects.replace(File::Council, records.clone());
        let mut council = Council::new(now, me, nonce, &records, effects);
        // Nobody else can stand, so it need not wait for its turn.
        *council.raft.silent_ticks() = usize::from(u16::MAX);
        Council { rejoin: Rejoin::Done, founding, ..council }
    }

    /// The amendments that must go in the seal after `chain`, if that is this council's first.
    pub fn founding(&self, chain: &Chain) -> &[Amendment] {
        if generation(chain.term()) < generation(self.raft.last().term) {
            &self.founding
        } else {
            &[]
        }
    }

    /// Takes word that a station has applied this seal. If it is in our log, it has committed.
    fn learn_seal(&mut self, seal: Progress) {
        if let Some(entry) = self.log().uncommitted_seal(seal) {
            self.raft.learn_commit(entry);
        }
    }

    /// Says whether the log has only just been founded, and so cannot be that of an old disk.
    pub fn newly_founded(self, is_new: bool) -> Council {
        Council { is_new, ..self }
    }

    fn log(&self) -> &Log {
        self.raft.log()
    }

    /// Raft's members, which may differ from the seats in the metadata for a while.
    pub fn members(&self) -> impl Iterator<Item = StationId> {
        self.log().applied.members()
    }

    /// The last round that this member knows to be committed.
    pub fn committed_round(&self) -> Round {
        self.log().round_at(self.log().committed().index)
    }

    /// The last round in the log, committed or not.
    pub fn logged_round(&self) -> Round {
        self.log().round_at(self.log().last().index)
    }

    pub fn has_log(&self) -> bool {
        self.raft.last().index > 0
    }

    pub fn is_voting(&self) -> bool {
        matches!(self.rejoin, Rejoin::Done) && self.log().applied.voters.contains(&self.me)
    }

    /// Whether this member may be elected. A learner may be, if it holds the entry that makes it the
    /// third voter: the other two then take its log for their floor, and neither of them could stand.
    fn may_lead(&self) -> bool {
        let is_third = self.log().applied.voters.len() == 2
            && self.members().any(|id| id == self.me)
            && self.log().proposed_voters().contains(&self.me);
        self.is_voting() || matches!(self.rejoin, Rejoin::Done) && is_third
    }

    /// The round that checkpoints must cover before this member can go on.
    pub fn awaited_checkpoint(&self) -> Option<Round> {
        Some(self.offered.as_ref()?.1.base.as_ref()?.round)
    }

    /// The oldest committed proposal that the node has not taken yet. A majority has it on disk, so it
    /// does not wait for our own, as the library would.
    pub fn peek_committed(&mut self) -> Option<(Round, Bytes)> {
        while self.delivered < self.log().committed().index {
            if let Some(Entry { purpose: Purpose::Seal(round), data, .. }) =
                self.log().get(self.delivered + 1)
            {
                return Some((*round, data.clone()));
            }
            self.delivered += 1;
        }
        None
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        self.raft.log_mut().flip_bit(bit)
    }

    pub fn pop_committed(&mut self) {
        self.delivered += 1;
    }

    /// The committed proposals in the log that come after `round`, oldest first.
    pub fn committed_since(&self, round: Round) -> Vec<(Round, &Bytes)> {
        let entries = (0..=self.log().committed().index).rev().map_while(|at| self.log().get(at));
        let proposals = entries.filter_map(|entry| match entry.purpose {
            Purpose::Seal(sealed) => Some((sealed, &entry.data)),
            _ => None,
        });
        let mut proposals: Vec<_> = proposals.take_while(|(sealed, _)| *sealed > round).collect();
        proposals.reverse();
        proposals
    }

    /// The proposals that are not known to be committed, oldest first.
    pub fn uncommitted(&self) -> Vec<(Round, Bytes)> {
        let proposal = |index| match self.log().get(index)? {
            Entry { purpose: Purpose::Seal(round), data, .. } => Some((*round, data.clone())),
            _ => None,
        };
        (self.log().committed().index + 1..=self.log().last().index).filter_map(proposal).collect()
    }

    pub fn handle_message(
        &mut self,
        now: Micros,
        (from, message): (StationId, CouncilMessage),
        testimony: Testimony,
        effects: &mut Effects,
    ) {
        if let Some(office) = &mut self.office {
            office.watch.heard(now, from);
        }
        let (from, body) = match message.0 {
            Body::Passed { leader, append } => (leader, Body::Raft(append)),
            body => (from, body),
        };
        let is_replaced = matches!(&body, Body::Raft(one) if self.is_replaced_by(one.term));
        match (body, &mut self.rejoin) {
            (Body::Pass { to, append }, _) => self.handle_pass(from, to, append),
            (Body::Rejoin { nonce, raise_to, committed }, _) => {
                self.raft.raise_term(raise_to);
                self.raft.learn_commit(committed);
                self.begin_admission(from, nonce);
                self.passing.passed.remove(&from);
                send(from, Body::Standing { nonce, standing: self.standing(testimony) }, effects);
            }
            (Body::Standing { nonce, standing }, Rejoin::Asking(inquiry))
                if nonce == inquiry.nonce =>
            {
                inquiry.note(now, from, standing);
            }
            (Body::Admit { nonce, barrier }, Rejoin::Asking(inquiry)) if nonce == inquiry.nonce => {
                self.raft.raise_term(barrier.term);
                self.rejoin = Rejoin::Behind { floor: barrier, admitted: true };
            }
            (Body::Vouched { term, floor }, _) => self.vouched = self.vouched.max((term, floor)),
            (Body::Superseded { term }, _) => self.handle_superseded(now, term),
            (Body::Resigned { term }, _) => self.handle_resignation(now, from, term),
            // The council has gone on without entries that we know as committed. Raft cannot undo those.
            (Body::Raft(message), Rejoin::Behind { .. } | Rejoin::Done)
                if is_replaced
                    || message.term >= self.raft.term()
                        && message
                            .positions()
                            .any(|one| self.raft.log().is_contradicted_by(one)) =>
            {
                self.drop_log(now, message.term, effects);
            }
            (Body::Raft(message), Rejoin::Behind { .. } | Rejoin::Done) => self.step(from, message),
            _ => {}
        }
    }

    fn step(&mut self, from: StationId, message: RaftMessage) {
        let takes = match message.kind() {
            Some(Kind::Vote | Kind::PreVote) => self.rejoin.may_vote_for(message.log),
            // The resignation has overtaken it, and it would put off the election.
            Some(Kind::Append) if self.resigned_term == Some(message.term) => false,
            Some(Kind::Append) => {
                self.log().len() < MAX_ENTRIES && self.writes.has_room() && message.is_intact()
            }
            // It can only be from before our restart, and the library would panic.
            Some(Kind::Heartbeat) => message.commit.index <= self.raft.last().index,
            Some(Kind::HeartbeatReply) => {
                if let Some(office) = &mut self.office {
                    office.pace.note_receipt(from, message.log.index);
                }
                true
            }
            Some(Kind::Snapshot) => {
                // An earlier offer is kept, or we would chase a moving target.
                if self.offered.as_ref().is_none_or(|(_, offered)| offered.term < message.term) {
                    self.offered = message.base.is_some().then_some((from, message));
                }
                return;
            }
            kind => kind.is_some(),
        };
        if takes {
            self.raft.step(from, &message);
            self.follow_failed_successor(&message);
        }
    }

    pub fn advance(&mut self, now: Micros, around: &Circumstances, effects: &mut Effects) {
        let timeout = self.election_timeout(now, around);
        if self.awaited_checkpoint().is_some_and(|round| Some(round) <= around.durable)
            && !matches!(self.rejoin, Rejoin::Asking(_))
            && let Some((from, snapshot)) = self.offered.take()
        {
            self.raft.step(from, &snapshot);
        }
        effects.require(self.raft.log_mut().scrub(now));
        self.advance_rejoin(now, around, timeout, effects);
        self.tick(now, around, timeout, effects);
        self.advance_writes(now, effects);
        self.advance_passing(now, effects);
        self.advance_office(now, (around, timeout), effects);
        self.compact(around, effects);
    }

    /// Drops the entries that a restart no longer needs.
    ///
    /// On the coarse stream that is as soon as the log of seals has their changes, since the optimiser's
    /// state is not saved. A sweep more, and some seconds at least, stay in memory: a member that is further
    /// behind loses that state. The file is short whenever it is rewritten, which is once in that span.
    fn compact(&mut self, around: &Circumstances, effects: &mut Effects) {
        let covered = around.durable.max(around.logged);
        let Some(covered) = covered.filter(|round| *round > self.retained + 32) else { return };
        let older = std::mem::replace(&mut self.retained, covered);
        let period = around.chain.head().map_or(1, |seal| Micros::from(seal.period_us.max(1)));
        let lately = ((KEPT_ENTRIES_TIME / period) as u64).min(MOST_KEPT_FOR_TIME);
        let spare = around.logged.map_or(0, |_| lately.max(around.chain.layout().fragments.into()));
        let index = self.delivered.min(self.raft.applied_index());
        self.raft.log_mut().compact(index, Round(older.0.saturating_sub(spare)));
        if spare == 0 || older.0 / spare < covered.0 / spare {
            self.log().compacted(index, older).rewrite(effects);
        }
    }

    fn send_raft(&mut self, now: Micros, messages: Vec<Outgoing>, effects: &mut Effects) {
        for outgoing in messages {
            let Some(to) = outgoing.to() else { continue };
            // Heartbeats overtake appends, and each answer to one makes a probing leader send again.
            let is_streaming = self.raft.replication(to).is_some_and(|member| member.is_streaming);
            let room = if is_streaming { 64 } else { 1 };
            let backlog = effects.backlog(Link::Out(to));
            let is_append = outgoing.kind() == Some(Kind::Append);
            if is_append && (backlog >= room || self.spares(to)) {
                self.raft.note_unsent(to);
            } else if let Some(feeder) = self.feeder(to).filter(|_| is_append) {
                send(feeder, Body::Pass { to, append: outgoing.sent_at(now).emptied() }, effects);
            } else {
                let mut message = outgoing.sent_at(now);
                // Raft leaves this field unused. It tells the leader what has arrived, synced or not.
                if outgoing.kind() == Some(Kind::HeartbeatReply) {
                    message.log.index = self.log().last().index;
                }
                if !message.is_intact() {
                    effects.halt(Halt::Corrupt(Corruption::Proposal));
                }
                send(to, Body::Raft(message), effects);
            }
        }
    }
}
