//! What a station tells the operator about itself.

use std::path::Path;

use relaywood_proto::{PublicKey, Station, Trust};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The longest name or address. Every station holds the roster, and it travels with the metadata.
const MAX_TEXT_LEN: usize = 260;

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
        // A card may come from anyone, and its text ends up in operators' terminals and logs.
        let is_plain =
            |text: &String| text.len() <= MAX_TEXT_LEN && !text.contains(char::is_control);
        if !self.address.iter().chain([&self.name]).all(is_plain) {
            Err("a name or an address must be one short line, with no control characters")
        } else if !self.address.iter().all(has_port) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_card_cannot_smuggle_escapes_or_bulk_into_the_roster() {
        let card = |name: &str, address: &str| {
            let (name, address) = (name.to_owned(), Some(address.to_owned()));
            Card { name, key: [0; 32], region: 0, address, link_mbit: 1.0 }
        };
        assert!(card("Château d'Ash", "ash:7420").check().is_ok());
        assert!(card("ash\x1b[2J", "ash:7420").check().is_err());
        assert!(card("ash", "all is well\nash:7420").check().is_err());
        assert!(card(&"a".repeat(1000), "ash:7420").check().is_err());
    }
}
