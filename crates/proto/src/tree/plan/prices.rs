//! What a round costs each link of a plan, in each direction.

use super::growth::Parents;
use crate::config::RELAY_SHARE;
use crate::sealing::widths::Widths;
use crate::{Chain, Micros, Roster, StationId};

/// The way that a link is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// What the station receives.
    Down,
    /// What it sends.
    Up,
}

/// The link that a round keeps busy for longest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Busiest {
    /// Whose it is.
    pub station: StationId,
    /// In which direction.
    pub direction: Direction,
    /// For how long.
    pub time: Micros,
}

/// The bits that cross one edge in a round.
#[derive(Clone, Copy)]
pub(super) struct Price {
    pub inward: f32,
    pub outward: f32,
}

/// The bits that one station receives and sends in a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub down: f32,
    pub up: f32,
}

impl Price {
    /// For the edge above a branch that has `branch` of the run's `stations`, and whose head has this link.
    pub fn new(
        widths: Widths,
        branch: usize,
        stations: usize,
        mbit: f32,
        is_member: bool,
    ) -> Price {
        let outward = if is_member { widths.entry } else { widths.outward };
        Price { inward: widths.of_branch(branch, stations, mbit), outward }
    }
}

impl Traffic {
    pub fn with_child(self, price: Price) -> Traffic {
        Traffic { down: self.down + price.inward, up: self.up + price.outward }
    }

    pub fn with_parent(self, price: Price) -> Traffic {
        Traffic { down: self.down + price.outward, up: self.up + price.inward }
    }

    /// The microseconds for which it keeps a link of this speed busy.
    pub fn time(self, link_mbit: f32) -> f32 {
        self.down.max(self.up) / link_mbit
    }
}

/// The council as a plan sees it.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Centre {
    pub members: Vec<StationId>,
    pub leader: StationId,
    /// The link that the leader is taken to have. One that is slower than most members' loses the lead
    /// rather than set the pace.
    pub leader_mbit: f32,
}

impl Centre {
    /// Without a `leader`, it is the member that would win an election.
    pub fn new(roster: &Roster, council: &[StationId], leader: Option<StationId>) -> Centre {
        let mut members: Vec<_> =
            council.iter().copied().filter(|id| roster.get(*id).is_some()).collect();
        members.sort_by(|a, b| roster.link_mbit(*b).total_cmp(&roster.link_mbit(*a)));
        let leader = leader.filter(|id| members.contains(id)).or(members.first().copied());
        let links = leader.iter().chain(members.get(members.len().saturating_sub(1) / 2));
        let leader_mbit = links.map(|id| roster.link_mbit(*id)).reduce(f32::max).unwrap_or(1e6);
        Centre { members, leader: leader.unwrap_or(StationId(0)), leader_mbit }
    }

    pub fn of(chain: &Chain) -> Centre {
        Centre::new(chain.roster(), &chain.metadata().council, chain.head().map(|seal| seal.signer))
    }

    pub fn link_mbit(&self, roster: &Roster, id: StationId) -> f32 {
        if id == self.leader { self.leader_mbit } else { roster.link_mbit(id) }
    }
}

/// What a tree asks of each station.
pub(super) struct Bill {
    /// By station, the size of its branch.
    pub branches: Vec<usize>,
    pub traffic: Vec<Traffic>,
}

impl Bill {
    /// If `passes_entries`, a member gets its entries from its parent, where that is a member too.
    pub fn new(
        roster: &Roster,
        centre: &Centre,
        parents: &Parents,
        widths: Widths,
        passes_entries: bool,
    ) -> Bill {
        let mut branches = vec![0; parents.len()];
        for (id, _) in roster.iter() {
            let path = std::iter::successors(Some(id), |id| parents[id.index()]);
            path.take_while(|id| *id != centre.leader).for_each(|id| branches[id.index()] += 1);
        }
        let (mut traffic, stations) = (vec![Traffic::default(); parents.len()], roster.size());
        for (id, _) in roster.iter().filter(|(id, _)| *id != centre.leader) {
            let mut connect = |parent: StationId, price| {
                traffic[id.index()] = traffic[id.index()].with_parent(price);
                traffic[parent.index()] = traffic[parent.index()].with_child(price);
            };
            let parent = parents[id.index()].unwrap_or(centre.leader);
            let is_member = centre.members.contains(&id);
            let feeds =
                parent == centre.leader || passes_entries && centre.members.contains(&parent);
            let (branch, mbit) = (branches[id.index()], roster.link_mbit(id));
            connect(
                parent,
                Price::new(widths, branch, stations as usize, mbit, is_member && feeds),
            );
            if is_member && !feeds {
                connect(centre.leader, Price { inward: 0.0, outward: widths.entry });
            }
        }
        Bill { branches, traffic }
    }

    /// The microseconds of each round that a station's link needs.
    pub fn time(&self, roster: &Roster, centre: &Centre, id: StationId) -> f32 {
        let is_leaf = self.branches[id.index()] == 1;
        let share = if is_leaf { 1.0 } else { RELAY_SHARE };
        self.traffic[id.index()].time(centre.link_mbit(roster, id)) / share
    }
}
