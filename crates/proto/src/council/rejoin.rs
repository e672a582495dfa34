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
//!   every majority.
//!
//! Either way it votes for no log below the floor, and does not stand until its disk has reached it.
//!
//! More disks may be old than that allows for, and a lone voter has nobody to overlap with. So a member
//! asks some *witnesses* from outside the council as well, and takes no floor while anyone who answers
//! has a seal that none of the logs has. The council then stays down rather than seal a round again.

use std::collections::{BTreeMap, BTreeSet};

use raft::StateRole;

use super::election::ELECTION_TICKS;
use super::wire::{Body, Position, Standing};
use super::{Circumstances, Council, CouncilMessage, send};
use crate::effects::Effects;
use crate::links::BEAT;
use crate::{Micros, Round, StationId};

/// More terms than any failing election goes through.
pub(super) const TERM_LEAP: u64 = 1 << 20;

/// How many other stations a member asks whether the run has gone further than the logs say.
const WITNESSES: usize = 8;

pub(super) enum Rejoin {
    Asking(Inquiry),
    /// In Raft again, but with a log below the floor.
    Behind {
        floor: Position,
        admitted: bool,
        since: Micros,
    },
    Done,
}

pub(super) struct Inquiry {
    pub nonce: u64,
    /// The term that the others are being asked to take, or zero while there may be a leader.
    pub raise_to: u64,
    pub asked_at: Option<Micros>,
    /// When the inquiry began, or last heard of a leader.
    leaderless_since: Micros,
    answers: BTreeMap<StationId, Standing>,
    witnesses: Vec<StationId>,
    /// The last round in the books of everyone who has answered. It is all that a witness can tell us.
    testimony: BTreeMap<StationId, Round>,
}

impl Inquiry {
    pub fn new(now: Micros, nonce: u64) -> Inquiry {
        Inquiry {
            nonce,
            raise_to: 0,
            asked_at: None,
            leaderless_since: now,
            answers: BTreeMap::new(),
            witnesses: Vec::new(),
            testimony: BTreeMap::new(),
        }
    }

    pub fn note(&mut self, now: Micros, from: StationId, standing: Standing) {
        if standing.led {
            self.leaderless_since = now;
            // A leader at a lower term is about to be deposed by our own question.
            if standing.term >= self.raise_to {
                self.raise_to = 0;
            }
        }
        self.testimony.insert(from, standing.sealed);
        self.answers.insert(from, standing);
    }

    /// The voters according to whoever knows most. Those in our own log may have been replaced since.
    ///
    /// Two voters may have been joined by a third without the one knowing, and a majority of three
    /// shares only one disk with them. Any larger council shares two with the next.
    fn latest_voters(&self) -> Vec<StationId> {
        let latest = self.answers.values().map(|standing| &standing.voters).max();
        let voters = latest.map_or(&[][..], |(_, voters)| voters);
        let longest = self.answers.values().max_by_key(|standing| standing.last);
        let is_known = |id: &&StationId| {
            voters
                .iter()
                .filter_map(|voter| self.answers.get(voter))
                .any(|one| one.proposed.contains(id))
        };
        let joining = longest.filter(|_| voters.len() == 2).map(|standing| &standing.proposed);
        let all: BTreeSet<_> =
            voters.iter().chain(joining.into_iter().flatten().filter(is_known)).collect();
        all.into_iter().copied().collect()
    }

    /// Moves the inquiry on, given our own standing among the answers. Returns the floor, once there
    /// is one. Stragglers are waited for until `grace` has passed.
    pub fn review(&mut self, now: Micros, voters: &[StationId], grace: Micros) -> Option<Position> {
        let counts = |standing: &&Standing| {
            !standing.led && (standing.last.is_none() || standing.term >= self.raise_to)
        };
        let answers: Vec<_> =
            voters.iter().filter_map(|id| self.answers.get(id)).filter(counts).collect();
        let logs = answers.iter().filter_map(|standing| standing.last);
        let majority = voters.len() / 2 + 1;
        let everyone = answers.len() == voters.len() && logs.clone().count() >= majority;
        let has_waited = now - self.leaderless_since > grace;
        let enough = logs.clone().count() > majority && has_waited;
        let witnessed =
            has_waited || self.witnesses.iter().all(|id| self.testimony.contains_key(id));
        let logged = answers.iter().map(|standing| standing.logged).max();
        let forgotten = self.testimony.values().max().copied() > logged;
        if !(everyone || enough) || !witnessed || forgotten {
            return None;
        }
        if self.raise_to > 0 {
            return logs.max();
        }
        let highest = self.answers.values().map(|standing| standing.term).max()?;
        self.raise_to = (highest / TERM_LEAP + 2).saturating_mul(TERM_LEAP);
        self.asked_at = None;
        None
    }
}

impl Rejoin {
    /// Whether we may vote for a candidate whose log ends at `theirs`.
    pub fn may_vote_for(&self, theirs: Position) -> bool {
        match self {
            Rejoin::Asking(_) => false,
            Rejoin::Behind { floor, admitted, .. } => !admitted && theirs >= *floor,
            Rejoin::Done => true,
        }
    }
}

impl Council {
    pub(super) fn standing(&self) -> Standing {
        let raft = &self.raft.raft;
        let last = Position { term: raft.raft_log.last_term(), index: raft.raft_log.last_index() };
        let led = raft.leader_id != 0 && raft.election_elapsed < ELECTION_TICKS;
        let voters = (self.log().applied.position, self.log().applied.voters.clone());
        let (logged, sealed) = (self.log().round_at(last.index), self.sealed);
        let (last, proposed) =
            (Some(last).filter(|last| last.index > 0), self.log().proposed_voters());
        Standing { term: raft.term, last, led, voters, proposed, logged, sealed }
    }

