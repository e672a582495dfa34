//! The way back when the council cannot go on: most of the trusted stations found a new one.
//!
//! Whatever became of the old council, this is the first phase of Paxos, run by one station:
//!
//! 1. **Ask.** A trusted station that has had no leader for a while asks all the others how far they have come.
//! 2. **Fetch.** If any has newer seals, it fetches those first.
//! 3. **Gather promises.** Once enough have nothing newer, it asks them to promise a term that no other station
//!    can ask for. Their disks then count towards no earlier one, so the old council can make nothing stable.
//! 4. **Found.** It starts a log in which it is the only voter, and fills the other seats as any leader would.
//!
//! Safety rests on [`Attempt::is_backed`] alone. The waits only give the old council its chance, and keep two
//! stations from spoiling each other's attempts.

use std::cmp::Reverse;

use rand::Rng;

use super::send;
use super::wire::{Body, Progress, Standing, Testimony};
use super::witnesses::{Logs, Witnesses};
use crate::config::WITNESSES_AT_ONCE;
use crate::io::context::Context;
use crate::state::certificates::has_sat;
use crate::state::follower::Follower;
use crate::state::term::founding_term;
use crate::timers::{
    CANVASS_INTERVAL, CANVASS_TURN, CLAIM_PATIENCE, SILENCE, TAKEOVER_AFTER, WITNESS_TURN,
};
use crate::{Amendment, Certificate, Chain, Micros, Round, StationId};

pub(super) struct Takeover {
    /// When this station last had a leader, or made way for another station's attempt.
    waiting_since: Micros,
    /// How long it then leaves to the stations that would make better founders.
    turn: Option<Micros>,
    /// Its attempts since it last had a leader. Each earns a longer rest.
    failures: u32,
    attempt: Option<Attempt>,
    /// The station to which it has lately promised a term, and when.
    founder: Option<(StationId, Micros)>,
    /// On a leader, the stable round, and since when it has been that.
    stable: (Round, Micros),
}

#[derive(Default)]
struct Attempt {
    nonce: u64,
    began_at: Micros,
    asked_at: Option<Micros>,
    /// Since when enough stations have been answering.
    informed_at: Option<Micros>,
    /// Since when their answers have shown no council that could go on.
    hopeless_since: Option<Micros>,
    /// The term that they are asked to promise, and how far we had come when we chose it.
    raised: Option<(u64, Progress)>,
    witnesses: Witnesses,
    logs: Logs,
    /// Another station's word for us, which stands in for a leader's if we have never had a seat.
    certificate: Option<Certificate>,
    asks_all: bool,
    calling: Vec<StationId>,
    donors: Vec<StationId>,
}

/// What an attempt has come to.
pub(super) enum Outcome {
    /// We need our own promise of this term.
    Promise(u64),
    /// We may found a council in this term. Its first seal must make these amendments.
    Found(u64, Vec<Amendment>),
    /// We lead, and the stations that we cannot do without have promised a later term.
    GiveWay,
}

impl Takeover {
    pub fn new(now: Micros) -> Takeover {
        Takeover {
            waiting_since: now,
            turn: None,
            failures: 0,
            attempt: None,
            founder: None,
            stable: (Round(0), now),
        }
    }

    /// The stations that are being asked just now.
    pub fn calling(&self) -> &[StationId] {
        self.attempt.as_ref().map_or(&[], |attempt| &attempt.calling)
    }

    /// Stations that have newer seals than ours, or a way to a leader.
    pub fn donors(&self) -> &[StationId] {
        self.attempt.as_ref().map_or(&[], |attempt| &attempt.donors)
    }

    /// A station that may be about to lead, though no seal has named it yet.
    pub fn founder(&self, now: Micros) -> Option<StationId> {
        self.founder.filter(|(_, at)| now - at < CLAIM_PATIENCE).map(|(founder, _)| founder)
    }

    /// A pause of our own is nobody else's silence.
    pub fn on_pause(&mut self, length: Micros) {
        if let Some(attempt) = &mut self.attempt {
            attempt.began_at += length;
            attempt.informed_at.iter_mut().for_each(|at| *at += length);
            attempt.logs.on_pause(length);
        }
    }

