//! Everything that follows from the seals, apart from the model itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use relaywood_optim::Progress;
use serde::{Deserialize, Serialize};

use crate::config::{LEAF_SPANS, MAX_LEAF_SPANS, MAX_WINDOW, MS_PER_LEAF_SPAN, SHORTEST_PLAN_S};
use crate::state::certificates::has_sat;
use crate::state::term::generation;
use crate::{
    Absent, AdminState, Amendment, Certificate, Certificates, Change, Corruption, Digest, Entry,
    Genesis, Keys, Layout, Ledger, Quarantines, Rejection, Roster, Round, RoundParams, Seal,
    SealedMetadata, Settings, Span, Sponsors, StationId, UpdateId,
};

/// Where a fragment stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// Its last round.
    pub round: Round,
    /// The digest of its state after that round.
    pub state: Digest,
    /// On the coarse stream, the start of the digest of the optimiser's state, once that has taken a step.
    pub optimiser: Option<[u8; 8]>,
    /// How far the optimiser's schedule had come at its last step.
    pub progress: Progress,
    /// Whether its last round left it as it was.
    pub at_rest: bool,
}

impl Mark {
    /// Whether the optimiser's state after that round has this digest.
    pub(crate) fn names_optimiser(&self, digest: Digest) -> bool {
        self.optimiser.is_some_and(|start| digest.0.starts_with(&start))
    }
}

/// The run's state as of some seal, without the weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    /// The stations.
    pub roster: Arc<Roster>,
    /// The stations that may sign the next seal.
    pub council: Vec<StationId>,
    /// The stations that have ever been among those, each with the proof of it.
    pub certificates: Certificates,
    /// Trusted stations that the run no longer waits for.
    pub absent: Absent,
    /// The term of the newest stable seal. A round alone does not say which history it is of.
    pub stable_term: u64,
    /// Stations that the plan keeps as leaves for now.
    pub demoted: BTreeSet<StationId>,
    /// Stations whose parcels are dropped for now, or have been before.
    pub quarantines: Quarantines,
    /// The sponsor of each partly trusted station.
    pub sponsors: Sponsors,
    /// The parameters of the rounds to come, each with the first round that it covers.
    pub round_params: Vec<(Round, RoundParams)>,
    /// Where each fragment stands.
    pub marks: Vec<Mark>,
    /// The updates that have been sealed.
    pub ledger: Ledger,
    /// What the operator has commanded.
    pub admin: AdminState,
}

/// The newest seal that a station has followed, and the metadata as of it.
#[derive(Clone, Debug)]
pub struct Chain {
    layout: Layout,
    head: Option<Arc<Seal>>,
    head_digest: Digest,
    metadata: Metadata,
}

impl Chain {
    /// The chain before any seal.
    pub fn found(genesis: &Genesis) -> Chain {
        let mark = |state: &Digest| Mark {
            round: Round(0),
            state: *state,
            optimiser: None,
            progress: Progress::default(),
            at_rest: true,
        };
        let metadata = Metadata {
            sponsors: genesis.sponsors.clone(),
            roster: Arc::new(genesis.roster.clone()),
            council: genesis.council.clone(),
            certificates: genesis.council.iter().map(|id| (*id, Certificate::default())).collect(),
            absent: Absent::default(),
            stable_term: 0,
            demoted: BTreeSet::new(),
            quarantines: Quarantines::default(),
            round_params: Vec::new(),
            marks: genesis.initial.iter().map(mark).collect(),
            ledger: Ledger::default(),
            admin: AdminState {
                run: genesis.digest(),
                version: genesis.settings.version,
                operator: genesis.settings.operator,
                ..AdminState::default()
            },
        };
        Chain {
            layout: genesis.settings.layout.clone(),
            head: None,
            head_digest: genesis.digest(),
            metadata,
        }
    }

    /// The chain as of `seal`, if the seal vouches for `metadata`.
    pub(crate) fn resume(
        layout: Layout,
        seal: Arc<Seal>,
        metadata: Metadata,
    ) -> Result<Chain, Rejection> {
        if Digest::of(&metadata) != seal.metadata
            || metadata.marks.len() != layout.fragments as usize
        {
            return Err(Rejection::Mismatch("the seal's digest of the metadata"));
        }
        Ok(Chain { layout, head_digest: seal.digest(), head: Some(seal), metadata })
    }

    /// The newest seal.
    pub fn head(&self) -> Option<&Arc<Seal>> {
        self.head.as_ref()
    }

    /// The digest that the next seal must name.
    pub fn head_digest(&self) -> Digest {
        self.head_digest
    }

