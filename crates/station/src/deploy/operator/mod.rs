//! The operator: founds a run, changes its roster, ends it, and rescues it.
//!
//! The operator's machine takes no part in training. It contacts stations only when a command is given.

mod founding;
mod proofs;
mod recovery;
mod requests;
mod rollback;
mod stability;
mod upgrade;

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use relaywood_proto::{AdminCommand, Change, Genesis, Metadata, SealedMetadata, StationId, Status};

pub use self::founding::Founding;
pub use self::recovery::Recovery;
use self::requests::{Replies, answered, progress};
use self::stability::Stability;
use super::invitation::Invitation;
use crate::net::{Reply, Request};
use crate::{Error, Identity, Result};

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Longer than any election. A council without a leader for this long has lost its majority.
const LEADERLESS_LIMIT: Duration = Duration::from_secs(10);
/// How long a command may take to be sealed and to become stable, once there is a leader.
const COMMAND_LIMIT: Duration = Duration::from_secs(120);
const NOT_SEALED: &str = "the council has not sealed the command";
const NOT_STABLE: &str = "the command is in force, but too few trusted stations have it on disk for it to be \
    final. Start them, or remove those that are gone for good, and give it again to make sure";

/// An operator's folder: the key that gives commands, and the invitation.
pub struct Operator {
    path: PathBuf,
    identity: Identity,
    invitation: Invitation,
}

impl Operator {
    /// Opens the folder in which a run was founded.
    pub fn open(path: &Path) -> Result<Operator> {
        if !Invitation::is_in(&path.join("invitation")) {
            return Err(Error::bad_file(path, "no run was founded in this folder"));
        }
        let identity = Identity::load(&path.join("operator.key"))?;
        let invitation = Invitation::load(&path.join("invitation"))?;
        Ok(Operator { path: path.to_owned(), identity, invitation })
    }

    /// The folder to hand to stations. Every command brings it up to date.
    pub fn invitation(&self) -> PathBuf {
        self.path.join("invitation")
    }

    /// The run.
    pub fn genesis(&self) -> &Genesis {
        &self.invitation.genesis
    }

    /// The metadata, as last seen.
    pub fn metadata(&self) -> Metadata {
        self.invitation.metadata()
    }

    /// The run's clock, as last seen.
    pub fn elapsed_s(&self) -> f32 {
        self.invitation
            .sealed_metadata
            .as_ref()
            .map_or(0.0, |seen| seen.seal.elapsed_ms as f32 / 1e3)
    }

    /// Asks every station that may relay for its status, and takes the newest metadata among them.
    pub fn statuses(&mut self) -> Result<Vec<(StationId, io::Result<Status>)>> {
        let replies = self.ask(self.relays(), Request::Status)?;
        if let Some((station, _)) = answered(&replies).max_by_key(|(_, reply)| progress(reply)) {
            self.take_metadata(station)?;
        }
        Ok(replies.into_iter().map(|(id, reply)| (id, reply.map(|reply| reply.status))).collect())
    }

