//! The stations to keep connected and to ping, as possible parents.

use super::{Trouble, Uplink};
use crate::config::KEPT_WARM;
use crate::timers::{URGENT_SEARCH, WIDEN_EVERY};
use crate::tree::links::{Answer, Links};
use crate::{Chain, Choice, Micros, SECOND, StationId};

/// A prime beyond any roster's size, so that its multiples come to every place.
const SCATTER: u64 = 2_654_435_761;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub station: StationId,
    /// It is no part of our plan, and so is taken only after a long search.
    pub last_resort: bool,
}

impl Candidate {
    fn planned(station: StationId) -> Candidate {
        Candidate { station, last_resort: false }
    }

    fn last_resort(station: StationId) -> Candidate {
        Candidate { station, last_resort: true }
    }
}

impl Uplink {
    /// The stations worth asking now, best first. The list grows as a search goes on, so that a short
    /// hiccup does not send everyone to the council.
    pub(super) fn candidates(
        &self,
        now: Micros,
        trouble: Option<Trouble>,
        chain: &Chain,
        links: &Links,
    ) -> Vec<Candidate> {
        // While there is no leader everyone is stalled, and just after a start the others may simply not
        // be up yet. If all then dialled far and wide, the council would have no time left to elect.
        let urgent = self.edges > 0 && trouble != Some(Trouble::Stalled);
        let searched = self.searched(now);
        let mut width = KEPT_WARM
            + match urgent {
                true => (searched / WIDEN_EVERY) as usize,
                false => (1 + searched / SECOND).ilog2() as usize,
            };

        let mut candidates = Vec::new();
        let mut choices = self.choices.iter();
        let mut asks_council = false;
        while let Some(choice) = choices.next().filter(|_| candidates.len() < width) {
            match *choice {
                // A station that we had to leave is no fallback, and its link may be glad of the quiet.
                Choice::Station(id)
                    if self.backoffs.get(now, id).is_some() && searched < URGENT_SEARCH => {}
                Choice::Station(id) => {
                    candidates.push(Candidate::planned(id));
                    width += usize::from(self.edges > 0 && links.has_failed(id));
                }
                Choice::Council => asks_council = true,
            }
        }
        if asks_council {
            self.add_council(now, &chain.metadata().council, links, &mut candidates);
        }
        if searched > 3 * URGENT_SEARCH && (urgent || searched > 10 * URGENT_SEARCH) {
            // The council that we know of may be long gone. Try the whole roster, a few at a time.
            // Neighbours on the roster are often alike, and gone together, so the picks are scattered.
            let relays = Vec::from_iter(chain.roster().relays());
            let turn = (searched / (3 * URGENT_SEARCH)) as usize * 2 + self.me.index();
            let place = |pick: usize| (pick as u64 * SCATTER % relays.len().max(1) as u64) as usize;
            let strangers = (turn..turn + 2).filter_map(|pick| relays.get(place(pick)));
            candidates.extend(strangers.copied().map(Candidate::last_resort));
        }
        candidates.extend(self.lender.filter(|_| trouble.is_some()).map(Candidate::last_resort));
        candidates.extend(self.donors.iter().copied().map(Candidate::planned));
        candidates.retain(|candidate| candidate.station != self.me);
        candidates
    }

    /// Adds any member that says that it leads, and then others as last resorts.
    fn add_council(
        &self,
        now: Micros,
        council: &[StationId],
        links: &Links,
        candidates: &mut Vec<Candidate>,
    ) {
        let leads = |id: &StationId| {
            let claims =
                |answer: &Answer| answer.heartbeat.rooted && answer.heartbeat.path == [*id];
            !links.is_silent(now, *id) && links.answer(*id).is_some_and(claims)
        };
        candidates.extend(council.iter().copied().filter(leads).map(Candidate::planned));
        // Only the stations near the centre keep in touch with every member. The others try the
        // last leader that they heard of, and the rest in turn.
        let central = self.choices.len() <= KEPT_WARM + 1;
        let turn = self.me.index() + (self.searched(now) / URGENT_SEARCH) as usize;
        let asked = council.iter().cycle().skip(turn % council.len().max(1));
        let asked = asked.take(if central { council.len() } else { 1 });
        let rumoured = council.iter().filter(|id| !central && links.leader() == Some(**id));
        let others = asked.chain(rumoured).copied().filter(|id| !leads(id));
        candidates.extend(others.map(Candidate::last_resort));
    }
}
