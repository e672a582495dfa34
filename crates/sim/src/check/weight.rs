//! No work loses weight off the record: an update's mass is the time worked, and the record has it.

use std::collections::{BTreeMap, VecDeque};

use relaywood_proto::{Cut, Event, FragmentId, Micros, Round, StationId, Update};

use super::{Checked, Checker, require};
use crate::{Happening, Record, Scenario};

const PROMISE: &str = "weight";

/// One station's work on one fragment, since its first update after a start.
#[derive(Default)]
struct Account {
    /// The time worked that no update has stood for.
    unweighed: f64,
    /// The newest round that the station had heard of at the last cut.
    heard: Round,
    /// The mass cut since then, and that of the one update before, which may have crossed that seal.
    backlog: (f32, f32),
    latest_mass: f32,
}

#[derive(Default)]
struct Origin {
    accounts: BTreeMap<FragmentId, Account>,
    heard: Round,
    longest_round: Micros,
    unaccepted: VecDeque<Cut>,
}

pub struct Weight {
    steps: Vec<Micros>,
    origins: BTreeMap<StationId, Origin>,
}

impl Weight {
    pub fn new(scenario: &Scenario) -> Weight {
        let steps = scenario.machines.iter().map(|machine| machine.step).collect();
        Weight { steps, origins: BTreeMap::new() }
    }
}

impl Account {
    fn check_backlog(&mut self, station: StationId, cut: &Cut, heard: Round) -> Checked {
        if std::mem::replace(&mut self.heard, heard) != heard {
            self.backlog = (0.0, self.latest_mass);
        }
        let (due, crossed) = self.backlog;
        require!(
            (due - 1.01..=due + crossed + 0.01).contains(&(cut.backlog as f32)),
            "station {station} gives a backlog of {due} sweeps as {}",
            cut.backlog
        );
        (self.backlog.0, self.latest_mass) = (due + cut.mass, cut.mass);
        Ok(())
    }
}

/// What is on record of an update is what its trainer was told.
fn check_record(update: &Update, cut: Option<Cut>) -> Checked {
    let weight = update.weight;
    let is_true = cut.is_some_and(|cut| {
        let at_clip = cut.scale.clip * cut.mass;
        (weight.mass, weight.backlog) == (cut.mass, cut.backlog)
            && (weight.capped || at_clip.is_infinite() || cut.cap > 0.99 * at_clip)
    });
    require!(is_true, "{} was cut as {cut:?}, and is recorded with {weight:?}", update.id);
    Ok(())
}

impl Checker for Weight {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if what.is_traffic() {
            return Ok(());
        }
        let (origin, step) =
            (self.origins.entry(station).or_default(), self.steps[station.index()]);
        match *what {
            Happening::Started => *origin = Origin::default(),
            Happening::Event(Event::Applied { seal, .. }) => origin.heard = seal.round,
            Happening::Event(Event::Restored { round, .. }) => origin.heard = *round,
            Happening::Event(Event::Accepted(update)) => {
                check_record(update, origin.unaccepted.pop_front())?
            }
            Happening::Worked { cut, steps, round } => {
                origin.unaccepted.push_back(cut);
                origin.longest_round = origin.longest_round.max(round);
                let is_first = !origin.accounts.contains_key(&cut.fragment);
                let account = origin.accounts.entry(cut.fragment).or_default();
                account.check_backlog(station, &cut, origin.heard)?;
                if is_first {
                    return Ok(());
                }
                // Steps and cuts do not fall together, and clocks drift. Neither adds up over time.
                let slack = (step + origin.longest_round) as f64;
                let sweep = (round * Micros::from(record.layout.fragments)) as f64;
                let lacking = 0.99 * f64::from(steps) * step as f64 - f64::from(cut.mass) * sweep;
                account.unweighed = (account.unweighed + lacking).max(0.0);
                require!(
                    account.unweighed <= slack,
                    "{:.1} s of station {station}'s work on {:?} count for nothing",
                    account.unweighed / 1e6,
                    cut.fragment
                );
            }
            _ => {}
        }
        Ok(())
    }
}
