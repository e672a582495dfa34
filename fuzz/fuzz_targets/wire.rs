//! Bytes from the network: the framing, the messages, and the vectors and manifests inside them.

#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use relaywood_fuzz::{Cluster, PARAMETERS, Splice, pick, spoil};
use relaywood_proto::{Message, Packed, Remainder, Vector};
use relaywood_station::fuzzing::deframe;

const MAX_LEN: usize = 4096;

static SAID: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut cluster = Cluster::new(60);
    cluster.restart(relaywood_fuzz::LEAF, true);
    (0..20).for_each(|_| cluster.tick());
    cluster.said.into_iter().map(|(_, _, bytes)| bytes).collect()
});

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    Stream(&'a [u8]),
    Message(u16, Vec<Splice<'a>>),
    Vector(Vec<i16>, Vec<Splice<'a>>),
}

fn read(bytes: &[u8]) {
    assert!(bytes.len() <= MAX_LEN);
    match Message::decode(bytes) {
        Ok(Message::Parcel(parcel)) => drop(parcel.sum.unpack(PARAMETERS / 2)),
        Ok(Message::Sealed { seal, remainder, .. }) => {
            _ = (seal.digest(), seal.manifest.unpack(|_| None));
            if let Remainder::Whole(rest) | Remainder::Beyond { rest, .. } = remainder {
                _ = rest.unpack(PARAMETERS / 2);
            }
        }
        _ => {}
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| match input {
    Input::Stream(stream) => deframe(stream, MAX_LEN).iter().for_each(|bytes| read(bytes)),
    Input::Message(choice, splices) => {
        let mut bytes = pick(&SAID, choice).expect("the cluster spoke").clone();
        spoil(&mut bytes, &splices);
        read(&bytes[..bytes.len().min(MAX_LEN)]);
    }
    Input::Vector(values, splices) => {
        let vector = Vector(values.into_iter().map(i32::from).collect());
        let mut bytes = vector.pack().0.to_vec();
        spoil(&mut bytes, &splices);
        let unpacked = Packed(bytes.into()).unpack(vector.0.len());
        assert!(!splices.is_empty() || unpacked == Ok(vector));
    }
});
