//! A flipped bit stays where it happened: its station reports it, and no other ever has cause to.
//!
//! `same_model` sees to it that no seal and no other station takes it on, and `honest` that nobody else
//! is blamed.

use std::collections::BTreeSet;

use relaywood_proto::{Event, Halt, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "flips";

#[derive(Default)]
pub struct Flips {
    /// The stations in which a bit has flipped since they last started.
    flipped: BTreeSet<StationId>,
}

impl Checker for Flips {
    fn see(&mut self, _: &Record, station: StationId, what: &Happening) -> Checked {
        match what {
            Happening::Started => drop(self.flipped.remove(&station)),
            Happening::Flipped(..) => drop(self.flipped.insert(station)),
            Happening::Event(Event::Halted(Halt::Corrupt(part))) => {
                let is_own = self.flipped.contains(&station);
                require!(is_own, "station {station} has taken on a flipped bit in {part}");
            }
            Happening::SavedCorrupt(file) => {
                require!(false, "station {station} wrote a corrupt state over its `{file}`");
            }
            _ => {}
        }
        Ok(())
    }
}
