//! A seal calls a round stable only when most of the stations that count have had it on disk, with a third
//! of those outside the council.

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
        let Some(stable) = record.fresh_seal().map(|sealed| sealed.seal.stable) else {
            return Ok(());
        };
        let before = record.seals.iter().nth_back(1).map_or(Round(0), |last| last.seal.stable);
        let holds = |id| self.stored.get(&id).copied().unwrap_or_default() >= stable;
        // The leader counts by the newest seal that has committed, which is that round's or a later one.
        let is_stable = || record.electorates.since(stable).iter().any(|one| one.is_stable(holds));
        require!(
            stable <= before || is_stable(),
            "too few stations have the stable round {stable}"
        );
        Ok(())
    }
}
