//! When each station was not up and connected, by the lab's own list of what it did.

use std::collections::BTreeSet;
use std::ops::Range;

use relaywood_proto::{Amendment, StationId, generation};

use super::{Evidence, quarantine};
use crate::faults::{Episode, OPEN};
use crate::scenario::Kind;

/// How long a majority of the trusted stations may take to go on without the council.
const TAKEOVER_US: u64 = 15_000_000;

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
                Kind::Partition if goes_on_among(evidence, episode) => {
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
            let electorate = Electorate::at(evidence, span[0]);
            if electorate.can_seal(&up) {
                continue;
            }
            let due_us = electorate.must_take_over(&up).then_some(span[0] + TAKEOVER_US);
            let ends = due_us.into_iter().chain(taken_over_us(evidence, span[0]));
            let span = [span[0], ends.fold(span[1], u64::min)];
            match spells.last_mut().filter(|last| last.end == span[0]) {
                Some(last) => last.end = span[1],
                None => spells.push(span[0]..span[1]),
            }
        }
        spells
    }
}

/// Who has a seat at some moment, and which trusted stations count.
pub struct Electorate<'a> {
    pub council: &'a [StationId],
    counted: Vec<StationId>,
    roster_size: usize,
}

impl<'a> Electorate<'a> {
    pub fn at(evidence: &Evidence<'a>, at_us: u64) -> Electorate<'a> {
        let (mut council, mut absent) = (evidence.founding_council, &BTreeSet::new());
        let sealed = evidence.records.chain.values().take_while(|sealed| sealed.at_us <= at_us);
        for amendment in sealed.flat_map(|sealed| &sealed.seal.amendments) {
            match amendment {
                Amendment::Council(seats) => council = seats,
                Amendment::Absent(stations) => absent = stations,
                _ => {}
            }
        }
        let counted = evidence.roster.relays().filter(|id| !absent.contains(id)).collect();
        Electorate { council, counted, roster_size: evidence.scenario.stations.count }
    }

    /// How many of those that count are among `stations`, and how many are not.
    fn split(&self, stations: &[usize]) -> (usize, usize) {
        let among = self.counted.iter().filter(|id| stations.contains(&id.index())).count();
        (among, self.counted.len() - among)
    }

    /// Whether `stations` hold a majority of the council and a third of the roster, and the rest are no majority.
    fn can_seal(&self, stations: &[usize]) -> bool {
        let seats = self.council.iter().filter(|member| stations.contains(&member.index())).count();
        let (among, others) = self.split(stations);
        2 * seats > self.council.len() && 3 * stations.len() >= self.roster_size && others <= among
    }

    /// Whether they must found a new council: they are enough to vouch, even if all have just restarted.
    fn must_take_over(&self, stations: &[usize]) -> bool {
        let (all, (_, away)) = (self.counted.len(), self.split(stations));
        let outside = || self.counted.iter().filter(|id| !self.council.contains(id));
        let present = outside().filter(|id| stations.contains(&id.index())).count();
        2 * (away + (all / 6).max(1)) <= all
            && present >= all.div_ceil(2).min(2 * outside().count() / 3 + 1)
            && 3 * stations.len() >= self.roster_size
    }
}

/// Whether the run goes on among the `targets` of a partition, sooner or later, and not among the rest.
fn goes_on_among(evidence: &Evidence, episode: &Episode) -> bool {
    let electorate = Electorate::at(evidence, episode.start_us);
    let (among, others) = electorate.split(&episode.targets);
    electorate.can_seal(&episode.targets) || among > others
}

/// When the stations first sealed under a new council, after `at_us`.
fn taken_over_us(evidence: &Evidence, at_us: u64) -> Option<u64> {
    let seals = || evidence.records.chain.values();
    let old = seals().take_while(|sealed| sealed.at_us <= at_us).last();
    let old = old.map_or(0, |sealed| generation(sealed.seal.term));
    seals().find(|sealed| generation(sealed.seal.term) > old).map(|sealed| sealed.at_us)
}
