//! Growing a tree whose relays have no more children than their links can serve.
//!
//! Stations join fastest first, each below the relay that would bring it a vector soonest, of those that
//! have room. With a small model there is always room, and the tree is as quick as it can be. Otherwise
//! the time that a round may take is raised until everyone fits.

use std::collections::{BTreeMap, BTreeSet};

use super::prices::{Bill, Centre, Price, Traffic};
use crate::config::{FAR_S, NEAR_S, PLANNED_SHARE, SERVE_S};
use crate::sealing::widths::Widths;
use crate::{Roster, StationId};

/// Each try allows a round this much longer than the last.
const LONGER: f32 = 1.08;
/// The most times that a tree is grown, as the sizes of its branches become known.
const REFITS: usize = 4;

static NOBODY: BTreeSet<StationId> = BTreeSet::new();

/// Each station's parent, by station. The head of a branch has none.
pub(super) type Parents = Vec<Option<StationId>>;

/// What a tree is grown from.
pub(super) struct Seed<'a> {
    pub roster: &'a Roster,
    pub centre: &'a Centre,
    pub widths: Widths,
    /// Every station, the most central first.
    pub ranking: &'a [StationId],
    /// By station, the size that its branch is expected to have.
    branches: Vec<usize>,
    /// The relays that must be leaves for now.
    pub demoted: &'a BTreeSet<StationId>,
    /// The last tree that was grown. The next departs from it as little as it can.
    pub before: Option<Parents>,
}

/// A station that can take children, or else the centre, to which the heads of the branches attach.
#[derive(Clone, Copy)]
struct Slot {
    /// When a vector that left the leader at time zero would reach its next child.
    next_s: f32,
    send_s: f32,
    depth: u32,
}

struct Growth<'a> {
    seed: &'a Seed<'a>,
    /// The microseconds for which a round may keep a relay's link busy.
    allowed: f32,
    parents: Parents,
    traffic: Vec<Traffic>,
    centre: Slot,
    slots: Vec<Option<Slot>>,
    /// Each region's relays that may have room, soonest first. The bits of positive floats sort as they do.
    open: BTreeMap<u32, BTreeSet<(u32, StationId)>>,
}

impl<'a> Seed<'a> {
    /// The relay in place `k` of the `ranking` is at first expected to head a `k`th of the run.
    pub fn new(
        roster: &'a Roster,
        centre: &'a Centre,
        widths: Widths,
        ranking: &'a [StationId],
    ) -> Seed<'a> {
        let mut branches = vec![1; roster.0.len()];
        for (place, id) in (1..).zip(ranking).filter(|(_, id)| roster.may_relay(**id)) {
            branches[id.index()] = ranking.len() / place;
        }
        Seed { roster, centre, widths, ranking, branches, demoted: &NOBODY, before: None }
    }

    /// Grows the tree for the shortest round from `time` microseconds on, and gives that length. A relay
    /// whose branches turn out too large for it then gives some up.
    pub fn fit(&mut self, mut time: f32) -> f32 {
        for _ in 0..REFITS {
            let parents;
            (parents, time) = self.grow(time);
            let bill = Bill::new(self.roster, self.centre, &parents, self.widths, true);
            let mut is_sound = true;
            for id in self.ranking.iter().filter(|id| **id != self.centre.leader) {
                let parent = parents[id.index()].unwrap_or(self.centre.leader);
                let (expected, found) = (&mut self.branches[id.index()], bill.branches[id.index()]);
                if found > *expected && bill.time(self.roster, self.centre, parent) > time {
                    (*expected, is_sound) = (found, false);
                }
            }
            self.before = Some(parents);
            if is_sound {
                break;
            }
        }
        time
    }

    fn grow(&self, least: f32) -> (Parents, f32) {
        let mut times = std::iter::successors(Some(least.max(1.0)), |time| Some(time * LONGER));
        let grown = times.find_map(|time| Some((Growth::new(self, time).run()?, time)));
        grown.expect("given time enough, the centre has room for everyone")
    }

    fn is_relay(&self, id: StationId) -> bool {
        self.roster.may_relay(id) && !self.demoted.contains(&id)
    }

    fn is_member(&self, id: StationId) -> bool {
        self.centre.members.contains(&id) && self.is_relay(id)
    }

    fn price(&self, id: StationId) -> Price {
        let (branch, mbit) = (self.branches[id.index()], self.roster.link_mbit(id));
        Price::new(self.widths, branch, self.ranking.len(), mbit, self.is_member(id))
    }

    fn slot(&self, arrival_s: f32, link_mbit: f32, depth: u32) -> Slot {
        let send_s = self.widths.outward / link_mbit / 1e6 + SERVE_S;
        Slot { next_s: arrival_s + send_s, send_s, depth }
    }
}

