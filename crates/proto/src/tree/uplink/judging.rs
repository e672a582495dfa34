//! What the pings and the metadata say of the parent and the candidates, in the form that `choosing` takes.

use super::choosing::{CandidateStatus, ParentStatus, Past};
use super::{Candidate, Parent, Situation, Trouble, Uplink};
use crate::config::CLEAR_LEAD;
use crate::timers::{LEAF_STAYS, MAX_PING_INTERVAL, PING_INTERVAL, URGENT_SEARCH};
use crate::tree::links::{Answer, Links};
use crate::{MS, Micros, MoveReason, SECOND};

impl Uplink {
    /// How things stand with the parent. None if it is too soon to say.
    pub(super) fn parent_status(
        &self,
        now: Micros,
        trouble: Option<Trouble>,
        candidates: &[Candidate],
        situation: &Situation,
        links: &Links,
    ) -> Option<ParentStatus> {
        let doubts_own_link = match situation.is_slow {
            true => self.searched(now) < MAX_PING_INTERVAL,
            false => self.searched(now) < URGENT_SEARCH && self.after_silent_parent.is_waiting(now),
        };
        let (failed, margin) = match trouble {
            Some(Trouble::Late) => return None,
            Some(Trouble::Silent) if doubts_own_link => return None,
            Some(Trouble::Silent) => (Some(MoveReason::Silent), None),
            Some(Trouble::Orphaned) => (Some(MoveReason::Orphaned), None),
            Some(Trouble::Faulty(fault)) => (Some(fault), None),
            Some(Trouble::Stalled) => (None, self.margin_in_stall(now, situation, links)),
            None => (
                None,
                self.trailing_lead(now, situation, links).map(|lead| (lead, MoveReason::Slow)),
            ),
        };
        let parent = self.parent.map(|parent| parent.station);
        let place = candidates.iter().position(|candidate| Some(candidate.station) == parent);
        Some(ParentStatus {
            failed,
            margin,
            place: if self.may_return(now, situation) { place.unwrap_or(usize::MAX) } else { 0 },
            searched: trouble.map(|_| self.searched(now)),
            lacks_fragments: !situation.whole,
        })
    }

    /// What the latest answer of the candidate at `place` says. None if it cannot be our new parent.
    pub(super) fn candidate_status(
        &self,
        now: Micros,
        place: usize,
        Candidate { station, last_resort }: Candidate,
        links: &Links,
    ) -> Option<CandidateStatus> {
        let answer = links.answer(station).filter(|answer| !answer.is_stranded())?;
        let heartbeat = &answer.heartbeat;
        let is_fit = heartbeat.serving
            && !heartbeat.path.contains(&self.me)
            && !links.is_silent(now, station);
        // Whatever hit the parent may have hit this station too, so an answer from before will not do.
        // And after a stall, an old lead is no sign that a parent which has recovered is slow. Nor is one
        // from just afterwards, when the seals that we missed were still arriving.
        let is_news = match self.searching_since {
            Some(since) => answer.at >= since,
            None => self.stalled_at.is_none_or(|at| answer.at > at + PING_INTERVAL),
        };
        let is_parent = self.parent.is_some_and(|parent| parent.station == station);
        (is_fit && is_news && !is_parent).then(|| CandidateStatus {
            place: (!last_resort).then_some(place),
            // A clear lead counts only once two answers in a row have shown it.
            lead: answer.lead.min(answer.lead_before.max(CLEAR_LEAD - 1)),
            rooted: heartbeat.rooted,
            congested: heartbeat.congested,
            late: !answer.prompt,
            past: match self.backoffs.get(now, station).map(|back_off| back_off.fault) {
                None => Past::Clean,
                Some(None) => Past::Left,
                Some(Some(_)) => Past::Faulty,
            },
        })
    }

    /// How far ahead of us a candidate must be to be worth a move while no seals come.
    fn margin_in_stall(
        &self,
        now: Micros,
        situation: &Situation,
        links: &Links,
    ) -> Option<(i64, MoveReason)> {
        let is_starved = |answer: &Answer| answer.heartbeat.rooted && answer.lead < CLEAR_LEAD;
        if !situation.whole && self.has_outrun_parent(links) {
            Some((0, MoveReason::Behind))
        } else if !self.donors.is_empty() {
            Some((1, MoveReason::LostSeals))
        } else if self.searched(now) < URGENT_SEARCH / 2
            && self.parents_answer(links).is_some_and(is_starved)
        {
            // A parent that lacks the seals too is about to move, and we might pick the one that it left.
            None
        } else {
            Some((CLEAR_LEAD, MoveReason::Stalled))
        }
    }

    /// Whether to leave a working parent for a better place in the plan. A partly trusted station has
    /// only so many free moves, and saves them for trouble. On a slow link each move costs seconds.
    fn may_return(&self, now: Micros, situation: &Situation) -> bool {
        let chain = situation.chain;
        let is_free = chain.metadata().sponsors.is_free(self.me, chain.round());
        let may_leave = |parent: Parent| {
            now - parent.since > LEAF_STAYS && is_free
                || chain.latest_round_params().is_none()
                || chain.is_quarantined(parent.station)
        };
        !situation.is_slow
            && (chain.roster().is_trusted(self.me) || self.parent.is_some_and(may_leave))
    }

    /// How far ahead of us a fallback must be to show that our parent is slow. None until the edge
    /// has had time to catch up.
    fn trailing_lead(&self, now: Micros, situation: &Situation, links: &Links) -> Option<i64> {
        let parent = self.parent.filter(|_| situation.whole)?;
        let round_trip = links.round_trip(parent.station)?;
        let has_settled =
            now - parent.since > SECOND + 4 * round_trip && !self.after_slow_parent.is_waiting(now);
        // Seals that queue on our own edge would queue on any other.
        let queued = links.answer(parent.station)?.lead.max(0);
        let busy_time = situation.chain.layout().busy_time();
        let usual = 2 + (2 * round_trip + 200 * MS + 4 * busy_time) / situation.period;
        has_settled.then_some(queued + usual)
    }
}
