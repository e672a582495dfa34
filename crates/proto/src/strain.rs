//! What a station does when its own link turns out slower than the roster says.
//!
//! If the link cannot bring one sum a round, the station would fall behind for ever, so it asks the
//! leader for longer rounds. If it cannot take the sums to the children, the station lets them go.

use crate::link_gauge::LinkGauge;
use crate::{Layout, MS, Micros, SECOND};

/// A seal that comes this late may only have met a busy processor.
const NOISE: Micros = 50 * MS;
/// How long a choked relay takes no children. It doubles if that recurs.
const REST: Micros = 15 * SECOND;

/// How a seal came from the parent.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Route {
    Tree,
    Raft,
}

#[derive(Default)]
pub(crate) struct Strain {
    /// Where the links set the pace, queues are usual and fast links are few. A relay that rested would
    /// pass its children to a slower one, which would rest in turn, and the tree would fall apart.
    never_rests: bool,
    pub gauge: LinkGauge,
    /// How often the station has had to jump to newer books since it was last in step, and the length of
    /// a round at the last jump.
    jumps: (u32, Micros),
    /// Whether the last seal showed a link too slow for relaying, be it ours or the parent's.
    seems_slow: bool,
    choked_since: Option<Micros>,
    rests: u32,
    resting_until: Option<Micros>,
    needed_until: Option<Micros>,
}

impl Strain {
    pub fn new(layout: &Layout) -> Strain {
        Strain { never_rests: layout.fragments > 1, ..Strain::default() }
    }

    /// Decides whether to rest, after a seal that the plan's slowest link would have brought in `planned`.
    pub fn review(
        &mut self,
        now: Micros,
        route: Route,
        (planned, period): (Micros, Micros),
        childless: bool,
    ) {
        let time = self.gauge.seal_time();
        let falls_behind = self.gauge.is_queueing() && time > period;
        // Longer rounds hide the trouble, but a station with such a link should take on no children.
        let is_slow = childless && time > (2 * planned).max(period / 4).max(NOISE);
        self.seems_slow = falls_behind || is_slow;
        // Entries may be slow because the leader's link is, and then the members must stay fit to lead.
        if self.seems_slow && (route == Route::Tree || self.is_resting(now)) {
            self.rest(now);
        }
    }

    /// How much of each round the link needs. It needs more while it has a queue to clear.
    pub fn need(&self) -> Micros {
        let time = self.gauge.seal_time();
        let measured = if self.gauge.is_queueing() { time * 3 / 2 } else { time };
        // A second jump means that the parent forgot the seals that followed the model, before the model
        // had arrived. That would go on for ever.
        measured.max(if self.jumps.0 > 1 { 3 * self.jumps.1 } else { 0 })
    }

    pub fn note_jump(&mut self, period: Micros) {
        self.jumps = (self.jumps.0.saturating_add(1), period);
    }

    pub fn note_in_step(&mut self) {
        self.jumps.0 = 0;
    }

    /// Notes whether sums are waiting for our own link. If they keep waiting, the station rests.
    pub fn note_choking(&mut self, now: Micros, choked: bool) {
        self.choked_since = choked.then(|| self.choked_since.unwrap_or(now));
        if self.choked_since.take_if(|since| now - *since > 200 * MS).is_some() {
            self.rest(now);
        }
    }

    /// Takes the link to be too slow for relaying or leading.
    pub fn rest(&mut self, now: Micros) {
        if !self.is_resting(now) {
            let recurs = self.resting_until.is_some_and(|until| now < until + 4 * REST);
            self.rests = if recurs { self.rests + 1 } else { 0 };
        }
        self.resting_until = Some(now + (REST << self.rests.min(4)));
    }

    /// Others' links are no better than ours, so for a while only longer rounds can help.
    pub fn carry_on(&mut self, now: Micros) {
        self.needed_until = Some(now + 4 * REST);
    }

    fn may_rest(&self, now: Micros) -> bool {
        !self.never_rests && self.needed_until.is_none_or(|until| now >= until)
    }

    pub fn is_choked(&self, now: Micros) -> bool {
        self.may_rest(now) && self.choked_since.is_some()
    }

    /// Whether the station rests, or may have to.
    pub fn is_strained(&self, now: Micros) -> bool {
        self.is_resting(now) || self.seems_slow && self.may_rest(now)
    }

    /// Whether this station should neither relay nor lead for now.
    pub fn is_resting(&self, now: Micros) -> bool {
        self.may_rest(now) && self.resting_until.is_some_and(|until| now < until)
    }
}
