//! Choosing a parent, and knowing when to leave one.
//!
//! Repair is local: a station walks its own list of choices, and needs nobody's permission. Trouble with
//! the parent only starts a search. The station keeps that parent until a candidate has shown itself to
//! be better, so a false alarm costs a few pings.
//!
//! | file | question |
//! | --- | --- |
//! | `trouble` | is anything wrong with the parent? |
//! | `candidates` | which stations should be connected and pinged? |
//! | `judging` | what do their answers say, and how good must one be? |
//! | `choosing` | which of them, if any, is better than the parent? |
//! | `backoffs` | which stations did we have to leave lately? |

mod backoffs;
mod candidates;
mod choosing;
mod judging;
mod trouble;

use self::backoffs::ParentBackoffs;
use self::candidates::Candidate;
use self::trouble::{Trouble, edge_ended};
use crate::io::effects::Effects;
use crate::timers::backoff::Backoff;
use crate::timers::{
    AFTER_SILENT_PARENT, AFTER_SLOW_PARENT, PING_INTERVAL, SLOW_PING_INTERVAL, URGENT_SEARCH,
};
use crate::tree::links::{Answer, Links};
use crate::{Chain, Choice, EdgeId, MS, Micros, MoveReason, SECOND, StationId};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Parent {
    pub station: StationId,
    pub edge: EdgeId,
    pub since: Micros,
}

/// What the rest of the node knows that bears on the choice.
pub(crate) struct Situation<'a> {
    pub chain: &'a Chain,
    /// When a seal, or a part of a catch-up, last arrived.
    pub progress_at: Micros,
    pub period: Micros,
    /// While fragments are being fetched, seals are expected to be late.
    pub whole: bool,
    /// Whether the station has no children, and so nothing urgent to report.
    pub quiet: bool,
    /// Whether its own link is too slow for the sums. Late answers are then no fault of the parent's.
    pub is_slow: bool,
}

/// A decision to change parent.
pub(crate) struct Move {
    pub to: Option<StationId>,
    pub reason: MoveReason,
}

pub(crate) struct Uplink {
    me: StationId,
    /// The planned parent, and then the fallbacks in order.
    choices: Vec<Choice>,
    parent: Option<Parent>,
    /// Numbers the edges. It is zero until the first change of parent.
    edges: u32,
    /// When the present trouble began.
    searching_since: Option<Micros>,
    /// When seals were last overdue. What fallbacks said until then is no longer news.
    stalled_at: Option<Micros>,
    /// When we last found ourselves in a cycle.
    cycle_at: Option<Micros>,
    pub backoffs: ParentBackoffs,
    /// Stations that have newer seals while there is no leader, or may be about to lead. They are tried wherever they are.
    pub donors: Vec<StationId>,
    /// A station that may not relay, and is a last resort for the model until we have it.
    pub lender: Option<StationId>,
    after_slow_parent: Backoff,
    after_silent_parent: Backoff,
}

impl Uplink {
    pub fn new(me: StationId, choices: Vec<Choice>) -> Uplink {
        Uplink {
            me,
            choices,
            parent: None,
            edges: 0,
            searching_since: None,
            stalled_at: None,
            cycle_at: None,
            backoffs: ParentBackoffs::default(),
            donors: Vec::new(),
            lender: None,
            after_slow_parent: AFTER_SLOW_PARENT,
            after_silent_parent: AFTER_SILENT_PARENT,
        }
    }

    pub fn parent(&self) -> Option<Parent> {
        self.parent
    }

    pub fn set_choices(&mut self, choices: Vec<Choice>) {
        self.choices = choices;
    }

    /// The planned parent, if we have had to take another.
    pub fn deserted(&self) -> Option<StationId> {
        match (self.choices[0], self.parent) {
            (Choice::Station(planned), Some(parent)) if planned != parent.station => Some(planned),
            _ => None,
        }
    }

    /// Takes `station` as parent, on a new edge.
    pub fn attach(&mut self, now: Micros, station: Option<StationId>) -> Option<Parent> {
        self.edges = self.edges.wrapping_add(1);
        self.parent =
            station.map(|station| Parent { station, edge: EdgeId(self.edges), since: now });
        if station.is_some() {
            self.searching_since = None;
        }
        self.parent
    }

