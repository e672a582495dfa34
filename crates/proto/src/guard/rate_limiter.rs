//! What this station has seen its neighbours do. It outlives their connections.

use std::collections::BTreeMap;

use super::poisoning_detector::{Offer, PoisoningDetector};
use crate::config::{OFFENCE_MEMORY_SWEEPS, PARCELS_PER_ROUND, STRIKES};
use crate::timers::{MESSAGE_BURST, MESSAGE_COST, OFFENCE_MEMORY, REPORTED_FOR};
use crate::{Link, Micros, Round, StationId};

/// Something that a neighbour has this station do.
#[derive(Clone, Copy)]
pub(crate) enum Request {
    /// A message that is cheap to handle.
    Message,
    /// A parcel, of which one is due each round.
    Parcel,
    /// A fragment, of which each is due once on an edge.
    Fragment,
    /// A new connection or edge, which may be followed by a whole catch-up.
    Edge,
}

#[derive(Default)]
struct Neighbour {
    offences: u32,
    forgiven_at: Micros,
    /// When its requests so far will have been paid for.
    paid_at: Option<Micros>,
    /// How many of its parcels have been decoded for each open round.
    decoded: BTreeMap<Round, u32>,
    poisoning_detector: PoisoningDetector,
    /// Whether the detector's word is among the offences that are remembered.
    is_convicted: bool,
}

#[derive(Default)]
pub(crate) struct RateLimiter {
    fragments: Micros,
    neighbours: BTreeMap<StationId, Neighbour>,
    /// When each leaf last acted as our child, though we were not its sponsor.
    adopted: BTreeMap<StationId, Micros>,
    spoiled_at: Option<Micros>,
}

impl RateLimiter {
    pub fn new(fragments: u32) -> RateLimiter {
        RateLimiter { fragments: fragments.into(), ..RateLimiter::default() }
    }

    /// Notes something that no honest station does. `period` is the length of a round.
    ///
    /// A parent is left, and never accused: a wrong sum may come of the child's own tally.
    pub fn note_offence(&mut self, now: Micros, link: Link, period: Micros) {
        let neighbour = self.neighbours.entry(link.peer()).or_default();
        let earlier = if now < neighbour.forgiven_at { neighbour.offences } else { 0 };
        neighbour.is_convicted &= earlier > 0;
        neighbour.offences = earlier.saturating_add(matches!(link, Link::In(_)).into());
        neighbour.forgiven_at =
            now + OFFENCE_MEMORY + OFFENCE_MEMORY_SWEEPS * self.fragments * period;
    }

    /// Studies a child's own update, and says whether that is grounds enough for an accusation.
    pub fn convicts(
        &mut self,
        now: Micros,
        child: StationId,
        offer: &Offer,
        period: Micros,
    ) -> bool {
        let convicted =
            self.neighbours.entry(child).or_default().poisoning_detector.convicts(offer);
        if convicted {
            (0..STRIKES).for_each(|_| self.note_offence(now, Link::In(child), period));
            self.neighbours.entry(child).or_default().is_convicted = true;
        }
        convicted
    }

    pub fn has_offended(&self, now: Micros, peer: StationId) -> bool {
        self.neighbours.get(&peer).is_some_and(|neighbour| now < neighbour.forgiven_at)
    }

    pub fn accuses(&self, now: Micros, peer: StationId) -> bool {
        self.has_offended(now, peer) && self.neighbours[&peer].offences >= STRIKES
    }

    pub fn accused(&self, now: Micros) -> impl Iterator<Item = StationId> {
        self.neighbours.keys().copied().filter(move |peer| self.accuses(now, *peer))
    }

    /// Those of the accused that the poisoning detector has convicted.
    pub fn convicted(&self, now: Micros) -> impl Iterator<Item = StationId> {
        self.accused(now).filter(|peer| self.neighbours[peer].is_convicted)
    }

    /// Notes that a leaf of which we are not the sponsor is using us as its parent.
    pub fn note_adoption(&mut self, now: Micros, leaf: StationId) {
        self.adopted.insert(leaf, now);
    }

    /// The leader has heard of an adoption.
    pub fn settle_adoption(&mut self, leaf: StationId) {
        self.adopted.remove(&leaf);
    }

    /// The leaves adopted lately. One that has gone again still counts, or it could move unseen.
    pub fn adopted(&self, now: Micros) -> impl Iterator<Item = StationId> {
        self.adopted.iter().filter(move |(_, at)| now - **at < REPORTED_FOR).map(|(leaf, _)| *leaf)
    }

    pub fn note_spoiled_sum(&mut self, now: Micros) {
        self.spoiled_at = Some(now);
    }

    pub fn has_seen_spoiled_sum(&self, now: Micros) -> bool {
        self.spoiled_at.is_some_and(|at| now - at < REPORTED_FOR)
    }

    /// Whether to decode a leaf's parcel for `round`, when `sealed` is the newest seal. A parcel of a
    /// few bytes can stand for a whole fragment, so neither its size nor its link limits that work.
    pub fn may_decode(&mut self, leaf: StationId, round: Round, sealed: Round) -> bool {
        let decoded = &mut self.neighbours.entry(leaf).or_default().decoded;
        decoded.retain(|round, _| *round > sealed);
        let count = decoded.entry(round).or_default();
        *count = count.saturating_add(1);
        *count <= PARCELS_PER_ROUND
    }

    /// Charges for a request, unless the neighbour has asked for too much already.
    pub fn admit(
        &mut self,
        now: Micros,
        peer: StationId,
        request: Request,
        period: Micros,
    ) -> bool {
        let cost = match request {
            Request::Message => MESSAGE_COST,
            Request::Parcel => MESSAGE_COST.min(period / 4),
            Request::Fragment => (16 * MESSAGE_COST / self.fragments).max(MESSAGE_COST / 16),
            Request::Edge => 16 * MESSAGE_COST,
        };
        let paid_at = self.neighbours.entry(peer).or_default().paid_at.get_or_insert(now);
        let admitted = *paid_at - now < MESSAGE_BURST;
        if admitted {
            *paid_at = now.max(*paid_at) + cost;
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MS, SECOND};

    const PEER: StationId = StationId(7);
    const PERIOD: Micros = 100 * MS;

    #[test]
    fn only_offences_close_together_make_an_accusation_and_it_lapses() {
        let mut rate_limiter = RateLimiter::new(1);
        for at in [0, 10, 20, 21].map(|s| s * SECOND) {
            rate_limiter.note_offence(at, Link::In(PEER), PERIOD);
            assert!(!rate_limiter.accuses(at, PEER));
        }
        rate_limiter.note_offence(22 * SECOND, Link::In(PEER), PERIOD);
        assert_eq!(Vec::from_iter(rate_limiter.accused(26 * SECOND)), [PEER]);
        assert!(!rate_limiter.has_offended(27 * SECOND, PEER));
    }

    #[test]
    fn a_flood_is_cut_to_a_hundred_messages_a_second() {
        let mut rate_limiter = RateLimiter::new(1);
        let mut admitted = |at| rate_limiter.admit(at, PEER, Request::Message, PERIOD);
        assert_eq!((0..5000).filter(|_| admitted(0)).count(), 1024);
        assert_eq!((0..5000).filter(|_| admitted(SECOND)).count(), 100);
    }
}
