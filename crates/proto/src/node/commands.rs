//! The leader's part in the operator's commands, and in closing the run.

use super::Node;
use crate::{AdminCommand, Amendment, Micros, Rejection, SECOND};

/// After `finish`, how long a station that is present gets to drain. An update can wait many rounds for
/// room under the cap, and a liar could claim one for ever.
const DRAIN_WAIT: Micros = 40 * SECOND;

impl Node {
    /// The operator has brought a command. If this station leads, it goes into the next seal. That seal
    /// may never commit, so the operator watches the metadata and tries again.
    pub fn handle_command(&mut self, now: Micros, command: AdminCommand) -> Result<(), Rejection> {
        self.stir(now);
        command.check(self.chain.metadata(), &*self.keys)?;
        let leadership = self.leadership.as_mut();
        leadership
            .ok_or(Rejection::Forbidden("a command to a station that does not lead"))?
            .command = Some(command);
        Ok(())
    }

    /// Whether the operator's run has had its training time. Stations then flush no more updates.
    pub fn is_over(&self) -> bool {
        self.chain.metadata().admin.operator.is_some()
            && self.chain.is_overtime(self.chain.elapsed_s(), &self.genesis.settings)
    }

    /// What the operator's part of the next seal holds. It comes after the other amendments, which
    /// were worked out for the roster as it was.
    pub(super) fn commanded_amendment(&mut self, term: u64) -> Option<Amendment> {
        let command = self.leadership.as_mut()?.command.take();
        let sealer = self.sealer()?;
        let metadata = sealer.tip().metadata();
        if let Some(command) =
            command.filter(|command| command.check(metadata, &*self.keys).is_ok())
        {
            return Some(Amendment::AdminCommand(Box::new(command)));
        }
        // A command to train for longer may have been proposed, and not have committed yet.
        let is_over = self.is_over() && sealer.is_overtime(self.now, &self.genesis.settings);
        if !is_over || metadata.admin.closed {
            return None;
        }
        // Whoever has not drained may hold accepted updates, and only the operator may give up on those.
        let undrained = self.table.undrained(metadata, term);
        let is_draining =
            self.table.present(self.now).any(|row| undrained.binary_search(&row.station).is_ok());
        let patience = match is_draining {
            true => DRAIN_WAIT + 4 * sealer.sweep(),
            false => self.table.lifetime(),
        };
        let gives_up = metadata.admin.finish_at_s.is_some() && sealer.idle_for(self.now) > patience;
        (undrained.is_empty() || gives_up).then_some(Amendment::Close { undrained })
    }
}
