//! What the other stations say of the run's progress, to one that has found no leader.
//!
//! Any number of the members' disks may be old, so their logs prove nothing by themselves. But a stable
//! seal is on the disks of most of the stations that may relay. Once most of those have vouched that
//! they have nothing newer than we do, we have every stable seal. No timeout stands in for that.

use std::collections::{BTreeMap, BTreeSet};

use super::wire::{Progress, Standing, Testimony};
use crate::config::{DONORS, FIRST_WITNESSES, WITNESSES_AT_ONCE};
use crate::state::quorum::Quorum;
use crate::state::term::{MAX_TERM, generation};
use crate::timers::WITNESS_TURN;
use crate::{Chain, Metadata, Micros, StationId};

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

    pub fn retain(&mut self, test: impl Fn(StationId) -> bool) {
        self.testimony.retain(|id, _| test(*id));
    }

    pub fn get(&self, id: StationId) -> Option<&Testimony> {
        self.testimony.get(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Testimony> {
        self.testimony.values()
    }

    /// Those outside the council that have answered, the fastest link first.
    pub fn heard(&self) -> impl Iterator<Item = StationId> {
        self.quorum.outside().iter().copied().filter(|id| self.testimony.contains_key(id))
    }

    pub fn have_all_answered(&self) -> bool {
        self.quorum.outside().iter().all(|id| self.testimony.contains_key(id))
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

    /// A few from all over the roster, and others in each turn.
    pub fn sample(&self, now: Micros) -> Vec<StationId> {
        let stride = self.quorum.outside().len().div_ceil(FIRST_WITNESSES).max(1);
        let first = (now / WITNESS_TURN).unsigned_abs() as usize % stride;
        self.quorum.outside().iter().copied().skip(first).step_by(stride).collect()
    }

    /// The newest seal that any has.
    pub fn newest(&self) -> Progress {
        self.all().map(|one| one.sealed).max().unwrap_or_default()
    }

    /// The latest term that any has promised.
    pub fn promised(&self) -> u64 {
        self.all().map(|one| one.promised).max().unwrap_or(0)
    }

    /// Whether none has made a promise to a later council than the one whose `log` this is.
    pub fn are_loyal_to(&self, log: &Standing) -> bool {
        generation(self.promised()) <= log.generation()
    }

    /// Some of the stations that pass `test`.
    pub fn donors(&self, now: Micros, test: impl Fn(&Testimony) -> bool) -> Vec<StationId> {
        let passing = self.testimony.iter().filter(|(_, theirs)| test(theirs));
        in_turn(now, passing.map(|(id, _)| *id).collect(), DONORS)
    }

    /// Whether those that pass `test` include a holder of every stable seal, and of every term that was vouched for.
    pub fn vouch(&self, test: impl Fn(&Testimony) -> bool) -> bool {
        self.quorum.is_vouched(|id| self.get(id).is_some_and(&test))
    }

    /// Whether they could make a seal stable.
    pub fn would_hold(&self, test: impl Fn(&Testimony) -> bool) -> bool {
        self.quorum.is_stable(|id| self.get(id).is_some_and(&test))
    }

    /// Whether a stable seal could be with the other stations alone, because some of these have lost it.
    pub fn may_have_forgotten(&self, test: impl Fn(&Testimony) -> bool) -> bool {
        self.quorum.may_be_forgotten(|id| Some(self.get(id).filter(|one| test(one))?.is_sure))
    }
}

/// What the members say of their logs, and when each last did.
#[derive(Default)]
pub(super) struct Logs(BTreeMap<StationId, (Standing, Micros)>);

impl Logs {
    pub fn note(&mut self, now: Micros, from: StationId, standing: Standing) {
        if standing.term < MAX_TERM {
            self.0.insert(from, (standing, now));
        }
    }

    pub fn forget_before(&mut self, time: Micros) {
        self.0.retain(|_, (_, at)| *at >= time);
    }

    pub fn on_pause(&mut self, length: Micros) {
        self.0.values_mut().for_each(|(_, at)| *at += length);
    }

    pub fn all(&self) -> impl Iterator<Item = &Standing> {
        self.0.values().map(|(standing, _)| standing)
    }

    fn get(&self, id: StationId) -> Option<&Standing> {
        self.0.get(&id).map(|(standing, _)| standing)
    }

    pub fn heard_at(&self, id: StationId) -> Option<Micros> {
        self.0.get(&id).map(|(_, at)| *at)
    }

    pub fn has(&self, id: StationId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn any(&self, test: impl FnMut(&Standing) -> bool) -> bool {
        self.all().any(test)
    }

    /// The latest term that any is in.
    pub fn term(&self) -> u64 {
        self.all().map(|standing| standing.term).max().unwrap_or(0)
    }

    /// The voters according to whoever knows most. Metadata that goes beyond every log knows better.
    pub fn voters(&self, chain: &Chain) -> Vec<StationId> {
        let seats = &chain.metadata().council;
        if !self.any(|standing| standing.covers(Progress::of(chain))) {
            return seats.clone();
        }
        // One log of two is not enough, but that of a seat which has lost its vote makes it so.
        let mut voters = self.latest_voters();
        let has_log = |id: &StationId| self.get(*id).map(|standing| standing.last.is_some());
        if voters.len() == 2 && voters.iter().any(|id| has_log(id) == Some(false)) {
            voters
                .extend(seats.iter().find(|id| !voters.contains(id) && has_log(id) == Some(true)));
        }
        voters
    }

    /// Two voters may have been joined by a third without the one knowing, and a majority of three
    /// shares only one disk with them. Any larger council shares two with the next.
    pub fn latest_voters(&self) -> Vec<StationId> {
        let latest = self.all().map(|standing| &standing.voters).max();
        let voters = latest.map_or(&[][..], |(_, voters)| voters);
        let longest = self.all().max_by_key(|standing| standing.last);
        let is_known = |id: &&StationId| {
            voters.iter().filter_map(|voter| self.get(*voter)).any(|one| one.proposed.contains(id))
        };
        let joining = longest.filter(|_| voters.len() == 2).map(|standing| &standing.proposed);
        let all: BTreeSet<_> =
            voters.iter().chain(joining.into_iter().flatten().filter(is_known)).collect();
        all.into_iter().copied().collect()
    }

    /// The highest log of the `voters` that have entered `term`, if it has every committed seal though one
    /// disk is old. That takes all their answers, or a majority plus one once we `have_waited` for the rest.
    pub fn highest(&self, voters: &[StationId], term: u64, have_waited: bool) -> Option<&Standing> {
        let counts = |one: &&Standing| !one.led && (one.last.is_none() || one.term >= term);
        let answers = || voters.iter().filter_map(|id| self.get(*id)).filter(counts);
        let highest = answers().max_by_key(|standing| standing.last)?;
        let is_log =
            |one: &&Standing| one.last.is_some() && one.generation() == highest.generation();
        let (logs, majority) = (answers().filter(is_log).count(), voters.len() / 2 + 1);
        let suffices = answers().count() == voters.len() && logs >= majority;
        (suffices || logs > majority && have_waited).then_some(highest)
    }
}
