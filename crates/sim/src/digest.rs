//! A digest of all that a run's nodes do. If a refactoring leaves it unchanged, it has changed no
//! behaviour that those seeds reach.

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};

use relaywood_proto::{Event, Link, Micros, Output, StationId};
use serde::Serialize;

use crate::sweep::for_each_seed;
use crate::{Draw, World};

/// Takes in every output of every node, with its time. Names and sentences are left out, so that they
/// are free to change.
#[derive(Default)]
pub(crate) struct Transcript(blake3::Hasher);

impl Transcript {
    fn add(&mut self, value: impl Serialize) {
        self.0.update(&postcard::to_stdvec(&value).expect("the protocol's types always encode"));
    }

    pub fn add_output(&mut self, now: Micros, station: StationId, output: &Output) {
        let named = |link: &Link| (link.peer(), matches!(link, Link::Out(_)));
        self.add((now, station));
        match output {
            Output::Dial(peer) => self.add((0, peer)),
            Output::HangUp(link) => self.add((1, named(link))),
            Output::Send(link, message) => self.add((2, named(link), &message.encode()[..])),
            Output::Write(_, write) => self.add((3, write.file, write.replace, &write.records)),
            Output::Flush(flush) => {
                self.add((4, flush.fragment, flush.weight, flush.backlog, flush.cap))
            }
            Output::Event(event) => self.add_event(event),
        }
    }

    fn add_event(&mut self, event: &Event) {
        match event {
            Event::Accepted(update) => self.add((5, update.id)),
            Event::Recovered(update) => self.add((6, update.id)),
            Event::Offered { round, manifest, checksum } => {
                self.add((7, round, manifest, checksum))
            }
            Event::Settled { id, outcome } => self.add((8, id, outcome)),
            Event::Heard { from, round, manifest } => self.add((9, from, round, manifest)),
            Event::Applied { seal, sum_bytes, .. } => self.add((10, seal, sum_bytes)),
            Event::Stepped { round, moved } => self.add((11, round, moved)),
            Event::Restored { round, from } => self.add((12, round, from)),
            Event::Parent { parent, .. } => self.add((13, parent)),
            Event::Leading(leads) => self.add((14, leads)),
            Event::Halted(_) => self.add(15),
            Event::Rejected { peer, .. } => self.add((16, peer)),
            Event::Sealed { id, round } => self.add((17, id, round)),
            Event::Abandoned { stable } => self.add((18, stable)),
        }
    }
}

/// The digest of each of `seeds`, in order. A run that breaks a promise counts as far as it got.
pub fn digests(draw: Draw, seeds: Range<u64>, threads: usize) -> Vec<(u64, blake3::Hash)> {
    let digest = |seed| {
        let mut world = World::new(draw(seed));
        world.transcript = Some(Transcript::default());
        let passed = panic::catch_unwind(AssertUnwindSafe(|| world.run().is_ok())).ok();
        let mut transcript = world.transcript.unwrap_or_default();
        transcript.add(passed);
        transcript.0.finalize()
    };
    let mut all = Vec::new();
    for_each_seed(seeds, threads, digest, |seed, digest| {
        all.push((seed, digest));
        true
    });
    all.sort_by_key(|(seed, _)| *seed);
    all
}
