//! A whole run: the storm, and then a calm in which each step forward has a deadline.

use relaywood_proto::{MS, Micros, SECOND};

use crate::branches::BEYOND_PROMISES;
use crate::check::{Checked, Violation, progress};
use crate::rescue::BEYOND_RESCUE;
use crate::{Phase, Tally, World};

/// How long the cluster gets for each step. It is what the lab gives a real run to drain.
const DEADLINE: Micros = 60 * SECOND;
/// With many fragments it gets this many sweeps, as it does with three and the longest rounds.
const DEADLINE_SWEEPS: Micros = 20;
/// How long a run goes on after it has forked, so that the two sides meet.
const AFTERMATH: Micros = 15 * SECOND;
const STEADY_SWEEPS: u64 = 12;
/// The steady spell of a model with many fragments is cut short, but never to under two sweeps.
const MOST_STEADY_ROUNDS: u64 = 100;

impl World {
    /// Runs the scenario to its end.
    pub fn run(&mut self) -> Result<Tally, Violation> {
        self.run_and_judge().map_err(|mut end| {
            if self.record.branches.is_overrun && !self.record.has_lost_only_the_councils_disks() {
                end.detail += ", with more disks lost than are borne";
            }
            end
        })
    }

    fn run_and_judge(&mut self) -> Result<Tally, Violation> {
        match self.run_phases() {
            Err(end) if end.promise == BEYOND_PROMISES => {
                self.run_until(self.now().max(self.scenario.calm_at) + AFTERMATH)?;
                self.await_goal(&progress::is_united)?;
                Ok(Tally { beyond_promises: 1, waited: 0, ..self.record.tally() })
            }
            Err(end) if end.promise == BEYOND_RESCUE => Ok(self.record.tally()),
            result => result,
        }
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

        self.await_rollback()?;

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
        self.await_calm(progress::has_whole_council)?;
        let last = self.record.round();
        self.await_calm(|world| progress::is_stable(world, last))
    }

    /// Runs until `goal` is met, with the operator's help if the run has a right to that. If time runs
    /// out, the goal's last complaint is the violation.
    pub(crate) fn await_calm(&mut self, goal: impl Fn(&World) -> Checked) -> Checked {
        let holds_or_is_void = |world: &World| match world.record.branches.is_unjudged {
            true => Ok(()),
            false => goal(world),
        };
        let mut outcome = self.await_goal(&holds_or_is_void);
        // A founder that restarts before it has begun must be asked again.
        for _ in 0..2 {
            if outcome.as_ref().is_err_and(|end| end.promise == progress::PROMISE)
                && self.rescue()?
            {
                outcome = self.await_goal(&holds_or_is_void);
            }
        }
        match self.record.branches.is_unjudged {
            true => outcome.and(Err(Violation::new(BEYOND_PROMISES, String::new()))),
            false => outcome,
        }
    }

    fn await_goal(&mut self, goal: &dyn Fn(&World) -> Checked) -> Checked {
        let settings = &self.scenario.settings;
        let sweep = MS * Micros::from(settings.round_ms.unwrap_or(0) * settings.layout.fragments);
        let deadline = self.now() + DEADLINE.max(DEADLINE_SWEEPS * sweep);
        while goal(self).is_err() && self.now() < deadline {
            self.run_until(self.now() + (sweep / 12).max(250 * MS))?;
        }
        goal(self)
    }
}
