//! The run closes only when everyone has drained, unless the operator has commanded it to finish. The
//! closing seal then names every station that still held an accepted update that was in no stable seal.

use relaywood_proto::{Amendment, Change, Event, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "close";

#[derive(Default)]
pub struct Close {
    finish_commanded: bool,
    /// Members that lost the closing seal with their disks, when more were lost than the council bears.
    have_forgotten: Vec<StationId>,
}

impl Checker for Close {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if record.undrained.is_none() {
            self.have_forgotten.clear();
        } else if matches!(what, Happening::DiskLost(_)) && record.branches.is_overrun {
            self.have_forgotten.extend(record.has_sat(station).then_some(station));
        }
        if let Happening::Event(Event::Accepted(update)) = what {
            let is_late = record.undrained.is_some()
                && record.is_owed_to(station)
                && !self.have_forgotten.contains(&station);
            require!(!is_late, "{} was accepted after the close", update.id);
        }
        for amendment in record.fresh_seal().iter().flat_map(|sealed| &sealed.seal.amendments) {
            match amendment {
                Amendment::AdminCommand(command) => {
                    self.finish_commanded |= matches!(command.change, Change::Finish { .. });
                }
                Amendment::Close { undrained } => {
                    let may_close = undrained.is_empty() || self.finish_commanded;
                    require!(may_close, "the run gave up on {undrained:?} without a command");
                    let owed = record.owed().next().map(|accepted| accepted.update.id);
                    require!(owed.is_none(), "the run closed without {owed:?}, and did not say so");
                    let unstable = record.updates.values().find(|one| {
                        let is_owed = !one.destroyed && record.is_owed_to(one.update.id.origin);
                        is_owed && one.fate.is_some_and(|(round, _)| round > record.branches.stable)
                    });
                    let unstable = unstable.map(|accepted| accepted.update.id);
                    require!(unstable.is_none(), "the run closed before {unstable:?} was stable");
                }
                _ => {}
            }
        }
        Ok(())
    }
}
