//! Who sits on the council, and how the leader replaces a member that has gone.
//!
//! A recruit is first given a seat in the books, so that everyone will accept its signature. Then Raft
//! takes it in as a learner, and promotes it when it has caught up. A dead member goes the other way.

use std::collections::BTreeMap;

use raft::ProgressTracker;

use super::wire::{Base, SeatChange, raft_id};
use crate::{Amendment, Chain, Micros, Roster, SECOND, Settings, StationId};

/// How long a member may be away before it is replaced. Most restarts take less.
const GONE: Micros = 25 * SECOND;

fn size(settings: &Settings, roster: &Roster) -> usize {
    let relays = roster.iter().filter(|(id, _)| roster.may_relay(*id)).count();
    // In a small run the leader's link would do little but feed a large council.
    let default = match relays {
        0..3 => 1,
        3..8 => 3,
        8..48 => 5,
        _ => 7,
    };
    settings.council_size.map_or(default, |size| size as usize).clamp(1, relays.max(1))
}

/// The best station to add to `council`, if a seat is empty: one with a fast link, in a region that has
/// few seats. No region gets a majority while any other has a station to offer.
pub(crate) fn recruit(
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

/// The leader's next move.
pub(super) enum Move {
    Raft(SeatChange),
    Books(Amendment),
}

/// The leader's watch over the other seats.
#[derive(Default)]
pub(super) struct Watch {
    seats: BTreeMap<StationId, Seat>,
}

struct Seat {
    heard_at: Option<Micros>,
    matched: u64,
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
        (members, progress): (&Base, &ProgressTracker),
        (tip, settings): (&Chain, &Settings),
        is_alive: &impl Fn(StationId) -> bool,
    ) -> Option<Move> {
        let seats = &tip.books().council;
        let gone = GONE.max(10 * Micros::from(tip.head()?.period_us));
        let recruit = |council: &[StationId], not: Option<StationId>| {
            recruit(settings, tip.roster(), council, &|id| Some(id) != not && is_alive(id))
        };
        self.seats.retain(|id, _| seats.contains(id));
        let mut moves = Vec::new();
        for &id in seats {
            let seat =
                self.seats.entry(id).or_insert(Seat { heard_at: None, matched: 0, well_at: now });
            let matched = progress.get(raft_id(id)).map_or(0, |progress| progress.matched);
            let (votes, learns) = (members.voters.contains(&id), members.learners.contains(&id));
            let heard = seat.heard_at.is_some_and(|at| now - at < 2 * SECOND);
            // A voter that answers but stores nothing is of no use. A learner may have much to fetch.
            if matched > seat.matched || heard && !votes {
                seat.well_at = now;
            }
            seat.matched = matched;
            let others = || seats.iter().copied().filter(|seat| *seat != id).collect::<Vec<_>>();
            moves.extend(match now - seat.well_at > gone {
                true if votes => {
                    recruit(&others(), Some(id)).map(|_| Move::Raft(SeatChange::Remove(id)))
                }
                true if learns => Some(Move::Raft(SeatChange::Remove(id))),
                true => Some(Move::Books(Amendment::Council(others()))),
                false if learns && matched > 0 && matched + 16 >= members.position.index => {
                    Some(Move::Raft(SeatChange::Promote(id)))
                }
                false if !votes && !learns && heard => Some(Move::Raft(SeatChange::Invite(id))),
                false => None,
            });
        }
        moves.into_iter().next().or_else(|| {
            let seats = [seats.clone(), vec![recruit(seats, None)?]].concat();
            Some(Move::Books(Amendment::Council(seats)))
        })
    }
}
