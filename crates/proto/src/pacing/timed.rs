//! Timed rounds: each closes by the clock, and waits for nobody.
//!
//! An update is flushed just long enough before the close to be durable by then. At the close, the branch's
//! sum goes inward. Sums go outward ahead of their seal only where the link has room for them.

use super::{Due, Policy};
use crate::config::{LATE_PARCELS, MAX_HALVINGS, MAX_PARCELS, NOMINAL_BITS};
use crate::io::context::{Context, Place};
use crate::origin::Origin;
use crate::relay::{Outward, Relay};
use crate::sealing::sealer::Sealer;
use crate::sealing::table::Summary;
use crate::state::follower::Follower;
use crate::timers::{PING_INTERVAL, WORTHWHILE_LEAD};
use crate::wire::ids::micros;
use crate::{Chain, Entry, FragmentId, Link, Micros, Relaying, Round, Schedule};

/// Fires once for each round, at some time before it closes, however the schedule shifts.
struct Alarm {
    rang_at: Micros,
}

impl Alarm {
    /// Gives the round and the time that it was set for, if that has come.
    fn ring(
        &mut self,
        cx: &mut Context,
        schedule: Schedule,
        lead: Micros,
    ) -> Option<(Round, Micros)> {
        let half = schedule.shortest() / 2;
        let round = schedule.first_open((self.rang_at + half).max(cx.now - half) + lead);
        // While sealing is paused the schedule recedes as fast as time passes, and work must go on.
        let at = (schedule.close(round) - lead).min(cx.now.max(self.rang_at + 3 * schedule.period));
        cx.is_due(at).then(|| {
            self.rang_at = at;
            cx.is_due(at + schedule.shortest());
            (round, at)
        })
    }
}

pub(super) struct Timed {
    flush: Alarm,
    close: Alarm,
    closed_at: Micros,
    /// The number of updates in a usual round.
    usual_entries: usize,
}

impl Policy for Timed {
    fn poll_origin(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        origin: &Origin,
        relay: &Relay,
        place: Place,
    ) -> Vec<Due> {
        let (chain, mut due) = (follower.chain(), Vec::new());
        let Some(schedule) = place.schedule else { return due };
        // With several fragments, an update that is a moment late waits a whole sweep.
        let spare = if chain.layout().is_split() { schedule.period / 4 } else { 0 };
        if let Some((round, at)) = self.flush.ring(cx, schedule, origin.lead() + spare) {
            due.extend(origin.flush(cx, follower, place, round, at).map(Due::Flush));
        }
        let round = if origin.waiting() == 0 && relay.is_childless() {
            // With nothing to send, the close is not worth waking for.
            self.close.rang_at = cx.now - schedule.shortest() / 2;
            None
        } else if let Some((round, _)) = self.close.ring(cx, schedule, 0) {
            self.closed_at = cx.now;
            Some(round)
        } else {
            let is_prompt = cx.settings().relaying == Relaying::Prompt;
            let open = is_prompt.then(|| schedule.first_open(cx.now));
            self.just_closed(cx.now, schedule, chain).or(open)
        };
        // An offer that queued would miss its round. The updates wait, and then share one vector.
        let queued = place.parent().map_or(0, |parent| cx.effects.backlog(Link::Out(parent)));
        let has_room = queued < if chain.layout().is_split() { 2 } else { 1 };
        due.extend(round.filter(|_| has_room || !relay.is_childless()).map(Due::Offer));
        due
    }

    fn relay(
        &mut self,
        cx: &mut Context,
        follower: &Follower,
        origin: &Origin,
        relay: &mut Relay,
        place: Place,
    ) {
        self.send_inward(cx, follower.chain(), relay, place);
        self.send_outward(cx, follower.chain(), origin, relay, place);
    }

    fn poll_deadline(&self, cx: &mut Context, sealer: &mut Sealer) -> bool {
        cx.is_due(sealer.due_at())
    }

    fn is_ready(
        &self,
        _: &Context,
        _: &Follower,
        _: &Origin,
        _: &Relay,
        _: &Summary,
        _: Round,
    ) -> bool {
        true
    }

    fn retry_at(&self, cx: &Context) -> Option<Micros> {
        Some(cx.now + PING_INTERVAL / 5)
    }
}

impl Timed {
    pub fn new(now: Micros) -> Timed {
        let alarm = || Alarm { rang_at: now };
        Timed { flush: alarm(), close: alarm(), closed_at: now, usual_entries: 0 }
    }

