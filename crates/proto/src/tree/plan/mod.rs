//! The tree that the stations aim for. Every station works it out alone, from the metadata.
//!
//! The plan is a set of branches, and the head of each attaches to whoever leads the council. It is first
//! made from the roster alone, and then mended for the present council, leader and demoted relays. So
//! when one of those changes, few stations move. Safety never depends on any of this.

mod growth;
mod prices;

use std::collections::BTreeSet;

use relaywood_optim::Survey;

use self::growth::{Parents, Seed};
use self::prices::{Bill, Centre, Traffic};
pub use self::prices::{Busiest, Direction};
use crate::config::LINK_SHARE;
use crate::council::seats;
use crate::sealing::period::{self, Limit, Needs};
use crate::sealing::widths::{Widths, slowest_mbit};
use crate::timers::MAX_PERIOD;
use crate::{Chain, Micros, Roster, Settings, StationId};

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
    parents: Parents,
    /// The stations that may relay, the most central first.
    relays: Vec<StationId>,
    centre: Centre,
    /// The slowest link that the rounds leave time for.
    slowest_mbit: f32,
    /// Whether it was made deep on purpose. Entries then do not follow it.
    is_deep: bool,
    /// The least link on which a station can take a child that was not planned for it.
    deputy_mbit: f32,
}

/// The pace that a run is expected to keep, before anything has been measured.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Forecast {
    /// The time that a sweep takes.
    pub sweep: Micros,
    /// Why it is no shorter.
    pub limit: Limit,
    /// The link that a round keeps busy for longest.
    pub busiest: Busiest,
}

/// The length of a round whose vectors fill the busiest link for `planned`, if delays are short.
fn expected_period(settings: &Settings, planned: Micros) -> (Micros, Limit) {
    let survey = &Survey::default();
    period::choose(
        settings,
        Needs {
            survey,
            reach: 1,
            planned,
            worked: 0,
            measured: 0,
            present: MAX_PERIOD,
            is_untried: false,
        },
    )
}

impl Plan {
    /// Plans the tree for a council that is led by its fastest member. Demoted stations, and those that
    /// may not relay, become leaves.
    pub fn new(
        settings: &Settings,
        roster: &Roster,
        council: &[StationId],
        demoted: &BTreeSet<StationId>,
    ) -> Plan {
        Plan::around(settings, roster, Centre::new(roster, council, None), demoted)
    }

    /// The plan as of a chain's newest seal.
    pub(crate) fn of(settings: &Settings, chain: &Chain) -> Plan {
        Plan::around(settings, chain.roster(), Centre::of(chain), &chain.metadata().demoted)
    }

    /// Whether the lead has changed hands since this plan was made.
    pub(crate) fn has_old_leader(&self, chain: &Chain) -> bool {
        Centre::of(chain).leader != self.centre.leader
    }

    fn around(
        settings: &Settings,
        roster: &Roster,
        centre: Centre,
        demoted: &BTreeSet<StationId>,
    ) -> Plan {
        let usual = &Centre::new(roster, &seats::founders(settings, roster, &|_| true), None);
        let mut ranking = roster.by_link();
        ranking.sort_by_key(|id| (!usual.members.contains(id), !roster.may_relay(*id)));
        let mut relays = ranking.clone();
        relays.retain(|id| roster.may_relay(*id) && !demoted.contains(id));
        relays.sort_by_key(|id| !centre.members.contains(id));

        let (slowest_mbit, is_deep) = (slowest_mbit(settings, roster), settings.min_diameter > 0);
        let deputy_mbit = if settings.layout.is_split() { 2.0 * slowest_mbit } else { 0.0 };
        let mut plan = Plan {
            parents: vec![None; roster.0.len()],
            relays,
            centre,
            slowest_mbit,
            is_deep,
            deputy_mbit,
        };
        if is_deep {
            plan.grow_deep(roster, settings.min_diameter as usize);
            return plan;
        }
        // No relay need be quicker than the slowest leaf, or than rounds would be on perfect links.
        let widths = Widths::nominal(settings, roster);
        let least =
            (widths.outward / slowest_mbit).max(LINK_SHARE * expected_period(settings, 0).0 as f32);
        let mut seed = Seed::new(roster, usual, widths, &ranking);
        let time = seed.fit(least);
        (seed.centre, seed.demoted) = (&plan.centre, demoted);
        seed.fit(time);
        plan.parents = seed.before.unwrap_or(plan.parents);
        plan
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

    /// The station's planned parent, or none if it attaches to the leader.
    pub fn parent(&self, station: StationId) -> Option<StationId> {
        self.parents.get(station.index()).copied().flatten()
    }

    /// Whether the leader's entries go from member to member along the tree. That takes longer, so it is
    /// done only where the leader's link has no room for them all.
    pub(crate) fn passes_entries(&self) -> bool {
        let is_far = |id: &StationId| self.parent(*id).is_some_and(|id| id != self.centre.leader);
        !self.is_deep && self.centre.members.iter().any(is_far)
    }

    pub(crate) fn leader_mbit(&self) -> f32 {
        self.centre.leader_mbit
    }

    /// The link that vectors of these widths keep busy for longest.
    pub(crate) fn busiest(&self, roster: &Roster, widths: Widths) -> Busiest {
        let bill = Bill::new(roster, &self.centre, &self.parents, widths, !self.is_deep);
        let counts = |id: &StationId| {
            let is_leaf = bill.branches[id.index()] == 1 && !self.centre.members.contains(id);
            !is_leaf || roster.link_mbit(*id) >= self.slowest_mbit
        };
        let times = roster.iter().map(|(id, _)| id).filter(counts);
        let times = times.map(|id| (id, bill.time(roster, &self.centre, id)));
        let (station, time) =
            times.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or((self.centre.leader, 0.0));
        let Traffic { down, up } = bill.traffic[station.index()];
        let direction = if up > down { Direction::Up } else { Direction::Down };
        Busiest { station, direction, time: time as Micros }
    }

    /// The pace that this plan is expected to allow.
    pub fn forecast(&self, settings: &Settings, roster: &Roster) -> Forecast {
        let busiest = self.busiest(roster, Widths::nominal(settings, roster));
        let (period, limit) = expected_period(settings, busiest.time);
        Forecast { sweep: period * Micros::from(settings.layout.fragments), limit, busiest }
    }

    /// The rate at which one whole sum would take as long as a round's vectors take on the busiest link.
    pub fn bottleneck_mbit(&self, settings: &Settings, roster: &Roster) -> f32 {
        let widths = Widths::nominal(settings, roster);
        widths.sum / self.busiest(roster, widths).time.max(1) as f32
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
        let elders = elders.filter(|id| roster.link_mbit(**id) >= self.deputy_mbit);
        let deputies =
            elders.filter(|id| parent.is_some() && self.parent(**id) == parent && near(id));
        let stations = nearby.iter().take(5).chain(deputies.take(2)).chain(distant.iter().take(4));
        stations.map(|id| Choice::Station(*id)).chain([Choice::Council]).collect()
    }
}

#[cfg(test)]
mod tests;
