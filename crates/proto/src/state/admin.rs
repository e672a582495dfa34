//! The operator's commands: who is on the roster, when training ends, and a new council after a disaster.
//!
//! The operator holds a key that the genesis names, and takes no part in training. A command takes
//! effect through a seal, so every station carries it out at the same round.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::state::certificates::{Certificate, has_sat};
use crate::{
    Digest, Keys, Metadata, PublicKey, Rejection, Rollback, Roster, Round, Seal, Signature,
    Station, StationId, Trust, Version,
};

/// What the rate may be multiplied by.
const RATE_FACTORS: RangeInclusive<f32> = 1e-4..=100.0;

/// What an operator can command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// New stations, for the end of the roster.
    Add(Vec<Station>),
    /// A station's new entry, with the same key. [`Trust::Removed`] takes it off the roster for good.
    Amend(StationId, Station),
    /// Training ends at this reading of the run's clock. The run then closes, whoever is away.
    Finish {
        /// The reading.
        at_s: f32,
    },
    /// A new epoch, whose council starts as this one station. See [`SealedMetadata::refound`].
    Refound {
        /// The station.
        founder: StationId,
        /// Whether the operator gives up any updates that have had receipts and that the founder lacks.
        accepts_loss: bool,
    },
    /// The run goes on at this later version of the protocol.
    Upgrade(Version),
    /// From now on the rate is this many times what it would have been without any such command.
    Rate(f32),
    /// The model goes back to the checkpoint with this [digest](Rollback::digest_of).
    RollBack(Digest),
}

/// The operator's signature on a command. It names the roster that results, so that the latest signature
/// alone proves the roster to a station that has missed any number of commands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandSignature {
    /// How many times the council has been founded anew.
    pub epoch: u32,
    /// Commands count from 1, so none can be replayed.
    pub number: u32,
    run: Digest,
    change: Digest,
    roster: Digest,
    signature: Signature,
}

/// A change, and the authority for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdminCommand {
    /// The change.
    pub change: Change,
    /// The authority.
    pub signature: CommandSignature,
}

/// The part of the metadata that follows from the operator's commands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdminState {
    /// The digest of the genesis. Signatures and certificates name it, so they are of no use in another run.
    pub run: Digest,
    /// The version of the protocol that the run is at.
    pub version: Version,
    /// What the rate is multiplied by, if the operator has changed it.
    pub rate_factor: Option<f32>,
    /// The latest return to a checkpoint, unless it was called off.
    pub rollback: Option<Rollback>,
    /// The operator's key. A run without one takes no commands, and never closes.
    pub operator: Option<PublicKey>,
    /// The latest command's signature.
    pub signature: Option<CommandSignature>,
    /// The last epoch at whose founding the operator accepted a loss.
    pub loss_accepted_in: u32,
    /// The round at which the operator founded this epoch.
    pub founded_at: Round,
    /// Members of the council whose new entries wait until they have given up their seats.
    pub leaving: BTreeMap<StationId, Station>,
    /// The end of training, if the operator has set one in place of the planned one.
    pub finish_at_s: Option<f32>,
    /// The last round in which that end was set in the future. Stations that had stopped train again.
    pub extended_at: Round,
    /// Whether the model is final. Later seals are empty, and only help stations to catch up.
    pub closed: bool,
    /// The stations that had not drained by then. Updates that they had accepted may have no verdict.
    pub undrained: Vec<StationId>,
    /// The final model's buffers, if its trainers have any.
    pub buffers: Arc<[f32]>,
}

/// A seal and the metadata as of it: all that a station needs in order to take up the chain there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealedMetadata {
    /// The seal.
    pub seal: Arc<Seal>,
    /// The metadata.
    pub metadata: Metadata,
}

/// Why a command cannot be given.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CommandError {
    /// Names and keys are unique for the whole run.
    #[error("{0} has the name or the key of a station that is, or was, on the roster")]
    Duplicate(String),
    /// The station is not there to be changed.
    #[error("there is no such station on the roster")]
    Unknown,
    /// The entry makes no sense.
    #[error("{0} needs a name, and a link speed above zero")]
    BadEntry(String),
    /// The council would have nobody to sit on it.
    #[error("the council needs a fully trusted station with an address")]
    NoRelay,
    /// It is too late.
    #[error("the run has closed")]
    Closed,
    /// A version never goes back.
    #[error("the run is at version {0} already")]
    NotNewer(Version),
    /// Some stations might not understand the command.
    #[error("that needs version {0} of the protocol: `relaywood upgrade` the run first")]
    NeedsVersion(Version),
    /// The rate would be absurd.
    #[error("the rate can be multiplied by {} to {}", RATE_FACTORS.start(), RATE_FACTORS.end())]
    BadRate,
}

