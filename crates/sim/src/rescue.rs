//! The states in which the docs say that a run waits for its operator, and what the operator then does.
//!
//! Each is judged by what the faults took, and not by the run's having stopped. The run must then go on.

use relaywood_proto::{Change, Node, SECOND, StationId};

use crate::World;
use crate::check::Violation;
use crate::electorate::Electorate;

/// Ends a run that needs an operator's help, when none can be given. It is no failure.
pub(crate) const BEYOND_RESCUE: &str = "beyond rescue";

impl World {
    /// Helps a run that has stalled, if it has the right to wait. Says whether it has.
    pub(crate) fn rescue(&mut self) -> Result<bool, Violation> {
        let is_down = self.nodes().all(|(_, node)| !node.status().leading);
        if is_down && (self.has_lost_stable_model() || self.misses_the_dead()) {
            self.record.note_wait();
            let founded = self.recover_by_the_book()?;
            return founded.then_some(true).ok_or(Violation::new(BEYOND_RESCUE, String::new()));
        }
        let abandoned = self.abandoned_entries();
        for change in &abandoned {
            self.record.note_wait();
            self.command(|_| change.clone())?;
            self.run_until(self.now() + 5 * SECOND)?;
        }
        Ok(!abandoned.is_empty())
    }

    /// Whether most copies of the stable round went with lost disks, and no station that may relay has
    /// its model any more. To go on would undo receipts, and only the operator may do that.
    fn has_lost_stable_model(&self) -> bool {
        let (record, stable) = (&self.record, self.record.branches.stable);
        let has_it = |id: &StationId| {
            let stored = record.branches.stored.get(id).filter(|seal| record.includes(seal));
            stored.is_some_and(|seal| seal.round >= stable)
                || self.node(*id).is_some_and(|node| node.status().model_round >= stable)
        };
        !record.electorates.latest().relays.iter().any(has_it) && record.is_beyond_promises(stable)
    }

    /// Whether the council lost its leader before it had got over a death, and the living cannot vouch. Nor can
    /// they if one of them, should its disk be old, could have made a seal stable with the dead alone.
    fn misses_the_dead(&self) -> bool {
        let lives = |id| self.node(id).is_some();
        let misses_them = |one: &Electorate| {
            let could_forget = |other: &StationId| one.is_stable(|id| !lives(id) || id == *other);
            !one.is_vouched(lives)
                || !one.relays.iter().all(|id| lives(*id)) && one.relays.iter().any(could_forget)
        };
        // The members may not have applied the newest seals.
        let recent = self.record.electorates.since(self.record.branches.stable);
        self.is_freshly_bereaved && recent.iter().any(misses_them)
    }

    /// The commands that would bring the roster to that of stations which carried out abandoned ones.
    /// Those wait until the operator, who has had no word that they were done, gives them again.
    fn abandoned_entries(&self) -> Vec<Change> {
        let most_commands = |astray: bool| {
            let nodes = self.nodes().filter(|(_, node)| self.record.is_astray(node) == astray);
            let metadata = nodes.map(|(_, node)| node.chain().metadata());
            metadata.max_by_key(|one| (one.admin.epoch(), one.admin.commands()))
        };
        let Some((theirs, ours)) = most_commands(true).zip(most_commands(false)) else {
            return Vec::new();
        };
        let is_ahead = theirs.admin.epoch() == ours.admin.epoch()
            && theirs.admin.commands() > ours.admin.commands();
        let entries = theirs.commanded_roster().0.into_iter().zip(ours.commanded_roster().0);
        let differing =
            self.ids().zip(entries).filter(|(_, (theirs, ours))| theirs != ours && is_ahead);
        differing.map(|(id, (theirs, _))| Change::Amend(id, theirs)).collect()
    }

    /// Does what `relaywood recover` would, with `--accept-loss` only if it would refuse without. Says
    /// whether there was a station to found the new council on.
    fn recover_by_the_book(&mut self) -> Result<bool, Violation> {
        let progress = |node: &Node| (node.chain().term(), node.chain().round());
        let Some((_, best)) =
            self.fittest(|_| true).filter(|_| self.genesis.settings.operator.is_some())
        else {
            return Ok(false);
        };
        let may_be_further = |id| self.node(id).is_none_or(|node| progress(node) > progress(best));
        let accepts_loss = best.chain().metadata().is_stable_among(may_be_further)
            || self.nodes().any(|(_, node)| node.chain().stable() > best.chain().round());
        self.found_epoch(accepts_loss, |_| true)
    }
}
