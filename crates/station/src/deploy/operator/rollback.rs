//! Taking the run back to a checkpoint.

use std::path::Path;
use std::time::Instant;

use relaywood_proto::{Change, Rollback, Round, StationId};

use super::{COMMAND_LIMIT, NOT_STABLE, Operator, RETRY_AFTER, Stability};
use crate::deploy::Architecture;
use crate::net::{Found, Request};
use crate::{Error, Result};

impl Operator {
    /// Has the run go back to the weights in a safetensors file, and gives the round in which it
    /// arrived, once that is stable. If it is on its way to them already, this helps it on.
    pub fn roll_back(&mut self, file: &Path) -> Result<Round> {
        let weights = Architecture::of(self.genesis()).read(file)?;
        let checkpoint = Rollback::digest_of(&self.genesis().settings.layout, &weights);
        let mut command = 0;
        self.command(|operator| {
            let admin = operator.metadata().admin;
            let begun = admin.pending_rollback().filter(|one| one.checkpoint == checkpoint);
            command = begun.map_or(admin.commands() + 1, |begun| begun.command);
            Ok(begun.is_none().then_some(Change::RollBack(checkpoint)))
        })?;
        let (mut wait, mut walking_at) = (Stability::default(), Instant::now());
        loop {
            let leader = self.refresh()?;
            let admin = self.metadata().admin;
            let Some(Rollback { arrived_at, .. }) =
                admin.rollback.filter(|one| one.command == command)
            else {
                return Err(Error::Refused("another command has called the rollback off".into()));
            };
            let newest = self.invitation.sealed_metadata.as_ref().map(|seen| &*seen.seal);
            let is_stable = wait.is_over(arrived_at.and(newest));
            match arrived_at {
                Some(round) if is_stable || admin.closed => return Ok(round),
                Some(_) if walking_at.elapsed() > COMMAND_LIMIT => {
                    return Err(Error::Refused(NOT_STABLE.into()));
                }
                Some(_) => {}
                None => {
                    self.bring(leader, &weights)?;
                    walking_at = Instant::now();
                }
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// Sends the leader each fragment that it asks for. A new leader asks for them all again.
    fn bring(&self, leader: StationId, weights: &[f32]) -> Result<()> {
        let (layout, mut request) = (&self.genesis().settings.layout, Request::Checkpoint(None));
        for _ in 0..=layout.fragments {
            let Found::Wanted(id) = self.find(leader, request)? else { break };
            let mut part = Vec::new();
            layout.gather(id, weights, &mut part);
            request = Request::Checkpoint(Some((id, part)));
        }
        Ok(())
    }
}
