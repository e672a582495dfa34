//! Whether a station's own link is fit for relaying and leading.
//!
//! A station whose link cannot bring one sum a round, or take the sums to its children, lets the children
//! go and does not stand for the lead. If it is still too slow as a leaf, its parent [spares it the
//! sums](crate::relay::children). Nobody's rounds grow longer for it.

use crate::config::FULL_LINK;
use crate::io::context::Place;
use crate::state::replay::Route;
use crate::timers::backoff::Backoff;
use crate::timers::{AFTER_CONGESTION, CARRY_ON, STRAIN_PATIENCE, STRAIN_PATIENCE_ON_FULL_LINKS};
use crate::tree::link_gauge::LinkGauge;
use crate::{Layout, Micros};

/// A link that is busy for fewer rounds than this may only have met a burst.
const PATIENT_ROUNDS: Micros = 8;

pub(crate) struct Congestion {
    /// Whether the links set the pace. Queues are then usual, and fast links few.
    pub has_full_links: bool,
    pub gauge: LinkGauge,
    /// How the last timed seal came.
    route: Route,
    /// Whether the link from the parent takes about a round to bring a sum, or longer.
    is_slow: bool,
    /// Since when that has been so, or sums have waited for our own link.
    strained_since: Option<Micros>,
    /// Since when there has always been a parcel on its way to the parent.
    sending_since: Option<Micros>,
    backing_off: Backoff,
    carrying_on: Backoff,
}

impl Congestion {
    pub fn new(layout: &Layout) -> Congestion {
        Congestion {
            has_full_links: layout.is_split(),
            gauge: LinkGauge::default(),
            route: Route::Tree,
            is_slow: false,
            strained_since: None,
            sending_since: None,
            backing_off: AFTER_CONGESTION,
            carrying_on: CARRY_ON,
        }
    }

    /// A seal has come from the parent, with its sum.
    pub fn note_seal(&mut self, now: Micros, sent_at: Micros, route: Route) {
        self.gauge.note_seal(now, sent_at);
        self.route = route;
    }

    pub fn note_sending(&mut self, now: Micros, is_sending: bool) {
        self.sending_since = is_sending.then(|| self.sending_since.unwrap_or(now));
    }

    pub fn on_new_parent(&mut self) {
        self.gauge.forget_clock();
        self.sending_since = None;
    }

    /// Backs off if the link has been strained for long enough.
    ///
    /// Where all links are full, a relay that backed off at once would pass its children to a slower one,
    /// which would back off in turn. So it waits until rounds would have lengthened, were the trouble everyone's.
    pub fn review(&mut self, now: Micros, place: Place, is_choked: bool, is_parent_slow: bool) {
        let period = place.period();
        self.is_slow = !place.leads && self.gauge.seal_time() as f32 > FULL_LINK * period as f32;
        // Entries may be slow because the leader's link is, and then the members must stay fit to lead.
        let is_ours = self.route == Route::Tree && !is_parent_slow || self.is_backing_off(now);
        let is_strained = is_choked || self.is_slow && is_ours;
        self.strained_since = is_strained.then(|| self.strained_since.unwrap_or(now));
        let patience = match self.has_full_links {
            true => STRAIN_PATIENCE_ON_FULL_LINKS + PATIENT_ROUNDS * period,
            false => STRAIN_PATIENCE,
        };
        if self.strained_since.is_some_and(|since| now - since > patience) {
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

    fn is_carrying_on(&self, now: Micros) -> bool {
        self.carrying_on.is_waiting(now)
    }

    /// Whether the link cannot bring a round's sum within the round.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// The same, in a run whose links have room. Where all are full, the trouble may well be everyone's, and
    /// longer rounds then mend it. A station that had settled down to being slow would be left behind.
    pub fn is_straggling(&self) -> bool {
        self.is_slow && !self.has_full_links
    }

    /// Whether the link to the parent has had no rest for many rounds.
    pub fn is_slow_inward(&self, now: Micros, period: Micros) -> bool {
        self.sending_since.is_some_and(|since| now - since > PATIENT_ROUNDS * period)
    }

    /// Whether the station is backing off, or may have to.
    pub fn is_congested(&self, now: Micros) -> bool {
        self.is_backing_off(now) || self.is_slow && !self.is_carrying_on(now)
    }

    /// Whether this station should neither relay nor lead for now.
    pub fn is_backing_off(&self, now: Micros) -> bool {
        self.backing_off.is_waiting(now) && !self.is_carrying_on(now)
    }
}
