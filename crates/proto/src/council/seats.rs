//! Who sits on the council, and how the leader replaces a member that has gone.
//!
//! A recruit is first given a seat in the metadata, so that everyone will accept its signature. Then Raft
//! takes it in as a learner, and promotes it when it has caught up. Only then does a dead member go, the
//! other way.
//!
//! If every trusted station has a seat already, an absent member keeps its seat and loses its vote. The
//! rest then hold every seal between them, and can bear a restart without it.

use std::collections::BTreeMap;

use super::raft::Raft;
use super::wire::{Base, SeatChange};
use crate::state::quorum::Quorum;
use crate::timers::{MEMBER_TIMEOUT, URGENT_MEMBER_TIMEOUT};
use crate::{Amendment, Chain, Micros, Roster, SECOND, Settings, StationId};

fn size(settings: &Settings, roster: &Roster) -> usize {
    let relays = roster.iter().filter(|(id, _)| roster.may_relay(*id)).count();
    // In a small run the leader's link would do little but feed a large council.
    let default = match relays {
        0..3 => 1,
        3..8 => 3,
        8..16 => 5,
        // Where links allow, seven: three members are often neighbours in the tree, and fail together.
        16..48 if settings.layout.is_split() => 5,
        _ => 7,
    };
    settings.council_size.map_or(default, |size| size as usize).clamp(1, relays.max(1))
}

/// A whole council, chosen among the stations that are `present`.
pub(crate) fn founders(
    settings: &Settings,
    roster: &Roster,
    present: &impl Fn(StationId) -> bool,
) -> Vec<StationId> {
    let mut council = Vec::new();
    while let Some(recruit) = recruit(settings, roster, &council, present) {
        council.push(recruit);
    }
    council
}

/// The best station to add to `council`, if a seat is empty: one with a fast link, in a region that has
/// few seats. No region gets a majority while any other has a station to offer.
fn recruit(
    settings: &Settings,
    roster: &Roster,
    council: &[StationId],
    is_alive: &impl Fn(StationId) -> bool,
) -> Option<StationId> {
    let size = size(settings, roster);
    if council.len() >= size {
        return None;
    }
    let mut candidates = roster.by_link();
    candidates.retain(|id| roster.may_relay(*id) && !council.contains(id) && is_alive(*id));
    let seats =
        |id| council.iter().filter(|member| roster.region(**member) == roster.region(id)).count();
    if candidates.iter().any(|id| seats(*id) < size / 2) {
        candidates.retain(|id| seats(*id) < size / 2);
    }
    let fast_mbit = roster.link_mbit(*candidates.first()?) * 0.7;
    candidates
        .into_iter()
        .filter(|id| roster.link_mbit(*id) >= fast_mbit)
        .min_by_key(|id| seats(*id))
}

/// A member to replace because its region has a majority, as it may after the others were cut off.
fn crowding(
    settings: &Settings,
    roster: &Roster,
    seats: &[StationId],
    leader: StationId,
    is_alive: &impl Fn(StationId) -> bool,
) -> Option<StationId> {
    let size = size(settings, roster);
    let share = |id: StationId| {
        seats.iter().filter(|seat| roster.region(**seat) == roster.region(id)).count()
    };
    let member = *seats.iter().find(|id| share(**id) > size / 2 && **id != leader)?;
    let others: Vec<_> = seats.iter().copied().filter(|seat| *seat != member).collect();
    let successor = recruit(settings, roster, &others, &|id| id != member && is_alive(id));
    // Once a successor has a seat, the change is seen through.
    (seats.len() > size || successor.is_some_and(|id| share(id) < size / 2)).then_some(member)
}

/// The leader's next move.
pub(super) enum Move {
    Raft(SeatChange),
    Metadata(Amendment),
}

/// The leader's watch over the other seats.
#[derive(Default)]
pub(super) struct Watch {
    seats: BTreeMap<StationId, Seat>,
    reviewed_at: Option<Micros>,
    /// Since when the leader has been sealing without a break. Its own pause is nobody else's silence.
    steady_since: Micros,
}

struct Seat {
    heard_at: Option<Micros>,
    matched: u64,
    /// When that last grew.
    stored_at: Micros,
    /// When it was last seen doing its job, or first watched.
    well_at: Micros,
}

impl Watch {
    pub fn heard(&mut self, now: Micros, id: StationId) {
        self.seats.entry(id).and_modify(|seat| seat.heard_at = Some(now));
    }

