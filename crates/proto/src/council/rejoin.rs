//! How a member that has just started earns its vote back.
//!
//! Raft assumes that a disk never forgets, and a member cannot tell that its own is old. So after every
//! start it keeps out of Raft until one of two things has happened:
//!
//! - **A leader admits it.** The leader first commits an entry without it. That shows the leader to be
//!   current, and spoils any election that a forgotten vote could still decide.
//! - **There is no leader.** It has the others raise their terms far past any that it can have voted in,
//!   which stops what it may have acknowledged from committing later. It then takes the highest log
//!   among a majority plus one as its floor: one of those may be old too, and the rest still overlap
//!   every majority. More disks may be old than that, so most stations must also vouch that they have no
//!   seal which that log lacks (see `witnesses` and `promise`).
//!
//! Either way it votes for no log below the floor, and does not stand until its disk has reached it.
//! If too few members answer, or their logs lack seals, it waits for a `takeover`.

use std::collections::BTreeSet;

use super::log::{FOUNDING, fresh_log};
use super::wire::{Base, Body, Position, Progress, Standing, Testimony};
use super::witnesses::{Logs, Witnesses};
use super::{Circumstances, Council, CouncilMessage, send};
use crate::io::effects::Effects;
use crate::state::term::{ballot, generation, next_ballot};
use crate::timers::{PING_INTERVAL, WITNESS_WAIT};
use crate::{File, Micros, StationId};

pub(super) enum Rejoin {
    Asking(Inquiry),
    /// In Raft again, but with a log below the floor.
    Behind {
        floor: Position,
        admitted: bool,
    },
    Done,
}

#[derive(Default)]
pub(super) struct Inquiry {
    pub nonce: u64,
    /// The term that the others are being asked to take, or zero while there may be a leader.
    raise_to: u64,
    /// When that term was chosen, and how far our metadata had come by then.
    raised: (Micros, Progress),
    /// Whether it was chosen on the word of so many witnesses that the council cannot have had it before.
    is_unused: bool,
    /// Whether any station has shown a seal of this epoch. If so, this is no founding.
    has_begun: bool,
    /// When the inquiry began, or last heard of a leader.
    leaderless_since: Micros,
    logs: Logs,
    witnesses: Witnesses,
    /// The witnesses that are being asked just now.
    calling: Vec<StationId>,
}

impl Inquiry {
    pub fn new(now: Micros, nonce: u64) -> Inquiry {
        Inquiry { nonce, leaderless_since: now, ..Inquiry::default() }
    }

    pub fn note(&mut self, now: Micros, from: StationId, standing: Standing) {
        if standing.led {
            self.leaderless_since = now;
            // A leader at a lower term is about to be deposed by our own question.
            if standing.term >= self.raise_to {
                self.raise_to = 0;
            }
        }
        self.witnesses.note(from, standing.testimony);
        self.logs.note(now, from, standing);
    }

    /// Whether the run or the epoch is being founded, when the stations need not all have started yet.
    /// The logs alone do not show it: an old disk may be from just before the first election.
    fn is_founding(&self, majority: usize) -> bool {
        let logs = || self.logs.all().filter(|standing| standing.last.is_some());
        logs().filter(|standing| standing.is_new).count() >= majority
            && logs().all(|standing| standing.last == Some(FOUNDING))
    }

    /// Moves the inquiry on, given our own standing among the answers, and how far our metadata goes.
    /// Slow voters are waited for until `grace` has passed. In the end it gives the floor.
    fn review(
        &mut self,
        now: Micros,
        voters: &[StationId],
        ours: Progress,
        grace: Micros,
    ) -> Option<Position> {
        let has_waited = now - self.leaderless_since > grace;
        let highest = self.logs.highest(voters, self.raise_to, has_waited).cloned();
        let claimed = self.witnesses.newest().max(ours);
        self.has_begun |= claimed.term > 0 || generation(self.witnesses.promised()) > 0;
        let is_founding = !self.has_begun && self.is_founding(voters.len() / 2 + 1);
        let asks_all = (self.raise_to > 0 || highest.is_some()) && !is_founding;
        self.calling = self.witnesses.unheard(now, asks_all, self.raise_to);
        let highest =
            highest.filter(|log| log.covers(claimed) && self.witnesses.are_loyal_to(log))?;

        // A council takes no term of another generation, or two could share one.
        let is_ours = |term: &u64| generation(*term) == highest.generation();
        let promised = self.witnesses.all().map(|one| one.promised).filter(is_ours).max();
        // At a founding, this wait is all that stands for the word of most stations.
        let has_heard_all = self.calling.is_empty()
            || if is_founding { has_waited } else { now - self.raised.0 > WITNESS_WAIT };
        let is_informed = !is_founding && self.witnesses.vouch(|_| true);
        let has_raised = self.raise_to > 0 && is_ours(&self.raise_to);
        if !has_raised && is_founding && has_heard_all
            || is_informed && !(has_raised && self.is_unused)
        {
            let terms = self.logs.all().map(|one| one.term).chain(highest.last.map(|at| at.term));
            self.raise_to = next_ballot(terms.filter(is_ours).max().max(promised)?)?;
            (self.raised, self.is_unused) = ((now, ours), is_informed);
            // What witnesses said until now may be out of date.
            self.witnesses.forget();
            return None;
        } else if has_raised && promised > Some(self.raise_to) {
            // Another member has asked for more, and those who promised it count towards nothing less.
            self.raise_to = promised?;
            return None;
        }
        // We count them by our own metadata, so they must know of no later change to who counts.
        let vouches = |one: &Testimony| one.promised == self.raise_to && one.recounted <= ours;
        let is_vouched = is_founding || self.is_unused && self.witnesses.vouch(vouches);
        // Most disks may have lost a stable seal. Only the operator may give up on it.
        let lacks_stable = self.witnesses.all().any(|one| !highest.covers(one.stable));
        highest.last.filter(|_| has_raised && has_heard_all && is_vouched && !lacks_stable)
    }
}

