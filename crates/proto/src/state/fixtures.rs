//! State for unit tests.

use std::sync::Arc;

use relaywood_optim::{Rate, Scale};

use crate::{
    Chain, Digest, Entry, Genesis, Incarnation, Keys, Metadata, PackedManifest, PublicKey, Roster,
    Round, RoundParams, Seal, Settings, Signature, Station, StationId, Trust, UpdateId, Verdict,
};

/// Keys whose signature is just the digest.
pub struct PlainKeys;

impl Keys for PlainKeys {
    fn sign(&self, digest: &Digest) -> Signature {
        Signature([digest.0; 2])
    }

    fn verify(&self, _: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
        self.sign(digest) == *signature
    }
}

/// Updates are down-weighted after 4 rounds and refused after 8. An offer's norm is at most 100.
pub const ROUND_PARAMS: RoundParams = RoundParams {
    scale: Scale { quant_step: 1.0, clip: 100.0 },
    cap: 100.0,
    staleness_bound: 4,
    refuse_after: 8,
};

/// An update of the one station's first incarnation, at full weight.
pub fn entry(sequence: u32) -> Entry {
    let id = UpdateId { origin: StationId(0), incarnation: Incarnation(1), sequence };
    Entry { id, verdict: Verdict::Full }
}

/// A run with one station and one weight.
pub fn genesis() -> Genesis {
    let (name, key, address) = (String::new(), PublicKey([0; 32]), Some(String::new()));
    let station = Station { name, key, region: 0, address, link_mbit: 1.0, trust: Trust::Full };
    let roster = Roster(vec![station]);
    let settings = Settings::new(&[0.0], &[[1, 1]], &roster, Rate::Sgd(0.1), 60.0);
    Genesis::new(String::new(), settings, roster, &[0.0], |_| true)
}

/// The signed seal that follows `chain` with these entries, once `edit` has changed it. It opens four rounds.
pub fn next_seal(chain: &Chain, entries: &[Entry], edit: impl FnOnce(&mut Seal)) -> Arc<Seal> {
    let mut seal = Seal {
        round: chain.round() + 1,
        previous: chain.head_digest(),
        manifest: PackedManifest::pack(entries, |origin| chain.metadata().ledger.latest(origin)),
        horizon: chain.round() + 5,
        amendments: Vec::new(),
        ..Seal::clone(chain.head().unwrap())
    };
    edit(&mut seal);
    seal.metadata = Digest::of(&chain.metadata_after(&seal, entries));
    seal.signature = PlainKeys.sign(&seal.digest());
    Arc::new(seal)
}

/// The chain after that seal.
pub fn follow(chain: &Chain, entries: &[Entry], edit: impl FnOnce(&mut Seal)) -> Chain {
    chain.followed_by(&next_seal(chain, entries, edit), entries).unwrap()
}

/// A chain at round 10, with [`ROUND_PARAMS`] in force and rounds 11 to 14 open.
pub fn open_chain() -> Chain {
    let in_force = |metadata: &mut Metadata| metadata.round_params = vec![(Round(1), ROUND_PARAMS)];
    follow(&chain_at(Round(9), Round(5), in_force), &[], |_| {})
}

/// The chain of that run, whose metadata are as `edit` leaves them.
pub fn chain_at(round: Round, stable: Round, edit: impl FnOnce(&mut Metadata)) -> Chain {
    let first = Chain::found(&genesis());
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
        coarse: None,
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
