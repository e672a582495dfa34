//! What the pings and the metadata says of the parent and the candidates, in the round parameters that `choosing` takes.

use super::choosing::{Prospect, Standing, choose, x};
use super::{Candidate, DESPERATE, Parent, Situation, Trouble, Uplink};
use crate::tree::links::{Answer, Links};
use crate::{MS, Micros, MoveReason, SECOND, StationId};

/// How long a partly trusted station stays with a fallback before it goes back to a better place.
const LEAF_STAYS: Micros = 60 * SECOND;

impl Uplink {
    /// The candidate to move to, if any, and why.
    pub(super) fn best_move(
        &self,
        now: Micros,
        trouble: Option<Trouble>,
        candidates: &[Candidate],
        situation: &Situation,
        links: &Links,
    ) -> Option<(StationId, MoveReason)> {
        let current = self.parent.map(|parent| parent.station);
        let searched = self.searched(now);
        let lacks_donor = !situation.whole && (current.is_none() || self.has_outrun_parent(links));
        let doubts =
            searched < DESPERATE && self.after_silent_parent.is_waiting(now) && !x("nodoubt");
        let is_starved = |answer: &Answer| answer.heartbeat.rooted && answer.lead < 2;
        let defers = searched < DESPERATE / 2
            && self.parents_answer(links).is_some_and(is_starved)
            && !x("nodefer");
        let (failed, margin) = match trouble {
            Some(Trouble::Late) => return None,
            Some(Trouble::Silent) if doubts => return None,
            Some(Trouble::Orphaned) => (Some(MoveReason::Orphaned), None),
            Some(Trouble::Silent) => (Some(MoveReason::Silent), None),
            Some(Trouble::Faulty(fault)) => (Some(fault), None),
            Some(Trouble::Stalled) if lacks_donor => (None, Some((0, MoveReason::Behind))),
            Some(Trouble::Stalled) if defers => (None, None),
            Some(Trouble::Stalled) => (None, Some((2, MoveReason::Stalled))),
            None => (
                None,
                self.trailing_lead(now, situation, links).map(|lead| (lead, MoveReason::Slow)),
            ),
        };
        let place = candidates.iter().position(|one| Some(one.station) == current);
        let place = if self.may_return(now, situation) { place.unwrap_or(usize::MAX) } else { 0 };
        let standing = Standing { failed, margin, place, searched };

        let prospects = candidates.iter().enumerate().filter_map(|(place, candidate)| {
            let station = candidate.station;
            let answer = links.answer(station).filter(|answer| !answer.is_stranded())?;
            let heartbeat = &answer.heartbeat;
            let fit = heartbeat.serving
                && !heartbeat.path.contains(&self.me)
                && !links.is_silent(now, station);
            let fresh = answer.at
                >= self.searching_since.unwrap_or(self.stalled_at.map_or(Micros::MIN, |at| at + 1));
            let of_use = !candidate.last_resort
                || heartbeat.rooted
                || answer.lead > 0
                || lacks_donor
                || x("anyuse");
            let back_off = self.backoffs.get(now, station);
            let prospect = Prospect {
                place: (!candidate.last_resort).then_some(place),
                lead: answer.lead.min(answer.lead_before),
                sound: heartbeat.rooted && !heartbeat.congested,
                keeps_up: answer.lead >= if situation.whole { -2 } else { 0 },
                rooted: heartbeat.rooted,
                late: !answer.prompt,
                backoffs: back_off.is_some(),
                faulty: back_off.is_some_and(|back_off| back_off.fault.is_some()),
            };
            (fit && fresh && of_use && current != Some(station)).then_some((station, prospect))
        });
        choose(&standing, prospects)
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