impl Rejoin {
    /// Whether we may vote for a candidate whose log ends at `theirs`.
    pub fn may_vote_for(&self, theirs: Position) -> bool {
        match self {
            Rejoin::Asking(_) => false,
            Rejoin::Behind { floor, admitted } => !admitted && theirs >= *floor,
            Rejoin::Done => true,
        }
    }
}

impl Council {
    pub(super) fn standing(&self, testimony: Testimony) -> Standing {
        let last = self.raft.last();
        Standing {
            term: self.raft.term(),
            last: Some(last).filter(|last| last.index > 0),
            led: self.raft.is_led(),
            voters: (self.log().applied.position, self.log().applied.voters.clone()),
            proposed: self.log().proposed_voters(),
            logged: self.log().round_at(last.index),
            is_new: self.is_new,
            testimony,
        }
    }

    /// The stations that this member is asking, besides the other members.
    pub(super) fn witnesses(&self) -> &[StationId] {
        match &self.rejoin {
            Rejoin::Asking(inquiry) => &inquiry.calling,
            _ => &[],
        }
    }

    /// The term that this member is asking the others to promise. It promises the same.
    pub fn asks_for_promise(&self) -> Option<u64> {
        match self.rejoin {
            Rejoin::Asking(Inquiry { raise_to: term @ 1.., .. }) => Some(term),
            _ => None,
        }
    }

    /// Whether the stations have vouched for our log in the present ballot. Without that, an election could
    /// give a council that they have replaced a later term than its successor's.
    pub(super) fn is_vouched(&self) -> bool {
        let (ours, last, (term, floor)) =
            (ballot(self.raft.term()), self.raft.last(), self.vouched);
        ballot(last.term) == ours || ballot(term) == ours && last >= floor
    }

    /// On the leader: has the whole council ask the stations again, since they have promised a later term.
    pub fn give_way(&mut self, now: Micros, effects: &mut Effects) {
        let term = self.raft.term();
        self.members().for_each(|member| send(member, Body::Superseded { term }, effects));
        self.handle_superseded(now, term);
    }

    pub(super) fn handle_superseded(&mut self, now: Micros, term: u64) {
        if ballot(term) == ballot(self.raft.term()) && !matches!(self.rejoin, Rejoin::Asking(_)) {
            self.resign();
            self.ask_again(now);
        }
    }

    /// Whether `term` is of a council that has taken the place of the one whose log we have.
    pub(super) fn is_replaced_by(&self, term: u64) -> bool {
        self.has_log() && generation(term) > generation(self.raft.last().term)
    }

    /// Starts again as after a restart with an empty disk, and takes part in nothing before `term`.
    pub(super) fn drop_log(&mut self, now: Micros, term: u64, effects: &mut Effects) {
        let records = fresh_log(Base::default(), term.max(self.raft.term()), self.me);
        effects.replace(File::Council, records.clone());
        *self = Council::new(now, self.me, self.nonce.wrapping_add(1), &records, effects);
    }

    fn ask_again(&mut self, now: Micros) {
        self.nonce = self.nonce.wrapping_add(1);
        self.rejoin = Rejoin::Asking(Inquiry::new(now, self.nonce));
        self.founding.clear();
    }