    /// The metadata.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// The newest seal with the metadata, once there has been a seal.
    pub fn sealed_metadata(&self) -> Option<SealedMetadata> {
        Some(SealedMetadata { seal: self.head.clone()?, metadata: self.metadata.clone() })
    }

    /// How long training is to take: as planned, unless the operator has said otherwise. For a plan
    /// in steps it is a forecast from the pace so far.
    pub fn planned_s(&self, settings: &Settings) -> f32 {
        let done = self.share_of_steps(settings);
        let forecast_s = if done > 0.0 { self.elapsed_s() / done } else { f32::INFINITY };
        self.deadline_s(settings).min(forecast_s)
    }

    fn deadline_s(&self, settings: &Settings) -> f32 {
        self.metadata.admin.finish_at_s.unwrap_or(settings.planned_s)
    }

    /// How much of a plan in steps is done. It is zero once the operator has set a time instead.
    fn share_of_steps(&self, settings: &Settings) -> f32 {
        let planned = settings.planned_steps.filter(|_| self.metadata.admin.finish_at_s.is_none());
        let taken =
            || self.metadata.marks.iter().map(|mark| mark.progress.steps()).fold(0.0, f64::max);
        let done = planned.map_or(0.0, |planned| (taken() / f64::from(planned)) as f32);
        done.min(self.elapsed_s() / SHORTEST_PLAN_S)
    }

    /// Whether training is over when the run's clock, which starts with the first round parameters, reads this.
    pub(crate) fn is_overtime(&self, elapsed_s: f32, settings: &Settings) -> bool {
        let started =
            self.latest_round_params().is_some() || self.metadata.admin.finish_at_s.is_some();
        started && (elapsed_s >= self.deadline_s(settings) || self.share_of_steps(settings) >= 1.0)
    }

    /// Whether the operator's run has had its training time. Stations then flush no more updates.
    pub(crate) fn is_over(&self, settings: &Settings) -> bool {
        self.metadata.admin.operator.is_some() && self.is_overtime(self.elapsed_s(), settings)
    }

    /// The roster.
    pub fn roster(&self) -> &Roster {
        &self.metadata.roster
    }

    /// The model's fragments.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The newest sealed round.
    pub fn round(&self) -> Round {
        self.head.as_ref().map_or(Round(0), |seal| seal.round)
    }

    /// The newest round that is known to be stable.
    pub fn stable(&self) -> Round {
        self.head.as_ref().map_or(Round(0), |seal| seal.stable)
    }

    /// The term in which the newest seal was made.
    pub fn term(&self) -> u64 {
        self.head.as_ref().map_or(0, |seal| seal.term)
    }

    /// The [ballot](Seal::ballot) in which the newest seal was made.
    pub(crate) fn ballot(&self) -> u64 {
        self.head.as_ref().map_or(0, |seal| seal.ballot())
    }

    /// Training time as of the newest seal.
    pub fn elapsed_ms(&self) -> u64 {
        self.head.as_ref().map_or(0, |seal| seal.elapsed_ms)
    }

    /// The same in seconds.
    pub fn elapsed_s(&self) -> f32 {
        self.head.as_ref().map_or(0.0, |seal| seal.elapsed_s())
    }

    /// The last round that is open to offers.
    pub fn horizon(&self) -> Round {
        self.head.as_ref().map_or(Round(0), |seal| seal.horizon)
    }

    /// The parameters of `round`, if it is open. Beyond the horizon they may yet change.
    pub fn round_params(&self, round: Round) -> Option<RoundParams> {
        let open = self.round() < round && round <= self.horizon();
        let covering = self.metadata.round_params.iter().rfind(|(first, _)| *first <= round);
        covering.filter(|_| open).map(|(_, round_params)| *round_params)
    }

    /// The optimiser's progress in the fragment that was sealed last.
    pub fn progress(&self) -> Progress {
        self.metadata.marks[self.layout.fragment_of(self.round()).index()].progress
    }

    /// The round parameters that were announced last.
    pub fn latest_round_params(&self) -> Option<RoundParams> {
        self.metadata.round_params.last().map(|(_, round_params)| *round_params)
    }

    /// Whether `parent` may take `child`'s parcels now.
    pub fn may_take(&self, parent: StationId, child: StationId) -> bool {
        self.roster().is_trusted(child) || self.metadata.sponsors.allow(parent, child, self.round())
    }

    /// Whether a station may hand over the model while no seals come. One that the operator has demoted
    /// may have the only copy, and the metadata vouches for all that it sends.
    pub(crate) fn may_lend(&self, station: StationId) -> bool {
        self.roster().may_relay(station) || self.metadata.admin.commands() > 0
    }

