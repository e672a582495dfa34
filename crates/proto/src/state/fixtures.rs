//! State for unit tests.

use std::sync::Arc;

use crate::{
    Chain, Digest, Genesis, Metadata, PublicKey, Roster, Round, Seal, Settings, Signature, Station,
    StationId, Trust,
};

/// The chain of a run with one station and one weight, whose metadata are as `edit` leaves them.
pub fn chain_at(round: Round, stable: Round, edit: impl FnOnce(&mut Metadata)) -> Chain {
    let (name, key, address) = (String::new(), PublicKey([0; 32]), Some(String::new()));
    let station = Station { name, key, region: 0, address, link_mbit: 1.0, trust: Trust::Full };
    let roster = Roster(vec![station]);
    let settings = Settings::new(&[0.0], &[[1, 1]], &roster, 0.1, 60.0);
    let first = Chain::found(&Genesis::new(String::new(), settings, roster, &[0.0], |_| true));
    let mut metadata = first.metadata().clone();
    edit(&mut metadata);
    let seal = Seal {
        round,
        previous: Digest::default(),
        manifest: Default::default(),
        stations: 1,
        round_params: None,
        step: None,
        sum: Digest::default(),
        checksum: 0,
        state: metadata.marks[0].state,
        metadata: Digest::of(&metadata),
        horizon: round,
        stable,
        term: 1,
        elapsed_ms: 0,
        period_us: 1,
        amendments: Vec::new(),
        signer: StationId(0),
        signature: Signature::default(),
    };
    Chain::resume(first.layout().clone(), Arc::new(seal), metadata).unwrap()
}
