//! Parcels: checking those that arrive, and deciding when to send.

use std::sync::Arc;

use super::Node;
use crate::council::sealer::MAX_WINDOW;
use crate::guard::Budgets;
use crate::relay::children::SharedCoding;
use crate::relay::sums::{Source, Sum};
use crate::state::layout::NOMINAL_BITS;
use crate::wire::ids::micros;
use crate::{
    EdgeId, Entry, Event, FragmentId, Link, MS, Message, Micros, Packed, Parcel, Rejection,
    Relaying, Round, RoundParams, StationId, Verdict,
};

/// The most parcels that cross an edge in one direction for one round.
const MAX_PARCELS: u32 = 16;
/// Paced relaying sends inward once, and then this many more for stragglers.
const LATE_PARCELS: usize = 3;
/// Paced relaying sends outward no less than a usual round's updates, halved this many times.
const MAX_HALVINGS: u32 = 3;
/// Paced relaying sends nothing outward if its seal will follow within this time. The trainer's
/// look-ahead forecasts that far well enough without it.
const WORTHWHILE_LEAD: Micros = 400 * MS;

pub(super) fn parcel(
    edge: EdgeId,
    sent_at: Micros,
    (round, round_params): (Round, Option<RoundParams>),
    sum: Sum,
    packed: Packed,
) -> Message {
    let Sum { manifest, checksum, .. } = sum;
    Message::Parcel(Parcel { edge, sent_at, round, round_params, manifest, checksum, sum: packed })
}

impl Node {
    pub(super) fn on_inward_parcel(
        &mut self,
        peer: StationId,
        parcel: Parcel,
    ) -> Result<(), Rejection> {
        let (edge, round) = (parcel.edge, parcel.round);
        if self.children.on_edge(peer, edge).is_none() {
            return Ok(());
        }
        self.children
            .guests
            .entry(peer)
            .and_modify(|guest| guest.note_parcel(self.now, parcel.sent_at));
        let held = self.hold_inward(peer, parcel);
        if let Some(child) = self.children.on_edge(peer, edge).filter(|_| held != Ok(true)) {
            child.untallied_through = child.untallied_through.max(round);
        }
        held.map(|_| ())
    }

    /// Checks a child's parcel, and says whether it is now held. Dropping a good one is no error.
    fn hold_inward(&mut self, peer: StationId, parcel: Parcel) -> Result<bool, Rejection> {
        self.note_child(peer);
        let (round, manifest) = (parcel.round, &parcel.manifest);
        // What cannot be taken is not judged: a leaf may have been a relay when it made the parcel.
        let proposed = self.sealer().is_some_and(|sealer| round <= sealer.tip().round());
        let takes = !proposed && self.chain.may_take(self.me, peer);
        let Some(round_params) = self.chain.round_params(round).filter(|_| takes) else {
            return Ok(false);
        };
        self.check_names(peer, &parcel)?;
        if parcel.round_params != Some(round_params) {
            return Ok(false);
        }
        let is_trusted = self.chain.roster().is_trusted(peer);
        if !is_trusted && !self.rate_limiter.may_decode(peer, round, self.chain.round()) {
            return Ok(false);
        }
        let sum = self.unpack_sum(&parcel)?;
        self.check_sum(&sum, &round_params)?;

        let has_room = |at: usize| self.chain.has_room_for(manifest[at].id, &manifest[..at]);
        // After a restart we have forgotten which of a leaf's updates we took, as it has its offers.
        let may_take =
            is_trusted || self.fence.is_passed(&self.chain) && (0..manifest.len()).all(has_room);
        Ok(may_take
            && !self.is_barred(peer)
            && self.hold_within_budget(peer, (round, &round_params), sum))
    }

    pub(super) fn on_outward_parcel(
        &mut self,
        peer: StationId,
        parcel: Parcel,
    ) -> Result<(), Rejection> {
        let round = parcel.round;
        let in_range = (1..=2 * MAX_WINDOW).contains(&round.since(self.chain.round()));
        if !self.is_parent(peer, parcel.edge) || !in_range {
            return Ok(());
        }
        self.check_names(peer, &parcel)?;
        let sum = self.unpack_sum(&parcel)?;
        self.relay.tally_from_parent(round, &sum.vector);
        if let Some(round_params) = self
            .chain
            .round_params(round)
            .filter(|round_params| parcel.round_params == Some(*round_params))
        {
            self.check_sum(&sum, &round_params)?;
            self.hold(peer, round, Source::Parent, sum);
        }
        Ok(())
    }

    fn unpack_sum(&self, parcel: &Parcel) -> Result<Sum, Rejection> {
        let layout = self.chain.layout();
        let vector = parcel.sum.unpack(layout.len(layout.fragment_of(parcel.round)))?;
        Ok(Sum {
            manifest: parcel.manifest.clone(),
            vector: Arc::new(vector),
            checksum: parcel.checksum,
            packed: None,
        })
    }

