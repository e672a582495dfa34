//! What telemetry says: of one station, and of them all.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::scalars::are_sane;
use super::{Losses, Scalars};
use crate::{MoveReason, StationId};

/// How a station is doing, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Nothing below holds.
    Well,
    /// It follows the run, but has accepted no update lately.
    Idle,
    /// Its updates are past the staleness bound, or take several times as long as the others', or it
    /// has a [`Bottleneck`].
    Slow,
    /// It lacks part of the model.
    CatchingUp,
    /// It has no path to the leader.
    CutOff,
    /// The run takes no updates from it.
    Quarantined,
    /// Nothing has been heard from it lately. It is dead, paused or out of reach.
    Silent,
}

impl Condition {
    /// Every condition, in order.
    pub const ALL: [Condition; 7] = [
        Condition::Well,
        Condition::Idle,
        Condition::Slow,
        Condition::CatchingUp,
        Condition::CutOff,
        Condition::Quarantined,
        Condition::Silent,
    ];

    /// Its name in JSON and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Condition::Well => "well",
            Condition::Idle => "idle",
            Condition::Slow => "slow",
            Condition::CatchingUp => "catching_up",
            Condition::CutOff => "cut_off",
            Condition::Quarantined => "quarantined",
            Condition::Silent => "silent",
        }
    }
}

/// The part of a station that cannot keep up with the run. It slows that station alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The link takes longer than a round to bring a round's sum, or to take it to the children.
    Link,
    /// The protocol's thread is hardly ever idle.
    Processor,
    /// An update takes over a sweep to reach the disk.
    Disk,
}

impl Bottleneck {
    /// Its name in JSON and in messages.
    pub fn name(self) -> &'static str {
        match self {
            Bottleneck::Link => "link",
            Bottleneck::Processor => "processor",
            Bottleneck::Disk => "disk",
        }
    }
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the {} cannot keep up with the run", self.name())
    }
}

/// A station's own account of how it is doing. Zero means not known yet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationMetrics {
    /// Its own view of its condition.
    pub condition: Condition,
    /// What part of it cannot keep up, if any.
    pub bottleneck: Option<Bottleneck>,
    /// Its parent.
    pub parent: Option<StationId>,
    /// The rounds that have closed there, and whose seals it has yet to apply.
    pub lag_rounds: u32,
    /// Its updates that have had no verdict yet.
    pub waiting: u32,
    /// The greatest age, in sweeps, of its updates that were sealed lately.
    pub staleness: u32,
    /// The longest that one of them took, from its acceptance to its seal's arrival back there, or
    /// that one has been waiting.
    pub delivery_ms: u32,
    /// The time that its trainer takes for a step.
    pub step_ms: u32,
    /// Its trainer's recent loss.
    pub loss: f32,
    /// The validation loss that its trainer last reported.
    pub validation_loss: Option<f32>,
    /// The messages that it has rejected since it started.
    pub rejected: u32,
}

/// A station lost its parent, and has heard a seal since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repair {
    /// The parent that it lost.
    pub from: StationId,
    /// Its new parent, or none if it leads.
    pub to: Option<StationId>,
    /// Why it left.
    pub reason: MoveReason,
    /// From the last seal before to the first one after.
    pub silence_ms: u32,
}

/// The median, the 99th percentile and the greatest of the stations' figures.
pub type Percentiles = [u32; 3];

/// The leader's summary of every station's metrics. Its size does not depend on their number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunSummary {
    /// Training time so far.
    pub elapsed_ms: u64,
    /// How many stations are in each of [`Condition::ALL`].
    pub conditions: [u32; Condition::ALL.len()],
    /// The mean loss, without the highest and the lowest tenth or station, so that a few cannot set it.
    /// Zero if no trainer gives its loss.
    pub loss: f32,
    /// The same mean of the latest validation losses, over the stations that report one.
    pub validation_loss: Option<f32>,
    /// All the trainers' steps together.
    pub steps_per_s: f32,
    /// Of [`StationMetrics::staleness`].
    pub staleness: Percentiles,
    /// Of [`StationMetrics::delivery_ms`].
    pub delivery_ms: Percentiles,
    /// The mean of what the trainers have last logged, under each name.
    pub scalars: Scalars,
}

/// Something that a station has said of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    StationMetrics(StationMetrics),
    Repair(Repair),
    Scalars(Scalars),
}

/// A note on its way. It carries its age and not a time, because clocks do not agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgedNote {
    pub station: StationId,
    pub age_ms: u32,
    pub note: Note,
}

