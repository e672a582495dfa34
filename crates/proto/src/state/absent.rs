//! The trusted stations that have been away for so long that the run no longer waits for them.
//!
//! They count neither towards a stable seal nor among those that vouch for a restarted council. The set
//! changes as Raft's members do by joint consensus: from the seal that announces a new set until that seal
//! is stable, every quorum must hold with both. So a council that counts by an old set hears of the new one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Round, Seal, StationId};

/// The part of the metadata that says who is left out of the count.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Absent {
    /// The stations. One that the operator has just added, or come to trust, starts among them.
    pub stations: BTreeSet<StationId>,
    /// The set that takes their place once this round is stable.
    pub next: Option<(Round, BTreeSet<StationId>)>,
    /// The term and the round of the last seal that changed who counts, here or on the roster.
    pub changed_in: (u64, Round),
}

impl Absent {
    /// The one or two sets with which every quorum must hold.
    pub fn sets(&self) -> impl Iterator<Item = &BTreeSet<StationId>> {
        [&self.stations].into_iter().chain(self.next.iter().map(|(_, next)| next))
    }

    /// Begins a change, unless one is under way.
    pub(crate) fn announce(&mut self, seal: &Seal, stations: &BTreeSet<StationId>) {
        self.next.get_or_insert_with(|| (seal.round, stations.clone()));
        self.note_change(seal);
    }

    /// Completes a change that `seal` shows to be stable.
    pub(crate) fn follow(&mut self, seal: &Seal) {
        if let Some((_, stations)) = self.next.take_if(|(round, _)| *round <= seal.stable) {
            self.stations = stations;
            self.note_change(seal);
        }
    }

    /// Leaves a new relay out until a change brings it in. Many at once could make a majority by themselves.
    pub(crate) fn welcome(&mut self, station: StationId) {
        self.stations.insert(station);
        self.next.iter_mut().for_each(|(_, next)| _ = next.insert(station));
    }

    pub(crate) fn note_change(&mut self, seal: &Seal) {
        self.changed_in = (seal.term, seal.round);
    }
}
