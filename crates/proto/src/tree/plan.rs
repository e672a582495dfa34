//! The tree that the stations aim for. Every station works it out alone, from the metadata.
//!
//! The plan is a set of branches. The head of each branch attaches to whoever leads the council, so a change
//! of leader needs no new plan. Safety never depends on any of this.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use crate::config::{FAR_S, NEAR_S, NOMINAL_BITS, SERVE_S};
use crate::{FragmentId, Layout, Roster, Settings, StationId};

/// A place in a station's list of parents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// This station.
    Station(StationId),
    /// The leader, or failing that any member of the council.
    Council,
}

/// Who should be whose parent.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// By station. The head of a branch has none.
    parents: Vec<Option<StationId>>,
    /// The stations that may relay, each after its parent.
    relays: Vec<StationId>,
    /// The slowest rate at which any station must be able to move one vector a round.
    bottleneck_mbit: f32,
}

/// A station that can take children, while the plan is being made.
struct Slot {
    /// None for the leader.
    station: Option<StationId>,
    /// When a vector that left the leader at time zero would reach its next child.
    next_s: f32,
    send_s: f32,
}

/// The link that the leader is sure to have. The lead goes to the fastest member that lives, and a
/// majority does, so a slow member in the minority never sets the pace.
fn centre_mbit(roster: &Roster, council: &[StationId]) -> f32 {
    let members = council.iter().filter_map(|id| roster.get(*id));
    let mut links: Vec<_> = members.map(|station| station.link_mbit).collect();
    links.sort_by(f32::total_cmp);
    links.get(links.len() / 2).map_or(1e6, |mbit| mbit.min(1e6))
}

impl Plan {
    /// Plans the tree. Demoted stations, and those that may not relay, become leaves.
    pub fn new(
        settings: &Settings,
        roster: &Roster,
        council: &[StationId],
        demoted: &BTreeSet<StationId>,
    ) -> Plan {
        let (mut relays, leaves): (Vec<_>, Vec<_>) = (roster.by_link().into_iter())
            .partition(|id| roster.may_relay(*id) && !demoted.contains(id));
        relays.sort_by_key(|id| !council.contains(id));
        let centre_mbit = centre_mbit(roster, council);

        let mut plan = Plan { parents: vec![None; roster.0.len()], relays, bottleneck_mbit: 0.0 };
        if settings.min_diameter == 0 {
            plan.grow_shallow(roster, council, &leaves, &settings.layout, centre_mbit);
        } else {
            plan.grow_deep(roster, settings.min_diameter as usize);
        }
        plan.bottleneck_mbit = plan.find_bottleneck(roster, council, centre_mbit);
        plan
    }

    /// Gives each station, fastest first, the parent through which a vector would reach it soonest.
    fn grow_shallow(
        &mut self,
        roster: &Roster,
        council: &[StationId],
        leaves: &[StationId],
        layout: &Layout,
        centre_mbit: f32,
    ) {
        let vector_mbit = layout.len(FragmentId(0)) as f32 * NOMINAL_BITS / 1e6;
        let slot = |station, arrival_s: f32, link_mbit: f32| {
            let send_s = vector_mbit / link_mbit + SERVE_S;
            Slot { station, next_s: arrival_s + send_s, send_s }
        };
        let mut slots = vec![slot(None, 0.0, centre_mbit)];
        // Each region's slots, soonest first. The bits of positive floats sort as they do.
        let mut queues: BTreeMap<u32, BinaryHeap<Reverse<(u32, usize)>>> = BTreeMap::new();
        for (place, &id) in self.relays.iter().chain(leaves).enumerate() {
            let (is_relay, region) = (place < self.relays.len(), roster.region(id));
            let member = is_relay && council.contains(&id);
            // One link from the leader into each region is enough.
            let may_head = slots.len() == 1 || member || is_relay && !queues.contains_key(&region);
            let by_relay = queues.iter().filter(|_| !member).filter_map(|(there, queue)| {
                let Reverse((_, best)) = *queue.peek()?;
                Some((best, slots[best].next_s + if *there == region { NEAR_S } else { FAR_S }))
            });
            let by_leader = may_head.then(|| (0, slots[0].next_s + FAR_S));
            let soonest = by_leader.into_iter().chain(by_relay).min_by(|a, b| a.1.total_cmp(&b.1));
            let (best, at_s) = soonest.expect("the leader's slot, or a relay's");
            self.parents[id.index()] = slots[best].station;
            slots[best].next_s += slots[best].send_s;
            if let Some(queue) = slots[best].station.and_then(|p| queues.get_mut(&roster.region(p)))
            {
                queue.pop();
                queue.push(Reverse((slots[best].next_s.to_bits(), best)));
            }
            if is_relay {
                let mut new = slot(Some(id), at_s, roster.link_mbit(id));
                if member && layout.is_large() {
                    // The busiest link sets the pace. The first member usually leads, and so has
                    // the others to serve already.
                    let served = if place == 0 { council.len() } else { 0 };
                    new.next_s = (1 + served) as f32 * new.send_s;
                }
                queues
                    .entry(region)
                    .or_default()
                    .push(Reverse((new.next_s.to_bits(), slots.len())));
                slots.push(new);
            }
        }
    }

