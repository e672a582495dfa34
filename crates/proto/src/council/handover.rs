//! When a leader makes way for another, and how the others learn of it at once.
//!
//! One measurement decides: do the leader's seals reach a majority as fast as it makes them? Disks have
//! no part in it, since members say what has *arrived*: no other leader could make their disks faster.

use std::collections::{BTreeMap, VecDeque};

use super::leading::Office;
use super::log::Log;
use super::raft::Kind;
use super::wire::{Body, RaftMessage};
use super::{Council, send};
use crate::config::{LINK_SHARE, NEED_MEMORY_ROUNDS, PROBATION_SEALS};
use crate::io::effects::Effects;
use crate::timers::{ELECTION_TICKS, FORGET_AFTER, STAGGER_TICKS};
use crate::{Micros, StationId};

/// Each relapse makes a need last four times as long, up to so many.
const MAX_RELAPSES: u32 = 3;

/// A leader's seals on their way to the other members.
#[derive(Default)]
pub(super) struct Pace {
    /// It runs only while the leader does, since nothing is sent or read in a pause.
    clock: Micros,
    /// The entries that a majority has yet to receive, each with the time by which it should have.
    awaited: VecDeque<(u64, Micros)>,
    last_due: Micros,
    /// The last entry that each member says it has received, and when it said so.
    received: BTreeMap<StationId, (u64, Micros)>,
    probation: usize,
    /// If a majority answers, and has yet to receive an entry that is late: by how much.
    overrun: Option<Micros>,
    overrun_at: Option<Micros>,
    /// The length of round at which that last happened, as it wears off and as it was.
    need: Micros,
    last_need: Micros,
    /// How often it has come back as it wore off. It then wears off more slowly.
    relapses: u32,
    /// The length of a round, and what it last was with no such need.
    period: Micros,
    free_period: Micros,
}

impl Pace {
    pub fn new(follows_resignation: bool) -> Pace {
        Pace { probation: if follows_resignation { PROBATION_SEALS } else { 0 }, ..Pace::default() }
    }

    /// A seal may take its round's length for each of the `hops` to the furthest member. Overdue rounds come
    /// in a burst, and queue for their turns.
    pub fn note_proposal(&mut self, index: u64, period: Micros, hops: Micros) {
        self.last_due = (self.clock + hops * period).max(self.last_due + period * 4 / 5);
        self.awaited.push_back((index, self.last_due));
        let memory = NEED_MEMORY_ROUNDS << (2 * self.relapses);
        (self.period, self.need) = (period, self.need - (self.need + memory - 1) / memory);
        if (self.need as f32) < LINK_SHARE * LINK_SHARE * period as f32 {
            self.free_period = period;
        }
    }

    pub fn note_receipt(&mut self, member: StationId, index: u64) {
        self.received.insert(member, (index, self.clock));
    }

    /// The last entry that a member has said it has received.
    pub fn received(&self, member: StationId) -> Option<u64> {
        self.received.get(&member).map(|(index, _)| *index)
    }

    /// Lets a tick pass. A seal is late when it is overdue by as long as members wait for a silent leader.
    pub fn tick(&mut self, tick: Micros, me: StationId, log: &Log) {
        self.clock += tick;
        self.note_receipt(me, u64::MAX);
        let long_ago = self.clock - tick * ELECTION_TICKS as Micros;
        let voters = &log.applied.voters;
        let most = |holds: &dyn Fn(&(u64, Micros)) -> bool| {
            let receipts = voters.iter().filter_map(|id| self.received.get(id));
            2 * receipts.filter(|receipt| holds(receipt)).count() > voters.len()
        };
        let has_arrived =
            |index| index <= log.committed().index || most(&|(received, _)| *received >= index);
        let arrived = self.awaited.iter().take_while(|(index, _)| has_arrived(*index)).count();
        self.awaited.drain(..arrived);
        let is_on_probation = self.probation > 0;
        self.probation = self.probation.saturating_sub(arrived);
        let is_late = self.awaited.front().is_some_and(|(_, due)| *due < long_ago);
        // Seals that are on time only because rounds have lengthened show no better link.
        let is_recent =
            self.overrun_at.is_some_and(|at| self.clock - at < FORGET_AFTER << self.relapses);
        if is_on_probation && (is_late || is_recent) {
            self.probation = PROBATION_SEALS;
        }
        // Members that have fallen silent say nothing about our link. Raft deals with that.
        let is_overrun = is_late && most(&|(_, at)| *at > long_ago);
        self.overrun = self.awaited.front().filter(|_| is_overrun).map(|(_, due)| long_ago - due);
        if is_overrun {
            if (self.need as f32) < 0.9 * self.last_need as f32 {
                self.relapses = if is_recent { (self.relapses + 1).min(MAX_RELAPSES) } else { 0 };
            }
            self.overrun_at = Some(self.clock);
            self.need = self.need.max(self.period);
            self.last_need = self.need;
        }
    }
}

