use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use relaywood_optim::Rate;

use super::*;
use crate::sealing::widths::Rounding;
use crate::tree::founding::refined;
use crate::{Layout, PublicKey, SECOND, Station, Trust};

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
        settings.layout = Layout::new(&[[20_000, 1]], 1);
        settings.council_size = Some(3);
        let council = (0..stations.min(3)).map(StationId).collect();
        Cluster { settings, roster, council, demoted: BTreeSet::new() }
    }

    /// Uneven links, and every kind of station that must be a leaf.
    fn mixed(seed: u64) -> Cluster {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::even(dice.random_range(1..200), dice.random_range(1..10));
        cluster.settings.min_diameter = [0, 0, 3, 12][dice.random_range(0..4)];
        cluster.settings.layout = Layout::new(&[[[20_000, 2_000_000][seed as usize % 2], 1]], 1);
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

    /// The first user's run: 400M parameters, links of 20 to 500 Mbit, and a fifth partly trusted.
    fn field(stations: u32, seed: u64) -> Cluster {
        let (dice, mut cluster) = (&mut SmallRng::seed_from_u64(seed), Cluster::even(stations, 16));
        for station in &mut cluster.roster.0 {
            station.link_mbit = 20.0 * 25f32.powf(dice.random());
            station.trust = if dice.random_ratio(1, 5) { Trust::Partial } else { Trust::Full };
        }
        let shapes = [[2000, 2000]; 100];
        cluster.settings = Settings::new(&[1.0], &shapes, &cluster.roster, Rate::Sgd(0.1), 60.0);
        cluster.council = seats::founders(&cluster.settings, &cluster.roster, &|_| true);
        cluster
    }

    fn led_by(&self, leader: StationId) -> Plan {
        let centre = Centre::new(&self.roster, &self.council, Some(leader));
        Plan::around(&self.settings, &self.roster, centre, &self.demoted)
    }

    fn forecast(&self, plan: &Plan) -> Forecast {
        plan.forecast(&self.settings, &self.roster)
    }

    fn moves(&self, from: &Plan, to: &Plan) -> usize {
        self.ids().filter(|id| from.parent(*id) != to.parent(*id)).count()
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
    assert_eq!(plan.bottleneck_mbit(&cluster.settings, &cluster.roster), 5.0);
}

#[test]
fn the_bottleneck_is_a_childs_share_of_the_busiest_link() {
    let mut cluster = Cluster::even(11, 1);
    cluster.council.truncate(1);
    cluster.roster.0[1..].iter_mut().for_each(|station| station.trust = Trust::Partial);
    let plan = cluster.plan();
    assert_eq!(cluster.children(&plan, Some(StationId(0))), 10);
    assert!((plan.bottleneck_mbit(&cluster.settings, &cluster.roster) - 8.5).abs() < 0.01);
}

#[test]
fn a_slow_minority_of_the_council_does_not_count_as_the_leader() {
    let mut cluster = Cluster::even(3, 1);
    cluster.roster.0[0].link_mbit = 1.0;
    assert_eq!(cluster.led_by(StationId(0)).centre.leader_mbit, 100.0);
    cluster.roster.0[1].link_mbit = 2.0;
    assert_eq!(cluster.led_by(StationId(0)).centre.leader_mbit, 2.0);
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

#[test]
fn a_large_runs_relays_add_little_to_a_sweep_whoever_leads() {
    for (stations, seed, most_s) in [(24, 1, 17.0), (96, 2, 19.5), (640, 3, 21.0), (640, 4, 21.0)] {
        let cluster = Cluster::field(stations, seed);
        for plan in cluster.council.iter().map(|leader| cluster.led_by(*leader)) {
            // A link of 20 Mbit/s alone needs 16 s, and the arithmetic 16.7.
            let Forecast { sweep, .. } = cluster.forecast(&plan);
            assert!(sweep as f32 <= most_s * 1e6, "{stations}: {sweep} us");
        }
    }
}

#[test]
fn where_the_leaders_link_would_be_full_it_has_few_children_and_members_feed_members() {
    let cluster = Cluster::field(640, 1);
    let plan = cluster.plan();
    let heads = cluster.children(&plan, None) - 1;
    assert!(heads + cluster.children(&plan, Some(cluster.council[0])) <= 5);
    assert!(cluster.council.iter().filter(|id| plan.parent(**id).is_some()).count() >= 3);
}

#[test]
fn faster_relays_have_more_children() {
    let cluster = Cluster::field(640, 1);
    let plan = cluster.plan();
    let mean_children = |mbits: std::ops::Range<f32>| {
        let relays =
            plan.relays.iter().filter(|id| mbits.contains(&cluster.roster.link_mbit(**id)));
        let children: Vec<_> = relays.map(|id| cluster.children(&plan, Some(*id))).collect();
        children.iter().sum::<usize>() as f32 / children.len() as f32
    };
    let means = [20.0..100.0, 100.0..250.0, 250.0..500.0].map(mean_children);
    assert!(means[0] < means[1] && 2.0 * means[1] < means[2], "{means:?}");
}

#[test]
fn few_stations_move_when_a_relay_is_demoted_or_a_seat_or_the_lead_changes_hands() {
    let mut cluster = Cluster::field(640, 2);
    let first = cluster.plan();
    let mut plans = vec![cluster.led_by(cluster.council[3])];
    for relay in first.relays[1..].iter().step_by(3).take(12) {
        cluster.demoted = BTreeSet::from([*relay]);
        plans.push(cluster.plan());
    }
    (cluster.council[2], cluster.demoted) = (first.relays[9], BTreeSet::new());
    plans.push(cluster.plan());
    for (index, plan) in plans.iter().enumerate() {
        let (moves, sweep) = (cluster.moves(&first, plan), cluster.forecast(plan).sweep);
        assert!(moves <= 24 && sweep <= 27 * SECOND, "plan {index}: {moves} moves, {sweep} us");
    }
}

#[test]
fn one_link_that_is_far_slower_than_the_rest_does_not_set_the_pace_of_the_coarse_stream() {
    let mut cluster = Cluster::field(24, 1);
    let slowest = cluster.roster.by_link()[22..].to_vec();
    let mut sweeps_s = slowest.into_iter().rev().map(|id| {
        cluster.roster.0[id.index()].link_mbit = 2.0;
        cluster.forecast(&cluster.plan()).sweep / SECOND
    });
    assert!(sweeps_s.next() < Some(17) && sweeps_s.next() > Some(133));
}

#[test]
fn a_run_is_founded_to_round_as_finely_as_its_links_have_room_for() {
    // The refinement, and the tenths of a bit that the slowest has room for.
    let founded = |stations, links: fn(f32) -> f32| {
        let Cluster { settings, mut roster, .. } = Cluster::field(stations, 1);
        roster.0.iter_mut().for_each(|station| station.link_mbit = links(station.link_mbit));
        let council = seats::founders(&settings, &roster, &|_| true);
        let settings = refined(settings, &roster, &council);
        let slowest = roster.link_mbit(roster.by_link()[stations as usize - 1]);
        (settings.refinement, (10.0 * Rounding::new(&settings, &roster).room(slowest)).round())
    };
    assert_eq!(founded(32, |mbit| mbit).0, 4);
    assert_eq!(founded(640, |mbit| mbit), (2, 6.0), "finer would make the sum too wide");
    let (refinement, room) = founded(32, |mbit| 10.0 * mbit);
    assert!(refinement == 8 && room > 22.0, "the leader's processor leaves every link room");
}
