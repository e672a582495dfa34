//! What a member does only while it leads.

use std::collections::BTreeMap;
use std::iter::successors;

use bytes::Bytes;

use super::handover::Pace;
use super::seats::{Move, Watch};
use super::wire::{Body, Position, Purpose};
use super::{Circumstances, Council, send};
use crate::config::{FED_AHEAD, MAX_IN_FLIGHT, MAX_IN_FLIGHT_BEHIND, SLOW_BACKLOG, SPARED_REVIEWS};
use crate::io::effects::Effects;
use crate::{Amendment, Chain, Link, Micros, SECOND, Seal, Settings, StationId};

/// Parents can form a cycle for a moment, so a way through the feeders is followed no further than this.
const MAX_HOPS: usize = 4;

/// One term as leader.
pub(super) struct Office {
    term: u64,
    pub watch: Watch,
    pub pace: Pace,
    /// Since when it has proposed no seals, in order to hand over.
    pub winding_up_since: Option<Micros>,
    /// Members that are rejoining, each with its nonce and the entry that must commit first.
    admissions: BTreeMap<StationId, Admission>,
    reviewed_at: Micros,
    /// Members with slow links that are sent no entries for now, and for how many more reviews.
    spared: BTreeMap<StationId, u32>,
    /// Members whose entries should come through another, each with that one.
    pub feeders: BTreeMap<StationId, StationId>,
    /// Since when each member's link has had a queue.
    queued_since: BTreeMap<StationId, Micros>,
    /// The last entry at some recent moment, and that moment. It should commit soon after.
    awaited: (u64, Micros),
}

struct Admission {
    nonce: u64,
    barrier: u64,
    /// Whether the member has asked since it was last told.
    asking: bool,
}

impl Council {
    /// The term in which this member leads.
    pub fn leading_term(&self) -> Option<u64> {
        self.raft.is_leader().then_some(self.raft.term())
    }

    /// Whether this leader has committed an entry of its own, and so knows all that came before.
    pub fn is_established(&self) -> bool {
        self.leading_term() == Some(self.log().committed().term)
    }

    /// Whether Raft is taking every committed seal to this member as it goes, by way of this station.
    pub fn feeds(&self, member: StationId) -> bool {
        if self.office.is_none() {
            return self.has_passed_all(member);
        }
        let progress = self.raft.replication(member).filter(|_| self.is_established());
        let committed = self.log().committed().index;
        progress.is_some_and(|progress| {
            progress.is_streaming
                && progress.next > committed
                && progress.matched + FED_AHEAD >= committed
        })
    }

    /// Whether this member leads, and knows of any entry on that one's disk, or has passed it entries
    /// since it last started.
    pub fn has_stored(&self, member: StationId) -> bool {
        self.raft.replication(member).is_some_and(|progress| progress.matched > 0)
            || self.passing.passed.contains_key(&member)
    }

    /// Whether to hold back entries from a member. One that gets its seals along the tree may have a
    /// link too slow to bring them twice, and is left out for as long as entries commit without it.
    /// Whether the leader sends this member no entries for now, because its link is slow.
    pub fn spares(&self, member: StationId) -> bool {
        self.office.as_ref().is_some_and(|office| office.spared.contains_key(&member))
    }

    /// Returns whether Raft took the proposal.
    pub fn propose(&mut self, seal: &Seal, proposal: Bytes) -> bool {
        let purpose = Purpose::Seal(seal.round);
        let taken = self.leading_term().is_some() && self.raft.propose(purpose, proposal);
        if let Some(office) = self.office.as_mut().filter(|_| taken) {
            let index = self.raft.last().index;
            let hops = |member| {
                successors(Some(member), |id| office.feeders.get(*id)).take(MAX_HOPS).count()
            };
            let hops = office.feeders.keys().map(hops).max().unwrap_or(1);
            office.pace.note_proposal(index, seal.period_us.into(), hops as Micros);
        }
        taken
    }

    /// Takes one step towards a full council of live members. Some steps are for a seal to make.
    pub fn review_seats(
        &mut self,
        now: Micros,
        (tip, settings): (&Chain, &Settings),
        is_alive: &impl Fn(StationId) -> bool,
    ) -> Option<Amendment> {
        let leaving = &tip.metadata().admin.leaving;
        // Other leavers go first, or the lead could pass back and forth between two of them.
        let mut others = self.log().applied.voters.iter().filter(|id| **id != self.me);
        let successor =
            others.clone().all(|id| !leaving.contains_key(id)) && others.any(|id| self.feeds(*id));
        let office = self.office.as_mut().filter(|_| !self.raft.is_changing_seats())?;
        if leaving.contains_key(&self.me) && successor {
            self.resign();
            return None;
        }
        match office.watch.review(now, self.me, &self.raft, (tip, settings), is_alive)? {
            Move::Metadata(amendment) => Some(amendment),
            Move::Raft(change) => {
                self.raft.propose(Purpose::Seat(change), Bytes::new());
                None
            }
        }
    }