    /// Whether the station is in quarantine.
    pub fn is_quarantined(&self, station: StationId) -> bool {
        self.metadata.quarantines.holds(station)
    }

    /// Whether the ledger has room for `id`, in an offer to `round` that has the `earlier` entries too.
    ///
    /// Each gap and each incarnation takes a span for ever, so a partly trusted station gets only so
    /// many. Beyond that it can still offer its oldest updates, which close gaps. Nobody knows what it
    /// has offered to the rounds before `round`, so the more of those are open, the fewer it may add.
    pub(crate) fn has_room_for(&self, round: Round, id: UpdateId, earlier: &[Entry]) -> bool {
        let ledger = &self.metadata.ledger;
        let opens_span = |id: UpdateId| {
            let before = id.sequence.checked_sub(1).map(|sequence| UpdateId { sequence, ..id });
            !before.is_some_and(|before| {
                ledger.contains(before) || earlier.iter().any(|entry| entry.id == before)
            })
        };
        if self.roster().is_trusted(id.origin) || !opens_span(id) {
            return true;
        }
        let spans = ledger.account(id.origin).map_or(0, |account| account.spans.len() as u64);
        let opened = earlier.iter().filter(|entry| opens_span(entry.id)).count() as u64;
        spans < MAX_LEAF_SPANS.min(LEAF_SPANS + self.elapsed_ms() / MS_PER_LEAF_SPAN)
            && opened < MAX_WINDOW / round.since(self.round()).max(1)
    }

    /// The most bytes that the partly trusted stations can add to the metadata, whatever they offer.
    pub(crate) fn most_leaf_bytes(&self) -> usize {
        let in_open_rounds: u64 = (1..=MAX_WINDOW).map(|ahead| MAX_WINDOW / ahead).sum();
        let leaves = self.roster().iter().filter(|(id, _)| !self.roster().is_trusted(*id));
        leaves.count() * (MAX_LEAF_SPANS + in_open_rounds) as usize * Span::MAX_BYTES
    }

    /// Checks that `seal` is by the station that it names, and gives its digest. An old seal's signer may
    /// have lost its seat and its trust since; the marks vouch for where such seals lead.
    pub(crate) fn check_signature(
        &self,
        seal: &Seal,
        keys: &dyn Keys,
    ) -> Result<Digest, Rejection> {
        let digest = seal.digest();
        match self.roster().0.get(seal.signer.index()) {
            Some(signer) if keys.verify(&signer.key, &digest, &seal.signature) => Ok(digest),
            _ => Err(Rejection::Mismatch("its signer's key")),
        }
    }

    /// Checks that `seal` is the council's next one, and unpacks its manifest.
    pub(crate) fn check_next(&self, seal: &Seal, keys: &dyn Keys) -> Result<Vec<Entry>, Rejection> {
        if seal.round != self.round() + 1 || seal.previous != self.head_digest {
            return Err(Rejection::Mismatch("the seal before it"));
        }
        if !self.metadata.council.contains(&seal.signer) && !self.is_founded_by(seal, keys) {
            return Err(Rejection::Forbidden("a seal from outside the council"));
        }
        self.check_signature(seal, keys)?;
        for amendment in &seal.amendments {
            if let Amendment::AdminCommand(command) = amendment {
                command.check(&self.metadata, keys)?;
            }
        }
        if seal.stride().is_some() && self.metadata.admin.pending_rollback().is_none() {
            return Err(Rejection::Forbidden("a rollback that the operator has not commanded"));
        }
        let manifest = seal.manifest.unpack(|origin| self.metadata.ledger.latest(origin))?;
        let known = |entry: &Entry| entry.id.origin.index() < self.roster().0.len();
        if !manifest.is_sorted_by(|a, b| a.id < b.id) || !manifest.iter().all(known) {
            return Err(Rejection::Malformed("a seal's manifest"));
        }
        if manifest.iter().any(|entry| self.metadata.ledger.contains(entry.id)) {
            return Err(Rejection::Forbidden("a seal that names a sealed update"));
        }
        Ok(manifest)
    }

    /// Whether `seal` is the first of a new council, whose founder has had a seat or has been seconded.
    fn is_founded_by(&self, seal: &Seal, keys: &dyn Keys) -> bool {
        let certificates = seal.amendments.iter().filter_map(|amendment| match amendment {
            Amendment::Vouch(station, certificate) => Some((*station, *certificate)),
            _ => None,
        });
        generation(seal.term) > generation(self.term())
            && self.roster().may_relay(seal.signer)
            && has_sat(seal.signer, (&certificates.collect(), self.roster()), &self.metadata, keys)
    }

