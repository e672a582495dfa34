//! What a station does when its own link turns out slower than the roster says.
//!
//! If the link cannot bring one sum a round, the station would fall behind for ever, so it asks the
//! leader for longer rounds. If it cannot take the sums to the children, the station lets them go.

use crate::state::replay::Route;
use crate::timers::backoff::Backoff;
use crate::timers::{AFTER_CONGESTION, CARRY_ON, SEAL_JITTER};
use crate::tree::link_gauge::LinkGauge;
use crate::{Layout, MS, Micros};

pub(crate) struct Congestion {
    /// Where the links set the pace, queues are usual and fast links are few. A relay that backed off would
    /// pass its children to a slower one, which would back off in turn, and the tree would fall apart.
    never_backs_off: bool,
    pub gauge: LinkGauge,
    /// How often the station has had to jump to newer metadata since it was last in step, and the length of
    /// a round at the last jump.
    jumps: (u32, Micros),
    /// Whether the last seal showed a link too slow for relaying, be it ours or the parent's.
    seems_slow: bool,
    choked_since: Option<Micros>,
    backing_off: Backoff,
    carrying_on: Backoff,
}

impl Congestion {
    pub fn new(layout: &Layout) -> Congestion {
        Congestion {
            never_backs_off: layout.fragments > 1,
            gauge: LinkGauge::default(),
            jumps: (0, 0),
            seems_slow: false,
            choked_since: None,
            backing_off: AFTER_CONGESTION,
            carrying_on: CARRY_ON,
        }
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
        let is_slow = childless && time > (2 * planned).max(period / 4).max(SEAL_JITTER);
        self.seems_slow = falls_behind || is_slow;
        // Entries may be slow because the leader's link is, and then the members must stay fit to lead.
        if self.seems_slow && (route == Route::Tree || self.is_backing_off(now)) {
            self.back_off(now);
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

    /// Notes whether sums are waiting for our own link. If they keep waiting, the station backs off.
    pub fn note_choking(&mut self, now: Micros, choked: bool) {
        self.choked_since = choked.then(|| self.choked_since.unwrap_or(now));
        if self.choked_since.take_if(|since| now - *since > 200 * MS).is_some() {
            self.back_off(now);
        }
    }

    /// Takes the link to be too slow for relaying or leading.
    pub fn back_off(&mut self, now: Micros) {
        self.backing_off.start(now);
    }

    /// Others' links are no better than ours, so for a while only longer rounds can help.
    pub fn carry_on(&mut self, now: Micros) {
        self.carrying_on.start(now);
    }

    fn may_back_off(&self, now: Micros) -> bool {
        !self.never_backs_off && !self.carrying_on.is_waiting(now)
    }

    pub fn is_choked(&self, now: Micros) -> bool {
        self.may_back_off(now) && self.choked_since.is_some()
    }

    /// Whether the station is backing off, or may have to.
    pub fn is_congested(&self, now: Micros) -> bool {
        self.is_backing_off(now) || self.seems_slow && self.may_back_off(now)
    }

    /// Whether this station should neither relay nor lead for now.
    pub fn is_backing_off(&self, now: Micros) -> bool {
        self.may_back_off(now) && self.backing_off.is_waiting(now)
    }
}