    /// A station that is no member may be one's witness, or ask us to be its own. It changes no term.
    pub fn handle_stranger(
        &mut self,
        now: Micros,
        (from, message): (StationId, CouncilMessage),
        testimony: Testimony,
        effects: &mut Effects,
    ) {
        match (message.0, &mut self.rejoin) {
            (Body::Rejoin { nonce, .. }, _) => {
                send(from, Body::Standing { nonce, standing: self.standing(testimony) }, effects);
            }
            (Body::Standing { nonce, standing }, Rejoin::Asking(inquiry))
                if nonce == inquiry.nonce =>
            {
                // Another's log may show that it has been seated since ours ends.
                match inquiry.logs.latest_voters().contains(&from) {
                    true => inquiry.note(now, from, standing),
                    false => inquiry.witnesses.note(from, standing.testimony),
                }
            }
            _ => {}
        }
    }

    pub(super) fn advance_rejoin(
        &mut self,
        now: Micros,
        around: &Circumstances,
        timeout: Micros,
        effects: &mut Effects,
    ) {
        if let Rejoin::Asking(Inquiry { raise_to, .. }) = self.rejoin {
            self.raft.raise_term(raise_to);
        }
        let mut latest = self.raft.term().max(around.chain.term());
        if let Rejoin::Asking(inquiry) = &self.rejoin {
            latest = inquiry
                .logs
                .all()
                .filter_map(|one| one.last)
                .fold(latest, |at, last| at.max(last.term));
        }
        if self.is_replaced_by(latest) {
            self.drop_log(now, latest, effects);
        }
        let standing = self.standing(around.testimony);
        // A leader's log has every seal, unless it has been deposed, or the council has forgotten some.
        if self.leading_term().is_some() && standing.logged < around.chain.round() {
            self.resign();
            self.ask_again(now);
        }
        let (synced, is_vouched) = (self.raft.synced(), self.is_vouched());
        match self.rejoin {
            Rejoin::Asking(_) => return self.inquire(now, around, standing, timeout, effects),
            Rejoin::Behind { floor, .. } if standing.last.is_some() && synced >= floor => {
                self.rejoin = Rejoin::Done
            }
            Rejoin::Done if is_vouched => self.waiting_since = now,
            _ if standing.led => self.waiting_since = now,
            // Whoever had the floor's log, or raised our term, has gone.
            _ if self.timer.gives_up(now - self.waiting_since, timeout) => self.ask_again(now),
            _ => {}
        }
        // The member with the longest log may have had no need to ask.
        let (term, floor) = self.vouched;
        let is_news = ballot(term) > standing.last.map_or(0, |last| ballot(last.term));
        if is_news && !standing.led && self.may_ask(now, effects) {
            let peers = BTreeSet::from_iter(self.members().chain(around.seats.iter().copied()));
            peers.into_iter().for_each(|peer| send(peer, Body::Vouched { term, floor }, effects));
        }
    }

    fn may_ask(&mut self, now: Micros, effects: &mut Effects) -> bool {
        let is_due = self.asked_at.is_none_or(|at| effects.is_due(now, at + PING_INTERVAL));
        is_due.then(|| self.asked_at = Some(now)).is_some()
    }

    fn inquire(
        &mut self,
        now: Micros,
        around: &Circumstances,
        standing: Standing,
        timeout: Micros,
        effects: &mut Effects,
    ) {
        let members = self.log().applied.clone();
        let Rejoin::Asking(inquiry) = &mut self.rejoin else { return };
        inquiry.note(now, self.me, Standing { led: false, ..standing });
        let (ours, mut voters) = (Progress::of(around.chain), inquiry.logs.voters(around.chain));
        // A seat without a vote is inside the council too, as it is for a stable seal.
        inquiry.witnesses.summon(around.chain.metadata(), &[around.seats, &voters].concat());
        // The term was chosen on the word of a quorum that may be none any more.
        inquiry.is_unused &= around.testimony.recounted <= inquiry.raised.1;
        // A recruit must not raise the terms of a council that it is no part of yet.
        if !members.members().chain(voters.iter().copied()).any(|id| id == self.me) {
            voters.clear();
        }
        let asked = inquiry.raise_to;
        let floor = inquiry.review(now, &voters, ours, 4 * timeout);
        // The voters that another log names may be strangers to ours.
        inquiry.calling.extend(voters.iter().filter(|id| !around.seats.contains(id)));
        inquiry.calling.retain(|id| *id != self.me);
        let Inquiry { nonce, raise_to, .. } = *inquiry;
        let known = around.seats.iter().chain(&inquiry.calling).copied();
        let peers: BTreeSet<_> = known.chain(members.members()).collect();
        self.waiting_since = now;
        if let Some(floor) = floor {
            self.rejoin = Rejoin::Behind { floor, admitted: false };
            (self.vouched, self.asked_at) = ((raise_to, floor), None);
        } else if self.may_ask(now, effects) || raise_to != asked {
            let body = Body::Rejoin { nonce, raise_to, committed: members.position };
            peers.into_iter().for_each(|peer| send(peer, body.clone(), effects));
        }
    }
}

#[cfg(test)]
mod tests;