    /// The stations that this member is asking, besides the other members.
    pub fn witnesses(&self) -> &[StationId] {
        match &self.rejoin {
            Rejoin::Asking(inquiry) => &inquiry.witnesses,
            _ => &[],
        }
    }

    /// A station that is no member may be one's witness, or ask us to be its own. It changes no term.
    pub fn handle_stranger(
        &mut self,
        from: StationId,
        message: CouncilMessage,
        effects: &mut Effects,
    ) {
        match (message.0, &mut self.rejoin) {
            (Body::Rejoin { nonce, .. }, _) => {
                send(from, Body::Standing { nonce, standing: self.standing() }, effects);
            }
            (Body::Standing { nonce, standing }, Rejoin::Asking(inquiry))
                if nonce == inquiry.nonce =>
            {
                inquiry.testimony.insert(from, standing.sealed);
            }
            _ => {}
        }
    }

    /// Enters `term` as if we had already voted in it, as we may have.
    pub(super) fn raise_term(&mut self, term: u64) {
        let raft = &mut self.raft.raft;
        if term > raft.term {
            raft.become_follower(term, 0);
        }
        if term == raft.term && raft.vote == 0 {
            raft.vote = raft.id;
        }
    }

    /// Takes a member's word that an entry of our log is committed. If that entry removed the member,
    /// it will never vote again, and without knowing so we would go on counting it among the voters.
    pub(super) fn learn_commit(&mut self, entry: Position) {
        let raft = &mut self.raft.raft;
        let may_learn =
            raft.state != StateRole::Leader && entry.index <= raft.raft_log.last_index();
        // A candidate must not have its voters changed in the middle of a count.
        if may_learn
            && raft.raft_log.maybe_commit(entry.index, entry.term)
            && raft.state != StateRole::Follower
        {
            raft.become_follower(raft.term, 0);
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
            self.raise_term(raise_to);
        }
        let (standing, members) = (self.standing(), self.log().applied.clone());
        let log = &self.raft.raft.raft_log;
        let synced = Position { term: log.term(log.persisted).unwrap_or(0), index: log.persisted };
        match &mut self.rejoin {
            Rejoin::Asking(inquiry) => {
                inquiry.note(now, self.me, Standing { led: false, ..standing.clone() });
                if inquiry.asked_at.is_none() {
                    let roster = around.chain.roster();
                    let mut others = roster.by_link();
                    others.retain(|id| roster.may_relay(*id) && !members.voters.contains(id));
                    inquiry.witnesses =
                        others.into_iter().filter(|id| *id != self.me).take(WITNESSES).collect();
                }
                // A recruit must not raise the terms of a council that it is no part of yet.
                let mut voters = inquiry.latest_voters();
                if !members.members().chain(voters.iter().copied()).any(|id| id == self.me) {
                    voters.clear();
                }
                if let Some(floor) = inquiry.review(now, &voters, 4 * timeout) {
                    self.rejoin = Rejoin::Behind { floor, admitted: false, since: now };
                } else if inquiry.asked_at.is_none_or(|at| effects.is_due(now, at + BEAT)) {
                    inquiry.asked_at = Some(now);
                    let Inquiry { nonce, raise_to, .. } = *inquiry;
                    let body = Body::Rejoin { nonce, raise_to, committed: members.position };
                    let known = around.seats.iter().chain(&inquiry.witnesses).copied();
                    for peer in known.chain(members.members()).collect::<BTreeSet<_>>() {
                        send(peer, body.clone(), effects);
                    }
                }
            }
            Rejoin::Behind { floor, .. } if standing.last.is_some() && synced >= *floor => {
                self.rejoin = Rejoin::Done
            }
            Rejoin::Behind { since, .. } if standing.led => *since = now,
            // Whoever had the floor's log has gone.
            Rejoin::Behind { since, .. } if self.timer.gives_up(now - *since, timeout) => {
                self.nonce = self.nonce.wrapping_add(1);
                self.rejoin = Rejoin::Asking(Inquiry::new(now, self.nonce));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn floor_from(logs: &[Option<u64>], voters: u32) -> Option<u64> {
        let voters: Vec<_> = (0..voters).map(StationId).collect();
        let mut inquiry = Inquiry::new(0, 0);
        let mut ask = || {
            for (id, index) in voters.iter().zip(logs) {
                let last = index.map(|index| Position { term: 1, index });
                inquiry.note(
                    10,
                    *id,
                    Standing { term: inquiry.raise_to, last, ..Standing::default() },
                );
            }
            inquiry.review(10, &voters, 5)
        };
        assert_eq!(ask(), None, "no floor is taken before the terms are raised");
        ask().map(|floor| floor.index)
    }

    #[test]
    fn a_bare_majority_is_not_enough_because_one_of_its_disks_may_be_old() {
        assert_eq!(floor_from(&[Some(4), Some(9), Some(9)], 5), None);
        assert_eq!(floor_from(&[Some(4), Some(9), Some(9), Some(11)], 5), Some(11));
    }

    #[test]
    fn an_empty_disk_counts_only_when_everyone_has_answered() {
        assert_eq!(floor_from(&[None, Some(9), Some(9), Some(9)], 5), None);
        assert_eq!(floor_from(&[None, Some(9), Some(8)], 3), Some(9));
        assert_eq!(floor_from(&[None, None, Some(8)], 3), None);
    }
}