impl CommandSignature {
    fn digest(&self) -> Digest {
        Digest::of(&("warrant", self.run, self.epoch, self.number, self.change, self.roster))
    }
}

impl AdminState {
    /// How many times the council has been founded anew.
    pub fn epoch(&self) -> u32 {
        self.signature.map_or(0, |signature| signature.epoch)
    }

    /// How many commands have been carried out.
    pub fn commands(&self) -> u32 {
        self.signature.map_or(0, |signature| signature.number)
    }

    fn is_signed(&self, digest: &Digest, signature: &Signature, keys: &dyn Keys) -> bool {
        self.operator.is_some_and(|operator| keys.verify(&operator, digest, signature))
    }
}

impl Roster {
    /// Adds a station at the end, if its entry makes sense.
    pub fn add(&mut self, station: Station) -> Result<(), CommandError> {
        if self.0.iter().any(|other| other.key == station.key || other.name == station.name) {
            return Err(CommandError::Duplicate(station.name));
        }
        check_entry(&station)?;
        self.0.push(station);
        Ok(())
    }

    /// Checks that some station could sit on the council.
    pub fn check_relays(&self) -> Result<(), CommandError> {
        self.iter().any(|(id, _)| self.may_relay(id)).then_some(()).ok_or(CommandError::NoRelay)
    }
}

fn check_entry(station: &Station) -> Result<(), CommandError> {
    let sane = !station.name.is_empty() && station.link_mbit > 0.0 && station.link_mbit.is_finite();
    sane.then_some(()).ok_or_else(|| CommandError::BadEntry(station.name.clone()))
}

impl AdminCommand {
    /// The command that follows `metadata`, signed with the operator's key.
    pub fn sign(
        change: Change,
        metadata: &Metadata,
        operator: &dyn Keys,
    ) -> Result<AdminCommand, CommandError> {
        let mut signature = metadata.next_signature(&change)?;
        signature.signature = operator.sign(&signature.digest());
        Ok(AdminCommand { change, signature })
    }

    /// Checks that this is the operator's next command, and one that a seal may carry.
    pub(crate) fn check(&self, metadata: &Metadata, keys: &dyn Keys) -> Result<(), Rejection> {
        let expected = metadata.next_signature(&self.change).map(|signature| signature.digest());
        if expected != Ok(self.signature.digest()) || matches!(self.change, Change::Refound { .. })
        {
            return Err(Rejection::Mismatch("the metadata as they are now"));
        }
        if !metadata.admin.is_signed(&self.signature.digest(), &self.signature.signature, keys) {
            return Err(Rejection::Mismatch("the operator's signature"));
        }
        Ok(())
    }
}

impl Metadata {
    /// The roster as commanded: as it will be once every leaving member has left the council.
    pub fn commanded_roster(&self) -> Roster {
        let mut roster = Roster::clone(&self.roster);
        for (id, station) in &self.admin.leaving {
            roster.0.get_mut(id.index()).into_iter().for_each(|entry| entry.clone_from(station));
        }
        roster
    }

    fn next_signature(&self, change: &Change) -> Result<CommandSignature, CommandError> {
        if self.admin.closed {
            return Err(CommandError::Closed);
        }
        let mut roster = self.commanded_roster();
        match change {
            Change::Add(stations) => stations.iter().try_for_each(|s| roster.add(s.clone()))?,
            Change::Amend(id, station) => {
                let same = |old: &&Station| old.key == station.key && old.name == station.name;
                roster.get(*id).filter(same).ok_or(CommandError::Unknown)?;
                check_entry(station)?;
                roster.0[id.index()] = station.clone();
            }
            Change::Refound { founder, .. } if !roster.may_relay(*founder) => {
                Err(CommandError::NoRelay)?
            }
            Change::Upgrade(version) if *version <= self.admin.version => {
                Err(CommandError::NotNewer(self.admin.version))?
            }
            Change::Rate(_) | Change::RollBack(_) if self.admin.version < Version::STEERING => {
                Err(CommandError::NeedsVersion(Version::STEERING))?
            }
            Change::Rate(factor) if !RATE_FACTORS.contains(factor) => Err(CommandError::BadRate)?,
            Change::Refound { .. } | Change::Finish { .. } => {}
            Change::Upgrade(_) | Change::Rate(_) | Change::RollBack(_) => {}
        }
        roster.check_relays()?;
        Ok(CommandSignature {
            epoch: self.admin.epoch() + u32::from(matches!(change, Change::Refound { .. })),
            number: self.admin.commands() + 1,
            run: self.admin.run,
            change: Digest::of(change),
            roster: Digest::of(&roster),
            signature: Signature::default(),
        })
    }

