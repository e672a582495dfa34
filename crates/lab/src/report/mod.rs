//! A run's results, for programs and for people. `docs/lab.md` defines each key.

mod charts;
mod html;
mod summary;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Context, Result};
use rayon::prelude::*;
use relaywood_proto::{Digest, Layout, Plan, StationId};
use relaywood_task::baseline::Tuned;
use serde::Serialize;

use crate::audit::{Audit, Evidence, Records};
use crate::baselines::{Baselines, MARGIN};
use crate::clock::seconds;
use crate::folder::Folder;
use crate::founding::Founding;
use crate::history;
use crate::options::Options;
use crate::run::{Curve, Footprint, Observed, time_to_stay};
use crate::scenario::Scenario;
use crate::stats::Spread;

/// Below this share of the stations' speeds, the machine is measured and not the protocol.
const BUSY_PACE: f64 = 0.95;

/// The contents of `report.json`. It is shown as a short summary.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    name: String,
    passed: bool,
    warnings: Vec<String>,
    stations: usize,
    live_stations: usize,
    founding_council: BTreeSet<StationId>,
    diameter: u32,
    rounds: u64,
    parameters: usize,
    fragments: u32,
    sweep_s: f64,
    startup_s: f64,
    drain_s: f64,
    accuracy: f32,
    worst_station_accuracy: f32,
    baseline_accuracy: Option<f32>,
    /// That of Relaywood's own optimiser, tuned and run synchronously.
    second_baseline_accuracy: Option<f32>,
    gossip_accuracy: Option<f32>,
    time_to_pass_mark_s: Option<f64>,
    norm_bound: f32,
    step_rate: f64,
    /// The speed that each station drew, and its link.
    steps_per_s: Vec<f64>,
    link_mbit: Vec<f64>,
    #[serde(flatten)]
    audit: Audit,
    #[serde(flatten)]
    costs: Costs,
    rejected_by_sender: BTreeMap<u32, u64>,
    parent_changes: BTreeMap<String, u64>,
    curve: Curve,
    sealing: Vec<timeline::Slice>,
    baseline: Option<Tuned>,
    second_baseline: Option<Tuned>,
    gossip: Option<Tuned>,
    /// When training began, on the clock of the stations' records.
    go_us: u64,
    /// For each fragment, the spans of the flat model that make it up.
    layout: Vec<Vec<[usize; 2]>>,
    scenario: Scenario,
}

/// What the run took from the machine and its links.
#[derive(Clone, Debug, Serialize)]
struct Costs {
    bytes_per_station_per_s: Spread,
    leaf_bytes_per_round: Spread,
    cpu_s: Spread,
    max_rss_mb: Spread,
    footprint: Vec<Footprint>,
}

/// The models that the stations exported.
struct Models {
    digests: Vec<Option<Digest>>,
    accuracies: Vec<f32>,
}

impl Report {
    /// Runs the baselines, and audits the run.
    pub(crate) fn new(
        scenario: &Scenario,
        options: &Options,
        founding: &Founding,
        seen: Observed,
    ) -> Result<Report> {
        let (folder, genesis) = (&founding.briefing.folder, &founding.briefing.genesis);
        let records =
            Records::read(founding.draws.len(), |station| history::lines(folder, station))?;
        let models = Models::read(founding)?;
        let accuracy =
            Spread::from_iter(models.accuracies.iter().copied().map(f64::from)).p50 as f32;
        let [baseline, second_baseline, gossip] = run_baselines(scenario, options, founding);
        let given = scenario.script.as_ref().and_then(|script| script.baseline);
        let baseline_accuracy = baseline.as_ref().map(|baseline| baseline.accuracy).or(given);
        let (fragments, norm_bound) =
            (genesis.settings.layout.fragments, genesis.settings.norm_bound);
        let plan =
            Plan::new(&genesis.settings, &genesis.roster, &genesis.council, &BTreeSet::new());
        let audit = Audit::of(&Evidence {
            scenario,
            parameters: genesis.settings.layout.parameters,
            fragments,
            bottleneck_mbit: plan.bottleneck_mbit(&genesis.settings, &genesis.roster).into(),
            norm_bound,
            roster: &genesis.roster,
            founding_council: &genesis.council,
            seen: &seen,
            records: &records,
            models: &models.digests,
            accuracy,
            baseline_accuracy,
        });
        let mut curve = seen.curve.clone();
        curve.push((seconds(seen.go_us, seen.end_us), accuracy));
        Ok(Report {
            name: scenario.name.clone(),
            passed: audit.passed(),
            warnings: warnings(scenario, &seen, &records),
            stations: records.stations.iter().filter(|record| !record.progress.is_empty()).count(),
            founding_council: genesis.council.iter().copied().collect(),
            live_stations: seen.live.iter().filter(|live| **live).count(),
            diameter: Spread::from_iter(seen.watch.diameters.iter().copied()).p50 as u32,
            rounds: records.seals().next_back().map_or(0, |seal| seal.round.0),
            parameters: genesis.settings.layout.parameters,
            fragments,
            sweep_s: scenario.duration_s * f64::from(fragments) / seen.trained_rounds.max(1) as f64,
            startup_s: seen.startup_s,
            drain_s: seconds(seen.halt_us, seen.end_us),
            accuracy,
            worst_station_accuracy: models.accuracies.into_iter().reduce(f32::min).unwrap_or(0.0),
            baseline_accuracy,
            second_baseline_accuracy: second_baseline.as_ref().map(|second| second.accuracy),
            gossip_accuracy: gossip.as_ref().map(|gossip| gossip.accuracy),
            time_to_pass_mark_s: baseline_accuracy.and_then(|b| time_to_stay(&curve, b - MARGIN)),
            norm_bound,
            step_rate: seen.watch.overall().rate().unwrap_or(0.0),
            steps_per_s: founding.briefing.steps_per_s.clone(),
            link_mbit: founding.draws.iter().map(|draw| draw.link_mbit).collect(),
            audit,
            costs: Costs::of(&seen),
            rejected_by_sender: total(records.stations.iter().map(|record| &record.rejected)),
            parent_changes: total(records.stations.iter().map(|record| &record.parent_changes)),
            curve,
            sealing: timeline::slices(&seen, &records),
            baseline,
            second_baseline,
            gossip,
            go_us: seen.go_us,
            layout: spans(&genesis.settings.layout),
            scenario: scenario.clone(),
        })
    }