    /// Makes long branches of neighbouring regions: a line of relays, with the rest spread evenly along it.
    fn grow_deep(&mut self, roster: &Roster, min_diameter: usize) {
        let mut stations: Vec<_> = roster.iter().map(|(id, _)| id).collect();
        stations.sort_by_key(|id| roster.region(*id));
        let regions = stations.chunk_by(|a, b| roster.region(*a) == roster.region(*b)).count();
        let half = min_diameter.div_ceil(2);
        let branches = (self.relays.len() / (half + 1)).min(regions.max(4)).max(2);
        // With few branches, the leader's own is one of the two longest, and a fault shortens the whole.
        let length = if branches < 4 { half + 2 } else { half };
        for branch in 0..branches {
            let members = &stations
                [stations.len() * branch / branches..stations.len() * (branch + 1) / branches];
            let members: BTreeSet<_> = members.iter().copied().collect();
            let line = self.relays.iter().filter(|id| members.contains(id)).copied();
            let line: Vec<_> = line.take((length - 1).max(1)).collect();
            line.windows(2).for_each(|pair| self.parents[pair[1].index()] = Some(pair[0]));
            let rest = members.iter().filter(|id| !line.contains(id));
            for (id, parent) in rest.zip(line.iter().rev().cycle()) {
                self.parents[id.index()] = Some(*parent);
            }
        }
    }

    fn find_bottleneck(&self, roster: &Roster, council: &[StationId], centre_mbit: f32) -> f32 {
        let mut children = BTreeMap::new();
        for (id, _) in roster.iter() {
            *children.entry(self.parent(id)).or_insert(0) += 1;
        }
        let count = |id| children.get(&id).copied().unwrap_or(0);
        let member_children = council.iter().map(|id| count(Some(*id))).max().unwrap_or(0);
        let centre = centre_mbit / (count(None) + member_children - 1).max(1) as f32;
        let shares = roster.iter().map(|(id, s)| s.link_mbit / count(Some(id)).max(1) as f32);
        shares.fold(centre, f32::min)
    }

    /// The station's planned parent, or none if it attaches to the leader.
    pub fn parent(&self, station: StationId) -> Option<StationId> {
        self.parents.get(station.index()).copied().flatten()
    }

    /// The rate left for one child at the busiest station, or that of the slowest link if less.
    pub fn bottleneck_mbit(&self) -> f32 {
        self.bottleneck_mbit
    }

    /// The station's planned parent and then its fallbacks. They lead only towards the centre, and end
    /// with the council.
    pub fn choices(&self, roster: &Roster, station: StationId) -> Vec<Choice> {
        let parent = self.parent(station);
        let ancestors: Vec<_> = std::iter::successors(parent, |id| self.parent(*id)).collect();
        let near = |id: &StationId| roster.region(*id) == roster.region(station);
        let nearby = 1 + ancestors.iter().skip(1).take_while(|id| near(id)).count();
        let (nearby, distant) = ancestors.split_at(nearby.min(ancestors.len()));
        // Elder siblings stand in for a region's only relay, so that the region stays together.
        let elders = self.relays.iter().take_while(|id| **id != station);
        let deputies =
            elders.filter(|id| parent.is_some() && self.parent(**id) == parent && near(id));
        let stations = nearby.iter().take(5).chain(deputies.take(2)).chain(distant.iter().take(4));
        stations.map(|id| Choice::Station(*id)).chain([Choice::Council]).collect()
    }
}

#[cfg(test)]
mod tests;
