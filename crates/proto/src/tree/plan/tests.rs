use rand::{Rng, SeedableRng, rngs::SmallRng};

use relaywood_optim::Rate;

use super::*;
use crate::{PublicKey, Station, Trust};

/// All that a plan is made from.
struct Cluster {
    settings: Settings,
    roster: Roster,
    council: Vec<StationId>,
    demoted: BTreeSet<StationId>,
}

impl Cluster {
    /// Trusted stations with equal links, of which the first three are the council.
    fn even(stations: u32, regions: u32) -> Cluster {
        let station = |index| Station {
            name: String::new(),
            key: PublicKey([0; 32]),
            region: index % regions,
            address: Some(String::new()),
            link_mbit: 100.0,
            trust: Trust::Full,
        };
        let roster = Roster((0..stations).map(station).collect());
        let mut settings = Settings::new(&[1.0], &[[1, 1]], &roster, Rate::Sgd(0.1), 60.0);
        settings.layout = Layout::new(&[[200_000, 1]], 1);
        let council = (0..stations.min(3)).map(StationId).collect();
        Cluster { settings, roster, council, demoted: BTreeSet::new() }
    }

    /// Uneven links, and every kind of station that must be a leaf.
    fn mixed(seed: u64) -> Cluster {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::even(dice.random_range(1..200), dice.random_range(1..10));
        cluster.settings.min_diameter = [0, 0, 3, 12][dice.random_range(0..4)];
        for (id, station) in (0..).map(StationId).zip(&mut cluster.roster.0) {
            station.link_mbit = 20.0 * 25f32.powf(dice.random());
            match dice.random_range(0..10) {
                0 => _ = cluster.demoted.insert(id),
                _ if cluster.council.contains(&id) => {}
                1 | 2 => station.trust = Trust::Partial,
                3 => station.trust = Trust::Removed,
                4 => station.address = None,
                _ => {}
            }
        }
        cluster
    }

    fn plan(&self) -> Plan {
        Plan::new(&self.settings, &self.roster, &self.council, &self.demoted)
    }

    fn ids(&self) -> impl Iterator<Item = StationId> {
        self.roster.iter().map(|(id, _)| id)
    }

    fn children(&self, plan: &Plan, parent: Option<StationId>) -> usize {
        self.ids().filter(|id| plan.parent(*id) == parent).count()
    }
}

/// The station, its parent and so on, up to the head of its branch.
fn path(plan: &Plan, station: StationId) -> Vec<StationId> {
    let path = std::iter::successors(Some(station), |id| plan.parent(*id));
    let path: Vec<_> = path.take(plan.parents.len() + 1).collect();
    assert!(path.len() <= plan.parents.len(), "a cycle above {station}");
    path
}

#[test]
fn every_station_reaches_the_leader_through_stations_that_may_relay() {
    for (seed, cluster) in (0..200).map(|seed| (seed, Cluster::mixed(seed))) {
        let plan = cluster.plan();
        for relay in cluster.ids().flat_map(|id| path(&plan, id).split_off(1)) {
            let is_fit = cluster.roster.may_relay(relay) && !cluster.demoted.contains(&relay);
            assert!(is_fit, "seed {seed}: {relay} has children");
        }
    }
}

/// Stations repair the tree without asking anyone, so no mix of their choices may form a cycle.
#[test]
fn fallbacks_start_with_the_planned_parent_lead_only_inward_and_end_with_the_council() {
    for (seed, cluster) in (0..200).map(|seed| (seed, Cluster::mixed(seed))) {
        let plan = cluster.plan();
        let rank = |id| {
            (
                path(&plan, id).len(),
                plan.relays.iter().position(|one| *one == id).unwrap_or(usize::MAX),
            )
        };
        for id in cluster.ids() {
            let choices = plan.choices(&cluster.roster, id);
            assert_eq!(choices[0], plan.parent(id).map_or(Choice::Council, Choice::Station));
            assert!(choices.last() == Some(&Choice::Council) && choices.len() <= 12);
            for choice in choices {
                let Choice::Station(fallback) = choice else { continue };
                let is_inward = rank(fallback) < rank(id) && plan.relays.contains(&fallback);
                assert!(is_inward, "seed {seed}: {id} may fall back on {fallback}");
            }
        }
    }
}

#[test]
fn members_of_the_council_attach_to_the_leader() {
    let cluster = Cluster::even(100, 2);
    let plan = cluster.plan();
    assert!(cluster.council.iter().all(|member| plan.parent(*member).is_none()));
}

#[test]
fn a_large_cluster_is_shallow_and_few_of_its_edges_leave_a_region() {
    let cluster = Cluster::even(640, 16);
    let (plan, region) = (cluster.plan(), |id| cluster.roster.region(id));
    let depth = cluster.ids().map(|id| path(&plan, id).len()).max().unwrap();
    let far = cluster.ids().filter(|id| plan.parent(*id).map(region) != Some(region(*id))).count();
    assert!(depth <= 10 && far <= 64, "{depth} deep, and {far} edges between regions");
}

#[test]
fn fast_links_are_inside_and_slow_ones_are_leaves() {
    let mut cluster = Cluster::even(60, 1);
    cluster.roster.0[3..40].iter_mut().for_each(|station| station.link_mbit = 5.0);
    let plan = cluster.plan();
    let mut parents = cluster.ids().filter_map(|id| plan.parent(id));
    assert!(parents.all(|parent| cluster.roster.link_mbit(parent) == 100.0));
    assert_eq!(plan.bottleneck_mbit(), 5.0);
}

#[test]
fn the_bottleneck_is_a_childs_share_of_the_busiest_link() {
    let mut cluster = Cluster::even(11, 1);
    cluster.council.truncate(1);
    cluster.roster.0[1..].iter_mut().for_each(|station| station.trust = Trust::Partial);
    let plan = cluster.plan();
    assert_eq!((cluster.children(&plan, Some(StationId(0))), plan.bottleneck_mbit()), (10, 10.0));
}

#[test]
fn a_slow_minority_of_the_council_does_not_count_as_the_leader() {
    let mut cluster = Cluster::even(3, 1);
    cluster.roster.0[0].link_mbit = 1.0;
    assert_eq!(centre_mbit(&cluster.roster, &cluster.council), 100.0);
    cluster.roster.0[1].link_mbit = 2.0;
    assert_eq!(centre_mbit(&cluster.roster, &cluster.council), 2.0);
}

/// The leader heads one of the branches, which is one hop shorter for it.
#[test]
fn a_deep_plan_is_as_wide_as_was_asked() {
    for (stations, regions, min_diameter) in [(32, 4, 12), (128, 1, 7), (640, 16, 12), (64, 8, 3)] {
        let mut cluster = Cluster::even(stations, regions);
        cluster.settings.min_diameter = min_diameter;
        let (plan, mut branches) = (cluster.plan(), BTreeMap::new());
        for path in cluster.ids().map(|id| path(&plan, id)) {
            let length = branches.entry(*path.last().unwrap()).or_insert(0);
            *length = path.len().max(*length);
        }
        branches.entry(cluster.council[0]).and_modify(|length| *length -= 1);
        let mut lengths: Vec<_> = branches.into_values().collect();
        lengths.sort_by_key(|length| Reverse(*length));
        assert!(lengths[0] + lengths[1] >= min_diameter as usize, "{stations}: {lengths:?}");
    }
}
