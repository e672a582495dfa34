//! The state machine: a running cluster gets old, altered and made-up messages, and restarts.
//!
//! Any station may lie, except to Raft: council messages come only from the partly trusted one.

#![no_main]

use arbitrary::Arbitrary;
use relaywood_fuzz::{Cluster, LEAF, STATIONS, Splice, spoil};
use relaywood_proto::{Link, Message, StationId};

/// Long enough for every station's first updates to be sealed.
const WARM_UP_TICKS: u32 = 24;

#[derive(Arbitrary, Debug)]
enum Action<'a> {
    Wait(u8),
    /// A recent message comes again, changed.
    Repeat {
        age: u8,
        splices: Vec<Splice<'a>>,
        from_leaf: bool,
    },
    Invent {
        to: u8,
        from: u8,
        inward: bool,
        bytes: &'a [u8],
    },
    Restart {
        station: u8,
        wiped: bool,
    },
    Checkpoint,
}

fn station(choice: u8) -> StationId {
    StationId(u32::from(choice) % STATIONS)
}

fn inject(cluster: &mut Cluster, to: StationId, link: Link, bytes: &[u8]) {
    let lies_to_raft = matches!(Message::decode(bytes), Ok(Message::Council(_)));
    if link.peer() != to && (!lies_to_raft || link.peer() == LEAF) {
        cluster.inject(to, link, bytes);
    }
}

libfuzzer_sys::fuzz_target!(|actions: Vec<Action>| {
    let mut cluster = Cluster::new(WARM_UP_TICKS);
    assert!(cluster.sealed() > 0 && cluster.rejecting.is_empty(), "the warm-up went wrong");
    for action in actions.into_iter().take(24) {
        match action {
            Action::Wait(ticks) => (0..=ticks % 8).for_each(|_| cluster.tick()),
            Action::Repeat { age, splices, from_leaf } => {
                let place = cluster.said.len().saturating_sub(1 + usize::from(age));
                let (to, link, mut bytes) = cluster.said[place].clone();
                spoil(&mut bytes, &splices);
                inject(&mut cluster, to, if from_leaf { Link::In(LEAF) } else { link }, &bytes);
            }
            Action::Invent { to, from, inward, bytes } => {
                let link = if inward { Link::In(station(from)) } else { Link::Out(station(from)) };
                inject(&mut cluster, station(to), link, bytes);
            }
            // The council's only member keeps its disk: nothing could survive the loss of that.
            Action::Restart { station: choice, wiped } => {
                cluster.restart(station(choice), wiped && station(choice) != StationId(0));
            }
            Action::Checkpoint => cluster.checkpoint(),
        }
    }
    (0..4).for_each(|_| cluster.tick());
});