    pub fn review(
        &mut self,
        now: Micros,
        me: StationId,
        raft: &Raft,
        (tip, settings): (&Chain, &Settings),
        is_alive: &impl Fn(StationId) -> bool,
    ) -> Option<Move> {
        let (seats, members) = (&tip.metadata().council, &raft.log().applied);
        self.seats.retain(|id, _| seats.contains(id));
        for &id in seats {
            let matched = raft.replication(id).map_or(0, |progress| progress.matched);
            let new = Seat { heard_at: None, matched: 0, stored_at: now, well_at: now };
            let seat = self.seats.entry(id).or_insert(new);
            if matched > seat.matched {
                seat.stored_at = now;
            }
            // A voter that answers but stores nothing is of no use. A learner may have much to fetch.
            if matched > seat.matched || seat.is_heard(now) && !members.voters.contains(&id) {
                seat.well_at = now;
            }
            seat.matched = matched;
        }
        let ten_rounds = 10 * Micros::from(tip.head()?.period_us);
        if self.reviewed_at.replace(now).is_none_or(|at| now - at > ten_rounds.max(2 * SECOND)) {
            self.steady_since = now;
        }
        let is_away = |seat: &&Seat| now - seat.well_at > URGENT_MEMBER_TIMEOUT.max(ten_rounds);
        let hurry = self.seats.values().filter(is_away).count() > 1;
        let gone = if hurry { URGENT_MEMBER_TIMEOUT } else { MEMBER_TIMEOUT }.max(ten_rounds);
        let leaving = &tip.metadata().admin.leaving;
        // While a member is being replaced, the extra seat is its successor's and no sign of crowding.
        let stays = |(id, seat)| !is_away(&seat) && !leaving.contains_key(id);
        let crowding = crowding(settings, tip.roster(), seats, me, is_alive)
            .filter(|_| self.seats.iter().all(stays));
        let (well, lost): (Vec<_>, Vec<_>) = seats.iter().partition(|id| {
            now - self.seats[id].well_at <= gone
                && !leaving.contains_key(id)
                && Some(**id) != crowding
        });
        let votes = |id: &StationId| members.voters.contains(id);
        let size = size(settings, tip.roster());

        // A voter goes only once its successor votes, so a repair never leaves the council smaller.
        let is_full = well.iter().filter(|id| votes(id)).count() >= size;
        let is_free = |id| !lost.contains(&id) && is_alive(id);
        let recruit = || recruit(settings, tip.roster(), &well, &is_free);
        // An operator's command waits only until the rest have a majority: there may be no successor.
        // If there is one, it does not take the council under three voters, where no disk may be lost.
        // A leader that is leaving hands over instead, and the next one removes it.
        let present = |id: &&StationId| votes(id) && (**id == me || self.seats[id].is_heard(now));
        let can_spare = |id: &StationId| {
            let rest = seats.iter().filter(present).filter(|seat| *seat != id);
            let has_successor = || !well.iter().all(votes) || recruit().is_some();
            2 * rest.count() >= members.voters.len()
                && (members.voters.len() > 3 || !has_successor())
        };
        let has_no_spare =
            seats.len() <= size && Quorum::new(tip.metadata(), seats).is_council_alone();
        let may_go = |id: &StationId| match leaving.contains_key(id) {
            true => is_full || !votes(id) || can_spare(id),
            false => is_full || !(votes(id) || has_no_spare && members.learners.contains(id)),
        };
        let replaced = lost.iter().find(|id| may_go(id) && **id != me);
        // A member that came back too late to stop its replacement leaves one seat too many.
        let usefulness = |id: &&StationId| (votes(id), self.seats[id].matched);
        let spare = well.iter().rev().filter(|id| **id != me).min_by_key(usefulness);
        if let Some(&id) = replaced.or(spare.filter(|_| well.len() > size)) {
            if members.members().any(|member| member == id) {
                return Some(Move::Raft(SeatChange::Remove(id)));
            }
            let others = seats.iter().copied().filter(|seat| *seat != id);
            return Some(Move::Metadata(Amendment::Council(others.collect())));
        }
        let is_absent = |id: &&StationId| {
            let heard_at = self.seats[id].heard_at.unwrap_or(self.steady_since);
            now - heard_at.max(self.steady_since) > URGENT_MEMBER_TIMEOUT
                && **id != me
                && can_spare(id)
        };
        if let Some(&id) = members.voters.iter().filter(|id| seats.contains(id)).find(is_absent)
            && has_no_spare
            && members.voters.len() > 2
        {
            return Some(Move::Raft(SeatChange::Invite(id)));
        }
        let mut newcomers = well.iter().filter(|id| !votes(id));
        newcomers.find_map(|id| self.welcome(now, *id, members).map(Move::Raft)).or_else(|| {
            let seats = [seats.clone(), vec![recruit()?]];
            Some(Move::Metadata(Amendment::Council(seats.concat())))
        })
    }

    /// The next step towards a vote for a station that has been given a seat.
    fn welcome(&self, now: Micros, id: StationId, members: &Base) -> Option<SeatChange> {
        let seat = &self.seats[&id];
        if members.learners.contains(&id) {
            let caught_up = seat.matched > 0 && seat.matched + 16 >= members.position.index;
            // With long rounds, one that has just lost its vote is no further behind than that.
            let caught_up = caught_up && now - seat.stored_at < URGENT_MEMBER_TIMEOUT;
            caught_up.then_some(SeatChange::Promote(id))
        } else {
            seat.is_heard(now).then_some(SeatChange::Invite(id))
        }
    }
}

impl Seat {
    fn is_heard(&self, now: Micros) -> bool {
        self.heard_at.is_some_and(|at| now - at < 2 * SECOND)
    }
}
