//! The run's history as an outside observer would write it: what origins accepted, and what was sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;
use std::sync::Arc;

use relaywood_proto::{
    Amendment, Entry, Event, File, Flip, FragmentId, Halt, Layout, Micros, Node, Round, Seal,
    StationId, Update, UpdateId, Verdict, generation,
};

use crate::branches::Branches;
use crate::check::Checked;
use crate::electorate::Electorates;
use crate::{Happening, Phase, Scenario};

/// An update that its origin has reported durable.
#[derive(Clone, Debug)]
pub struct Accepted {
    /// The update.
    pub update: Update,
    /// When.
    pub at: Micros,
    /// Whether its origin's disk has lost it since, or its origin is gone for good.
    pub destroyed: bool,
    /// The first seal that named it, and its verdict there.
    pub fate: Option<(Round, Verdict)>,
}

/// A seal, as the first station to apply it reported it.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The seal.
    pub seal: Arc<Seal>,
    /// Its manifest.
    pub manifest: Arc<[Entry]>,
    /// When.
    pub at: Micros,
}

/// The history.
pub struct Record {
    /// The model's fragments.
    pub layout: Layout,
    /// The part of the run that is under way.
    pub phase: Phase,
    /// The time of the latest happening.
    pub now: Micros,
    /// Every update that was accepted.
    pub updates: BTreeMap<UpdateId, Accepted>,
    /// Every seal, from round 1, apart from any that have been abandoned.
    pub seals: Vec<Sealed>,
    /// Whether the latest happening added a seal.
    sealed_just_now: bool,
    /// The stations that the closing seal gave up on, once there has been one.
    pub undrained: Option<Vec<StationId>>,
    liar: Option<StationId>,
    pub(crate) founders: Vec<StationId>,
    pub(crate) electorates: Electorates,
    pub(crate) branches: Branches,
    pub(crate) have_sat: BTreeSet<StationId>,
    /// The fragments that bits have flipped in, each with its station and its round at the time.
    flipped: BTreeSet<(StationId, FragmentId, Round)>,
    tally: Tally,
}

impl Record {
    pub(crate) fn new(scenario: &Scenario) -> Record {
        let genesis = scenario.genesis();
        Record {
            layout: scenario.settings.layout.clone(),
            phase: Phase::Storm,
            now: 0,
            updates: BTreeMap::new(),
            seals: Vec::new(),
            sealed_just_now: false,
            undrained: None,
            liar: scenario.liar.map(|(liar, _)| liar),
            have_sat: genesis.council.iter().copied().collect(),
            founders: genesis.council.clone(),
            flipped: BTreeSet::new(),
            electorates: Electorates::new(&genesis),
            branches: Branches::default(),
            tally: Tally { runs: 1, ..Tally::default() },
        }
    }

    /// The newest round that any station has applied.
    pub fn round(&self) -> Round {
        Round(self.seals.len() as u64)
    }

    /// The seal of a round.
    pub fn sealed(&self, round: Round) -> Option<&Sealed> {
        self.seals.get(usize::try_from(round.0.checked_sub(1)?).ok()?)
    }

    /// The seal that the latest happening showed for the first time.
    pub(crate) fn fresh_seal(&self) -> Option<&Sealed> {
        self.seals.last().filter(|_| self.sealed_just_now)
    }

    /// The council, as the seals name it.
    pub fn council(&self) -> &[StationId] {
        &self.electorates.latest().council
    }

    /// Whether the station lies. Nothing is promised to one that does.
    pub(crate) fn is_liar(&self, id: StationId) -> bool {
        self.liar == Some(id)
    }

    /// Enters an update that the liar has made up. Nobody can tell it from one that it has logged.
    pub(crate) fn make_up(&mut self, id: UpdateId) {
        let Some(model) = self.updates.values().next() else { return };
        let update = Update { id, ..model.update.clone() };
        self.updates.insert(id, Accepted { update, at: self.now, destroyed: false, fate: None });
    }

    /// Whether a station holds the very state that a bit flipped in. It must not get a round further.
    pub(crate) fn holds_flip(&self, id: StationId, fragment: FragmentId, node: &Node) -> bool {
        self.flipped.contains(&(
            id,
            fragment,
            node.chain().metadata().marks[fragment.index()].round,
        ))
    }