/// What telemetry sends. Nothing but what operators see depends on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TelemetryMessage {
    /// From a child.
    Inward {
        /// Whether somebody in its branch is looking, and so wants everyone's notes.
        watching: bool,
        /// Whether it has yet to be given the loss curve from before its start.
        wants_curve: bool,
        /// The branch's news.
        notes: Vec<AgedNote>,
    },
    /// From a parent.
    Outward {
        /// Whether the child now has a note of every station that the head of the tree has.
        complete: bool,
        /// News from outside the branch, if it is watching.
        notes: Vec<AgedNote>,
        /// A new run summary.
        run_summary: Option<RunSummary>,
        /// The losses' curves, if they were asked for.
        curve: Option<Box<Losses>>,
    },
}

impl TelemetryMessage {
    /// Whether it is fit to be kept and summed.
    pub(crate) fn is_sane(&self) -> bool {
        let sane = |aged: &AgedNote| match &aged.note {
            Note::StationMetrics(metrics) => {
                metrics.loss.is_finite() && metrics.validation_loss.is_none_or(f32::is_finite)
            }
            Note::Repair(_) => true,
            Note::Scalars(scalars) => are_sane(scalars),
        };
        match self {
            TelemetryMessage::Inward { notes, .. } => notes.iter().all(sane),
            TelemetryMessage::Outward { notes, run_summary, curve, .. } => {
                notes.iter().all(sane)
                    && run_summary.iter().all(|b| b.loss.is_finite() && b.steps_per_s.is_finite())
                    && run_summary.iter().filter_map(|b| b.validation_loss).all(f32::is_finite)
                    && run_summary.iter().all(|b| are_sane(&b.scalars))
                    && curve.as_deref().is_none_or(Losses::is_sane)
            }
        }
    }
}

impl RunSummary {
    /// Sums up the stations that are training. An idle one's last loss still counts, or the mean would
    /// jump to that of the slowest stations' data whenever the fast ones stop first.
    pub(crate) fn of(
        elapsed_ms: u64,
        stations: impl Iterator<Item = (Condition, Option<StationMetrics>)>,
    ) -> RunSummary {
        let mut conditions = [0; Condition::ALL.len()];
        let (mut training, mut losses, mut validations) = (Vec::new(), Vec::new(), Vec::new());
        for (condition, metrics) in stations {
            conditions[condition as usize] += 1;
            // Stations validate on data of their own, so the mean would jump if one fell out of it.
            validations.extend(metrics.and_then(|metrics| metrics.validation_loss).map(f64::from));
            let Some(metrics) =
                metrics.filter(|metrics| metrics.step_ms > 0 && condition <= Condition::Slow)
            else {
                continue;
            };
            losses.extend((metrics.loss != 0.0).then_some(f64::from(metrics.loss)));
            training.extend((condition != Condition::Idle).then_some(metrics));
        }
        RunSummary {
            elapsed_ms,
            conditions,
            loss: trimmed_mean(losses).unwrap_or(0.0),
            validation_loss: trimmed_mean(validations),
            steps_per_s: training.iter().map(|metrics| 1e3 / metrics.step_ms as f32).sum(),
            staleness: percentiles(training.iter().map(|metrics| metrics.staleness).collect()),
            delivery_ms: percentiles(training.iter().map(|metrics| metrics.delivery_ms).collect()),
            scalars: Scalars::new(),
        }
    }
}

pub(super) fn trimmed_mean(mut values: Vec<f64>) -> Option<f32> {
    values.sort_by(f64::total_cmp);
    let outer = (values.len() / 10).max(usize::from(values.len() > 2));
    let middle = &values[outer..values.len() - outer];
    middle.first().map(|_| (middle.iter().sum::<f64>() / middle.len() as f64) as f32)
}

fn percentiles(mut values: Vec<u32>) -> Percentiles {
    values.sort_unstable();
    let rank = |percent: usize| (values.len() * percent).div_ceil(100).saturating_sub(1);
    [50, 99, 100].map(|percent| values.get(rank(percent)).copied().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_liar_in_ten_does_not_move_the_loss_and_the_silent_do_not_count() {
        let metrics = |loss| StationMetrics {
            condition: Condition::Well,
            bottleneck: None,
            parent: None,
            lag_rounds: 0,
            waiting: 0,
            staleness: 3,
            delivery_ms: 100,
            step_ms: 500,
            loss,
            validation_loss: Some(2.0 * loss),
            rejected: 0,
        };
        let well = [2.0; 9].into_iter().chain([1e30]).map(|l| (Condition::Well, Some(metrics(l))));
        let run_summary = RunSummary::of(0, well.chain([(Condition::Silent, Some(metrics(9.0)))]));
        assert_eq!((run_summary.loss, run_summary.steps_per_s), (2.0, 20.0));
        assert!(run_summary.validation_loss.is_some_and(|loss| loss < 6.0));
        assert_eq!(run_summary.conditions, [10, 0, 0, 0, 0, 0, 1]);
        let few = [2.0, 2.0, 1e30].map(|loss| (Condition::Well, Some(metrics(loss))));
        assert_eq!(RunSummary::of(0, few.into_iter()).loss, 2.0);
    }
}
