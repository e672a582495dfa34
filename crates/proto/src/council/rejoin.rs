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
//!   every majority. If no more than a bare majority answers, the stations outside the council stand in
//!   for the missing one: they keep every stable seal, though not every committed one.
//!
//! Either way it votes for no log below the floor, and does not stand until its disk has reached it.
//!
//! More disks may be old than that allows for, or empty. So with no leader it also waits until most
//! stations have vouched that they have no seal which those logs lack (see `witnesses` and `promise`). If
//! some have, it fetches the model from them, and starts a new log there, which outranks all the old ones.

use std::collections::{BTreeMap, BTreeSet};

use super::log::{FOUNDING, fresh_log};
use super::wire::{Base, Body, Position, Progress, Standing};
use super::witnesses::Witnesses;
use super::{Circumstances, Council, CouncilMessage, Quorum, send};
use crate::io::effects::Effects;
use crate::state::seal::TERM_LEAP;
use crate::timers::{BARE_MAJORITY_WAIT, CLAIM_PATIENCE, PING_INTERVAL, WITNESS_WAIT};
use crate::{File, Micros, Round, StationId};

#[expect(clippy::large_enum_variant, reason = "a member has only one")]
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
    raise_to: u64,
    /// When that term was chosen, and how far our metadata had come by then.
    raised: (Micros, Progress),
    /// Whether it was chosen on the word of so many witnesses that no council can have had it before.
    is_unused: bool,
    /// Whether any station has shown a seal of this epoch. If so, this is no founding.
    has_begun: bool,
    asked_at: Option<Micros>,
    /// When the inquiry began, or last heard of a leader.
    leaderless_since: Micros,
    answers: BTreeMap<StationId, Standing>,
    /// When each of those came.
    heard_at: BTreeMap<StationId, Micros>,
    witnesses: Witnesses,
    /// The witnesses that are being asked just now.
    calling: Vec<StationId>,
    /// Stations to fetch the seals from that the logs lack.
    donors: Vec<StationId>,
    /// The round from which a new log is to start, once checkpoints cover it.
    pub taking_up: Option<Round>,
}

/// What an inquiry has found.
#[derive(Debug, PartialEq)]
enum Finding {
    /// The highest log has every seal that must be kept.
    Floor(Position),
    /// Our own metadata has them, and no log has.
    Forgotten,
}

impl Standing {
    /// Whether this log goes as far as a history that ends at `progress`.
    fn covers(&self, progress: Progress) -> bool {
        self.last.is_some_and(|last| last.term >= progress.term) && self.logged >= progress.round
    }
}

