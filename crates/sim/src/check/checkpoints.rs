//! However slow a disk is, it comes to the metadata and to every fragment in turn.

use std::collections::BTreeMap;

use relaywood_proto::{Event, File, Micros, SECOND, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Harm, Phase, Record, Scenario};

pub(super) const PROMISE: &str = "checkpoints";
/// A file is saved every ten seconds at most, so a change may wait this long on any disk.
const PATIENCE: Micros = 20 * SECOND;
/// Beyond that, it may wait while the disk has time to save all of the files this many times.
const LAPS: u64 = 3;

#[derive(Default)]
struct Disk {
    saves: u64,
    /// Until when a write may hang. A later fault can let other files past it.
    hangs_until: Micros,
    /// The files that have changed since they were saved: when they first did, and `saves` at the time.
    changed: BTreeMap<File, (Micros, u64)>,
}

pub struct Checkpoints {
    disks: BTreeMap<StationId, Disk>,
    /// The latest time at which any disk may still have been slow.
    unsteady_at: Micros,
}

impl Checkpoints {
    pub fn new(scenario: &Scenario) -> Checkpoints {
        Checkpoints { disks: BTreeMap::new(), unsteady_at: scenario.calm_at }
    }
}

impl Checker for Checkpoints {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        let file = match *what {
            Happening::Started => {
                self.disks.remove(&station);
                return Ok(());
            }
            Happening::Wrote { file: file @ (File::Metadata | File::Fragment(_)), .. } => {
                let disk = self.disks.entry(station).or_default();
                disk.saves += 1;
                disk.changed.remove(&file);
                return Ok(());
            }
            Happening::Struck(Harm::SlowDisk, until) => {
                let disk = self.disks.entry(station).or_default();
                disk.hangs_until = disk.hangs_until.max(until);
                return Ok(());
            }
            Happening::Event(Event::Applied { .. }) => File::Metadata,
            Happening::Event(Event::Stepped { round, .. }) => {
                File::Fragment(record.layout.fragment_of(*round))
            }
            _ => return Ok(()),
        };
        if matches!(record.phase, Phase::Storm | Phase::Recovery) {
            self.unsteady_at = self.unsteady_at.max(record.now);
        }
        let disk = self.disks.entry(station).or_default();
        let (since, saves_then) = *disk.changed.entry(file).or_insert((record.now, disk.saves));
        let laps = (disk.saves - saves_then) / u64::from(record.layout.fragments + 1);
        let excused_until =
            if laps < LAPS { since.max(self.unsteady_at) } else { since.max(disk.hangs_until) };
        require!(
            record.now - excused_until <= PATIENCE,
            "station {station} has not saved its {file:?} for {} s",
            (record.now - since) / SECOND
        );
        Ok(())
    }
}
