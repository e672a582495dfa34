//! A seal calls a round stable only when most of the stations that may relay have had it on disk.

use std::collections::BTreeMap;

use relaywood_proto::{Round, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "stable";

#[derive(Default)]
pub struct Stable {
    /// The newest round that each station's disk has ever held.
    stored: BTreeMap<StationId, Round>,
}

impl Checker for Stable {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Happening::Stored(Some(seal)) = what {
            let newest = self.stored.entry(station).or_default();
            *newest = seal.round.max(*newest);
        }
        let Some((sealed, relays)) = record.fresh_seal().zip(record.relays.as_ref()) else {
            return Ok(());
        };
        let stable = sealed.seal.stable;
        let holds = |id: &&StationId| self.stored.get(id).copied().unwrap_or_default() >= stable;
        let holders = relays.iter().filter(holds).count();
        require!(
            2 * holders > relays.len(),
            "only {holders} stations have the stable round {stable}"
        );
        Ok(())
    }
}
