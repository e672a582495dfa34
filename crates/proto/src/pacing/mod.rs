//! Pacing: it decides when updates are flushed and offered, when sums are sent, and when a round is sealed.
//!
//! This is policy. Any moment at all is safe, and a poor one only costs time. It has two forms:
//! [`Timed`] rounds, which wait for nobody, and [`Barrier`], which is synchronous training.

mod lockstep;
mod timed;

use self::lockstep::Barrier;
use self::timed::Timed;
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::relay::Relay;
use crate::sealing::sealer::Sealer;
use crate::sealing::table::Summary;
use crate::state::follower::Follower;
use crate::timers::DEADLINE_MARGIN;
use crate::{Chain, Entry, Flush, Micros, Round, Schedule, View};

/// Something that it is time for the origin to do.
pub(crate) enum Due {
    Flush(Flush),
    Offer(Round),
}

/// A form of pacing.
pub(crate) trait Policy {
    /// Whether the run is waiting for the trainer's step.
    fn wants_step(&self, _chain: &Chain) -> bool {
        false
    }

    /// The trainer has taken that step.
    fn handle_step(&mut self, _chain: &Chain) {}

    /// What the trainer should expect to happen to the model before its step lands.
    fn adapt_view(&self, view: View) -> View {
        view
    }

    /// What it is time for the origin to do, in order.
    fn poll_origin(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        origin: &Origin,
        relay: &Relay,
        place: Place,
    ) -> Vec<Due>;

    /// Has the relay send the sums whose time has come.
    fn relay(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        origin: &Origin,
        relay: &mut Relay,
        place: Place,
    );

    /// On the leader: whether the clock allows the next round to be sealed.
    fn poll_deadline(&self, cx: &mut Context, sealer: &mut Sealer) -> bool;

    /// On the leader: whether `round` has all that it waits for, besides the clock.
    fn is_ready(
        &self,
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        relay: &Relay,
        summary: &Summary,
        round: Round,
    ) -> bool;

    /// On the leader: when to try again a round that cannot be sealed yet, unless only news can help.
    fn retry_at(&self, cx: &Context) -> Option<Micros>;
}

pub(crate) struct Pacing {
    /// When each round closes here, according to the parent.
    schedule: Option<Schedule>,
    timed: Timed,
    lockstep: Barrier,
}

/// Whether rounds close by the clock. In a synchronous run they do only once its time is up, to drain
/// what is left. The leader knows of that before its own seals say so.
pub(crate) fn is_timed(cx: &Context, chain: &Chain, sealer: Option<&Sealer>) -> bool {
    let settings = cx.settings();
    settings.lockstep.is_none()
        || chain.is_overtime(chain.elapsed_s(), settings)
        || sealer.is_some_and(|sealer| sealer.is_overtime(cx.now, settings))
}

/// Whether keeping to the `old` schedule would do a branch harm: its offers would miss their rounds, or
/// go to rounds that are now far off. Other changes can wait for each station's ping.
pub(crate) fn is_urgent_change(now: Micros, old: Option<Schedule>, new: Option<Schedule>) -> bool {
    old.zip(new).is_some_and(|(old, new)| {
        let round = new.first_open(now);
        new.close(round) + DEADLINE_MARGIN < old.close(round) || new.period > old.period * 5 / 4
    })
}

impl Pacing {
    pub fn new(now: Micros) -> Pacing {
        Pacing { schedule: None, timed: Timed::new(now), lockstep: Barrier::default() }
    }

    /// The form that is in force.
    pub fn policy(&self, place: Place) -> &dyn Policy {
        if place.is_timed { &self.timed } else { &self.lockstep }
    }

    pub fn policy_mut(&mut self, place: Place) -> &mut dyn Policy {
        if place.is_timed { &mut self.timed } else { &mut self.lockstep }
    }

    pub fn schedule(&self) -> Option<Schedule> {
        self.schedule
    }

    /// Takes a new schedule, if there is one, and gives the one before.
    pub fn adopt(&mut self, new: Option<Schedule>) -> Option<Schedule> {
        let old = self.schedule;
        self.schedule = new.or(old);
        old
    }

    /// When the clock last called for a flush.
    pub fn flush_at(&self) -> Micros {
        self.timed.flush_at()
    }

    pub fn on_seal(&mut self, manifest: &[Entry]) {
        self.timed.on_seal(manifest);
    }

    pub fn assert_invariants(&self, cx: &Context) {
        assert!(self.schedule.is_none_or(|schedule| schedule.is_sane()), "the schedule is absurd");
        assert!(self.flush_at() <= cx.now, "an update was flushed ahead of its time");
        self.lockstep.assert_invariants();
    }
}