impl Council {
    /// Whether this member leads, and its link cannot get the seals out in time. Where the links set the pace,
    /// any burst makes seals late. A `patient` leader first tries rounds that are a little longer.
    pub fn has_lost_pace(&self, patient: bool) -> bool {
        let Some(Office { pace, .. }) = &self.office else { return false };
        let is_hopeless = |by: Micros| by > 4 * pace.period || pace.period > 2 * pace.free_period;
        pace.probation == 0 && pace.overrun.is_some_and(|by| !patient || is_hopeless(by))
    }

    /// Whether this member leads because its predecessor resigned, and has yet to show that it does better.
    pub fn is_on_probation(&self) -> bool {
        self.office.as_ref().is_some_and(|office| office.pace.probation > 0)
    }

    /// The length of round that this leader's link has lately been too slow for. It matters only to a leader
    /// that has stayed on, because no other would do better.
    pub fn measured_need(&self) -> Micros {
        self.office.as_ref().map_or(0, |office| office.pace.need)
    }

    /// Whether this leader must propose no seal now: it is about to resign, or one more would only queue.
    pub fn must_hold_back(&self) -> bool {
        self.is_overrun()
            || self.office.as_ref().is_some_and(|office| office.winding_up_since.is_some())
    }

    pub(super) fn is_overrun(&self) -> bool {
        self.office.as_ref().is_some_and(|office| office.pace.overrun.is_some())
    }

    /// Whether this member's disk rules it out as the leader from now on.
    ///
    /// As in Raft's transfer of leadership, a leader first lets its last entry commit, for up to a
    /// timeout. Its resignation could overtake that entry on the way to the successor alone, who would
    /// then lose the election to longer logs.
    pub(super) fn must_make_way(&mut self, now: Micros, timeout: Micros) -> bool {
        let is_stuck = self.disk_is_stuck(now, timeout);
        let Some(office) = self.office.as_mut().filter(|_| self.raft.is_leader()) else {
            return is_stuck;
        };
        office.winding_up_since = is_stuck.then(|| office.winding_up_since.unwrap_or(now));
        let has_committed = self.raft.committed_index() == self.raft.last().index;
        office.winding_up_since.is_some_and(|since| has_committed || now - since > timeout)
    }

    /// Gives up the lead.
    pub fn resign(&mut self) {
        self.raft.resign();
    }

    /// Tells the others that `term` has no leader any more, so that they need not wait to find out.
    pub(super) fn announce_resignation(&mut self, term: u64, effects: &mut Effects) {
        self.resigned_term = Some(term);
        for member in self.members() {
            send(member, Body::Resigned { term }, effects);
        }
    }

    /// A leader's last entry can reach us and miss its successor, whom we then cannot vote for. We take
    /// the next turn, rather than wait out a timeout. If it wins anyway, our pre-vote comes to nothing.
    pub(super) fn follow_failed_successor(&mut self, message: &RaftMessage) {
        let succeeds = message.kind() == Some(Kind::Vote)
            && self.resigned_term.map(|term| term + 1) == Some(message.term);
        if succeeds && message.log < self.log().last() && self.raft.leader().is_none() {
            *self.raft.silent_ticks() = ELECTION_TICKS + STAGGER_TICKS;
        }
    }

    pub(super) fn handle_resignation(&mut self, now: Micros, from: StationId, term: u64) {
        if (self.raft.leader(), self.raft.term()) == (Some(from), term) {
            self.handle_disconnected(now, from);
            self.raft.forget_leader();
            self.resigned_term = Some(term);
        }
    }
}