    /// Carries out a command that has been checked.
    pub(crate) fn obey(&mut self, command: &AdminCommand) {
        self.admin.signature = Some(command.signature);
        match &command.change {
            Change::Add(stations) => Arc::make_mut(&mut self.roster).0.extend_from_slice(stations),
            Change::Amend(id, station) => drop(self.admin.leaving.insert(*id, station.clone())),
            Change::Finish { at_s } => {
                self.admin.finish_at_s = Some(*at_s);
                self.admin.rollback.take_if(|rollback| rollback.arrived_at.is_none());
            }
            Change::Rate(factor) => self.admin.rate_factor = Some(*factor),
            Change::RollBack(checkpoint) => {
                let (command, checkpoint) = (command.signature.number, *checkpoint);
                self.admin.rollback = Some(Rollback { command, checkpoint, arrived_at: None });
            }
            Change::Upgrade(version) => self.admin.version = *version,
            Change::Refound { founder, accepts_loss } => {
                self.council = vec![*founder];
                // Each epoch starts its terms afresh.
                (self.absent.changed_in, self.stable_term) = Default::default();
                if *accepts_loss {
                    self.admin.loss_accepted_in = command.signature.epoch;
                }
            }
        }
        self.amend_roster();
    }

    /// Makes the commanded entries that need not wait. To distrust a member before it has left Raft
    /// could cost the council its majority, or its leader's signature.
    pub(crate) fn amend_roster(&mut self) {
        for (id, station) in std::mem::take(&mut self.admin.leaving) {
            let may_sit = station.trust == Trust::Full && station.address.is_some();
            if self.council.contains(&id) && !may_sit {
                self.admin.leaving.insert(id, station);
                continue;
            }
            if station.trust != Trust::Partial {
                self.sponsors.forget(id);
            }
            self.demoted.remove(&id);
            Arc::make_mut(&mut self.roster).0[id.index()] = station;
        }
    }
}

impl SealedMetadata {
    /// Starts a new epoch from this seal, which must be the most advanced one that survives.
    /// No round is added: the operator signs the same round again, over metadata with a new council.
    pub fn refound(
        &self,
        founder: StationId,
        accepts_loss: bool,
        operator: &dyn Keys,
    ) -> Result<SealedMetadata, CommandError> {
        let mut metadata = self.metadata.clone();
        let change = Change::Refound { founder, accepts_loss };
        metadata.obey(&AdminCommand::sign(change, &metadata, operator)?);
        metadata.admin.founded_at = self.seal.round;
        let certificate = Certificate::sign(
            metadata.admin.run,
            &metadata.roster.0[founder.index()].key,
            None,
            operator,
        );
        metadata.certificates.entry(founder).or_insert(certificate);
        let mut seal = Seal { metadata: Digest::of(&metadata), term: 0, ..Seal::clone(&self.seal) };
        seal.signature = operator.sign(&seal.digest());
        Ok(SealedMetadata { seal: Arc::new(seal), metadata })
    }

    /// Checks the seal and its metadata against `known`, the metadata of any earlier time, however long ago.
    pub fn check(&self, known: &Metadata, keys: &dyn Keys) -> Result<(), Rejection> {
        let (ours, theirs) = (&known.admin, &self.metadata.admin);
        let roster = self.metadata.commanded_roster();
        let roster_holds = match theirs.signature {
            Some(signature) => {
                (signature.run, signature.roster) == (ours.run, Digest::of(&roster))
                    && ours.is_signed(&signature.digest(), &signature.signature, keys)
            }
            None => self.metadata.roster == known.roster && theirs.leaving.is_empty(),
        };
        // Our last commands may have been abandoned with their seals. No seal may undo one that changed the roster.
        let is_recent = (theirs.epoch(), theirs.commands()) >= (ours.epoch(), ours.commands())
            || theirs.epoch() == ours.epoch() && roster == known.commanded_roster();
        if !roster_holds || !is_recent || (theirs.run, theirs.operator) != (ours.run, ours.operator)
        {
            return Err(Rejection::Mismatch("the operator's latest roster"));
        }
        let (digest, Seal { signer, signature, .. }) = (self.seal.digest(), &*self.seal);
        let signed_on = |roster: &Roster| {
            roster.is_trusted(*signer)
                && keys.verify(&roster.0[signer.index()].key, &digest, signature)
        };
        // A leader that is leaving is trusted only by the roster before the command.
        let still_seated = theirs.leaving.contains_key(signer) && signed_on(&known.roster);
        let by_member = (signed_on(&roster) || still_seated)
            && has_sat(*signer, (&self.metadata.certificates, &roster), known, keys);
        if !by_member && !ours.is_signed(&digest, signature, keys) {
            return Err(Rejection::Mismatch("the signature of a member of the council"));
        }
        if Digest::of(&self.metadata) != self.seal.metadata {
            return Err(Rejection::Mismatch("the seal's digest of the metadata"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
