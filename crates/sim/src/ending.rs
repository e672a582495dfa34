//! Runs whose training ends in the storm, so that stations are away when the run would close.
//!
//! An ordinary seed closes in the calm, with everyone present.

use rand::{Rng, SeedableRng};
use relaywood_proto::{Change, Micros, Node, SECOND, StationId, Trust};

use crate::check::{Checked, progress};
use crate::scenario::pick;
use crate::{Attack, Dice, Fault, Harm, Loss, Operator, Phase, Scenario, Target, World};

impl Scenario {
    /// A seed's ordinary stations and faults, with an early end, and one more station away across it.
    pub fn draw_ending(seed: u64) -> Scenario {
        let dice = &mut Dice::seed_from_u64(!seed);
        let mut scenario = Scenario::draw(seed);
        let end = dice.random_range(SECOND..scenario.calm_at.min(30 * SECOND));
        scenario.settings.planned_s = end as f32 / SECOND as f32;
        scenario.calm_at = scenario.calm_at.max(end + 20 * SECOND);

        let crash = Harm::Crash { loss: Loss::Unsynced, silent: dice.random() };
        let harms = [Harm::Pause, crash, Harm::Partition { inward: true, outward: true }];
        let (at, span) = (dice.random_range(end / 2..end + SECOND), scenario.calm_at);
        scenario.faults.push(Fault {
            at,
            span,
            target: Target::Random(1),
            harm: pick(dice, &harms),
        });
        // A relay's children move, and for a moment are heard of by two paths.
        for _ in 0..3 {
            let (at, span) = (dice.random_range(end..scenario.calm_at), 2 * SECOND);
            scenario.faults.push(Fault {
                at,
                span,
                target: Target::Relay,
                harm: pick(dice, &harms),
            });
        }
        let suspect = scenario.machines.iter().rposition(|machine| machine.trust == Trust::Partial);
        let attack = pick(dice, &[Attack::Misreport, Attack::Pad]);
        scenario.liar = suspect.filter(|_| dice.random()).map(|id| (StationId(id as u32), attack));

        let mut new_ends = Vec::new();
        for _ in 0..pick(dice, &[0, 0, 1, 2]) {
            let later = pick(dice, &[0, 0, 2 * SECOND, 10 * SECOND]);
            new_ends.push((dice.random_range(end..scenario.calm_at), later));
        }
        scenario.operator = Some(Operator { new_ends, ends_in_storm: true, ..Operator::default() });
        scenario.draw_steering();
        scenario
    }
}

impl World {
    /// Commands training to end this long from now. That restarts it, if it had ended already.
    pub fn end_training(&mut self, after: Micros) -> Checked {
        let now_s = self.record.seals.last().map_or(0.0, |sealed| sealed.seal.elapsed_s());
        self.command(|_| Change::Finish { at_s: now_s + after as f32 / SECOND as f32 })
    }

    /// Once the faults have ended, the run must close by itself. Only a liar calls for the operator.
    pub(crate) fn await_close(&mut self) -> Checked {
        self.record.phase = Phase::Recovery;
        self.await_calm(progress::is_over)?;
        self.await_rollback()?;
        self.await_calm(|world| progress::has_drained(world, Micros::MAX))?;
        let last = self.record.round();
        self.await_calm(|world| progress::is_stable(world, last))?;
        self.await_calm(progress::has_one_history)?;
        self.record.phase = Phase::Closing;
        // A command is lost if the leader changes, so like a real operator this one tries again.
        for _ in 0..10 {
            let is_commanded =
                |(_, node): (_, &Node)| node.chain().metadata().admin.finish_at_s.is_some();
            if self.scenario.liar.is_some() && !self.honest_nodes().any(is_commanded) {
                self.end_training(0)?;
                self.run_until(self.now() + 2 * SECOND)?;
            }
        }
        self.await_calm(progress::has_closed)?;
        let last = self.record.round();
        self.await_calm(|world| progress::has_spread(world, last))
    }
}
