//! No fault makes one honest station take another for a liar.

use relaywood_proto::{Event, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "honest";

pub struct Honest;

impl Checker for Honest {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        if let Happening::Event(Event::Rejected { peer, reason, .. }) = what {
            let fair = record.is_liar(*peer) || record.is_liar(station);
            require!(fair, "station {station} rejected a message from {peer}: {reason}");
        }
        Ok(())
    }
}
