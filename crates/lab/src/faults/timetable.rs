//! The scenario's faults and its churn, as one list in order of time.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::SliceRandom;
use relaywood_proto::{Genesis, Plan, StationId};

use super::Tree;
use crate::scenario::{Draw, Fault, Kind, Purpose, Scenario, Target};

/// A fault that is to come.
#[derive(Clone, Debug)]
pub struct PlannedFault {
    pub fault: Fault,
    pub is_churn: bool,
    /// Known beforehand, unless they depend on the running tree.
    pub targets: Option<Vec<usize>>,
}

/// Every fault that starts while the stations train.
#[derive(Clone, Debug)]
pub struct Timetable {
    pub faults: Vec<PlannedFault>,
}

impl Timetable {
    /// `genesis` is the run as it would be founded with everyone present. A late-joiner is absent
    /// from the start, so if its target depends on the tree, that run's planned tree decides.
    pub fn new(scenario: &Scenario, draws: &[Draw], genesis: &Genesis) -> Timetable {
        let written = scenario.faults.iter().cloned().map(|fault| (fault, false));
        let mut faults: Vec<_> = written.chain(churn(scenario)).enumerate().collect();
        faults.retain(|(_, (f, _))| f.at_s < scenario.duration_s || f.kind == Kind::LateJoin);
        faults.sort_by(|(_, (a, _)), (_, (b, _))| a.at_s.total_cmp(&b.at_s));

        let mut busy_until_s = vec![0.0; draws.len()];
        let planned = |(index, (mut fault, is_churn)): (usize, (Fault, bool))| {
            if fault.at_s >= scenario.duration_s {
                // Too late to join at all.
                fault.at_s = f64::INFINITY;
            }
            // A station that another fault already holds is drawn only if no other is left.
            let pick = |count: usize, among: &dyn Fn(&Draw) -> bool| {
                let mut drawn: Vec<_> = (0..draws.len()).filter(|s| among(&draws[*s])).collect();
                drawn.shuffle(&mut scenario.rng(Purpose::Fault(index)));
                drawn.sort_by_key(|station| busy_until_s[*station] > fault.at_s);
                drawn.into_iter().take(count).collect()
            };
            let targets: Option<Vec<usize>> = match fault.target {
                Target::Stations(ref list) => {
                    Some(BTreeSet::from_iter(list).into_iter().map(|s| *s as usize).collect())
                }
                Target::All => Some((0..draws.len()).collect()),
                Target::Founders => Some(genesis.council.iter().map(|id| id.index()).collect()),
                Target::Region(at) => Some(pick(usize::MAX, &|draw| draw.region as usize == at)),
                Target::Random(count) => Some(pick(count, &|_| true)),
                Target::PartlyTrusted(count) => Some(pick(count, &|draw| draw.partly_trusted)),
                _ if fault.kind != Kind::LateJoin => None,
                _ => Some(planned_tree(genesis).resolve(&fault.target).unwrap_or_default()),
            };
            for station in targets.iter().flatten().filter(|_| fault.kind != Kind::LateJoin) {
                let until_s = fault.at_s + fault.for_s.unwrap_or(f64::INFINITY);
                busy_until_s[*station] = until_s.max(busy_until_s[*station]);
            }
            PlannedFault { fault, is_churn, targets }
        };
        Timetable { faults: faults.into_iter().map(planned).collect() }
    }

    /// The station that faults are least likely to strike: one that they seldom name, and a leaf.
    pub fn safest_station(&self, genesis: &Genesis) -> usize {
        let (roster, council) = (&genesis.roster, &genesis.council);
        let plan = Plan::new(&genesis.settings, roster, council, &BTreeSet::new());
        let relays: BTreeSet<_> = roster.iter().filter_map(|(id, _)| plan.parent(id)).collect();
        let risk = |id: &StationId| {
            let targets = self.faults.iter().flat_map(|planned| planned.targets.iter().flatten());
            let named = targets.filter(|station| **station == id.index()).count();
            let depth = std::iter::successors(Some(*id), |id| plan.parent(*id)).count();
            (named, relays.contains(id) || council.contains(id), depth)
        };
        roster.by_link().into_iter().min_by_key(risk).map_or(0, StationId::index)
    }

    /// The stations that are not there at the start.
    pub fn late_joiners(&self) -> Vec<usize> {
        let late = self.faults.iter().filter(|planned| planned.fault.kind == Kind::LateJoin);
        late.flat_map(|planned| planned.targets.iter().flatten().copied()).collect()
    }
}

/// Kills that arrive independently of each other, at the scenario's rate.
fn churn(scenario: &Scenario) -> impl Iterator<Item = (Fault, bool)> {
    let (mut rng, mut at_s) = (scenario.rng(Purpose::Churn), 0.0);
    let [shortest_s, longest_s] = scenario.churn.down_s;
    std::iter::from_fn(move || {
        at_s -= (1.0 - rng.random::<f64>()).ln() / scenario.kills_per_s();
        let fault = Fault {
            at_s,
            for_s: Some(rng.random_range(shortest_s..=longest_s)),
            kind: Kind::Kill,
            target: Target::Random(1),
            age_s: None,
            mbit: None,
            attack: None,
        };
        (at_s < scenario.duration_s).then_some((fault, true))
    })
}

fn planned_tree(genesis: &Genesis) -> Tree {
    let plan = Plan::new(&genesis.settings, &genesis.roster, &genesis.council, &BTreeSet::new());
    let leader = genesis.council.first().copied().unwrap_or(StationId(0));
    let parent = |(station, _)| Some(plan.parent(station).unwrap_or(leader).index());
    Tree::new(leader.index(), genesis.roster.iter().map(parent).collect())
}