    /// The chain after a seal that [`check_next`](Self::check_next) has passed.
    pub(crate) fn followed_by(
        &self,
        seal: &Arc<Seal>,
        manifest: &[Entry],
    ) -> Result<Chain, Rejection> {
        Chain::resume(self.layout.clone(), seal.clone(), self.metadata_after(seal, manifest))
    }

    /// The metadata with the next seal entered. The seal need not have its digest yet.
    pub(crate) fn metadata_after(&self, seal: &Seal, manifest: &[Entry]) -> Metadata {
        let mut next = self.clone();
        next.enter(seal, manifest);
        next.metadata
    }

    /// Checks that the newest seal and the metadata are still what they were.
    pub(crate) fn verify(&self) -> Result<(), Corruption> {
        let is_intact = |head: &Arc<Seal>| {
            head.digest() == self.head_digest && head.metadata == Digest::of(&self.metadata)
        };
        if self.head.as_ref().is_none_or(is_intact) { Ok(()) } else { Err(Corruption::Metadata) }
    }

    pub(crate) fn flip_bit(&mut self, bit: usize) -> Option<()> {
        self.metadata.ledger.flip_bit(bit)
    }

    fn enter(&mut self, seal: &Seal, manifest: &[Entry]) {
        // Nobody has offered beyond the old horizon, so changes that affect offers start there.
        let offered_up_to = self.horizon().max(seal.round);
        // A leader counts only seals of its own term.
        if seal.stable > self.stable() {
            self.metadata.stable_term = seal.term;
        }
        let metadata = &mut self.metadata;
        manifest.iter().for_each(|entry| metadata.ledger.record(seal.round, *entry));
        let mark = &mut metadata.marks[self.layout.fragment_of(seal.round).index()];
        let progress = seal.step.map_or(mark.progress, |step| step.progress);
        let progress = if seal.stride().is_some() { progress.restarted() } else { progress };
        let optimiser = seal.coarse.and_then(|coarse| coarse.optimiser?.0.first_chunk().copied());
        let at_rest = seal.step.is_none() && seal.state == mark.state;
        *mark = Mark { round: seal.round, state: seal.state, optimiser, progress, at_rest };
        metadata.absent.follow(seal);
        let roster = metadata.roster.clone();
        for amendment in &seal.amendments {
            match amendment {
                Amendment::Absent(stations) => metadata.absent.announce(seal, stations),
                Amendment::RoundParams(round_params) => {
                    metadata.round_params.push((offered_up_to + 1, *round_params))
                }
                Amendment::Council(seats) => {
                    metadata.council.clone_from(seats);
                    metadata.amend_roster();
                }
                Amendment::Vouch(station, certificate) => {
                    _ = metadata.certificates.insert(*station, *certificate)
                }
                Amendment::AdminCommand(command) => {
                    metadata.obey(command);
                    if matches!(command.change, Change::Finish { at_s } if at_s > seal.elapsed_s())
                    {
                        metadata.admin.extended_at = seal.round;
                    }
                }
                Amendment::Close { undrained } => {
                    metadata.admin.closed = true;
                    metadata.admin.undrained.clone_from(undrained);
                }
                Amendment::Buffers(mean) => metadata.admin.buffers.clone_from(mean),
                Amendment::Demote(station) => drop(metadata.demoted.insert(*station)),
                Amendment::Reinstate(station) => drop(metadata.demoted.remove(station)),
                Amendment::Quarantine(station) => {
                    metadata.quarantines.begin(*station, seal.elapsed_ms);
                    metadata
                        .demoted
                        .extend(metadata.roster.is_trusted(*station).then_some(station));
                }
                Amendment::Convict(station) => metadata.quarantines.convict(*station),
                Amendment::Release(station) => metadata.quarantines.end(*station),
                Amendment::Sponsor { leaf, sponsor } => {
                    metadata.sponsors.name(*leaf, *sponsor, seal.round, offered_up_to);
                }
                Amendment::RollBack { is_last, .. } => {
                    if let Some(rollback) = &mut metadata.admin.rollback {
                        rollback.arrived_at = is_last.then_some(seal.round);
                    }
                }
                Amendment::Alarm => metadata.sponsors.raise_alarm(seal.round),
            }
        }
        if !Arc::ptr_eq(&roster, &metadata.roster) && !roster.relays().eq(metadata.roster.relays())
        {
            metadata.absent.note_change(seal);
            let newcomers = metadata.roster.relays().filter(|id| !roster.may_relay(*id));
            newcomers.for_each(|id| metadata.absent.welcome(id));
        }
        while metadata.round_params.get(1).is_some_and(|(first, _)| *first <= seal.round + 1) {
            metadata.round_params.remove(0);
        }
    }
}

#[cfg(test)]
mod tests;