    /// Forgets all that a restarted member has acknowledged, and proposes a barrier.
    pub(super) fn begin_admission(&mut self, member: StationId, nonce: u64) {
        let term = self.leading_term();
        let Some(office) = self.office.as_mut().filter(|office| Some(office.term) == term) else {
            return;
        };
        if let Some(admission) =
            office.admissions.get_mut(&member).filter(|known| known.nonce == nonce)
        {
            admission.asking = true;
            return;
        }
        let barrier = self.raft.last().index + 1;
        if self.raft.forget_acknowledged(member, barrier)
            && self.raft.propose(Purpose::Barrier, Bytes::new())
        {
            office.admissions.insert(member, Admission { nonce, barrier, asking: true });
        }
    }

    pub(super) fn advance_office(
        &mut self,
        now: Micros,
        (around, timeout): (&Circumstances, Micros),
        effects: &mut Effects,
    ) {
        let term = self.leading_term();
        if self.office.as_ref().map(|office| office.term) != term {
            if let Some(old) = self.office.as_ref().filter(|old| old.term == self.raft.term()) {
                self.announce_resignation(old.term, effects);
            }
            let office = |term| Office {
                term,
                watch: Watch::default(),
                pace: Pace::new(self.resigned_term == Some(term - 1)),
                winding_up_since: None,
                admissions: BTreeMap::new(),
                reviewed_at: now,
                spared: BTreeMap::new(),
                feeders: BTreeMap::new(),
                queued_since: BTreeMap::new(),
                awaited: (0, now),
            };
            self.office = term.map(office);
        }
        let Some(office) = &mut self.office else { return };
        if office.awaited.0 <= self.raft.committed_index() {
            office.awaited = (self.raft.last().index, now);
        }
        // A feeder that has stopped passing entries on may be why they do not commit.
        let period = around.chain.head().map_or(0, |seal| Micros::from(seal.period_us));
        let is_stuck = now - office.awaited.1 > timeout + 4 * period;
        office.feeders = around.feeders.iter().copied().filter(|_| !is_stuck).collect();
        let members = Vec::from_iter(self.raft.log().applied.members());
        let committed = self.raft.committed_index();
        let is_behind = |id: &StationId| {
            office
                .pace
                .received(*id)
                .is_some_and(|last| last < committed.saturating_sub(FED_AHEAD / 4))
        };
        let is_queued = |id: &StationId| (3..u32::MAX).contains(&effects.backlog(Link::Out(*id)));
        let is_crowded = members.iter().any(|id| !is_behind(id) && is_queued(id));
        for member in &members {
            let most_behind = if is_crowded { 1 } else { MAX_IN_FLIGHT_BEHIND };
            let most = if is_behind(member) { most_behind } else { MAX_IN_FLIGHT };
            self.raft.limit_in_flight(*member, most);
        }
        // A learner that was spared would fall behind, queue again when it was next fed, and never vote.
        for &member in &self.raft.log().applied.voters {
            let queued = (SLOW_BACKLOG..u32::MAX).contains(&effects.backlog(Link::Out(member)));
            if !queued || around.relying.contains(&member) {
                office.queued_since.remove(&member);
            } else if now - *office.queued_since.entry(member).or_insert(now) > timeout {
                office.spared.insert(member, SPARED_REVIEWS);
            }
        }
        // One that misses entries loses its optimiser's state, and fetching that costs the links far more.
        let is_coarse = around.chain.head().is_some_and(|seal| seal.coarse.is_some());
        let is_keeper = is_coarse && around.chain.layout().is_large();
        if !is_keeper && 2 * around.others_backing_off.len() + 1 < around.seats.len() {
            office.spared.extend(around.others_backing_off.iter().map(|id| (*id, SPARED_REVIEWS)));
        }
        // Whoever made up the majority without them has stopped, so everyone is needed.
        if now - office.awaited.1 > timeout {
            office.spared.clear();
        }
        for (member, admission) in &mut office.admissions {
            if admission.asking && admission.barrier <= self.raft.committed_index() {
                admission.asking = false;
                let barrier = Position { term: office.term, index: admission.barrier };
                send(*member, Body::Admit { nonce: admission.nonce, barrier }, effects);
            }
        }
        // A snapshot is a few bytes, and Raft never sends one again unless it is told that it failed.
        if now - office.reviewed_at > SECOND {
            office.reviewed_at = now;
            office
                .spared
                .retain(|_, left| left.checked_sub(1).map(|fewer| *left = fewer).is_some());
            for member in self.members().collect::<Vec<_>>() {
                self.raft.retry_snapshot(member);
            }
        }
    }
}
