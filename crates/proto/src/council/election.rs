//! When a member stands for the lead. Raft counts ticks, and this decides how long a tick is.

use super::{Circumstances, Council};
use crate::config::ELECTION_DOUBLINGS;
use crate::io::effects::Effects;
use crate::state::term::TERM_LEAP;
use crate::timers::{ELECTION_TICKS, MIN_ELECTION_TIMEOUT, STAGGER_TICKS};
use crate::{MS, Micros, SECOND, StationId};

pub(super) struct Timer {
    ticked_at: Micros,
    last_leader: Option<StationId>,
    leaderless_since: Option<Micros>,
    /// How many times we have given up on an election since there was last a leader.
    given_up: u32,
}

impl Timer {
    pub fn new(now: Micros) -> Timer {
        Timer { ticked_at: now, last_leader: None, leaderless_since: None, given_up: 0 }
    }

    /// Whether to give up on an election that has lasted for `waited`. Asking again spoils it, and the
    /// only possible winner may have a far slower disk than ours, so each wait is twice the last.
    pub fn gives_up(&mut self, waited: Micros, timeout: Micros) -> bool {
        let gives_up = waited > (8 * timeout) << self.given_up.min(ELECTION_DOUBLINGS);
        self.given_up += u32::from(gives_up);
        gives_up
    }
}

impl Council {
    pub(super) fn election_timeout(&mut self, now: Micros, around: &Circumstances) -> Micros {
        let leader = self.raft.leader();
        self.timer.last_leader = leader.or(self.timer.last_leader);
        self.timer.leaderless_since =
            leader.is_none().then(|| self.timer.leaderless_since.unwrap_or(now));
        if leader.is_some() {
            self.timer.given_up = 0;
        }
        let sync = self.writes.usual_sync().min(SECOND);
        let measured = 2 * around.round_trip + 3 * sync + 50 * MS;
        // If elections keep failing, something is slower than was measured.
        let struggle = self.timer.leaderless_since.map_or(0, |since| (now - since) / 4);
        let struggle = struggle.min(SECOND.max(3 * self.writes.latest_sync));
        measured.max(MIN_ELECTION_TIMEOUT).max(struggle)
    }

    /// A leader whose connection has closed need not be waited for. If it is in fact alive, the others
    /// will turn down the pre-vote.
    pub fn handle_disconnected(&mut self, now: Micros, peer: StationId) {
        if self.raft.leader() == Some(peer) {
            let silent = self.raft.silent_ticks();
            *silent = ELECTION_TICKS.max(*silent);
            self.timer.ticked_at = now - SECOND;
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Micros,
        around: &Circumstances,
        timeout: Micros,
        effects: &mut Effects,
    ) {
        let tick = timeout / ELECTION_TICKS as Micros;
        // Ticks missed in a pause are not made up: the others' messages have not been read either.
        if effects.is_due(now, self.timer.ticked_at + tick) {
            self.timer.ticked_at = now;
            effects.is_due(now, now + tick);
            let must_make_way = self.must_make_way(now, timeout);
            if let Some(office) = &mut self.office {
                office.pace.tick(tick, self.me, self.raft.log());
            }
            // One that stood because nobody else could must pass on its log before it makes way.
            // A founder's first recruit could not be elected until it had all of the founder's log.
            let needed = self.log().applied.voters.len()
                <= 1 + usize::from(!self.founding.is_empty())
                || self.leading_term().is_some() && !self.is_established()
                || self.timer.leaderless_since.is_some_and(|since| now - since > 8 * timeout);
            let is_learner = !self.is_voting();
            let fit = self.may_lead()
                && self.is_vouched()
                && !must_make_way
                && (needed || !around.backing_off)
                && around.reached >= Some(self.log().base.round);
            let others = around.seats.iter().filter(|id| Some(**id) != self.timer.last_leader);
            let rank = others.take_while(|id| **id != self.me).count();
            // Every member that has the optimiser's state gets its turn first.
            let rank = rank + if around.lacks_optimiser { around.seats.len() } else { 0 };
            if !fit {
                self.raft.stand_down();
            }
            let (mut turn, term) = (ELECTION_TICKS + 1 + rank * STAGGER_TICKS, self.raft.term());
            // Two members that have split a vote may hold the same rank, and would split the next.
            let stood = self.raft.has_voted_for_itself() && !term.is_multiple_of(TERM_LEAP);
            if stood && self.raft.leader().is_none() {
                turn += self.nonce.rotate_right(4 * (term % 16) as u32) as usize % 16;
            }
            // A pre-vote protects a leader that still lives, and this one has said that it does not.
            let pre_vote = rank > 0 || self.resigned_term != Some(term);
            self.raft.tick(fit.then_some(turn), pre_vote, is_learner);
        }
    }
}
