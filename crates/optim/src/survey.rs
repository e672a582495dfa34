//! What the leader knows about the stations: histograms that relays merge on the way up.
//!
//! Only quantiles are read from them, so a few stations that lie move nothing far.

use std::collections::BTreeMap;
use std::convert::identity;

use serde::{Deserialize, Serialize};

const BINS_PER_OCTAVE: f32 = 4.0;
/// The bins cover 2⁻⁴⁰ to 2²⁴, which bounds a survey's size.
const LOWEST_OCTAVE: f32 = -40.0;
const MAX_STATIONS: u32 = 1 << 24;
/// A station makes up for much of what happens during its own step, so this share of it is lag.
const STEP_SHARE: f32 = 0.4;

/// One station's measurements. Zero means not known yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The time that a trainer step takes.
    pub step_s: f32,
    /// The time from cutting an update to hearing its seal.
    pub loop_s: f32,
    /// The recent norm of one fragment's update, unclipped, per unit of mass.
    pub norm: f32,
    /// The recent training loss.
    pub loss: f32,
    /// The number of training examples that the station holds.
    pub rows: f32,
}

/// Counts of positive values, in bins of equal ratio.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Histogram(BTreeMap<u8, u32>);

impl Histogram {
    fn of(value: f32) -> Self {
        let known = value.is_finite() && value > 0.0;
        let bin = ((value.log2() - LOWEST_OCTAVE) * BINS_PER_OCTAVE).round() as u8;
        Self(known.then_some((bin, 1)).into_iter().collect())
    }

    fn merge(&mut self, other: &Self) {
        for (&bin, &count) in &other.0 {
            let total = self.0.entry(bin).or_default();
            *total = total.saturating_add(count);
        }
    }

    fn count(&self) -> u64 {
        self.0.values().map(|&count| u64::from(count)).sum()
    }

    /// The mean of `map` over five evenly spread quantiles, which the outer tenths cannot move.
    fn mean_of(&self, map: impl Fn(f32) -> f32) -> f32 {
        [0.11, 0.3, 0.5, 0.7, 0.89].map(|at| map(self.quantile(at))).iter().sum::<f32>() / 5.0
    }

    /// Zero if the histogram is empty.
    fn quantile(&self, quantile: f32) -> f32 {
        let rank = (self.count() as f32 * quantile.clamp(0.0, 1.0)).ceil().max(1.0) as u64;
        let mut seen = 0;
        let reached = self.0.iter().find(|&(_, &count)| {
            seen += u64::from(count);
            seen >= rank
        });
        reached.map_or(0.0, |(&bin, _)| (f32::from(bin) / BINS_PER_OCTAVE + LOWEST_OCTAVE).exp2())
    }
}

/// A summary of many stations' samples. Whatever nobody has reported reads as zero.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    stations: u32,
    step_s: Histogram,
    loop_s: Histogram,
    norm: Histogram,
    loss: Histogram,
    rows: Histogram,
}

impl Survey {
    /// The survey of one station.
    pub fn of(sample: Sample) -> Self {
        Self {
            stations: 1,
            step_s: Histogram::of(sample.step_s),
            loop_s: Histogram::of(sample.loop_s),
            norm: Histogram::of(sample.norm),
            loss: Histogram::of(sample.loss),
            rows: Histogram::of(sample.rows),
        }
    }

    /// Adds the stations of `other`.
    pub fn merge(&mut self, other: &Survey) {
        self.stations = self.stations.saturating_add(other.stations);
        self.step_s.merge(&other.step_s);
        self.loop_s.merge(&other.loop_s);
        self.norm.merge(&other.norm);
        self.loss.merge(&other.loss);
        self.rows.merge(&other.rows);
    }

    /// How many stations the survey covers.
    pub fn stations(&self) -> u32 {
        self.stations
    }

    /// Whether honest merging could have made this survey: no station is counted twice.
    pub fn is_sane(&self) -> bool {
        let histograms = [&self.step_s, &self.loop_s, &self.norm, &self.loss, &self.rows];
        self.stations <= MAX_STATIONS
            && histograms.iter().all(|histogram| {
                histogram.count() <= u64::from(self.stations)
                    && histogram.0.values().all(|&count| count > 0)
            })
    }

    /// A quantile, from 0 to 1, of the stations' loop times.
    pub fn loop_s(&self, quantile: f32) -> f32 {
        self.loop_s.quantile(quantile)
    }

    /// A quantile, from 0 to 1, of the stations' step times.
    pub fn step_s(&self, quantile: f32) -> f32 {
        self.step_s.quantile(quantile)
    }

    /// The median training loss.
    pub fn loss(&self) -> f32 {
        self.loss.quantile(0.5)
    }

    pub(crate) fn typical_lag_s(&self) -> f32 {
        self.loop_s.mean_of(identity) + STEP_SHARE * self.step_s.mean_of(identity)
    }

    /// A station sends one update a sweep, or one a step if that takes longer.
    pub(crate) fn updates_per_sweep(&self, sweep_s: f32) -> f32 {
        self.step_s.mean_of(|step_s| (sweep_s / step_s).min(1.0))
    }

    pub(crate) fn typical_loss(&self) -> f32 {
        self.loss.mean_of(identity)
    }

    /// A geometric mean. Small shards are overfitted first, but a few tiny ones do little harm.
    pub(crate) fn typical_rows(&self) -> Option<f32> {
        Some(self.rows.mean_of(f32::ln).exp()).filter(|&rows| rows > 0.0)
    }

    /// The norm that the share `quantile` of the stations stay under. Zero until one has reported.
    pub fn norm(&self, quantile: f32) -> f32 {
        self.norm.quantile(quantile)
    }
}
