//! A station that is cut off goes on accepting updates, and they are delayed, not dropped.

use relaywood_proto::{Amendment, Event, Micros, SECOND, StationId, UpdateId};

use super::{Checked, Checker, Violation, require};
use crate::{Happening, Harm, Record, Scenario};

const PROMISE: &str = "cut off";
/// To stop accepting is a stall, but not one that a council which waits for its operator excuses.
pub(super) const ACCEPTING: &str = "accepting";

#[derive(Clone, Default)]
struct Exile {
    /// When its latest partition began and ends.
    span: (Micros, Micros),
    /// Until when some other fault gives it an excuse for accepting nothing.
    excused_until: Micros,
    /// When it last accepted an update, and when one was last sealed, since it started.
    accepted_at: Option<Micros>,
    sealed_at: Option<Micros>,
    /// How long it may take over an update: a few steps and sweeps.
    patience: Micros,
}

pub struct CutOff {
    exiles: Vec<Exile>,
    /// The updates that were accepted behind a partition.
    delayed: Vec<UpdateId>,
    /// When training ends, if that is during the faults.
    end_s: Option<f32>,
    /// Whether any seal has said that it has ended, or may have. Nobody need accept anything then.
    has_ended: bool,
}

impl CutOff {
    pub fn new(scenario: &Scenario) -> CutOff {
        let settings = &scenario.settings;
        let sweep = i64::from(settings.round_ms.unwrap_or(500) * settings.layout.fragments) * 1000;
        let exile = |step| Exile { patience: SECOND + 2 * (step + sweep), ..Exile::default() };
        CutOff {
            exiles: scenario.machines.iter().map(|m| exile(m.step)).collect(),
            delayed: Vec::new(),
            end_s: scenario
                .operator
                .as_ref()
                .filter(|one| one.ends_in_storm)
                .map(|_| settings.planned_s),
            has_ended: false,
        }
    }
}

impl Exile {
    /// A station that was at work when the partition began must accept something behind it.
    fn check(&self, station: StationId, now: Micros) -> Checked {
        let (from, until) = self.span;
        let working =
            self.accepted_at.is_some() && self.sealed_at.is_some_and(|at| at + SECOND > from);
        let judged = working && self.excused_until < from && from + self.patience < now.min(until);
        if judged && self.accepted_at <= Some(from) {
            let detail = format!("station {station} stopped accepting while it was cut off");
            return Err(Violation::new(ACCEPTING, detail));
        }
        Ok(())
    }
}

impl Checker for CutOff {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Some((sealed, end_s)) = record.fresh_seal().zip(self.end_s) {
            let is_command = |amendment| matches!(amendment, &Amendment::AdminCommand(_));
            self.has_ended |=
                sealed.seal.elapsed_s() >= end_s || sealed.seal.amendments.iter().any(is_command);
        }
        if record.is_liar(station) {
            return Ok(());
        }
        let (now, exile) = (record.now, &mut self.exiles[station.index()]);
        if !self.has_ended {
            exile.check(station, now)?;
        }
        match what {
            Happening::Started => (exile.accepted_at, exile.sealed_at) = (None, None),
            Happening::Struck(Harm::Partition { .. }, until) => exile.span = (now, *until),
            Happening::Struck(_, until) => exile.excused_until = exile.excused_until.max(*until),
            Happening::Event(Event::Sealed { .. }) if now > exile.span.1 => {
                exile.sealed_at = Some(now)
            }
            Happening::Event(Event::Accepted(update)) => {
                exile.accepted_at = Some(now);
                self.delayed.extend((now < exile.span.1).then_some(update.id));
            }
            _ => {}
        }
        Ok(())
    }

    fn finish(&mut self, record: &Record) -> Checked {
        for id in self.delayed.iter().filter(|id| record.is_owed_to(id.origin)) {
            let accepted = &record.updates[id];
            require!(accepted.fate.is_some() || accepted.destroyed, "{id} was dropped");
        }
        Ok(())
    }
}