    /// Another station is making an attempt. Of two, the one with the better chance goes on.
    pub fn handle_canvass(
        &mut self,
        cx: &Context,
        follower: &Follower,
        from: StationId,
        (term, is_fit): (u64, bool),
    ) {
        let seats = &follower.chain().metadata().council;
        let rank = |id, term| (term, seats.contains(&id), Reverse(id));
        let ours = self.attempt.as_ref().map(|attempt| rank(cx.me, attempt.term()));
        if (can_found(follower, cx.me), ours) < (is_fit, Some(rank(from, term))) {
            (self.attempt, self.waiting_since) = (None, self.waiting_since.max(cx.now));
        }
        if term > 0 {
            self.founder = Some((from, cx.now));
        }
    }

    pub fn handle_answer(
        &mut self,
        cx: &Context,
        chain: &Chain,
        from: StationId,
        (nonce, standing, certificate): (u64, Standing, Option<Certificate>),
    ) {
        let Some(attempt) = self.attempt.as_mut().filter(|one| one.nonce == nonce) else { return };
        let holds = |one: &Certificate| {
            has_sat(cx.me, (&[(cx.me, *one)].into(), chain.roster()), chain.metadata(), &*cx.keys)
        };
        attempt.certificate = attempt.certificate.or_else(|| certificate.filter(holds));
        attempt.note(cx.now, from, standing);
    }

    /// Begins, carries on or ends an attempt. A leader, of the term `leading`, only asks, and only while nothing
    /// becomes stable: if it has been cut off, the answers show it what has taken its place.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        own: Standing,
        (leading, lacks_optimiser): (Option<u64>, bool),
    ) -> Option<Outcome> {
        let (chain, now) = (follower.chain(), cx.now);
        let period = chain.head().map_or(0, |seal| Micros::from(seal.period_us));
        if leading.is_none() || chain.stable() != self.stable.0 {
            self.stable = (chain.stable(), now);
        }
        let is_well = match leading {
            Some(_) if cx.settings().lockstep.is_some() => true,
            Some(_) => now - self.stable.1 < SILENCE + 4 * period,
            None => own.testimony.has_leader,
        };
        // Before the first seal, the stations may simply not have started yet.
        let has_begun = chain.head().is_some() || chain.metadata().council.contains(&cx.me);
        if is_well || !has_begun || !chain.roster().may_relay(cx.me) {
            *self = Takeover { founder: self.founder, stable: self.stable, ..Takeover::new(now) };
            return None;
        }
        let is_fit = can_found(follower, cx.me);
        if leading.is_none() {
            self.waiting_since = self.waiting_since.max(follower.progress_at());
        }
        if self.attempt.is_none() && now >= self.waiting_since + TAKEOVER_AFTER {
            let turn = *self.turn.get_or_insert_with(|| turn(chain, cx.me, lacks_optimiser));
            let busy_time = cx.settings().busy_time();
            if cx.is_due(self.waiting_since + TAKEOVER_AFTER + turn + 4 * busy_time) {
                let nonce = cx.rng.random();
                self.attempt = Some(Attempt { nonce, began_at: now, ..Attempt::default() });
            }
        }
        let attempt = self.attempt.as_mut()?;
        attempt.note(now, cx.me, own);
        attempt.witnesses.summon(chain.metadata(), &chain.metadata().council);
        attempt.choose_donors(now, chain);
        attempt.ask(cx, chain, is_fit && leading.is_none());
        let outcome = match leading {
            Some(term) => attempt.is_passed_over(term).then_some(Outcome::GiveWay),
            None => attempt.review(cx, chain, is_fit),
        };
        let is_outbid = attempt.raised.is_some_and(|(term, _)| attempt.witnesses.promised() > term);
        if is_outbid || now > attempt.ends_at(follower, is_fit) {
            // The best founders may be the very ones that cannot reach enough stations.
            let rest = TAKEOVER_AFTER * ((1 << self.failures.min(3)) - 1);
            (self.attempt, self.waiting_since) = (None, now + rest);
            self.failures += 1;
            return None;
        }
        outcome
    }
}