impl<'a> Growth<'a> {
    fn new(seed: &'a Seed, time: f32) -> Growth<'a> {
        let places = seed.roster.0.len();
        Growth {
            seed,
            allowed: PLANNED_SHARE * time,
            parents: vec![None; places],
            traffic: vec![Traffic::default(); places],
            centre: seed.slot(0.0, seed.centre.leader_mbit, 0),
            slots: vec![None; places],
            open: BTreeMap::new(),
        }
    }

    /// The council goes first. Then go those that can stay where they were, and then the rest.
    fn run(mut self) -> Option<Parents> {
        let seed = self.seed;
        let ranked = seed.ranking.iter().map(|id| (*id, seed.price(*id)));
        let (mut members, mut others): (Vec<_>, Vec<_>) =
            ranked.partition(|(id, _)| *id == seed.centre.leader || seed.is_member(*id));
        members.sort_by_key(|(id, _)| *id != seed.centre.leader);
        members.into_iter().try_for_each(|(id, price)| self.place(id, price))?;
        others.retain(|(id, price)| !self.keep(*id, *price));
        others.into_iter().try_for_each(|(id, price)| self.place(id, price))?;
        Some(self.parents)
    }

    /// Gives a station the parent that it had, if that one is in the tree and has room.
    fn keep(&mut self, id: StationId, price: Price) -> bool {
        let before = self.seed.before.as_ref().map(|parents| parents[id.index()]);
        let parent = before.filter(|parent| self.may_take(*parent, id, price));
        parent.map(|parent| self.attach(id, parent, price)).is_some()
    }

    fn place(&mut self, id: StationId, price: Price) -> Option<()> {
        if id == self.seed.centre.leader {
            // It heads a branch like any other, for the time when it does not lead.
            self.attach(id, None, Price { inward: 0.0, outward: 0.0 });
        } else if !self.keep(id, price) {
            let parent = self.soonest(id, price)?;
            self.attach(id, parent, price);
        }
        Some(())
    }

    fn soonest(&self, id: StationId, price: Price) -> Option<Option<StationId>> {
        let (seed, has_centre) = (self.seed, self.may_take(None, id, price));
        if has_centre && seed.is_member(id) {
            return Some(None);
        }
        // A chain would ask least of the links, so the depth has a limit.
        let is_fit = |relay: &Option<StationId>| {
            self.slot(*relay).is_some_and(|slot| slot.depth < seed.ranking.len().ilog2())
                && self.may_take(*relay, id, price)
        };
        let in_regions = self
            .open
            .values()
            .filter_map(|relays| relays.iter().map(|(_, relay)| Some(*relay)).find(is_fit));
        // One link from the leader into each region is enough.
        let may_head = seed.is_relay(id) && !self.open.contains_key(&seed.roster.region(id));
        let candidates = (has_centre && may_head).then_some(None).into_iter().chain(in_regions);
        let soonest =
            candidates.min_by(|a, b| self.arrival_s(*a, id).total_cmp(&self.arrival_s(*b, id)));
        soonest.or(has_centre.then_some(None))
    }

    fn slot(&self, parent: Option<StationId>) -> Option<Slot> {
        parent.map_or(Some(self.centre), |id| self.slots[id.index()])
    }

    fn arrival_s(&self, parent: Option<StationId>, id: StationId) -> f32 {
        let region = |id| self.seed.roster.region(id);
        let delay_s = if parent.map(region) == Some(region(id)) { NEAR_S } else { FAR_S };
        self.slot(parent).map_or(f32::INFINITY, |slot| slot.next_s + delay_s)
    }

    /// A member is fed by a member.
    fn may_take(&self, parent: Option<StationId>, id: StationId, price: Price) -> bool {
        let seed = self.seed;
        self.slot(parent).is_some()
            && parent.is_none_or(|parent| seed.is_member(parent) || !seed.is_member(id))
            && self.has_room(parent.unwrap_or(seed.centre.leader), price)
    }

    fn has_room(&self, id: StationId, price: Price) -> bool {
        let link_mbit = self.seed.centre.link_mbit(self.seed.roster, id);
        self.traffic[id.index()].with_child(price).time(link_mbit) <= self.allowed
            || self.allowed.is_infinite()
    }

    fn attach(&mut self, id: StationId, parent: Option<StationId>, price: Price) {
        let (seed, arrival_s) = (self.seed, self.arrival_s(parent, id));
        let Some(above) = self.slot(parent) else { return };
        let payer = parent.unwrap_or(seed.centre.leader);
        self.parents[id.index()] = parent;
        self.traffic[id.index()] = self.traffic[id.index()].with_parent(price);
        self.traffic[payer.index()] = self.traffic[payer.index()].with_child(price);
        let busier = Slot { next_s: above.next_s + above.send_s, ..above };
        match parent {
            Some(parent) => self.set_slot(parent, busier),
            None => self.centre = busier,
        }
        if seed.is_relay(id) {
            let link_mbit = seed.centre.link_mbit(seed.roster, id);
            let depth = above.depth + u32::from(id != seed.centre.leader);
            self.set_slot(id, seed.slot(arrival_s, link_mbit, depth));
        }
    }

    fn set_slot(&mut self, id: StationId, slot: Slot) {
        let leaf = Price::new(self.seed.widths, 1, self.seed.ranking.len(), 0.0, false);
        let has_room = self.has_room(id, leaf);
        let open = self.open.entry(self.seed.roster.region(id)).or_default();
        if let Some(old) = self.slots[id.index()].replace(slot) {
            open.remove(&(old.next_s.to_bits(), id));
        }
        open.extend(has_room.then_some((slot.next_s.to_bits(), id)));
    }
}