    pub(crate) fn has_sat(&self, id: StationId) -> bool {
        self.have_sat.contains(&id)
    }

    /// Whether the station's updates are owed verdicts: it is honest, and no closing seal has named it.
    pub(crate) fn is_owed_to(&self, id: StationId) -> bool {
        !self.is_liar(id) && !self.undrained.as_ref().is_some_and(|named| named.contains(&id))
    }

    /// The updates that are owed a verdict.
    pub fn owed(&self) -> impl Iterator<Item = &Accepted> {
        let waiting = self.updates.values().filter(|one| one.fate.is_none() && !one.destroyed);
        waiting.filter(|one| self.is_owed_to(one.update.id.origin))
    }

    pub(crate) fn enter(&mut self, now: Micros, station: StationId, what: &Happening) -> Checked {
        (self.now, self.sealed_just_now) = (now, false);
        match what {
            Happening::Event(Event::Accepted(update) | Event::Recovered(update)) => {
                let new =
                    || Accepted { update: update.clone(), at: now, destroyed: false, fate: None };
                let accepted = self.updates.entry(update.id).or_insert_with(new);
                // An old copy of a disk can bring back what a later fault destroyed.
                if accepted.destroyed {
                    (accepted.destroyed, accepted.at) = (false, now);
                }
            }
            Happening::Event(Event::Applied { seal, manifest, .. })
                if self.find(seal).is_none() =>
            {
                return self.enter_seal(Sealed {
                    seal: seal.clone(),
                    manifest: manifest.clone(),
                    at: now,
                });
            }
            Happening::Event(Event::Leading(true)) => self.tally.elections += 1,
            Happening::Event(Event::Restored { from: Some(_), .. }) => self.tally.catch_ups += 1,
            Happening::Refounded => {
                self.electorates.refound(self.round(), station);
                self.tally.refoundings += 1;
            }
            Happening::Started => self.flipped.retain(|(id, ..)| *id != station),
            Happening::Flipped(place, round) => {
                self.tally.flips += 1;
                if let (Flip::Fragment(fragment), Some(round)) = (place, round) {
                    self.flipped.insert((station, *fragment, *round));
                }
            }
            Happening::Event(Event::Halted(Halt::Corrupt(_))) => self.tally.flips_reported += 1,
            Happening::Struck(..) => self.tally.faults += 1,
            Happening::Wrote { file: File::Council, .. } => drop(self.have_sat.insert(station)),
            Happening::Stored(Some(seal)) => {
                drop(self.branches.stored.insert(station, Arc::clone(seal)))
            }
            Happening::Stored(None) => drop(self.branches.stored.remove(&station)),
            Happening::DiskLost(since) => {
                self.note_loss(station);
                self.tally.disks_lost += 1;
                let own = self.updates.values_mut().filter(|a| a.update.id.origin == station);
                own.filter(|accepted| accepted.at >= *since).for_each(|a| a.destroyed = true);
            }
            _ => {}
        }
        Ok(())
    }

    fn enter_seal(&mut self, sealed: Sealed) -> Checked {
        self.begin_detour(&sealed.seal);
        self.end_at(Round(sealed.seal.round.0 - 1), sealed.seal.previous)?;
        self.follow(&sealed);
        self.branches.stable = self.branches.stable.max(sealed.seal.stable);
        for amendment in &sealed.seal.amendments {
            match amendment {
                Amendment::Close { undrained } => {
                    self.undrained = Some(undrained.clone());
                    self.tally.given_up += undrained.len() as u64;
                }
                Amendment::Council(_) => self.tally.council_changes += 1,
                Amendment::AdminCommand(_) => self.tally.commands += 1,
                Amendment::Absent(_) => self.tally.recounts += 1,
                Amendment::Demote(_) => self.tally.demotions += 1,
                _ => {}
            }
        }
        let last = self.seals.last().map_or(0, |last| generation(last.seal.term));
        self.tally.takeovers += u64::from(generation(sealed.seal.term) > last);
        self.seals.push(sealed);
        self.sealed_just_now = true;
        Ok(())
    }

