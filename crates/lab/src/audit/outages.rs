//! When each station was not up and connected, by the lab's own list of what it did.

use std::collections::BTreeSet;
use std::ops::Range;

use relaywood_proto::Amendment;

use super::{Evidence, quarantine};
use crate::faults::{Episode, OPEN};
use crate::scenario::Kind;

/// Each station's spells of being dead, paused, cut off, hostile, or in quarantine for that.
#[derive(Clone)]
pub struct Outages(pub Vec<Vec<Range<u64>>>);

impl Outages {
    pub fn new(evidence: &Evidence) -> Outages {
        let count = evidence.scenario.stations.count;
        let mut outages = vec![Vec::new(); count];
        for episode in &evidence.seen.episodes {
            let out = match episode.fault.kind {
                Kind::SlowLink => Vec::new(),
                // It is the side that cannot seal that is cut off, whichever the scenario named.
                Kind::Partition if can_seal(evidence, episode.start_us, &episode.targets) => {
                    (0..count).filter(|station| !episode.targets.contains(station)).collect()
                }
                _ => episode.targets.clone(),
            };
            out.into_iter().for_each(|station| outages[station].push(episode.span_us()));
        }
        for spell in quarantine::list(evidence).into_iter().filter(|spell| spell.deserved) {
            outages[spell.station].push(spell.span_us);
        }
        Outages(outages)
    }

    /// Whether the station was up and connected from one moment to another.
    pub fn is_clear(&self, station: usize, from_us: u64, to_us: u64) -> bool {
        self.clear_since_us(station, to_us) <= from_us
    }

    /// The end of the station's last outage to start before `at_us`.
    fn clear_since_us(&self, station: usize, at_us: u64) -> u64 {
        let earlier = self.0[station].iter().filter(|outage| outage.start <= at_us);
        earlier.map(|outage| outage.end).max().unwrap_or(0)
    }

    /// The spells in which the connected stations were too few to seal.
    pub fn without_quorum(&self, evidence: &Evidence) -> Vec<Range<u64>> {
        let edges = evidence.seen.episodes.iter().flat_map(|e: &Episode| [e.start_us, e.end_us]);
        let edges = Vec::from_iter(BTreeSet::from_iter(edges.chain([OPEN])));
        let mut spells: Vec<Range<u64>> = Vec::new();
        for span in edges.windows(2) {
            let up: Vec<_> =
                (0..self.0.len()).filter(|s| self.is_clear(*s, span[0], span[0])).collect();
            if can_seal(evidence, span[0], &up) {
                continue;
            }
            match spells.last_mut().filter(|last| last.end == span[0]) {
                Some(last) => last.end = span[1],
                None => spells.push(span[0]..span[1]),
            }
        }
        spells
    }
}

/// Whether `stations` hold a majority of the council of that moment, and a third of the roster.
fn can_seal(evidence: &Evidence, at_us: u64, stations: &[usize]) -> bool {
    let sealed = evidence.records.chain.values().take_while(|sealed| sealed.at_us <= at_us);
    let amendments = sealed.flat_map(|sealed| &sealed.seal.amendments);
    let council =
        amendments.fold(evidence.founding_council, |council, amendment| match amendment {
            Amendment::Council(seats) => seats,
            _ => council,
        });
    let seats = council.iter().filter(|member| stations.contains(&member.index())).count();
    2 * seats > council.len() && 3 * stations.len() >= evidence.scenario.stations.count
}
