//! What the other stations say of the run's progress, to a member that has found no leader.
//!
//! Any number of the members' disks may be old, so their logs prove nothing by themselves. But a stable
//! seal is on the disks of most of the stations that may relay. Once most of those have vouched that
//! they have nothing newer than we do, we have every stable seal. No timeout stands in for that.

use std::collections::BTreeMap;

use super::wire::Progress;
use crate::config::{DONORS, FIRST_WITNESSES, WITNESSES_AT_ONCE};
use crate::timers::WITNESS_TURN;
use crate::{Micros, Roster, StationId};

#[derive(Default)]
pub(super) struct Witnesses {
    /// The stations that may relay and are no voters, the fastest link first.
    outside: Vec<StationId>,
    /// How many stations may relay.
    relays: usize,
    /// How far each station that has answered has come, the voters too.
    testimony: BTreeMap<StationId, Progress>,
}

/// At most `count` of `ids`, and others in each turn.
fn in_turn(now: Micros, mut ids: Vec<StationId>, count: usize) -> Vec<StationId> {
    if ids.len() > count {
        let first = (now / WITNESS_TURN).unsigned_abs() as usize * count % ids.len();
        ids.rotate_left(first);
        ids.truncate(count);
    }
    ids
}

impl Witnesses {
    pub fn summon(&mut self, roster: &Roster, voters: &[StationId]) {
        self.outside = roster.by_link();
        self.outside.retain(|id| roster.may_relay(*id) && !voters.contains(id));
        self.relays = roster.relays().count();
        self.testimony.retain(|id, _| roster.may_relay(*id));
    }

    pub fn note(&mut self, from: StationId, progress: Progress) {
        self.testimony.insert(from, progress);
    }

    pub fn forget(&mut self) {
        self.testimony.clear();
    }

    pub fn are_none(&self) -> bool {
        self.outside.is_empty()
    }

    /// Those to ask now, out of `all` or of the first few: any that has not answered yet.
    pub fn unheard(&self, now: Micros, all: bool) -> Vec<StationId> {
        let asked = self.outside.iter().take(if all { usize::MAX } else { FIRST_WITNESSES });
        in_turn(
            now,
            asked.copied().filter(|id| !self.testimony.contains_key(id)).collect(),
            WITNESSES_AT_ONCE,
        )
    }

    /// The newest of what has been said that passes `test`.
    pub fn newest(&self, test: impl Fn(&Progress) -> bool) -> Option<Progress> {
        self.testimony.values().copied().filter(test).max()
    }

    /// Some of the stations that have come as far as `progress`.
    pub fn donors(&self, now: Micros, progress: Progress) -> Vec<StationId> {
        let far_enough = self.testimony.iter().filter(|(_, theirs)| **theirs >= progress);
        in_turn(now, far_enough.map(|(id, _)| *id).collect(), DONORS)
    }

    /// Whether enough stations have nothing newer than `progress`.
    ///
    /// The voters' own word counts towards a majority, but it may be that of an old disk. So enough others
    /// must vouch to overlap every majority by themselves. In a small run that would take nearly all of
    /// them, and two thirds have to do, or one dead station would keep the council down.
    pub fn vouch_for(&self, progress: Progress) -> bool {
        let vouches = |id: &&StationId| self.testimony.get(id).is_some_and(|one| *one <= progress);
        let others = self.outside.len();
        let needed = self.relays.div_ceil(2).min(2 * others / 3).max(others.min(1));
        2 * self.testimony.keys().filter(vouches).count() > self.relays
            && self.outside.iter().filter(vouches).count() >= needed
    }
}
