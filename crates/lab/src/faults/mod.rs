//! Makes the scenario's faults happen.
//!
//! Faults may overlap. So a fault does not act on a station directly: whenever one starts or ends,
//! each of its targets is put in the state that all the faults now in force call for.

mod timetable;
mod tree;

use std::collections::VecDeque;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::clock::now_us;
use crate::cluster::Cluster;
use crate::control::Request;
use crate::folder::copy_folder;
use crate::scenario::{Draw, Fault, Kind};
use timetable::PlannedFault;
pub use timetable::Timetable;
pub use tree::Tree;

/// The end of an episode that is still going on.
pub const OPEN: u64 = u64::MAX;

/// A fault as it happened. Times are on the wall clock, like those in the stations' records.
#[derive(Clone, Debug)]
pub struct Episode {
    pub fault: Fault,
    pub is_churn: bool,
    pub targets: Vec<usize>,
    /// The other stations whose path to the leader went through a target.
    pub cut_off: Vec<usize>,
    pub start_us: u64,
    pub end_us: u64,
    /// For each target whose disk was destroyed: it lost what it wrote between these moments.
    pub erased_us: Vec<(usize, Range<u64>)>,
}

impl Episode {
    pub fn span_us(&self) -> Range<u64> {
        self.start_us..self.end_us
    }

    /// When the cluster first felt it. For a late join, that is the end of the station's absence.
    pub fn onset_us(&self) -> u64 {
        if self.fault.kind == Kind::LateJoin { self.end_us } else { self.start_us }
    }
}

/// A planned fault, and the copies of disks that it will need.
struct Pending {
    planned: PlannedFault,
    number: usize,
    /// When each station's disk was copied.
    copied_us: Option<Vec<u64>>,
}

/// Starts and ends the faults of a [`Timetable`], and notes what it did.
pub struct Injector {
    link_mbit: Vec<f64>,
    pending: VecDeque<Pending>,
    episodes: Vec<Episode>,
    /// The episodes in force, each with the training time at which it ends.
    active: Vec<(usize, f64)>,
}

impl Injector {
    /// Starts every station that is there from the beginning.
    pub fn launch(
        timetable: &Timetable,
        draws: &[Draw],
        cluster: &mut Cluster,
    ) -> Result<Injector> {
        let link_mbit = draws.iter().map(|draw| draw.link_mbit).collect();
        let mut injector = Injector {
            link_mbit,
            pending: VecDeque::new(),
            episodes: Vec::new(),
            active: Vec::new(),
        };
        for (number, planned) in timetable.faults.iter().cloned().enumerate() {
            if planned.fault.kind == Kind::LateJoin {
                let (targets, joins_s) =
                    (planned.targets.clone().unwrap_or_default(), planned.fault.at_s);
                injector.open(planned, targets, Vec::new(), joins_s);
            } else {
                injector.pending.push_back(Pending { planned, number, copied_us: None });
            }
        }
        injector.reconcile(&Vec::from_iter(0..draws.len()), cluster)?;
        Ok(injector)
    }

    /// The episodes in force.
    pub fn active(&self) -> impl Iterator<Item = &Episode> {
        self.active.iter().map(|(index, _)| &self.episodes[*index])
    }

    /// Starts and ends whatever is due after `elapsed_s` of training.
    pub fn advance(&mut self, elapsed_s: f64, cluster: &mut Cluster) -> Result<()> {
        self.end_where(cluster, |_, ends_s| ends_s <= elapsed_s)?;
        for pending in self.pending.iter_mut().filter(|pending| pending.copied_us.is_none()) {
            let fault = &pending.planned.fault;
            if fault.age_s.is_some_and(|age_s| fault.at_s - age_s <= elapsed_s) {
                pending.copy_disks(cluster)?;
            }
        }
        let mut next = 0;
        while let Some(Pending { planned, .. }) =
            self.pending.get(next).filter(|pending| pending.planned.fault.at_s <= elapsed_s)
        {
            // A fault that needs the tree waits until there is a leader.
            let tree = Tree::observe(cluster);
            let targets =
                planned.targets.clone().or_else(|| tree.as_ref()?.resolve(&planned.fault.target));
            match targets.and_then(|targets| Some((self.pending.remove(next)?, targets))) {
                Some((pending, targets)) => {
                    self.begin(pending, targets, tree, elapsed_s, cluster)?
                }
                None => next += 1,
            }
        }
        Ok(())
    }

    /// Training is over. Partitions, pauses and attacks end, and stations that were to come back do
    /// so now. Gives the faults that never found a target.
    pub fn end_with_training(&mut self, cluster: &mut Cluster) -> Result<Vec<Fault>> {
        self.end_where(cluster, |fault, ends_s| match fault.kind {
            Kind::Partition | Kind::Pause | Kind::Hostile | Kind::BitFlip => true,
            Kind::Kill | Kind::Wipe | Kind::Rollback | Kind::LateJoin => ends_s.is_finite(),
            Kind::SlowLink => false,
        })?;
        let missed = self.pending.drain(..).filter(|pending| !pending.planned.is_churn);
        Ok(missed.map(|pending| pending.planned.fault).collect())
    }

    pub fn into_episodes(self) -> Vec<Episode> {
        self.episodes
    }