    /// Checks a sum's manifest, norm and checksum. One from m origins is held to m caps, so an honest
    /// sum always passes. An origin that offers only refused updates does not count.
    fn check_sum(&self, sum: &Sum, round_params: &RoundParams) -> Result<(), Rejection> {
        let (manifest, roster) = (&sum.manifest, self.chain.roster());
        let is_known = |last: &Entry| last.id.origin.index() < roster.0.len();
        if !manifest.is_sorted_by(|a, b| a.id < b.id) || !manifest.last().is_some_and(is_known) {
            return Err(Rejection::Malformed(
                "a manifest that is empty, unsorted or names a stranger",
            ));
        }
        let follows_rule = |entry: &Entry| match entry.verdict {
            Verdict::Full => true,
            Verdict::DownWeighted { age } | Verdict::Refused { age } => {
                round_params.verdict(age) == entry.verdict
            }
        };
        if !manifest.iter().all(follows_rule) {
            return Err(Rejection::Malformed("a verdict against the staleness rule"));
        }
        let origins = Budgets::payers(manifest).count();
        let (norm, limit) =
            (sum.vector.norm(), origins as f64 * round_params.cap_steps(roster.size()));
        // Only adding origins' norms can round up: a lone origin has made this very comparison.
        if norm > limit * (1.0 + 1e-9 * origins.saturating_sub(1) as f64) {
            let quant_step = f64::from(round_params.scale.quant_step);
            return Err(Rejection::TooLarge { norm: norm * quant_step, limit: limit * quant_step });
        }
        if sum.vector.checksum() != sum.checksum {
            return Err(Rejection::Mismatch("the origins' checksums"));
        }
        Ok(())
    }

    /// Adds a neighbour's sum to what this station holds, unless it clashes with that.
    pub(super) fn hold(&mut self, from: StationId, round: Round, source: Source, sum: Sum) -> bool {
        let manifest = sum.manifest.clone();
        let held = self.relay.add(round, source, sum, &self.chain.metadata().ledger);
        if held {
            self.effects.event(Event::Heard { from, round, manifest });
        } else if source != Source::Parent {
            self.look_for_double_offers(from, round, &manifest);
        }
        held
    }

    pub(super) fn advance_relay(&mut self) {
        if self.is_in_lockstep() {
            return self.pass_step_inward();
        }
        self.send_inward();
        self.send_outward();
    }

    fn send_inward(&mut self) {
        let (Some(parent), Some(schedule)) = (self.uplink.parent(), self.schedule) else { return };
        let (link, relaying) = (Link::Out(parent.station), self.genesis.settings.relaying);
        for (round, open) in self.relay.iter_mut().filter(|(_, open)| open.has_inward()) {
            let (close, sent) = (schedule.close(round), open.inward_parcels());
            let closed = self.effects.is_due(self.now, close);
            let backlog = self.effects.backlog(link);
            let send = match relaying {
                Relaying::Paced => closed && sent <= LATE_PARCELS,
                // A deadline that is put back closes the round again, and the branch offers to it anew.
                Relaying::Once if open.has_sent_inward_since(close - schedule.period / 2) => false,
                Relaying::Once => closed && sent <= LATE_PARCELS,
                Relaying::Prompt if closed => sent < MAX_PARCELS as usize,
                Relaying::Prompt => backlog == 0 && sent + LATE_PARCELS < MAX_PARCELS as usize,
            };
            // A busy link merges what waits.
            if let Some(sum) = (send && backlog < 3).then(|| open.take_inward(self.now)).flatten() {
                // Our own lateness is part of the edge's delay, unless it comes of a pause or a repair.
                let on_time = sent == 0 && (0..schedule.period).contains(&(self.now - close));
                let sent_at =
                    if on_time && self.cadence.just_closed(self.now) { close } else { self.now };
                let Some(packed) = self.effects.require(sum.pack()) else { return };
                self.effects.send(
                    link,
                    parcel(
                        parent.edge,
                        sent_at,
                        (round, self.chain.round_params(round)),
                        sum,
                        packed,
                    ),
                );
            }
        }
    }

    fn send_outward(&mut self) {
        let (relaying, children) = (self.genesis.settings.relaying, self.children.iter().count());
        // A large model's seal follows within a small part of a sweep, and is coded once for all.
        let is_of_use = relaying != Relaying::Once && !self.chain.layout().is_large();
        let Some(schedule) = self.schedule().filter(|_| children > 0 && is_of_use) else {
            return;
        };
        let last_closed = match self.sealer() {
            Some(sealer) => sealer.tip().round(),
            None => Round(schedule.first_open(self.now + 1).0 - 1),
        };
        let roster = self.chain.roster();
        let share_mbit = roster.link_mbit(self.me) / children as f32;
        let parcel_bits = self.chain.layout().len(FragmentId(0)) as f32 * NOMINAL_BITS
            + 64.0 * self.usual_entries as f32;
        for (round, open) in self.relay.iter_mut() {
            if relaying == Relaying::Paced && round > last_closed {
                break;
            }
            let seal_in =
                schedule.close(round) + micros(self.cadence.commit_latency_s()) - self.now;
            if relaying == Relaying::Paced && seal_in < WORTHWHILE_LEAD {
                continue;
            }
            let mut coding = SharedCoding::default();
            for (id, child) in self.children.iter() {
                if !child.takes_parcels(round, &self.chain)
                    || self.effects.backlog(Link::In(id)) > 1
                {
                    continue;
                }
                // The vectors that fit in half of the edge's time, less one for the remainder.
                let fitting =
                    schedule.period as f32 * roster.link_mbit(id).min(share_mbit) / parcel_bits;
                let room = ((fitting / 2.0) as u32).saturating_sub(1).min(MAX_PARCELS);
                // Each paced parcel at least doubles what the child knows of the round.
                let least = self.usual_entries >> room.min(MAX_HALVINGS);
                let worthwhile = |waiting, sent: usize, parcels| match relaying {
                    Relaying::Paced => {
                        parcels < room.min(MAX_HALVINGS + 1) && waiting >= sent.max(least)
                    }
                    _ => parcels < room,
                };
                if let Some(sum) = open.take_outward(id, worthwhile) {
                    let packed = coding.pack(&sum.vector);
                    self.effects.send(
                        Link::In(id),
                        parcel(
                            child.edge,
                            self.now,
                            (round, self.chain.round_params(round)),
                            sum,
                            packed,
                        ),
                    );
                }
            }
        }
    }
}
