//! A whole run: the storm, and then a calm in which each step forward has a deadline.

use rand::seq::IndexedRandom;
use relaywood_proto::{MS, Micros, Node, SECOND, StationId};

use crate::branches::BEYOND_PROMISES;
use crate::check::{Checked, Violation, progress};
use crate::{Happening, Phase, Tally, World};

/// How long the cluster gets for each step. It is what the lab gives a real run to drain.
const DEADLINE: Micros = 60 * SECOND;
/// With many fragments it gets this many sweeps, as it does with three and the longest rounds.
const DEADLINE_SWEEPS: Micros = 20;
const STEADY_SWEEPS: u64 = 12;
/// The steady spell of a model with many fragments is cut short, but never to under two sweeps.
const MOST_STEADY_ROUNDS: u64 = 100;

impl World {
    /// Runs the scenario to its end.
    pub fn run(&mut self) -> Result<Tally, Violation> {
        match self.run_phases() {
            Err(end) if end.promise == BEYOND_PROMISES => {
                Ok(Tally { beyond_promises: 1, ..self.record.tally() })
            }
            Err(end)
                if end.promise == "progress"
                    && (self.must_wait() || self.has_lost_stable_model()) =>
            {
                Ok(Tally { waited: 1, ..self.record.tally() })
            }
            result => result,
        }
    }

    /// Whether only the operator may go on. Either every station that may relay sits on the council, so
    /// that nobody is left to say what its disks have lost, or a command has been abandoned, and the
    /// stations that carried it out wait for it to be given again.
    fn must_wait(&self) -> bool {
        let is_down = self.nodes().all(|(_, node)| !node.status().leading);
        let has_witness = |node: &Node| {
            node.chain().roster().relays().any(|id| !node.chain().metadata().council.contains(&id))
        };
        let is_alone = is_down && self.nodes().any(|(_, node)| !has_witness(node));
        let most_commands = |astray: bool| {
            let nodes = self.nodes().filter(|(_, node)| self.record.is_astray(node) == astray);
            let admin = nodes.map(|(_, node)| &node.chain().metadata().admin);
            admin.map(|admin| (admin.epoch(), admin.commands())).max()
        };
        self.record.branches.may_abandon && is_alone || most_commands(true) > most_commands(false)
    }

    /// Whether the council is down because no station that may relay has a model as new as the stable
    /// round. To go on would undo receipts, and only the operator may do that.
    fn has_lost_stable_model(&self) -> bool {
        let lacks_it = |(id, node): (StationId, &Node)| {
            let status = node.status();
            let holds = status.model_round >= self.record.branches.stable;
            !(status.leading || holds && node.chain().roster().may_relay(id))
        };
        self.record.branches.may_abandon
            && !self.record.has_lost_only_the_councils_disks()
            && self.nodes().all(lacks_it)
    }

    fn run_phases(&mut self) -> Result<Tally, Violation> {
        self.run_until(self.scenario.calm_at)?;
        self.ambushes.clear();
        if self.scenario.operator.as_ref().is_some_and(|operator| operator.ends_in_storm) {
            self.await_close()?;
            return self.conclude();
        }
        self.record.phase = Phase::Recovery;
        self.recover()?;
        if self.scenario.operator.as_ref().is_some_and(|operator| operator.refounds) {
            self.refound()?;
            self.recover()?;
        } else if self.scenario.bereaved {
            self.bereave()?;
            self.recover()?;
        }

        self.record.phase = Phase::Steady;
        let sweep = u64::from(self.record.layout.fragments);
        let last =
            self.record.round() + (STEADY_SWEEPS * sweep).min(MOST_STEADY_ROUNDS.max(2 * sweep));
        self.await_calm(|world| progress::has_sealed(world, last))?;

        if self.scenario.operator.is_some() {
            self.record.phase = Phase::Closing;
            self.finish()?;
            progress::has_drained(self, Micros::MAX)?;
        }
        self.record.phase = Phase::Drain;
        // The trainers' last work has yet to be flushed.
        let last = self.record.round() + 2 * sweep;
        self.await_calm(|world| progress::has_sealed(world, last))?;
        self.await_calm(|world| progress::has_drained(world, Micros::MAX))?;
        let last = self.record.round();
        self.await_calm(|world| progress::has_spread(world, last))?;
        self.conclude()
    }

    fn conclude(&mut self) -> Result<Tally, Violation> {
        self.checkers.iter_mut().try_for_each(|checker| checker.finish(&self.record))?;
        Ok(self.record.tally())
    }

    pub(crate) fn recover(&mut self) -> Checked {
        let since = self.now();
        self.await_calm(|world| progress::serves_everyone(world, since))?;
        self.await_calm(|world| progress::has_drained(world, since))?;
        self.await_calm(progress::has_whole_council)
    }

    /// Takes one station away for good, unless the council cannot do without it.
    fn bereave(&mut self) -> Checked {
        self.count_voters();
        let spare = |id: &StationId| self.has_had_three_voters || !self.record.has_sat(*id);
        let spare: Vec<_> = self.ids().filter(spare).collect();
        let Some(&lost) = spare.choose(&mut self.dice) else { return Ok(()) };
        self.kill(lost, self.scenario.seed.is_multiple_of(2));
        self.witness(lost, Happening::DiskLost(0))?;
        if self.scenario.operator.is_some() {
            self.recover()?;
            self.remove(lost)?;
        }
        Ok(())
    }

    /// Runs until `goal` is met. If time runs out, its last complaint is the violation.
    pub(crate) fn await_calm(&mut self, goal: impl Fn(&World) -> Checked) -> Checked {
        let settings = &self.scenario.settings;
        let sweep = MS * Micros::from(settings.round_ms.unwrap_or(0) * settings.layout.fragments);
        let deadline = self.now() + DEADLINE.max(DEADLINE_SWEEPS * sweep);
        while goal(self).is_err() && self.now() < deadline {
            self.run_until(self.now() + (sweep / 12).max(250 * MS))?;
        }
        goal(self)
    }
}
