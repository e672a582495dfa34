//! Deciding whether a candidate's answer is good enough to move to it.

use super::{Candidate, DESPERATE, Parent, Situation, Trouble, Uplink};
use crate::tree::links::{Answer, Links, PING_INTERVAL};
use crate::{MS, Micros, MoveReason, SECOND, StationId};

/// How long a partly trusted station stays with a fallback before it goes back to a better place.
const LEAF_STAYS: Micros = 60 * SECOND;

pub(super) struct Chosen {
    pub station: StationId,
    pub reason: MoveReason,
    /// Whether the old parent is to be shunned.
    pub blames_parent: bool,
}

impl Uplink {
    /// The first candidate to which there is a reason to move.
    pub(super) fn choose(
        &mut self,
        now: Micros,
        trouble: Option<Trouble>,
        candidates: &[Candidate],
        situation: &Situation,
        links: &Links,
    ) -> Option<Chosen> {
        let searched = self.searched(now);
        let current = self.parent.map(|parent| parent.station);
        let current_place = candidates.iter().position(|one| Some(one.station) == current);
        let lacks_donor = !situation.whole && (current.is_none() || self.has_outrun_parent(links));
        let may_return = self.may_return(now, situation);
        let trailing_lead = self.trailing_lead(now, situation, links);
        let doubts_own_link = searched < DESPERATE && self.after_silent_parent.is_waiting(now);
        // A parent that lacks the seals too is about to move, and we might pick the very one that it left.
        let is_starved = |answer: &Answer| answer.heartbeat.rooted && answer.lead < 2;
        let defers = searched < DESPERATE / 2 && self.parents_answer(links).is_some_and(is_starved);

        for (place, &Candidate { station, last_resort }) in candidates.iter().enumerate() {
            let Some(answer) = self.usable_answer(now, station, links) else { continue };
            let &Answer { ref heartbeat, at, lead, lead_before, .. } = answer;
            // One answer is not enough: seals that resume reach some stations a moment before others.
            let lasting_lead = lead.min(lead_before);
            let is_ahead = lasting_lead >= 2;
            let has_our_fragments = lacks_donor && lead >= 0;
            // Fragments can come only from a parent that has reached our metadata.
            let keeps_up = lead >= if situation.whole { -2 } else { 0 };
            // With no leader anywhere, newer metadata still say who has to be asked for one.
            let of_use = heartbeat.rooted || lead > 0 || has_our_fragments;
            // A member that hears seals when we do not is worth having now: the leader may be at fault.
            let is_fed = heartbeat.rooted && is_ahead;
            // An answer from before the search will not do: whatever hit the parent may have hit it too.
            let available =
                at >= now - searched && (!last_resort || is_fed || searched >= DESPERATE && of_use);
            let better = current_place.is_none_or(|current| place < current) && !last_resort;
            let is_avoided = self.backoffs.get(now, station).is_some();
            let healthy = heartbeat.rooted && !heartbeat.congested && !is_avoided;
            // After a stall, a fallback's old lead is no sign that a parent which has recovered is slow.
            let outpaces_parent = self.stalled_at.is_none_or(|stalled_at| at > stalled_at)
                && trailing_lead.is_some_and(|limit| lasting_lead >= limit);
            // A parent that withholds seals has them all, and would always look like the way out.
            let is_forgiven = !is_avoided || searched > 3 * DESPERATE;
            let (reason, blames_parent) = match trouble {
                Some(Trouble::Orphaned) if available => (MoveReason::Orphaned, false),
                Some(Trouble::Silent) if available && !doubts_own_link => {
                    self.after_silent_parent.start(now);
                    (MoveReason::Silent, true)
                }
                Some(Trouble::Faulty(fault)) if available => (fault, true),
                Some(Trouble::Stalled) if available && is_ahead && is_forgiven && !defers => {
                    (MoveReason::Stalled, true)
                }
                Some(Trouble::Stalled)
                    if available && lead > 0 && self.donors.contains(&station) =>
                {
                    (MoveReason::LostSeals, false)
                }
                Some(Trouble::Stalled) if available && has_our_fragments => {
                    (MoveReason::Behind, false)
                }
                None if healthy && outpaces_parent => {
                    self.after_slow_parent.start(now);
                    (MoveReason::Slow, true)
                }
                None | Some(Trouble::Stalled) if better && healthy && keeps_up && may_return => {
                    (MoveReason::BetterPlace, false)
                }
                _ => continue,
            };
            return Some(Chosen { station, reason, blames_parent });
        }
        None
    }

    /// A station's latest answer, unless it rules the station out, whatever our trouble.
    fn usable_answer<'a>(
        &self,
        now: Micros,
        station: StationId,
        links: &'a Links,
    ) -> Option<&'a Answer> {
        let answer = links.answer(station).filter(|answer| !answer.is_stranded())?;
        let (heartbeat, searched) = (&answer.heartbeat, self.searched(now));
        let fit = heartbeat.serving
            && !heartbeat.path.contains(&self.me)
            && !links.is_silent(now, station);
        // If this one answers late too, the trouble is at our end, and a move would only add to it.
        let late_too = !answer.prompt && searched < 2 * DESPERATE;
        let no_gain = self.parent.is_some_and(|parent| parent.station == station || late_too);
        // A faulty station is better than none, but only once the last resorts have had their turn.
        let takes_faulty = self.parent.is_none() && searched >= DESPERATE + 3 * PING_INTERVAL;
        let faulty =
            self.backoffs.get(now, station).is_some_and(|back_off| back_off.fault.is_some());
        (fit && !no_gain && (!faulty || takes_faulty)).then_some(answer)
    }

    /// Whether to leave a working parent for a better place in the plan. A partly trusted station has
    /// only so many free moves, and saves them for trouble.
    fn may_return(&self, now: Micros, situation: &Situation) -> bool {
        let chain = situation.chain;
        let is_free = chain.metadata().sponsors.is_free(self.me, chain.round());
        let may_leave = |parent: Parent| {
            now - parent.since > LEAF_STAYS && is_free
                || chain.latest_round_params().is_none()
                || chain.is_quarantined(parent.station)
        };
        chain.roster().is_trusted(self.me) || self.parent.is_some_and(may_leave)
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
