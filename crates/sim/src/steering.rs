//! The operator who upgrades the run, changes its rate and takes it back to its first weights.

use rand::{Rng, SeedableRng};
use relaywood_proto::{Change, MS, Micros, Node, Rollback, Version};

use crate::agenda::Action;
use crate::check::{Checked, Violation, progress};
use crate::scenario::pick;
use crate::{Dice, Scenario, Target, World};

/// How often the operator asks the leader whether it lacks any of the checkpoint.
const VISIT_EVERY: Micros = 300 * MS;

/// A command that steers the run.
#[derive(Clone, Copy, Debug)]
pub enum Steer {
    /// To the newest version. Until then the other commands are refused.
    Upgrade,
    /// By this factor.
    Rate(f32),
    /// To the first weights. The operator goes on bringing them to whoever leads.
    RollBack,
}

impl Scenario {
    /// These have dice of their own, so that they change nothing else that a seed draws.
    pub(crate) fn draw_steering(&mut self) {
        let dice = &mut Dice::seed_from_u64(self.seed ^ 0x7374_6565);
        let Some(operator) = &mut self.operator else { return };
        if dice.random_ratio(1, 4) {
            self.settings.version = Version::OLDEST;
            operator.steering.push((dice.random_range(0..self.calm_at / 2), Steer::Upgrade));
        }
        for _ in 0..pick(dice, &[0, 1, 2, 3]) {
            let steer =
                pick(dice, &[Steer::Rate(0.1), Steer::Rate(3.0), Steer::RollBack, Steer::RollBack]);
            operator.steering.push((dice.random_range(0..self.calm_at), steer));
        }
    }
}

impl World {
    /// Brings the leader the command.
    pub fn steer(&mut self, steer: Steer) -> Checked {
        let change = match steer {
            Steer::Upgrade => Change::Upgrade(Version::NEWEST),
            Steer::Rate(factor) => Change::Rate(factor),
            Steer::RollBack => {
                self.agenda.add(self.now() + VISIT_EVERY, Action::BringCheckpoint);
                let layout = &self.scenario.settings.layout;
                Change::RollBack(Rollback::digest_of(layout, &self.scenario.weights()))
            }
        };
        self.command(|_| change.clone())
    }

    /// Gives the leader a few of the fragments that it asks for, so that it may fail in between.
    pub(crate) fn bring_checkpoint(&mut self) -> Checked {
        let now = self.now();
        self.agenda.add(now + VISIT_EVERY, Action::BringCheckpoint);
        let Some(&leader) = self.resolve(&Target::Leader).first() else { return Ok(()) };
        let (layout, weights) = (self.scenario.settings.layout.clone(), self.scenario.weights());
        let Some(process) = self.process(leader).filter(|p| p.paused_until <= now) else {
            return Ok(());
        };
        let mut part = None;
        for _ in 0..=layout.fragments.div_ceil(2) {
            let wanted = process.node.handle_checkpoint(process.clock.read(now), part.take());
            let refused = |error| Violation::new("honest", format!("a checkpoint: {error}"));
            let Some(id) = wanted.map_err(refused)? else { break };
            layout.gather(id, &weights, &mut part.insert((id, Vec::new())).1);
        }
        self.wake(leader)
    }

    /// Once the faults have ended, a rollback must arrive. The norm bound may make the way back as long as the
    /// way out, so one that strides in every round is given a quarter more rounds than came before it.
    pub(crate) fn await_rollback(&mut self) -> Checked {
        let is_pending = |node: &Node| node.chain().metadata().admin.pending_rollback().is_some();
        let has_arrived =
            |world: &World| match world.honest_nodes().any(|(_, node)| is_pending(node)) {
                true => Err(Violation::new(progress::PROMISE, "a rollback has not arrived".into())),
                false => Ok(()),
            };
        loop {
            let (before, outcome) = (self.record.seals.len(), self.await_calm(has_arrived));
            let seals = &self.record.seals;
            let back = seals.iter().rev().take_while(|one| one.seal.stride().is_some()).count();
            let is_on_its_way =
                seals.len() > before && back > 0 && 4 * back < 5 * (seals.len() - back);
            if !(is_on_its_way
                && outcome.as_ref().is_err_and(|end| end.promise == progress::PROMISE))
            {
                return outcome;
            }
        }
    }
}
