//! Even when the run forks beyond all promises, no station drops an update in silence. One that has let an
//! update go takes up no history without it: it halts, unless the operator has accepted the loss.

use std::collections::{BTreeMap, BTreeSet};

use relaywood_proto::{Event, Flip, Node, StationId, UpdateId};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "halts at a fork";

#[derive(Default)]
pub struct Forks {
    /// The updates that each station has let go since it started, and its epoch at the time.
    settled: BTreeMap<StationId, (u32, Vec<UpdateId>)>,
    /// The stations that have taken another's metadata since they were last looked at.
    jumped: BTreeSet<StationId>,
}

impl Checker for Forks {
    fn see(&mut self, _: &Record, station: StationId, what: &Happening) -> Checked {
        match what {
            Happening::Started => drop(self.settled.remove(&station)),
            Happening::Event(Event::Settled { id, .. }) => {
                self.settled.entry(station).or_default().1.push(*id)
            }
            // Its ledger is no guide until it has found that out, and restarted.
            Happening::Flipped(Flip::Ledger, _) => drop(self.jumped.remove(&station)),
            Happening::Event(Event::Restored { .. }) => drop(self.jumped.insert(station)),
            _ => {}
        }
        Ok(())
    }

    fn inspect(&mut self, _: &Record, station: StationId, node: &Node) -> Checked {
        if !self.jumped.remove(&station) {
            return Ok(());
        }
        let (metadata, (epoch, settled)) =
            (node.chain().metadata(), self.settled.entry(station).or_default());
        let has_it = |id: &UpdateId| metadata.ledger.contains(*id);
        if metadata.admin.loss_accepted_in > std::mem::replace(epoch, metadata.admin.epoch()) {
            settled.retain(has_it);
        }
        let lost = settled.iter().find(|id| !has_it(id));
        require!(lost.is_none(), "station {station} has gone on without {lost:?}");
        Ok(())
    }

    fn outlasts_the_promises(&self) -> bool {
        true
    }
}
