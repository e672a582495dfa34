//! A run of two stations: one that leads and sponsors, and a partly trusted leaf.

use std::sync::Arc;

use relaywood_optim::Rate;
use relaywood_proto::{
    Digest, Genesis, Keys, Node, NodeConfig, PublicKey, Roster, Settings, Signature, Station,
    StationId, Trust, founding_writes,
};

pub const LEN: usize = 64;
pub const SPONSOR: StationId = StationId(0);
pub const LEAF: StationId = StationId(1);
pub const ROUND_MS: u32 = 100;

struct TrustingKeys;

impl Keys for TrustingKeys {
    fn sign(&self, _: &Digest) -> Signature {
        Signature::default()
    }

    fn verify(&self, _: &PublicKey, _: &Digest, _: &Signature) -> bool {
        true
    }
}

pub fn genesis() -> Genesis {
    let station = |(i, trust): (u8, Trust)| Station {
        name: i.to_string(),
        key: PublicKey([i; 32]),
        region: 0,
        address: Some(String::new()),
        link_mbit: 100.0,
        trust,
    };
    let roster = Roster([(0, Trust::Full), (1, Trust::Partial)].map(station).into());
    let mut settings = Settings::new(&[1.0; LEN], &[[LEN, 1]], &roster, Rate::Sgd(0.1), 3600.0);
    (settings.round_ms, settings.norm_bound) = (Some(ROUND_MS), 1e6);
    Genesis::new("bench".into(), settings, roster, &[1.0; LEN], |_| true)
}

pub fn start_node(genesis: Genesis, me: StationId) -> Node {
    let genesis = Arc::new(genesis);
    let disk = founding_writes(&genesis, me);
    let mut read = |file| {
        disk.iter().filter(|write| write.file == file).flat_map(|w| w.records.clone()).collect()
    };
    let (keys, weights) = (Box::new(TrustingKeys), Some(&[1.0; LEN][..]));
    let config = NodeConfig { genesis, me, seed: 1, keys, weights };
    Node::new(config, &mut read, 0)
}
