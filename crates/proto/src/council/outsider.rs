//! A station with no seat.
//!
//! One that has lost its seat keeps its log. Members with old logs may still count it among the voters,
//! and if it had forgotten what it acknowledged, it would be one more lost disk than they allow for.

use bytes::Bytes;

use super::wire::{Body, Standing, Testimony};
use super::{Council, CouncilMessage, send};
use crate::StationId;
use crate::io::effects::Effects;

#[derive(Default)]
pub(crate) struct Outsider {
    /// The log from its last seat, if it has had one. It starts from there if it is seated again.
    pub records: Vec<Bytes>,
    standing: Standing,
}

impl Outsider {
    pub(super) fn standing(&self, testimony: Testimony) -> Standing {
        Standing { led: false, testimony, ..self.standing.clone() }
    }

    /// Answers a member that is rejoining. We take no part in any term, so any counts as raised.
    pub fn answer(
        &self,
        from: StationId,
        message: &CouncilMessage,
        testimony: Testimony,
        effects: &mut Effects,
    ) {
        if let Body::Rejoin { nonce, raise_to, .. } = message.0 {
            let standing = Standing { term: raise_to, ..self.standing(testimony) };
            send(from, Body::Standing { nonce, standing }, effects);
        }
    }
}

impl Council {
    /// Gives up the seat. The entries stay, since a later seat may need them to rebuild the model.
    pub fn leave(self, effects: &mut Effects) -> Outsider {
        let standing = self.standing(Testimony::default());
        let records = self.log().rewrite(effects);
        Outsider { records, standing }
    }
}
