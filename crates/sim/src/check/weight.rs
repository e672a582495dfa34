//! No work loses weight off the record: an update's weight is the time worked, and the record has it.

use std::collections::{BTreeMap, VecDeque};

use relaywood_proto::{Event, Flush, FragmentId, Micros, Round, StationId, Update};

use super::{Checked, Checker, require};
use crate::{Happening, Harm, Record, Scenario};

const PROMISE: &str = "weight";

/// One station's work on one fragment, since its first update after a start.
#[derive(Default)]
struct Account {
    /// The time worked that no update has stood for.
    unweighed: f64,
    /// The newest round that the station had heard of at the last flush.
    heard: Round,
    /// The weight flushed since then, and that of the one update before, which may have crossed that seal.
    backlog: (f32, f32),
    latest_weight: f32,
}

#[derive(Default)]
struct Origin {
    accounts: BTreeMap<FragmentId, Account>,
    heard: Round,
    longest_round: Micros,
    /// A station takes a jump of its clock for a pause, so the rest of the step under way may not count.
    clock_jumps: Micros,
    unaccepted: VecDeque<Flush>,
}

pub struct Weighting {
    steps: Vec<Micros>,
    origins: BTreeMap<StationId, Origin>,
}

impl Weighting {
    pub fn new(scenario: &Scenario) -> Weighting {
        let steps = scenario.machines.iter().map(|machine| machine.step).collect();
        Weighting { steps, origins: BTreeMap::new() }
    }
}

impl Account {
    fn check_backlog(&mut self, station: StationId, flush: &Flush, heard: Round) -> Checked {
        if std::mem::replace(&mut self.heard, heard) != heard {
            self.backlog = (0.0, self.latest_weight);
        }
        let (due, crossed) = self.backlog;
        require!(
            (due - 1.01..=due + crossed + 0.01).contains(&(flush.backlog as f32)),
            "station {station} gives a backlog of {due} sweeps as {}",
            flush.backlog
        );
        (self.backlog.0, self.latest_weight) = (due + flush.weight, flush.weight);
        Ok(())
    }
}

/// What is on record of an update is what its trainer was told.
fn check_record(update: &Update, flush: Option<Flush>) -> Checked {
    let weighting = update.weighting;
    let is_true = flush.is_some_and(|flush| {
        let at_clip = flush.scale.clip * flush.weight;
        (weighting.weight, weighting.backlog) == (flush.weight, flush.backlog)
            && (weighting.capped || at_clip.is_infinite() || flush.cap > 0.99 * at_clip)
    });
    require!(is_true, "{} was flushed as {flush:?}, and is recorded with {weighting:?}", update.id);
    Ok(())
}

impl Checker for Weighting {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if what.is_traffic() {
            return Ok(());
        }
        let (origin, step) =
            (self.origins.entry(station).or_default(), self.steps[station.index()]);
        match *what {
            Happening::Started => *origin = Origin::default(),
            Happening::Struck(Harm::ClockJump, _) => origin.clock_jumps += 1,
            Happening::Event(Event::Applied { seal, .. }) => origin.heard = seal.round,
            Happening::Event(Event::Restored { round, .. }) => origin.heard = *round,
            Happening::Event(Event::Accepted(update)) => {
                check_record(update, origin.unaccepted.pop_front())?
            }
            Happening::Worked { flush, steps, round } => {
                origin.unaccepted.push_back(flush);
                origin.longest_round = origin.longest_round.max(round);
                let is_first = !origin.accounts.contains_key(&flush.fragment);
                let account = origin.accounts.entry(flush.fragment).or_default();
                account.check_backlog(station, &flush, origin.heard)?;
                if is_first {
                    return Ok(());
                }
                // Steps and flushes do not fall together, and clocks drift. Neither adds up over time.
                let slack = ((1 + origin.clock_jumps) * step + origin.longest_round) as f64;
                let sweep = (round * Micros::from(record.layout.fragments)) as f64;
                let lacking =
                    0.99 * f64::from(steps) * step as f64 - f64::from(flush.weight) * sweep;
                account.unweighed = (account.unweighed + lacking).max(0.0);
                require!(
                    account.unweighed <= slack,
                    "{:.1} s of station {station}'s work on {:?} count for nothing",
                    account.unweighed / 1e6,
                    flush.fragment
                );
            }
            _ => {}
        }
        Ok(())
    }
}
