//! What a station tells the operator about itself.

use std::path::Path;

use relaywood_proto::{PublicKey, Station, Trust};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// A station's request for a place on the roster. Nothing in it is secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// A name for people, unique in the run.
    pub name: String,
    /// Its public key.
    #[serde(with = "hex::serde")]
    pub key: [u8; 32],
    /// Stations with the same number are near each other, and may fail together.
    pub region: u32,
    /// The `host:port` at which the others can reach it. Without one it only dials out.
    pub address: Option<String>,
    /// The speed of its link, each way.
    pub link_mbit: f32,
}

impl Card {
    /// Reads a card.
    pub fn load(path: &Path) -> Result<Card> {
        let card: Card = super::read_toml(path)?;
        card.check().map_err(|problem| Error::bad_file(path, problem))?;
        Ok(card)
    }

    pub(super) fn check(&self) -> Result<(), &'static str> {
        let has_port = |address: &String| {
            let port = address.rsplit_once(':').filter(|(host, _)| !host.is_empty());
            port.is_some_and(|(_, port)| port.parse::<std::num::NonZeroU16>().is_ok())
        };
        if !self.address.iter().all(has_port) {
            Err("the address must be HOST:PORT")
        } else if self.name.is_empty() || !(self.link_mbit > 0.0 && self.link_mbit.is_finite()) {
            Err("a station needs a name, and a link speed above zero")
        } else {
            Ok(())
        }
    }

    /// Its entry on the roster. Trust is the operator's to give.
    pub fn entry(self, trust: Trust) -> Station {
        let Card { name, key, region, address, link_mbit } = self;
        Station { name, key: PublicKey(key), region, address, link_mbit, trust }
    }
}
