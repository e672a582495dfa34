//! Choosing a parent, and knowing when to leave one.
//!
//! Repair is local: a station walks its own list of choices and asks nobody. It makes before it breaks.
//! Trouble only starts a search, and the station moves when a candidate has shown itself to be better.

use std::collections::BTreeMap;

use crate::effects::Effects;
use crate::links::{Answer, BEAT, Links, SLOW_BEAT};
use crate::{Chain, Choice, EdgeId, Link, MS, Micros, SECOND, StationId};

/// How many choices are kept connected while all is well: the planned parent and one fallback.
const KEPT_WARM: usize = 2;
/// How long a station stays away from a parent that it had to leave. It doubles if that recurs.
const SHUN: Micros = 5 * SECOND;
/// After searching for this long, a station takes parents that it would otherwise pass over.
const DESPERATE: Micros = SECOND;
/// The one reason to move that is no sign of trouble.
pub(crate) const BETTER_PLACE: &str = "a better place in the plan was free";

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
}

/// A decision to change parent.
pub(crate) struct Move {
    pub to: Option<StationId>,
    pub reason: &'static str,
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    Orphaned,
    /// A ping is late. Fallbacks are asked now, so that they have answered if it comes to silence.
    Late,
    Silent,
    /// The parent was caught sending something wrong, or losing what we send.
    Faulty(&'static str),
    /// The parent answers, but no seals come.
    Stalled,
}

#[derive(Clone, Copy)]
struct Shun {
    until: Micros,
    count: u32,
    fault: Option<&'static str>,
}

pub(crate) struct Uplink {
    me: StationId,
    choices: Vec<Choice>,
    parent: Option<Parent>,
    edges: u32,
    searching_since: Option<Micros>,
    shunned: BTreeMap<StationId, Shun>,
    /// Moves made because we trailed. If they do not help, the slow link is our own.
    trailing_moves: u32,
}

impl Uplink {
    pub fn new(me: StationId, choices: Vec<Choice>) -> Uplink {
        let shunned = BTreeMap::new();
        Uplink {
            me,
            choices,
            parent: None,
            edges: 0,
            searching_since: None,
            shunned,
            trailing_moves: 0,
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

    /// Avoids `station` for a while. With a `fault`, even when there is no other parent at hand.
    pub fn shun(&mut self, now: Micros, station: StationId, fault: Option<&'static str>) {
        self.shunned.retain(|_, shun| now < shun.until + 12 * SHUN);
        let shun = self.shunned.entry(station).or_insert(Shun { until: now, count: 0, fault });
        if now >= shun.until {
            *shun = Shun { until: now + (SHUN << shun.count.min(4)), count: shun.count + 1, fault };
        }
        shun.fault = shun.fault.or(fault);
    }

    /// Avoids a station that has sent something wrong. That is no accident, so it is for longer.
    pub fn shun_liar(&mut self, now: Micros, station: StationId) {
        self.shun(now, station, Some("the parent sent something wrong"));
        self.shunned.entry(station).and_modify(|shun| shun.until = shun.until.max(now + 6 * SHUN));
    }

    fn shun_on(&self, now: Micros, station: StationId) -> Option<Shun> {
        self.shunned.get(&station).copied().filter(|shun| now < shun.until)
    }

    /// Keeps the right connections open, and decides whether to move.
    pub fn review(
        &mut self,
        now: Micros,
        situation: &Situation,
        links: &mut Links,
        effects: &mut Effects,
    ) -> Option<Move> {
        if let Some(reason) = self.parent.and_then(|parent| self.edge_ended(parent, links, effects))
        {
            return Some(Move { to: None, reason });
        }
        let trouble = self.trouble(now, situation, links, effects);
        // A parent with no leader above it may need our seals, and cannot attach below its own child.
        let pulse = self.parent.and_then(|parent| links.answer(parent.station));
        if trouble == Some(Trouble::Stalled) && pulse.is_some_and(Answer::is_stranded) {
            return Some(Move { to: None, reason: "the parent was cut off, and behind us" });
        }
        let starts_search = trouble.is_some() && self.searching_since.is_none();
        self.searching_since = trouble.map(|_| self.searching_since.unwrap_or(now));

        let candidates = self.candidates(now, trouble, situation.chain, links);
        let calm_beat = if situation.quiet { 3 * SLOW_BEAT } else { SLOW_BEAT };
        let is_news = |since| {
            now - since < 2 * DESPERATE || !situation.quiet && trouble != Some(Trouble::Stalled)
        };
        let pressing = self.searching_since.is_some_and(is_news);
        for &(id, _) in &candidates {
            links.want(now, id, if pressing { BEAT } else { calm_beat });
            if starts_search {
                links.ping_soon(id);
            }
        }
        if let Some(parent) = self.parent {
            let seal_is_due = situation.progress_at + situation.period * 9 / 8 + 10 * MS;
            let in_step = links.answer(parent.station).is_some_and(|answer| answer.lead < 2);
            let calm = situation.quiet
                && in_step
                && now - parent.since > SECOND
                && !(effects.is_due(now, seal_is_due) && now < seal_is_due + 2 * DESPERATE);
            links.want(now, parent.station, if calm { SLOW_BEAT } else { BEAT });
        }

        let chosen = self.choose(now, trouble, &candidates, situation, links)?;
        if let Some(parent) = self.parent.filter(|_| chosen.blames_parent) {
            self.shun(now, parent.station, None);
        }
        Some(Move { to: Some(chosen.station), reason: chosen.reason })
    }

    fn edge_ended(&self, parent: Parent, links: &Links, effects: &Effects) -> Option<&'static str> {
        let open = effects.is_open(Link::Out(parent.station));
        let Some(Answer { pulse, .. }) = links.answer(parent.station).filter(|_| open) else {
            return Some("the connection closed");
        };
        if pulse.path.contains(&self.me) {
            Some("the parent's path leads back here")
        } else if pulse.echo > Some(parent.since) && pulse.edge != Some(parent.edge) {
            Some("the parent ended the edge")
        } else {
            None
        }
    }

    fn trouble(
        &self,
        now: Micros,
        situation: &Situation,
        links: &Links,
        effects: &mut Effects,
    ) -> Option<Trouble> {
        let Some(parent) = self.parent else { return Some(Trouble::Orphaned) };
        if let Some(fault) = self.shun_on(now, parent.station).and_then(|shun| shun.fault) {
            return Some(Trouble::Faulty(fault));
        }
        let overdue_at = links.overdue_at(parent.station);
        if overdue_at.is_some_and(|(_, silent_at)| effects.is_due(now, silent_at)) {
            return Some(Trouble::Silent);
        }
        let round_trip = links.round_trip(parent.station).unwrap_or(0);
        let patience = 3 * situation.period + round_trip + 200 * MS;
        let is_fetching = !situation.whole && !self.has_outrun_parent(links);
        let patience = if is_fetching { patience.max(30 * SECOND) } else { patience };
        if now > situation.progress_at.max(parent.since) + patience {
            return Some(Trouble::Stalled);
        }
        let late = overdue_at.is_some_and(|(late_at, _)| effects.is_due(now, late_at));
        late.then_some(Trouble::Late)
    }

    /// A parent cannot give us a fragment as of books that are newer than its own.
    fn has_outrun_parent(&self, links: &Links) -> bool {
        let answer = self.parent.and_then(|parent| links.answer(parent.station));
        answer.is_some_and(|answer| answer.lead < 0)
    }

    /// The stations worth asking now, best first, each with whether it is a last resort. The list
    /// grows as a search goes on, so that a short hiccup does not send everyone to the council.
    fn candidates(
        &self,
        now: Micros,
        trouble: Option<Trouble>,
        chain: &Chain,
        links: &Links,
    ) -> Vec<(StationId, bool)> {
        // While there is no leader everyone is stalled, and just after a start the others may simply not
        // be up yet. If all then dialled far and wide, the council would have no time left to elect.
        let urgent = self.edges > 0 && trouble != Some(Trouble::Stalled);
        let searched = now - self.searching_since.unwrap_or(now);
        let mut width = KEPT_WARM
            + match urgent {
                true => (searched / (120 * MS)) as usize,
                false => (1 + searched / SECOND).ilog2() as usize,
            };

        let mut candidates = Vec::new();
        let mut choices = self.choices.iter();
        let mut asks_council = false;
        while let Some(choice) = choices.next().filter(|_| candidates.len() < width) {
            match *choice {
                // A station that we had to leave is no fallback, and its link may be glad of the quiet.
                Choice::Station(id) if self.shun_on(now, id).is_some() && searched < DESPERATE => {}
                Choice::Station(id) => {
                    candidates.push((id, false));
                    width += usize::from(self.edges > 0 && links.has_failed(id));
                }
                Choice::Council => asks_council = true,
            }
        }
        if asks_council {
            let council = &chain.books().council;
            let leads = |id: &StationId| {
                let claims = |answer: &Answer| answer.pulse.rooted && answer.pulse.path == [*id];
                !links.is_silent(now, *id) && links.answer(*id).is_some_and(claims)
            };
            candidates.extend(council.iter().filter(|id| leads(id)).map(|id| (*id, false)));
            // Only the stations near the centre keep in touch with every member. The others try the
            // last leader that they heard of, and the rest in turn.
            let central = self.choices.len() <= KEPT_WARM + 1;
            let turn = self.me.index() + (searched / DESPERATE) as usize;
            let asked = council.iter().cycle().skip(turn % council.len().max(1));
            let asked = asked.take(if central { council.len() } else { 1 });
            let rumoured = council.iter().filter(|id| !central && links.leader() == Some(**id));
            candidates.extend(asked.chain(rumoured).filter(|id| !leads(id)).map(|id| (*id, true)));
        }
        if searched > 3 * DESPERATE && (urgent || searched > 10 * DESPERATE) {
            // The council that we know of may be long gone. Try the whole roster, a few at a time.
            let roster = chain.roster();
            let turn = (searched / (3 * DESPERATE)) as usize * 2 + self.me.index();
            let strangers = (turn..turn + 2).map(|i| StationId((i % roster.0.len()) as u32));
            candidates.extend(strangers.filter(|id| roster.may_relay(*id)).map(|id| (id, true)));
        }
        candidates.retain(|(id, _)| *id != self.me);
        candidates
    }

    fn choose(
        &mut self,
        now: Micros,
        trouble: Option<Trouble>,
        candidates: &[(StationId, bool)],
        situation: &Situation,
        links: &Links,
    ) -> Option<Chosen> {
        let since = self.searching_since.unwrap_or(now);
        let desperate = now - since >= DESPERATE;
        let current = self.parent.map(|parent| parent.station);
        let current_place = candidates.iter().position(|(id, _)| Some(*id) == current);
        // Only once the last resorts have had their turn.
        let takes_faulty = current.is_none() && now - since >= DESPERATE + 3 * BEAT;
        let lacks_donor = !situation.whole && (current.is_none() || self.has_outrun_parent(links));
        // A partly trusted station has only so many free moves, and saves them for trouble.
        let is_leaf = !situation.chain.roster().is_trusted(self.me);
        let is_settled = |parent: Parent| {
            now - parent.since > 12 * SHUN || situation.chain.latest_terms().is_none()
        };
        let may_return = !is_leaf || self.parent.is_some_and(is_settled);
        let trailing_lead = self.trailing_lead(now, situation, links);

        for (place, &(station, last_resort)) in candidates.iter().enumerate() {
            let Some(answer) = links.answer(station).filter(|one| !one.is_stranded()) else {
                continue;
            };
            let Answer { pulse, at, lead, lead_before, prompt } = answer;
            // One answer is not enough: seals that resume reach some stations a moment before others.
            let lasting_lead = *lead.min(lead_before);
            let shun = self.shun_on(now, station);
            let faulty = shun.is_some_and(|shun| shun.fault.is_some());
            let fit =
                pulse.serving && !pulse.path.contains(&self.me) && !links.is_silent(now, station);
            if !fit || Some(station) == current || faulty && !takes_faulty {
                continue;
            }
            // If this one answers late too, the trouble is at our end, and a move would only add to it.
            if !prompt && current.is_some() && now - since < 2 * DESPERATE {
                continue;
            }
            // Old news will not do in a search: whatever hit the parent may have hit this one too.
            // With no leader anywhere, newer books still say who has to be asked for one.
            let has_our_fragments = lacks_donor && *lead >= 0;
            let of_use = pulse.rooted || *lead > 0 || has_our_fragments;
            let available = *at >= since && (!last_resort || desperate && of_use);
            let better = current_place.is_none_or(|current| place < current) && !last_resort;
            let healthy = pulse.rooted && shun.is_none();
            // A parent that withholds seals has them all, and would always look like the way out.
            let is_forgiven = shun.is_none() || now - since > 3 * DESPERATE;
            let (reason, blames_parent) = match trouble {
                Some(Trouble::Orphaned) if available => ("it was the best parent in reach", false),
                Some(Trouble::Silent) if available => ("the parent fell silent", true),
                Some(Trouble::Faulty(fault)) if available => (fault, true),
                Some(Trouble::Stalled) if available && lasting_lead >= 2 && is_forgiven => {
                    ("no seals came", true)
                }
                Some(Trouble::Stalled) if available && has_our_fragments => {
                    ("the parent was behind our books", false)
                }
                None if healthy && trailing_lead.is_some_and(|limit| lasting_lead >= limit) => {
                    self.trailing_moves += 1;
                    ("seals came too slowly", true)
                }
                None | Some(Trouble::Stalled) if better && healthy && *lead >= -2 && may_return => {
                    (BETTER_PLACE, false)
                }
                _ => continue,
            };
            return Some(Chosen { station, reason, blames_parent });
        }
        None
    }

    /// How far ahead of us a fallback must be to show that our parent is slow. None until the edge
    /// has had time to catch up.
    fn trailing_lead(&mut self, now: Micros, situation: &Situation, links: &Links) -> Option<i64> {
        let parent = self.parent.filter(|_| situation.whole)?;
        let round_trip = links.round_trip(parent.station)?;
        if now - parent.since > 120 * SECOND {
            self.trailing_moves = 0;
        }
        let settling = (SECOND + 4 * round_trip) << self.trailing_moves.min(6);
        // Seals that queue on our own edge would queue on any other.
        let queued = links.answer(parent.station)?.lead.max(0);
        let busy_time = situation.chain.layout().busy_time();
        let usual = 2 + (2 * round_trip + 200 * MS + 4 * busy_time) / situation.period;
        (now - parent.since > settling).then_some(queued + usual)
    }
}

struct Chosen {
    station: StationId,
    reason: &'static str,
    blames_parent: bool,
}