    /// Notes what a seal does to the updates and the council.
    pub(crate) fn follow(&mut self, sealed: &Sealed) {
        for entry in sealed.manifest.iter() {
            if let Some(accepted) = self.updates.get_mut(&entry.id) {
                accepted.fate.get_or_insert((sealed.seal.round, entry.verdict));
            }
        }
        if let Some(founder) = self.branches.founders.get(&sealed.seal.previous) {
            self.electorates.refound(Round(sealed.seal.round.0 - 1), *founder);
        }
        self.electorates.follow(&sealed.seal);
        self.have_sat.extend(&self.electorates.latest().council);
    }

    /// The run has had to wait for its operator.
    pub(crate) fn note_wait(&mut self) {
        self.tally.waited = 1;
    }

    pub(crate) fn has_waited(&self) -> bool {
        self.tally.waited > 0
    }

    /// The run in numbers.
    pub fn tally(&self) -> Tally {
        let abandoned = self.abandoned().count() as u64;
        let mut tally = Tally { rounds: self.round().0, abandoned, ..self.tally };
        let arrives = |one: &&Amendment| matches!(one, Amendment::RollBack { is_last: true, .. });
        let amendments = self.seals.iter().flat_map(|sealed| &sealed.seal.amendments);
        tally.rollbacks = amendments.filter(arrives).count() as u64;
        for accepted in self.updates.values() {
            tally.accepted += 1;
            match accepted.fate {
                Some((_, Verdict::Full)) => {}
                Some((_, Verdict::DownWeighted { .. })) => tally.down_weighted += 1,
                Some((_, Verdict::Refused { .. })) => tally.refused += 1,
                None => tally.lost_with_disk += u64::from(accepted.destroyed),
            }
        }
        tally
    }
}

/// Counts that show what some runs went through, so that a pass can be told from an idle run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Runs.
    pub runs: u64,
    /// Rounds sealed.
    pub rounds: u64,
    /// Updates accepted.
    pub accepted: u64,
    /// Updates down-weighted.
    pub down_weighted: u64,
    /// Updates refused.
    pub refused: u64,
    /// Updates that were never sealed, because their only copy was destroyed.
    pub lost_with_disk: u64,
    /// Stations that a closing seal named as not drained.
    pub given_up: u64,
    /// Times that a fault struck a station.
    pub faults: u64,
    /// Disks rolled back, wiped or gone for good.
    pub disks_lost: u64,
    /// Bits flipped.
    pub flips: u64,
    /// Times that a station found one. The rest were rounded away, never read, or ended by a restart.
    pub flips_reported: u64,
    /// Leaders elected.
    pub elections: u64,
    /// Changes to the council's seats.
    pub council_changes: u64,
    /// Changes to the stations that count as absent.
    pub recounts: u64,
    /// Relays demoted.
    pub demotions: u64,
    /// Times that a station took a neighbour's metadata instead of following the seals.
    pub catch_ups: u64,
    /// The operator's commands that were carried out.
    pub commands: u64,
    /// Rollbacks that arrived.
    pub rollbacks: u64,
    /// New councils that the operator founded.
    pub refoundings: u64,
    /// New councils that the stations founded by themselves.
    pub takeovers: u64,
    /// Seals that were abandoned before they were stable.
    pub abandoned: u64,
    /// Runs that went on only with the operator's help, or that not even the operator could help.
    pub waited: u64,
    /// Runs that lost most copies of a stable seal, and were then judged only on how stations took that.
    pub beyond_promises: u64,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.runs += other.runs;
        self.rounds += other.rounds;
        self.accepted += other.accepted;
        self.down_weighted += other.down_weighted;
        self.refused += other.refused;
        self.lost_with_disk += other.lost_with_disk;
        self.given_up += other.given_up;
        self.faults += other.faults;
        self.disks_lost += other.disks_lost;
        self.flips += other.flips;
        self.flips_reported += other.flips_reported;
        self.elections += other.elections;
        self.council_changes += other.council_changes;
        self.recounts += other.recounts;
        self.demotions += other.demotions;
        self.catch_ups += other.catch_ups;
        self.commands += other.commands;
        self.rollbacks += other.rollbacks;
        self.refoundings += other.refoundings;
        self.takeovers += other.takeovers;
        self.abandoned += other.abandoned;
        self.waited += other.waited;
        self.beyond_promises += other.beyond_promises;
    }
}