    /// Whether every promise that was checked held.
    pub fn passed(&self) -> bool {
        self.passed
    }

    pub(crate) fn curve(&self) -> &[(f64, f32)] {
        &self.curve
    }

    /// The mean length of a sweep during training.
    pub(crate) fn sweep_s(&self) -> f64 {
        self.sweep_s
    }

    /// The median delivery time.
    pub(crate) fn delivery_s(&self) -> f64 {
        self.audit.delivery_ms.p50 / 1e3
    }

    pub(crate) fn write(&self, folder: &Folder) -> Result<()> {
        let line = |refusal| serde_json::to_string(refusal).map(|json| json + "\n");
        let files = [
            ("report.json", serde_json::to_string_pretty(self)?),
            ("refusals.jsonl", self.audit.refusals.iter().map(line).collect::<Result<_, _>>()?),
            ("report.html", html::page(self)?),
        ];
        files.into_iter().try_for_each(|(name, text)| {
            let path = folder.file(name);
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
        })
    }
}

fn run_baselines(
    scenario: &Scenario,
    options: &Options,
    founding: &Founding,
) -> [Option<Tuned>; 3] {
    let Some((task, mlp)) = founding.workload.built_in() else { return [None, None, None] };
    let (baselines, steps) = (Baselines::new(scenario, task, mlp), scenario.baseline_steps());
    let (sgd, own) = rayon::join(
        || options.baseline.then(|| baselines.synchronous(steps)),
        || options.baseline.then(|| baselines.own_optimiser(steps)),
    );
    [sgd, own, options.gossip.then(|| baselines.gossip())]
}

fn spans(layout: &Layout) -> Vec<Vec<[usize; 2]>> {
    let of = |fragment| layout.blocks(fragment).map(|block| [block.start, block.end]).collect();
    layout.fragment_ids().map(of).collect()
}

fn total<'a, Key: Ord + Clone + 'a>(
    counts: impl Iterator<Item = &'a BTreeMap<Key, u64>>,
) -> BTreeMap<Key, u64> {
    let mut total = BTreeMap::new();
    counts.flatten().for_each(|(key, count)| *total.entry(key.clone()).or_default() += count);
    total
}

fn warnings(scenario: &Scenario, seen: &Observed, records: &Records) -> Vec<String> {
    let mut warnings = seen.warnings.clone();
    let pace = seen.watch.unharmed;
    // A station's first step starts late, and its last is cut short.
    let unfinished = 1.5 * seen.live.len() as f64;
    if scenario.protocol.lockstep.is_none() && pace.taken < BUSY_PACE * pace.allowed - unfinished {
        warnings.push(format!(
            "the stations kept only {:.0}% of their pace, so this machine was too busy and the \
             timings are its own; use fewer stations or a lower `speedup`",
            100.0 * pace.taken / pace.allowed
        ));
    }
    if !seen.drained {
        warnings.push("the cluster had not come to rest by the end of the drain".into());
    }
    for (station, record) in records.stations.iter().enumerate() {
        warnings
            .extend(record.troubles.first().map(|trouble| format!("station {station}: {trouble}")));
    }
    warnings
}

impl Costs {
    fn of(seen: &Observed) -> Costs {
        let bytes = || seen.traffic.iter().map(|[sent, received]| (sent + received) as f64);
        let leaves = bytes().zip(&seen.watch.relayed).filter(|(_, relayed)| !**relayed);
        let (duration_s, rounds) = (seconds(seen.go_us, seen.halt_us), seen.trained_rounds.max(1));
        Costs {
            bytes_per_station_per_s: bytes().map(|bytes| bytes / duration_s).collect(),
            leaf_bytes_per_round: leaves.map(|(bytes, _)| bytes / rounds as f64).collect(),
            cpu_s: seen.usage.iter().map(|usage| usage.cpu_s).collect(),
            max_rss_mb: seen.usage.iter().map(|usage| usage.max_rss_mb).collect(),
            footprint: seen.watch.footprints.clone(),
        }
    }
}

impl Models {
    /// Scores each distinct file once.
    fn read(founding: &Founding) -> Result<Models> {
        let (folder, workload) = (&founding.briefing.folder, &founding.workload);
        let digest = |station| Some(Digest::of_bytes(&fs::read(folder.model(station)).ok()?));
        let digests: Vec<_> = (0..founding.draws.len()).into_par_iter().map(digest).collect();
        let holders = digests.iter().zip(0..).filter_map(|(digest, at)| Some(((*digest)?, at)));
        let score = |(digest, station)| {
            Ok((digest, workload.accuracy(&workload.import(&folder.model(station))?)?))
        };
        let scores: BTreeMap<Digest, f32> =
            BTreeMap::from_iter(holders).into_par_iter().map(score).collect::<Result<_>>()?;
        let accuracies = digests.iter().flatten().map(|digest| scores[digest]).collect();
        Ok(Models { digests, accuracies })
    }
}