/// Whether this station has a model to seal on, and is to stay trusted.
fn can_found(follower: &Follower, me: StationId) -> bool {
    follower.is_whole()
        && !follower.has_diverged()
        && !follower.chain().metadata().admin.leaving.contains_key(&me)
}

/// Members go first, since they may have the optimiser's state, and then the fastest links. Those ahead may
/// all be gone, so the turns come ever closer together.
fn turn(chain: &Chain, me: StationId, lacks_optimiser: bool) -> Micros {
    let mut relays = chain.roster().by_link();
    relays.retain(|id| chain.roster().may_relay(*id));
    let seats = &chain.metadata().council;
    relays.sort_by_key(|id| !seats.contains(id));
    let ahead = relays.iter().take_while(|id| **id != me).count();
    let ahead = ahead + if lacks_optimiser { seats.len() } else { 0 };
    // A square root is the same on every machine, and so a seed replays.
    (CANVASS_TURN as f64 * (((1 + ahead) as f64).sqrt().sqrt() - 1.0)) as Micros
}

impl Attempt {
    fn term(&self) -> u64 {
        self.raised.map_or(0, |(term, _)| term)
    }

    fn note(&mut self, now: Micros, from: StationId, standing: Standing) {
        self.witnesses.note(from, standing.testimony);
        self.logs.note(now, from, standing);
    }

    fn choose_donors(&mut self, now: Micros, chain: &Chain) {
        let newest = self.witnesses.newest().max(Progress::of(chain));
        let is_news = newest > Progress::of(chain);
        let is_donor = |one: &Testimony| {
            one.sealed >= newest && is_news || one.has_leader && one.sealed.term >= newest.term
        };
        self.donors = self.witnesses.donors(now, is_donor);
    }

    /// Asks again and again, which also keeps the others from beginning attempts of their own.
    fn ask(&mut self, cx: &mut Context, chain: &Chain, is_fit: bool) {
        if self.asked_at.is_some_and(|at| !cx.is_due(at + CANVASS_INTERVAL)) {
            return;
        }
        self.asked_at = Some(cx.now);
        // Our own link may be all that is wrong, so everyone is asked only if others have no leader either.
        let led = self.witnesses.all().filter(|one| one.has_leader).count();
        self.asks_all |= self.witnesses.all().count() > 2 * led + 1;
        self.calling = match self.asks_all {
            true => self.witnesses.unheard(cx.now, true, self.term()),
            false => self.witnesses.sample(cx.now),
        };
        self.calling.extend(self.witnesses.heard().take(WITNESSES_AT_ONCE));
        self.calling.extend(chain.metadata().council.iter().chain(&self.donors));
        self.calling.sort_unstable();
        self.calling.dedup();
        self.calling.retain(|id| *id != cx.me);
        let is_fresh = |id: &&StationId| {
            self.logs.heard_at(**id).is_some_and(|at| cx.now - at < TAKEOVER_AFTER / 3)
                && self.witnesses.get(**id).is_some_and(|one| one.promised >= self.term())
        };
        for peer in Vec::from_iter(self.calling.iter().filter(|id| !is_fresh(id))) {
            send(
                *peer,
                Body::Canvass { nonce: self.nonce, term: self.term(), is_fit },
                &mut cx.effects,
            );
        }
    }

    /// An attempt that has found too few stations soon makes way for another's.
    fn ends_at(&self, follower: &Follower, is_fit: bool) -> Micros {
        let turns = (self.witnesses.quorum.outside().len() / WITNESSES_AT_ONCE) as Micros;
        let (since, patience) = match self.informed_at.filter(|_| is_fit) {
            Some(at) => (at, CLAIM_PATIENCE),
            None => (self.began_at, 0),
        };
        since.max(follower.progress_at()) + patience + 2 * SILENCE + 2 * turns * WITNESS_TURN
    }