    pub fn flush_at(&self) -> Micros {
        self.flush.rang_at
    }

    pub fn on_seal(&mut self, manifest: &[Entry]) {
        self.usual_entries = (3 * self.usual_entries + manifest.len()) / 4;
    }

    /// The last round to close, while an update that was slow to reach the disk could still be in time for it.
    /// Where the links are full, it is not worth a parcel of its own.
    fn just_closed(&self, now: Micros, schedule: Schedule, chain: &Chain) -> Option<Round> {
        let round = Round(schedule.first_open(now + 1).0 - 1);
        let grace = (schedule.slack / 2).min(schedule.period / 4);
        let is_in_time = (now - schedule.close(round)).max(now - self.closed_at) < grace;
        (is_in_time && round > chain.round() && !chain.layout().is_split()).then_some(round)
    }

    fn send_inward(&self, cx: &mut Context, chain: &Chain, relay: &mut Relay, place: Place) {
        let (Some(parent), Some(schedule)) = (place.parent, place.schedule) else { return };
        relay.send_inward(cx, chain, parent, |cx, round, open| {
            let (close, sent) = (schedule.close(round), open.inward_parcels());
            let (closed, backlog) = (cx.is_due(close), cx.effects.backlog(Link::Out(parent.0)));
            let send = match cx.settings().relaying {
                Relaying::Paced => closed && sent <= LATE_PARCELS,
                // A deadline that is put back closes the round again, and the branch offers to it anew.
                Relaying::Once if open.has_sent_inward_since(close - schedule.period / 2) => false,
                Relaying::Once => closed && sent <= LATE_PARCELS,
                Relaying::Prompt if closed => sent < MAX_PARCELS as usize,
                Relaying::Prompt => backlog == 0 && sent + LATE_PARCELS < MAX_PARCELS as usize,
            };
            // Our own lateness is part of the edge's delay, unless it comes of a pause or a repair.
            let on_time = sent == 0 && (0..schedule.period).contains(&(cx.now - close));
            let sent_at = if on_time && self.closed_at == cx.now { close } else { cx.now };
            // A busy link merges what waits. Where links are full, stragglers must not delay the next round's sum.
            let room = if sent > 0 && chain.layout().is_split() { 1 } else { 3 };
            (send && backlog < room).then_some(sent_at)
        });
    }

    fn send_outward(
        &self,
        cx: &mut Context,
        chain: &Chain,
        origin: &Origin,
        relay: &mut Relay,
        place: Place,
    ) {
        let (now, relaying, children) = (cx.now, cx.settings().relaying, relay.children().count());
        // A large model's seal follows within a small part of a sweep, and is coded once for all.
        let is_of_use = relaying != Relaying::Once && !chain.layout().is_large();
        let Some(schedule) = place.schedule.filter(|_| children > 0 && is_of_use) else { return };
        let last_closed =
            place.proposed.unwrap_or_else(|| Round(schedule.first_open(now + 1).0 - 1));
        let is_due = |round| {
            let seal_in = || schedule.close(round) + micros(origin.commit_latency_s()) - now;
            relaying != Relaying::Paced || round <= last_closed && seal_in() >= WORTHWHILE_LEAD
        };
        let roster = chain.roster();
        let share_mbit = roster.link_mbit(cx.me) / children as f32;
        let parcel_bits = chain.layout().len(FragmentId(0)) as f32 * NOMINAL_BITS
            + 64.0 * self.usual_entries as f32;
        let is_worthwhile = |edge: Outward| {
            // The vectors that fit in half of the edge's time, less one for the remainder.
            let fitting =
                schedule.period as f32 * roster.link_mbit(edge.child).min(share_mbit) / parcel_bits;
            let room = ((fitting / 2.0) as u32).saturating_sub(1).min(MAX_PARCELS);
            // Each paced parcel at least doubles what the child knows of the round.
            let least = edge.sent_entries.max(self.usual_entries >> room.min(MAX_HALVINGS));
            match relaying {
                Relaying::Paced => {
                    edge.sent_parcels < room.min(MAX_HALVINGS + 1) && edge.waiting_entries >= least
                }
                _ => edge.sent_parcels < room,
            }
        };
        relay.send_outward(cx, chain, is_due, is_worthwhile);
    }
}
