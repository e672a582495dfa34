//! What the lab measures from outside while the stations train.

use serde::Serialize;

use crate::cluster::Cluster;
use crate::faults::{Injector, Tree};
use crate::folder::size_of_folder;
use crate::stats::Spread;

const TREE_EVERY_S: f64 = 0.5;
const FOOTPRINTS: f64 = 30.0;
const MIN_FOOTPRINT_EVERY_S: f64 = 5.0;

/// Steps taken, against the steps that the stations' draws allow in the same time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    pub taken: f64,
    pub allowed: f64,
}

impl Pace {
    fn add(&mut self, taken: f64, allowed: f64) {
        self.taken += taken;
        self.allowed += allowed;
    }

    pub fn rate(&self) -> Option<f64> {
        (self.allowed > 0.0).then(|| self.taken / self.allowed)
    }
}

/// The memory and disk of the stations that were up at some moment.
#[derive(Clone, Debug, Serialize)]
pub struct Footprint {
    pub at_s: f64,
    pub rss_mb: Spread,
    pub state_mb: Spread,
    pub record_mb: Spread,
}

/// The measurements so far.
#[derive(Clone, Debug, Default)]
pub struct Watch {
    /// Of every station, while no fault is in force.
    pub calm: Pace,
    /// Of the stations that no fault in force targets, while some fault is.
    pub bystanders: Pace,
    /// Of the stations that no fault has touched yet. Only the machine can have slowed those.
    pub unharmed: Pace,
    pub diameters: Vec<f64>,
    /// Whether each station was ever seen with a child.
    pub relayed: Vec<bool>,
    pub footprints: Vec<Footprint>,
    steps: Vec<u64>,
    harmed: Vec<bool>,
    last_s: f64,
}

impl Watch {
    pub fn new(stations: usize) -> Watch {
        Watch {
            relayed: vec![false; stations],
            steps: vec![0; stations],
            harmed: vec![false; stations],
            ..Watch::default()
        }
    }

    /// Counts the steps since the last call. The faults in force must not have changed meanwhile.
    pub fn count_steps(&mut self, at_s: f64, speeds: &[f64], cluster: &Cluster, faults: &Injector) {
        let mut targeted = vec![false; speeds.len()];
        faults.active().flat_map(|episode| &episode.targets).for_each(|s| targeted[*s] = true);
        let pace = if targeted.contains(&true) { &mut self.bystanders } else { &mut self.calm };
        for (station, row) in cluster.rows().iter().enumerate() {
            let steps = row.steps.get();
            let before = std::mem::replace(&mut self.steps[station], steps);
            let (taken, allowed) =
                ((steps - before) as f64, speeds[station] * (at_s - self.last_s));
            self.harmed[station] |= targeted[station];
            if !targeted[station] {
                pace.add(taken, allowed);
            }
            if !self.harmed[station] {
                self.unharmed.add(taken, allowed);
            }
        }
        if (at_s / TREE_EVERY_S).floor() > (self.last_s / TREE_EVERY_S).floor() {
            self.measure_tree(cluster);
        }
        self.last_s = at_s;
    }

    pub fn measure_tree(&mut self, cluster: &Cluster) {
        if let Some(tree) = Tree::observe(cluster) {
            self.diameters.push(tree.diameter().into());
            tree.relays().for_each(|relay| self.relayed[relay] = true);
        }
    }

    /// Measures memory and disk, if that is due.
    pub fn measure_footprint(&mut self, at_s: f64, duration_s: f64, cluster: &Cluster) {
        let every_s = MIN_FOOTPRINT_EVERY_S.max(duration_s / FOOTPRINTS);
        // Half an interval off the round numbers at which faults tend to start.
        if at_s < every_s * (self.footprints.len() as f64 + 0.5) {
            return;
        }
        let (stations, folder) = (cluster.running(), cluster.folder());
        let over = |measure: &dyn Fn(usize) -> f64| stations.iter().map(|s| measure(*s)).collect();
        self.footprints.push(Footprint {
            at_s,
            rss_mb: over(&|station| cluster.usage(station).rss_mb),
            state_mb: over(&|station| size_of_folder(&folder.state(station)) as f64 / 1e6),
            record_mb: over(&|station| size_of_folder(&folder.record(station)) as f64 / 1e6),
        });
    }

    /// The pace of the stations that no fault was holding, over the whole run.
    pub fn overall(&self) -> Pace {
        let (calm, bystanders) = (self.calm, self.bystanders);
        Pace { taken: calm.taken + bystanders.taken, allowed: calm.allowed + bystanders.allowed }
    }
}