    fn is_passed_over(&self, term: u64) -> bool {
        self.witnesses.would_hold(|_| true)
            && !self.witnesses.would_hold(|one| one.promised <= term)
    }

    /// Whether the stations that `agree` include a holder of every stable seal, even if some of their disks are
    /// old, and have nothing newer than `ours`. Only the operator may give up a round that is known to be stable.
    fn is_backed(&self, ours: Progress, agrees: impl Fn(&Testimony) -> bool) -> bool {
        let vouches = |one: &Testimony| agrees(one) && one.sealed <= ours;
        self.witnesses.vouch(vouches)
            && !self.witnesses.may_have_forgotten(vouches)
            && self.witnesses.all().all(|one| ours.includes(one.stable))
    }

    /// Whether the council has a leader somewhere, or could elect one and lose no seal at all.
    fn council_lives(&self, chain: &Chain, claimed: Progress) -> bool {
        let voters = self.logs.voters(chain);
        let can_resume = |log: &Standing| log.covers(claimed) && self.witnesses.are_loyal_to(log);
        self.logs.any(|one| one.led || one.testimony.has_leader)
            || self.logs.highest(&voters, 0, true).is_some_and(can_resume)
    }

    fn review(&mut self, cx: &Context, chain: &Chain, is_fit: bool) -> Option<Outcome> {
        let (now, ours, seats) = (cx.now, Progress::of(chain), &chain.metadata().council);
        let silence = SILENCE + 4 * cx.settings().busy_time();
        self.logs.forget_before(now - silence - TAKEOVER_AFTER / 2);
        self.witnesses.retain(|id| self.logs.has(id));
        let claimed = self.witnesses.newest().max(ours);

        // A promise that was made while we had fewer seals says nothing of those that we have taken since.
        self.raised.take_if(|(_, then)| *then != ours);
        if self.witnesses.vouch(|one| !one.has_leader) {
            self.informed_at.get_or_insert(now);
        }
        let Some((term, _)) = self.raised else {
            // Until then, it may have been we that were out of reach.
            let waited = now - self.informed_at?;
            let has_heard_all =
                seats.iter().all(|id| self.logs.has(*id)) && self.witnesses.have_all_answered();
            // Empty disks do not start the run again while any station may still have it.
            let has_waited = has_heard_all || waited > silence && ours.round > Round(0);
            let is_patient =
                waited < CLAIM_PATIENCE && (claimed > ours || self.council_lives(chain, claimed));
            // The answers are of different ages, so a council that has just moved can look as if it could not.
            self.hopeless_since = (!is_patient).then(|| self.hopeless_since.unwrap_or(now));
            let is_due =
                has_waited && self.hopeless_since.is_some_and(|at| now - at > TAKEOVER_AFTER / 2);
            if is_fit && is_due && self.is_backed(ours, |one| !one.has_leader) {
                let highest = self.witnesses.promised().max(claimed.term).max(self.logs.term());
                self.raised = Some((founding_term(cx.me, highest)?, ours));
                (self.asked_at, self.hopeless_since) = (None, None);
                self.witnesses.forget();
            }
            return None;
        };
        let has_promised = |one: &Testimony| one.promised == term;
        let mut amendments = Vec::new();
        if !chain.metadata().certificates.contains_key(&cx.me) {
            let Some(certificate) = self.certificate else { return Some(Outcome::Promise(term)) };
            amendments.push(Amendment::Vouch(cx.me, certificate));
        }
        let has_own_promise = self.witnesses.get(cx.me).is_some_and(has_promised);
        if !(is_fit && has_own_promise && self.is_backed(ours, has_promised)) {
            return Some(Outcome::Promise(term));
        }
        // The operator's commands take effect as their members leave, and must do so one at a time.
        let stays = |id: &StationId| {
            *id != cx.me && (self.logs.has(*id) || chain.metadata().admin.leaving.contains_key(id))
        };
        let others = seats.iter().copied().filter(stays);
        amendments.push(Amendment::Council([cx.me].into_iter().chain(others).collect()));
        Some(Outcome::Found(term, amendments))
    }
}