    /// Keeps the right connections open, and decides whether to move.
    pub fn review(
        &mut self,
        now: Micros,
        situation: &Situation,
        links: &mut Links,
        effects: &mut Effects,
    ) -> Option<Move> {
        let ended = self.parent.and_then(|parent| edge_ended(self.me, parent, links, effects));
        if let Some(reason) = ended {
            self.note_cycle(now, reason);
            return Some(Move { to: None, reason });
        }
        let trouble = self.trouble(now, situation, links, effects);
        // A parent with no leader above it may need our seals, and cannot attach below its own child.
        let answer = self.parents_answer(links);
        if trouble == Some(Trouble::Stalled) && answer.is_some_and(Answer::is_stranded) {
            return Some(Move { to: None, reason: MoveReason::CutOff });
        }
        if trouble == Some(Trouble::Stalled) {
            self.stalled_at = Some(now);
        }
        let starts_search = trouble.is_some() && self.searching_since.is_none();
        self.searching_since = trouble.map(|_| self.searching_since.unwrap_or(now));

        let candidates = self.candidates(now, trouble, situation.chain, links);
        let ping_interval = self.candidates_ping_interval(now, trouble, situation);
        for &Candidate { station, .. } in &candidates {
            links.want(now, station, ping_interval);
            if starts_search {
                links.ping_soon(station);
            }
        }
        if let Some(parent) = self.parent {
            let ping_interval = parent_ping_interval(now, parent, situation, links, effects);
            links.want(now, parent.station, ping_interval);
        }

        let parent = self.parent_status(now, trouble, &candidates, situation, links)?;
        let statuses = candidates.iter().enumerate().filter_map(|(place, candidate)| {
            Some((candidate.station, self.candidate_status(now, place, *candidate, links)?))
        });
        let (chosen, reason) = choosing::choose(&parent, statuses)?;
        self.back_off(now, reason, links);
        Some(Move { to: Some(chosen), reason })
    }

    /// Two orphans that take each other for parent, and leave at once, could do so in every round trip.
    fn note_cycle(&mut self, now: Micros, reason: MoveReason) {
        let Some(parent) = self.parent.filter(|_| reason == MoveReason::Cycle) else { return };
        if self.cycle_at.replace(now).is_some_and(|at| now - at < PING_INTERVAL) {
            self.backoffs.add(now, parent.station, None);
        }
    }

    /// Keeps away from the parent that we are leaving, if it was to blame.
    fn back_off(&mut self, now: Micros, reason: MoveReason, links: &Links) {
        let Some(Parent { station, .. }) = self.parent else { return };
        if !matches!(reason, MoveReason::BetterPlace | MoveReason::Behind | MoveReason::LostSeals) {
            self.backoffs.add(now, station, None);
        }
        let had_seals = self.parents_answer(links).is_some_and(|answer| answer.lead > 2);
        match reason {
            MoveReason::Stalled if had_seals => self.backoffs.prolong(now, station),
            MoveReason::Silent => self.after_silent_parent.start(now),
            MoveReason::Slow => self.after_slow_parent.start(now),
            _ => {}
        }
    }

    /// How long the present search has lasted. Zero if there is none.
    fn searched(&self, now: Micros) -> Micros {
        now - self.searching_since.unwrap_or(now)
    }

    /// The time between pings to each candidate. It is short at the start of a search. It stays short
    /// only for a relay that has lost its parent: in a long stall, everyone is searching at once.
    fn candidates_ping_interval(
        &self,
        now: Micros,
        trouble: Option<Trouble>,
        situation: &Situation,
    ) -> Micros {
        let is_pressing = self.searching_since.is_some_and(|since| {
            now - since < 2 * URGENT_SEARCH || !situation.quiet && trouble != Some(Trouble::Stalled)
        });
        match (is_pressing, situation.quiet) {
            (true, _) => PING_INTERVAL,
            (false, false) => SLOW_PING_INTERVAL,
            (false, true) => 3 * SLOW_PING_INTERVAL,
        }
    }
}

/// The time between pings to the parent. A leaf saves pings while seals come on time, since those show
/// that the parent lives.
fn parent_ping_interval(
    now: Micros,
    parent: Parent,
    situation: &Situation,
    links: &Links,
    effects: &mut Effects,
) -> Micros {
    let in_step = links.answer(parent.station).is_some_and(|answer| answer.lead < 2);
    if !(situation.quiet && in_step && now - parent.since > SECOND) {
        return PING_INTERVAL;
    }
    let seal_due_at = situation.progress_at + situation.period * 9 / 8 + 10 * MS;
    let seal_just_missed =
        effects.is_due(now, seal_due_at) && now < seal_due_at + 2 * URGENT_SEARCH;
    if seal_just_missed { PING_INTERVAL } else { SLOW_PING_INTERVAL }
}