impl Inquiry {
    pub fn new(now: Micros, nonce: u64) -> Inquiry {
        Inquiry {
            nonce,
            raise_to: 0,
            raised: (now, Progress::default()),
            is_unused: false,
            has_begun: false,
            asked_at: None,
            leaderless_since: now,
            answers: BTreeMap::new(),
            heard_at: BTreeMap::new(),
            witnesses: Witnesses::default(),
            calling: Vec::new(),
            donors: Vec::new(),
            taking_up: None,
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
        self.witnesses.note(from, standing.testimony);
        self.answers.insert(from, standing);
        self.heard_at.insert(from, now);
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

    /// Whether the run or the epoch is being founded, when the stations need not all have started yet.
    /// The logs alone do not show it: an old disk may be from just before the first election.
    fn is_founding(&self, majority: usize) -> bool {
        let logs = || self.answers.values().filter(|standing| standing.last.is_some());
        logs().filter(|standing| standing.is_new).count() >= majority
            && logs().all(|standing| standing.last == Some(FOUNDING))
    }

    /// Moves the inquiry on, given our own standing among the answers, and how far our metadata goes.
    /// Slow voters are waited for until `grace` has passed, and seals that a station claims to have for as
    /// long as `awaits_claims` holds.
    fn review(
        &mut self,
        now: Micros,
        voters: &[StationId],
        ours: Progress,
        (grace, awaits_claims): (Micros, bool),
    ) -> Option<Finding> {
        let counts = |standing: &&Standing| {
            !standing.led && (standing.last.is_none() || standing.term >= self.raise_to)
        };
        let answers: Vec<_> =
            voters.iter().filter_map(|id| self.answers.get(id)).filter(counts).collect();
        let logs = answers.iter().filter(|standing| standing.last.is_some()).count();
        let majority = voters.len() / 2 + 1;
        let has_waited = now - self.leaderless_since > grace;
        let is_counted_or_silent = |id: &StationId| {
            let heard_at = self.heard_at.get(id).map_or(self.leaderless_since, |at| *at);
            self.answers.get(id).filter(counts).is_some()
                || now - heard_at.max(self.leaderless_since) > grace.max(BARE_MAJORITY_WAIT)
        };
        // Empty disks and absent members can be made up for only by stations outside the council.
        let suffices = match self.witnesses.are_none() {
            true => answers.len() == voters.len() && logs >= majority,
            false if answers.len() == voters.len().max(1) => true,
            false => logs >= majority && voters.iter().all(is_counted_or_silent),
        };
        let highest = answers.into_iter().max_by_key(|standing| standing.last).cloned();
        let highest = highest.filter(|_| suffices || logs > majority && has_waited);

        self.has_begun |= self.witnesses.newest(|one| one.term > 0).is_some();
        let is_founding = !self.has_begun && self.is_founding(majority);
        let asks_all = (self.raise_to > 0 || highest.is_some()) && !is_founding;
        self.calling = self.witnesses.unheard(now, asks_all, self.raise_to);
        (self.donors, self.taking_up) = (Vec::new(), None);
        let highest = highest?;
        // At a founding, this wait is all that stands for the word of most stations.
        let has_heard_all = self.calling.is_empty()
            || if is_founding { has_waited } else { now - self.raised.0 > WITNESS_WAIT };
        let is_informed = !is_founding && self.witnesses.have_answered();
        if self.raise_to == 0 && (has_heard_all || is_informed) || is_informed && !self.is_unused {
            self.raise(now, ours, is_informed);
            return None;
        } else if self.raise_to > 0 && self.witnesses.promised() > self.raise_to {
            // Another member has asked for more, and those who promised it count towards nothing less.
            (self.raise_to, self.asked_at) = (self.witnesses.promised(), None);
            return None;
        } else if !has_heard_all {
            return None;
        }

        let in_hand = self.witnesses.newest(|one| highest.covers(*one)).max(Some(ours))?;
        let claimed = self.witnesses.newest(|_| true).max(Some(in_hand))?;
        let is_logged = highest.covers(in_hand);
        if claimed > in_hand || !is_logged {
            self.donors = self.witnesses.donors(now, claimed);
        } else if self.witnesses.recounted() > ours {
            self.donors = self.witnesses.donors(now, self.witnesses.recounted());
        }
        let is_vouched = self.witnesses.vouch_for(self.raise_to, in_hand, ours)
            || is_founding && highest.covers(claimed);
        // Most disks may have lost a stable seal. Only the operator may give up on it.
        let lacks_stable =
            self.witnesses.stable() > if is_logged { highest.logged } else { in_hand.round };
        if !is_vouched || lacks_stable || claimed > in_hand && awaits_claims {
            return None;
        }
        Some(highest.last.filter(|_| is_logged).map_or(Finding::Forgotten, Finding::Floor))
    }

    /// Asks for a term beyond any that we know of. What witnesses said until now may be out of date.
    fn raise(&mut self, now: Micros, ours: Progress, is_unused: bool) {
        let members = self.answers.values().map(|standing| standing.term);
        let sealed = self.witnesses.newest(|_| true).map(|one| one.term);
        let highest = members.chain(sealed).fold(self.witnesses.promised(), u64::max);
        self.raise_to = (highest / TERM_LEAP + 2).saturating_mul(TERM_LEAP);
        (self.raised, self.is_unused, self.asked_at) = ((now, ours), is_unused, None);
        self.witnesses.forget();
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
        let (last, led) = (self.raft.last(), self.raft.is_led());
        let voters = (self.log().applied.position, self.log().applied.voters.clone());
        let (logged, testimony) = (self.log().round_at(last.index), self.testimony);
        let (last, proposed) =
            (Some(last).filter(|last| last.index > 0), self.log().proposed_voters());
        Standing {
            term: self.raft.term(),
            last,
            led,
            voters,
            proposed,
            logged,
            is_new: self.is_new,
            testimony,
        }
    }

    /// The stations that this member is asking, besides the other members.
    pub fn witnesses(&self) -> &[StationId] {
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

    /// On the leader: has the whole council ask the stations again, since they have promised a later term.
    pub fn give_way(&mut self, now: Micros, effects: &mut Effects) {
        let term = self.raft.term();
        self.members().for_each(|member| send(member, Body::Superseded { term }, effects));
        self.handle_superseded(now, term);
    }

    pub(super) fn handle_superseded(&mut self, now: Micros, term: u64) {
        let is_asking = matches!(self.rejoin, Rejoin::Asking(_));
        if term / TERM_LEAP == self.raft.term() / TERM_LEAP && !is_asking {
            self.resign();
            self.ask_again(now);
        }
    }

    /// The stations from which the node should fetch the seals that the council has forgotten.
    pub fn donors(&self) -> &[StationId] {
        match &self.rejoin {
            Rejoin::Asking(inquiry) => &inquiry.donors,
            _ => &[],
        }
    }

    /// Starts again as after a restart, with a log that has nothing but `base`.
    pub(super) fn restart_log(&mut self, now: Micros, base: Base, effects: &mut Effects) {
        let records = fresh_log(base, self.raft.term(), self.me);
        effects.replace(File::Council, records.clone());
        let leaderless_since = self.timer.leaderless_since;
        *self = Council::new(now, self.me, self.nonce.wrapping_add(1), &records, effects);
        self.timer.leaderless_since = leaderless_since;
    }

    fn ask_again(&mut self, now: Micros) {
        self.nonce = self.nonce.wrapping_add(1);
        self.rejoin = Rejoin::Asking(Inquiry::new(now, self.nonce));
    }

    /// A station that is no member may be one's witness, or ask us to be its own. It changes no term.
    pub fn handle_stranger(
        &mut self,
        now: Micros,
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
                // Another's log may show that it has been seated since ours ends.
                match inquiry.latest_voters().contains(&from) {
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
        let standing = self.standing();
        // A leader's log has every seal, unless it has been deposed, or the council has forgotten some.
        if self.leading_term().is_some() && standing.logged < around.chain.round() {
            self.resign();
            self.ask_again(now);
        }
        let synced = self.raft.synced();
        match &mut self.rejoin {
            Rejoin::Asking(_) => self.inquire(now, around, standing, timeout, effects),
            Rejoin::Behind { floor, .. } if standing.last.is_some() && synced >= *floor => {
                self.rejoin = Rejoin::Done
            }
            Rejoin::Behind { since, .. } if standing.led => *since = now,
            // Whoever had the floor's log has gone.
            Rejoin::Behind { since, .. } if self.timer.gives_up(now - *since, timeout) => {
                self.ask_again(now);
            }
            _ => {}
        }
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
        let ours = Progress { term: around.chain.term(), round: around.chain.round() };
        // Metadata that goes beyond every log knows better who sits.
        let mut voters = match inquiry.answers.values().any(|standing| standing.covers(ours)) {
            true => inquiry.latest_voters(),
            false => around.seats.to_vec(),
        };
        // A member that has lost its vote for want of a successor is a witness only if it answers.
        let metadata = around.chain.metadata();
        let is_silent = |id| !voters.contains(id) && !inquiry.answers.contains_key(id);
        let keeps_seat = voters.len() > 1
            && around.seats.iter().any(is_silent)
            && Quorum::new(metadata, around.seats).is_council_alone();
        inquiry.witnesses.summon(metadata, if keeps_seat { around.seats } else { &voters });
        // The term was chosen on the word of a quorum that may be none any more.
        inquiry.is_unused &= around.testimony.recounted <= inquiry.raised.1;
        // A recruit must not raise the terms of a council that it is no part of yet.
        if !members.members().chain(voters.iter().copied()).any(|id| id == self.me) {
            voters.clear();
        }
        let awaits_claims = self.timer.leaderless_since.is_none_or(|at| now - at < CLAIM_PATIENCE);
        let finding = inquiry.review(now, &voters, ours, (4 * timeout, awaits_claims));
        // The voters that another log names may be strangers to ours.
        inquiry.calling.extend(voters.iter().filter(|id| !around.seats.contains(id)));
        inquiry.calling.retain(|id| *id != self.me);
        // A seal that a witness has applied has committed, and its witness may be unable to pass it on.
        let recounted = Some(inquiry.witnesses.recounted()).filter(|theirs| *theirs > ours);
        if let Some(entry) = recounted.and_then(|seal| self.raft.log().uncommitted_seal(seal)) {
            self.raft.learn_commit(entry);
        }
        match finding {
            Some(Finding::Floor(floor)) => {
                self.rejoin = Rejoin::Behind { floor, admitted: false, since: now };
                return;
            }
            Some(Finding::Forgotten) if around.durable.min(around.reached) < Some(ours.round) => {
                inquiry.taking_up = Some(ours.round);
            }
            // Answers from before we had these seals do not show that the logs lack them. A new leader
            // may just have made them, so we ask afresh before we raise any term again.
            Some(Finding::Forgotten) if inquiry.raised.1 != ours => return self.ask_again(now),
            Some(Finding::Forgotten) if around.seats.contains(&self.me) => {
                // No log of an earlier term reaches this index, so all of them take it as a snapshot.
                let term = inquiry.raise_to;
                let position = Position { term, index: ((term / TERM_LEAP) << 32) + ours.round.0 };
                let (round, voters) = (ours.round, around.seats.to_vec());
                return self.restart_log(
                    now,
                    Base { position, round, voters, learners: Vec::new() },
                    effects,
                );
            }
            _ => {}
        }
        if inquiry.asked_at.is_none_or(|at| effects.is_due(now, at + PING_INTERVAL)) {
            inquiry.asked_at = Some(now);
            let Inquiry { nonce, raise_to, .. } = *inquiry;
            let body = Body::Rejoin { nonce, raise_to, committed: members.position };
            let known = around.seats.iter().chain(&inquiry.calling).chain(&inquiry.donors).copied();
            for peer in known.chain(members.members()).collect::<BTreeSet<_>>() {
                send(peer, body.clone(), effects);
            }
        }
    }
}

#[cfg(test)]
mod tests;