    /// Finds the leader, and takes its metadata.
    pub fn refresh(&mut self) -> Result<StationId> {
        // The council that we know of is asked first. If none of it leads, it may have been replaced.
        let (began, mut everyone) = (Instant::now(), false);
        loop {
            let asked = if everyone { self.relays() } else { self.metadata().council };
            // Once the leader has answered, dead members need not be waited for.
            let epoch = self.metadata().admin.epoch();
            let leads = |reply: &Reply| reply.status.leading && reply.epoch >= epoch;
            let replies = self.ask_until(asked, Request::Status, leads)?;
            let newest =
                answered(&replies).max_by_key(|(_, r)| (r.epoch, r.status.leading, progress(r)));
            if let Some((station, reply)) = newest
                && self.take_metadata(station)?
                && reply.status.leading
            {
                return Ok(station);
            }
            if everyone && began.elapsed() > LEADERLESS_LIMIT {
                return Err(self.no_leader(&replies));
            }
            everyone = true;
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// Has the council seal the change that `decide` makes of the latest metadata, if it makes one, and
    /// waits until that is stable. If the seal is abandoned meanwhile, the command is given again.
    pub fn command(
        &mut self,
        decide: impl FnOnce(&Operator) -> Result<Option<Change>>,
    ) -> Result<()> {
        let mut leader = self.refresh()?;
        let sign = |change| AdminCommand::sign(change, &self.metadata(), &self.identity);
        let command = decide(self)?.map(sign).transpose()?;
        // With nothing to change, the last command must still be stable: this may be a second try at it.
        let last = self.metadata().admin.signature;
        let Some(signature) = command.as_ref().map(|command| command.signature).or(last) else {
            return Ok(());
        };
        let (began, mut wait, mut is_sealed) = (Instant::now(), Stability::default(), false);
        loop {
            let admin = self.metadata().admin;
            is_sealed = admin.signature == Some(signature)
                || is_sealed && admin.commands() > signature.number;
            let newest = self.invitation.sealed_metadata.as_ref().map(|seen| &*seen.seal);
            if wait.is_over(newest.filter(|_| is_sealed)) || is_sealed && admin.closed {
                return Ok(());
            }
            if !is_sealed && (admin.commands() >= signature.number || command.is_none()) {
                return Err(Error::Refused(
                    "another command was given meanwhile: try again".into(),
                ));
            }
            if began.elapsed() > COMMAND_LIMIT || admin.closed {
                let trouble = if is_sealed { NOT_STABLE } else { NOT_SEALED };
                return Err(Error::Refused(trouble.into()));
            }
            if let Some(command) = command.as_ref().filter(|_| !is_sealed) {
                // A refusal only means that the lead has moved, or that the command is in already.
                self.ask(vec![leader], Request::AdminCommand(Box::new(command.clone())))?;
            }
            std::thread::sleep(RETRY_AFTER);
            leader = self.refresh()?;
        }
    }

    /// The stations worth asking: those that have an address, and are fully trusted.
    fn relays(&self) -> Vec<StationId> {
        let roster = self.metadata().roster;
        roster.iter().map(|(id, _)| id).filter(|id| roster.may_relay(*id)).collect()
    }

    /// A station's metadata, if it gives any that the genesis vouches for.
    fn fetch_metadata(&self, station: StationId) -> Result<Option<SealedMetadata>> {
        Ok(self.find(station, Request::Metadata)?.metadata().filter(|one| self.is_genuine(one)))
    }

    fn is_genuine(&self, sealed_metadata: &SealedMetadata) -> bool {
        let founding = Invitation { sealed_metadata: None, ..self.invitation.clone() }.metadata();
        [&self.metadata(), &founding]
            .iter()
            .any(|known| sealed_metadata.check(known, &self.identity).is_ok())
    }

    /// Keeps a station's metadata, and says whether it has every command that we know of. Metadata of a
    /// later term counts even if it lacks one, for then the run has abandoned it.
    fn take_metadata(&mut self, station: StationId) -> Result<bool> {
        let commands = |metadata: &Metadata| (metadata.admin.epoch(), metadata.admin.commands());
        let term = |sealed_metadata: &SealedMetadata| {
            (sealed_metadata.metadata.admin.epoch(), sealed_metadata.seal.term)
        };
        let our_term = self.invitation.sealed_metadata.as_ref().map(term);
        match self.fetch_metadata(station)? {
            Some(sealed_metadata)
                if commands(&sealed_metadata.metadata) >= commands(&self.metadata())
                    || our_term.is_some_and(|ours| term(&sealed_metadata) > ours) =>
            {
                self.keep(sealed_metadata).map(|()| true)
            }
            // Before the first seal, the genesis is all the metadata there is.
            found => Ok(found.is_none() && self.invitation.sealed_metadata.is_none()),
        }
    }

    fn keep(&mut self, sealed_metadata: SealedMetadata) -> Result<()> {
        self.invitation.sealed_metadata = Some(sealed_metadata);
        self.invitation.save(&self.invitation())
    }

    fn no_leader(&self, replies: &Replies) -> Error {
        let Metadata { roster, council, .. } = self.metadata();
        let seats = replies.iter().filter(|(id, _)| council.contains(id));
        let describe = |(id, reply): &(StationId, io::Result<Reply>)| match reply {
            Ok(reply) => {
                format!("{} is at round {}", roster.0[id.index()].name, reply.status.round)
            }
            Err(error) => format!("{}: {error}", roster.0[id.index()].name),
        };
        Error::NoLeader(seats.map(describe).collect())
    }
}
