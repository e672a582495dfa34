//! Stations that die for good once the storm is over, and the ordinary faults that follow.

use rand::Rng;
use rand::seq::IndexedRandom;
use relaywood_proto::{Micros, SECOND, StationId};

use crate::agenda::Action;
use crate::check::Checked;
use crate::{Fault, Happening, Harm, Loss, Target, World, log_uniform};

/// By then the run must have replaced a dead member, and ceased to count it.
const MOURNING: Micros = 40 * SECOND;
const AFTERSHOCK: Micros = 5 * SECOND;
const MOST_DEATHS: usize = 6;

impl World {
    /// Takes a station away for good. Half of the time more faults follow, and sometimes more deaths first.
    pub(crate) fn bereave(&mut self) -> Checked {
        if self.dice.random_ratio(1, 3) && self.lose_the_council()? {
            return Ok(());
        }
        self.count_voters();
        let spare = |id: &StationId| self.has_had_three_voters || !self.record.has_sat(*id);
        let spare: Vec<_> = self.ids().filter(spare).collect();
        let Some(&lost) = spare.choose(&mut self.dice) else { return Ok(()) };
        self.bury(lost)?;
        match self.dice.random_range(0..8) {
            0..4 => {}
            4 | 5 => {
                let gap = log_uniform(&mut self.dice, 0.1e6, MOURNING as f64) as Micros;
                self.is_freshly_bereaved = true;
                self.run_until(self.now() + gap)?;
                self.aftershock()?;
            }
            kind => {
                self.mourn(if kind == 6 { 1 } else { MOST_DEATHS })?;
                self.aftershock()?;
            }
        }
        if self.scenario.operator.is_some() {
            self.recover()?;
            self.remove(lost)?;
        }
        Ok(())
    }

    pub(crate) fn bury(&mut self, id: StationId) -> Checked {
        self.kill(id, self.scenario.seed.is_multiple_of(2));
        self.witness(id, Happening::Stored(None))?;
        self.witness(id, Happening::DiskLost(0))
    }

    /// Gives the run its time to get over each of so many `deaths`, the first of which has happened.
    fn mourn(&mut self, deaths: usize) -> Checked {
        for death in 1..=deaths {
            let (since, sweep) = (self.now(), u64::from(self.record.layout.fragments));
            self.recover()?;
            self.run_until(self.now().max(since + MOURNING))?;
            // A change of who counts needs a stable seal or two, however long the rounds are.
            let last = self.record.round() + 8 + sweep.min(4);
            self.await_calm(|world| crate::check::progress::has_sealed(world, last))?;
            let spare: Vec<_> = self.ids().filter(|id| self.bears_death_of(*id)).collect();
            match spare.choose(&mut self.dice).filter(|_| death < deaths) {
                Some(&lost) => self.bury(lost)?,
                None => break,
            }
        }
        // Two stations that are both needed for a stable seal cannot cease to count either one.
        let electorate = self.record.electorates.latest();
        self.is_freshly_bereaved = !electorate.is_stable(|id| self.node(id).is_some());
        Ok(())
    }

    /// Whether the docs say that the run goes on without one more station: with a third of the roster, a
    /// majority of the council, and a trusted station outside it.
    fn bears_death_of(&self, lost: StationId) -> bool {
        let lives = |id| id != lost && self.node(id).is_some();
        let electorate = self.record.electorates.latest();
        let (seats, relays) = (&electorate.council, &electorate.relays);
        self.node(lost).is_some()
            && 3 * self.ids().filter(|id| lives(*id)).count() >= self.hosts.len() + 3
            && (seats.len() > 2 || !seats.contains(&lost))
            && (!relays.contains(&lost)
                || relays.iter().filter(|id| lives(**id)).count() > seats.len())
            && electorate.is_stable(lives)
    }

    /// A short storm in which no disk is lost, and some members restart.
    fn aftershock(&mut self) -> Checked {
        let (now, dice) = (self.now(), &mut self.dice);
        let mut faults = Fault::draw_all(dice, AFTERSHOCK);
        let targets = [Target::All, Target::Council, Target::Leader, Target::Follower];
        faults.push(Fault {
            at: 0,
            span: log_uniform(dice, 0.1e6, 3e6) as Micros,
            target: targets.choose(dice).expect("there are four").clone(),
            harm: Harm::Crash { loss: Loss::Unsynced, silent: dice.random() },
        });
        self.scenario.calm_at = now + AFTERSHOCK;
        for mut fault in faults {
            if let Harm::Crash { loss, .. } = &mut fault.harm {
                *loss = Loss::Unsynced;
            }
            fault.at += now;
            self.agenda.add(fault.at, Action::Inject(Box::new(fault)));
        }
        self.run_until(self.scenario.calm_at)?;
        self.ambushes.clear();
        Ok(())
    }
}
