//! The run's stations.

use serde::{Deserialize, Serialize};

use crate::{PublicKey, StationId};

/// How far the run trusts a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    /// It may relay, and sit on the council.
    Full,
    /// It is always a leaf, and its parent holds it to one station's allowance.
    Partial,
    /// It has been taken off the roster. Its place stays, so that ids keep their meaning.
    Removed,
}

/// What the roster says of one station.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Station {
    /// A name for people.
    pub name: String,
    /// Its identity.
    pub key: PublicKey,
    /// Stations of one region are assumed to be near each other, and to fail together.
    pub region: u32,
    /// Where it listens. A station without an address only dials out, and so is a leaf.
    pub address: Option<String>,
    /// The speed of its link, each way.
    pub link_mbit: f32,
    /// How far it is trusted.
    pub trust: Trust,
}

/// The run's stations, dead ones included. A [`StationId`] is a place in this list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(pub Vec<Station>);

impl Roster {
    /// The station with this id, unless it has been removed.
    pub fn get(&self, id: StationId) -> Option<&Station> {
        self.0.get(id.index()).filter(|station| station.trust != Trust::Removed)
    }

    /// Every station that has not been removed.
    pub fn iter(&self) -> impl Iterator<Item = (StationId, &Station)> {
        (0..).map(StationId).zip(&self.0).filter(|(_, station)| station.trust != Trust::Removed)
    }

    /// The n by which every sum is divided.
    pub fn size(&self) -> u32 {
        self.iter().count() as u32
    }

    /// The station that holds this key.
    pub fn find(&self, key: &PublicKey) -> Option<StationId> {
        self.iter().find(|(_, station)| station.key == *key).map(|(id, _)| id)
    }

    /// Whether the station is fully trusted.
    pub fn is_trusted(&self, id: StationId) -> bool {
        self.get(id).is_some_and(|station| station.trust == Trust::Full)
    }

    /// Whether the station may have children.
    pub fn may_relay(&self, id: StationId) -> bool {
        self.is_trusted(id) && self.0[id.index()].address.is_some()
    }

    /// The stations that may have children.
    pub fn relays(&self) -> impl Iterator<Item = StationId> {
        self.iter().map(|(id, _)| id).filter(|id| self.may_relay(*id))
    }

    /// The speed of the station's link.
    pub fn link_mbit(&self, id: StationId) -> f32 {
        self.0[id.index()].link_mbit
    }

    /// The station's region.
    pub fn region(&self, id: StationId) -> u32 {
        self.0[id.index()].region
    }

    /// Every station, the fastest link first.
    pub fn by_link(&self) -> Vec<StationId> {
        let mut ids: Vec<_> = self.iter().map(|(id, _)| id).collect();
        ids.sort_by(|a, b| self.link_mbit(*b).total_cmp(&self.link_mbit(*a)));
        ids
    }
}
