//! One station's picture of the whole run. Programs rely on these names.

mod gather;

use std::collections::BTreeMap;

use relaywood_proto::{Condition, Round, StationId};
use serde::{Deserialize, Serialize};

/// What `/overview.json` and `relaywood status --json` give.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The run's name.
    pub run: String,
    /// The station that is answering.
    pub station: StationId,
    /// Its incarnation, in hexadecimal.
    pub incarnation: String,
    /// What is wrong with that station, if anything is.
    pub ailment: Option<String>,
    /// What is wrong with the run's loss, if it has exploded or is well above its start.
    pub diverging: Option<String>,
    /// How the validation loss has risen while the training loss fell, if it has.
    pub overfitting: Option<String>,
    /// False for the first moments, until the other stations' notes have come.
    pub complete: bool,
    /// The leader, if the answering station has a path to one.
    pub leader: Option<StationId>,
    /// Its newest seal.
    pub round: Round,
    /// The length of a round.
    pub round_ms: f64,
    /// Training time so far.
    pub elapsed_s: f64,
    /// How long training is meant to take.
    pub planned_s: f32,
    /// Whether the run has closed, and its model is final.
    pub closed: bool,
    /// The stations that had not drained when it closed. Updates that they hold have had no verdict.
    pub undrained: Vec<StationId>,
    /// Updates older than this many sweeps are down-weighted.
    pub staleness_bound: Option<u32>,
    /// Updates older than this many sweeps are refused.
    pub refuse_after: Option<u32>,
    /// The verdicts on all updates since the run began.
    pub updates: Verdicts,
    /// `(seconds of training, loss)` since the run began.
    pub curve: Vec<(f32, f32)>,
    /// The same for the validation loss, if any trainer reports one.
    pub validation_curve: Vec<(f32, f32)>,
    /// The same for each figure that the trainers log.
    #[serde(default)]
    pub logged_curves: BTreeMap<String, Vec<(f32, f32)>>,
    /// The leader's last few minutes of run summaries, oldest first.
    pub recent: Vec<Summary>,
    /// Every station on the roster.
    pub stations: Vec<Row>,
    /// Each station's latest repair, gathered by cause. The newest comes first.
    pub repairs: Vec<Repairs>,
    /// The latest refusals since the answering station started. The newest comes first.
    pub refusals: Vec<Refusals>,
}

/// Counts of updates, by verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    /// Applied at weight 1/n.
    pub full: u64,
    /// Applied at less.
    pub down_weighted: u64,
    /// Not applied.
    pub refused: u64,
}

/// A figure over the stations that are training.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spread {
    /// The median station's.
    pub p50: u32,
    /// The 99th percentile.
    pub p99: u32,
    /// The worst station's.
    pub max: u32,
}

/// A [run summary](relaywood_proto::RunSummary).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// How long ago it arrived.
    pub ago_s: f64,
    /// The stations' mean training loss, without the highest and the lowest tenth. Zero if no
    /// trainer gives its loss.
    pub loss: f32,
    /// All the trainers' steps together.
    pub steps_per_s: f32,
    /// The age of updates when they are sealed, in sweeps.
    pub staleness: Spread,
    /// From an update's acceptance to its seal's arrival back at its origin.
    pub delivery_ms: Spread,
}

/// One station.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    /// Its id.
    pub id: StationId,
    /// Its name.
    pub name: String,
    /// Its region.
    pub region: u32,
    /// Its link's speed, according to the roster.
    pub link_mbit: f32,
    /// Whether it is fully trusted.
    pub trusted: bool,
    /// Whether it has a seat on the council.
    pub council: bool,
    /// How it is doing.
    pub condition: Condition,
    /// The parent that the plan gives it, or none if that is the leader.
    pub planned_parent: Option<StationId>,
    /// The verdicts on its updates since the run began.
    pub updates: Verdicts,
    /// The age of its `metrics`.
    pub heard_s: Option<f64>,
    /// What it last said of itself.
    pub metrics: Option<relaywood_proto::StationMetrics>,
}

/// Stations that lost the same parent at about the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repairs {
    /// How long ago the last of them heard a seal again.
    pub ago_s: f64,
    /// The parent that they lost.
    pub from: StationId,
    /// Why the last of them left it.
    pub reason: String,
    /// Who they are.
    pub stations: Vec<StationId>,
    /// Their new parents.
    pub to: Vec<StationId>,
    /// The longest that any of them went without a seal.
    pub silence_ms: u32,
}

/// Updates of one origin that were refused close together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusals {
    /// How long ago the last was.
    pub ago_s: f64,
    /// Their origin.
    pub origin: StationId,
    /// How many they are.
    pub count: u32,
    /// The id of the oldest.
    pub id: String,
    /// The round that refused it.
    pub round: Round,
    /// Its age, in sweeps.
    pub age: u32,
    /// Why it was refused.
    pub reason: String,
}
