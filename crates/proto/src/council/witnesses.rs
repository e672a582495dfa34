//! What the other stations say of the run's progress, to a member that has found no leader.
//!
//! Any number of the members' disks may be old, so their logs prove nothing by themselves. But a stable
//! seal is on the disks of most of the stations that may relay. Once most of those have vouched that
//! they have nothing newer than we do, we have every stable seal. No timeout stands in for that.

use std::collections::BTreeMap;

use super::promise::MAX_TERM;
use super::quorum::Quorum;
use super::wire::{Progress, Testimony};
use crate::config::{DONORS, FIRST_WITNESSES, WITNESSES_AT_ONCE};
use crate::timers::WITNESS_TURN;
use crate::{Metadata, Micros, Round, StationId};

#[derive(Default)]
pub(super) struct Witnesses {
    pub quorum: Quorum,
    /// What each station that has answered has said, the voters too.
    testimony: BTreeMap<StationId, Testimony>,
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
    pub fn summon(&mut self, metadata: &Metadata, voters: &[StationId]) {
        self.quorum = Quorum::new(metadata, voters);
        self.testimony.retain(|id, _| metadata.roster.may_relay(*id));
    }

    pub fn note(&mut self, from: StationId, testimony: Testimony) {
        if testimony.sealed.term.max(testimony.promised) < MAX_TERM {
            self.testimony.insert(from, testimony);
        }
    }

    pub fn forget(&mut self) {
        self.testimony.clear();
    }

    pub fn are_none(&self) -> bool {
        self.quorum.is_council_alone()
    }

    /// Those to ask now, out of `all` or of the first few: any that has not promised `term` yet.
    pub fn unheard(&self, now: Micros, all: bool, term: u64) -> Vec<StationId> {
        let asked =
            self.quorum.outside().iter().take(if all { usize::MAX } else { FIRST_WITNESSES });
        let (mut syncing, silent): (Vec<_>, _) =
            asked.partition(|id| self.testimony.contains_key(id));
        syncing.retain(|id| self.testimony[id].promised < term);
        [in_turn(now, syncing, WITNESSES_AT_ONCE), in_turn(now, silent, WITNESSES_AT_ONCE)].concat()
    }

    fn sealed(&self) -> impl Iterator<Item = Progress> {
        self.testimony.values().map(|one| one.sealed)
    }

    /// The newest of what has been said that passes `test`.
    pub fn newest(&self, test: impl Fn(&Progress) -> bool) -> Option<Progress> {
        self.sealed().filter(test).max()
    }

    /// The latest term that any has promised.
    pub fn promised(&self) -> u64 {
        self.testimony.values().map(|one| one.promised).max().unwrap_or(0)
    }

    /// The newest round that any knows to be stable, even if it has no model to show for it.
    pub fn stable(&self) -> Round {
        self.testimony.values().map(|one| one.stable).max().unwrap_or_default()
    }

    /// The last change to who counts that any knows of.
    pub fn recounted(&self) -> Progress {
        self.testimony.values().map(|one| one.recounted).max().unwrap_or_default()
    }

    /// Some of the stations that have come as far as `progress`.
    pub fn donors(&self, now: Micros, progress: Progress) -> Vec<StationId> {
        let far_enough = self.testimony.iter().filter(|(_, theirs)| theirs.sealed >= progress);
        in_turn(now, far_enough.map(|(id, _)| *id).collect(), DONORS)
    }

    /// Whether so many have answered that one of them knows of every term that was vouched for.
    pub fn have_answered(&self) -> bool {
        self.quorum.is_vouched(|id| self.testimony.contains_key(&id))
    }

    /// Whether enough stations have promised `term`, and have nothing newer than `progress`. We count them
    /// by metadata that goes as far as `ours`, so they must know of no later change to who counts.
    pub fn vouch_for(&self, term: u64, progress: Progress, ours: Progress) -> bool {
        let vouches = |one: &Testimony| {
            one.promised >= term && one.sealed <= progress && one.recounted <= ours
        };
        self.quorum.is_vouched(|id| self.testimony.get(&id).is_some_and(vouches))
    }
}