    fn open(
        &mut self,
        planned: PlannedFault,
        targets: Vec<usize>,
        cut_off: Vec<usize>,
        ends_s: f64,
    ) -> usize {
        let PlannedFault { fault, is_churn, .. } = planned;
        let (start_us, end_us, erased_us) = (now_us(), OPEN, Vec::new());
        let episode = Episode { fault, is_churn, targets, cut_off, start_us, end_us, erased_us };
        self.active.push((self.episodes.len(), ends_s));
        self.episodes.push(episode);
        self.episodes.len() - 1
    }

    fn begin(
        &mut self,
        pending: Pending,
        targets: Vec<usize>,
        tree: Option<Tree>,
        elapsed_s: f64,
        cluster: &mut Cluster,
    ) -> Result<()> {
        let cut_off = tree.map(|tree| tree.behind(&targets)).unwrap_or_default();
        let ends_s = elapsed_s + pending.planned.fault.for_s.unwrap_or(f64::INFINITY);
        let index = self.open(pending.planned.clone(), targets.clone(), cut_off, ends_s);
        self.reconcile(&targets, cluster)?;
        if pending.planned.fault.kind == Kind::BitFlip {
            targets.iter().for_each(|station| cluster.request(*station, &Request::FlipBit));
        }
        if matches!(pending.planned.fault.kind, Kind::Wipe | Kind::Rollback) {
            self.episodes[index].erased_us = pending.replace_disks(&targets, cluster)?;
        }
        Ok(())
    }

    fn end_where(
        &mut self,
        cluster: &mut Cluster,
        due: impl Fn(&Fault, f64) -> bool,
    ) -> Result<()> {
        let mut freed = Vec::new();
        self.active.retain(|&(index, ends_s)| {
            let episode = &mut self.episodes[index];
            if due(&episode.fault, ends_s) {
                episode.end_us = now_us();
                freed.extend(&episode.targets);
            }
            episode.end_us == OPEN
        });
        self.reconcile(&freed, cluster)
    }

    /// Puts each station in the state that the faults in force call for.
    fn reconcile(&self, stations: &[usize], cluster: &mut Cluster) -> Result<()> {
        let holding = |station: usize| {
            let episodes = self.active.iter().map(|(index, _)| (*index, &self.episodes[*index]));
            let holding = episodes.filter(move |(_, episode)| episode.targets.contains(&station));
            holding.map(|(index, episode)| (index, &episode.fault))
        };
        let absent = |fault: &Fault| fault.kind.kills() || fault.kind == Kind::LateJoin;
        let (down, up): (Vec<usize>, Vec<usize>) =
            stations.iter().partition(|station| holding(**station).any(|(_, fault)| absent(fault)));
        for &station in stations {
            // Stations are on one side only if the very same partitions hold them.
            let partitions = holding(station).filter(|(_, fault)| fault.kind == Kind::Partition);
            let mix =
                |side: u64, (index, _)| side.wrapping_mul(0x0100_0000_01b3) + index as u64 + 1;
            cluster.rows()[station].side.set(partitions.fold(0, mix));
            let caps = holding(station).filter_map(|(_, fault)| fault.mbit);
            cluster.rows()[station].set_link_mbit(caps.fold(self.link_mbit[station], f64::min));
        }
        cluster.kill(&down);
        for station in up {
            if !cluster.is_up(station) {
                cluster.start(station)?;
            }
            let attack = holding(station).filter_map(|(_, fault)| fault.attack).next_back();
            cluster.request(station, &Request::Attack(attack));
            cluster.set_paused(station, holding(station).any(|(_, f)| f.kind == Kind::Pause));
        }
        Ok(())
    }
}

impl Pending {
    fn copy_of(&self, station: usize, cluster: &Cluster) -> PathBuf {
        cluster.folder().station(station).join(format!("state-for-fault-{}", self.number))
    }

    /// The targets, or everyone if they are not known yet.
    fn candidates(&self, cluster: &Cluster) -> Vec<usize> {
        self.planned.targets.clone().unwrap_or_else(|| (0..cluster.rows().len()).collect())
    }

    fn copy_disks(&mut self, cluster: &Cluster) -> Result<()> {
        let mut copied_us = vec![0; cluster.rows().len()];
        for station in self.candidates(cluster) {
            let (state, copy) = (cluster.folder().state(station), self.copy_of(station, cluster));
            let copy_disk = || copy_folder(&state, &copy).map(|()| now_us());
            copied_us[station] = (cluster.while_still(station, copy_disk))
                .with_context(|| format!("cannot copy {} for a rollback", state.display()))?;
        }
        self.copied_us = Some(copied_us);
        Ok(())
    }

    /// Gives each target, which is down, its old disk or an empty one.
    fn replace_disks(
        &self,
        targets: &[usize],
        cluster: &Cluster,
    ) -> Result<Vec<(usize, Range<u64>)>> {
        let replace = |&station: &usize| {
            let state = cluster.folder().state(station);
            let replaced = fs::remove_dir_all(&state).and_then(|()| match self.copied_us {
                Some(_) => fs::rename(self.copy_of(station, cluster), &state),
                None => fs::create_dir(&state),
            });
            replaced.with_context(|| format!("cannot replace {}", state.display()))?;
            Ok((station, self.copied_us.as_ref().map_or(0, |copied| copied[station])..now_us()))
        };
        let erased = targets.iter().map(replace).collect();
        for station in self.candidates(cluster).into_iter().filter(|_| self.copied_us.is_some()) {
            let _ = fs::remove_dir_all(self.copy_of(station, cluster));
        }
        erased
    }
}
