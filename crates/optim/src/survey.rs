//! What the leader knows about the stations: quantiles of one sample from each.
//!
//! A plain quantile is not enough against a liar. Among few stations, or far out in a tail, the next
//! value may be many times the last. So each quantile is regularised towards that of the trusted
//! stations: every 1% by which it departs from theirs takes the word of one more partly trusted station.
//!
//! That alone would tune a run with few trusted stations for just those. But a step time also shows in
//! how often a station's updates are sealed, and so far as that bears it out, it is believed.

use std::convert::identity;

use serde::{Deserialize, Serialize};

/// The most by which one partly trusted station can multiply or divide any quantile.
const INFLUENCE: f32 = 1.01;
/// A station can really be as slow as it likes, so what was sealed is read without this many of them.
const DOUBTED_RANKS: usize = 2;

/// One station's measurements. Zero means not known yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The time that a trainer step takes.
    pub step_s: f32,
    /// The time from flushing an update to hearing its seal.
    pub commit_latency_s: f32,
    /// The recent norm of one fragment's update, unclipped, per unit of weight.
    pub norm: f32,
    /// The recent training loss.
    pub loss: f32,
    /// The number of training examples that the station holds.
    pub rows: f32,
}

/// The positive values that the stations gave for one measurement, in order.
#[derive(Clone, Debug, Default, PartialEq)]
struct Column {
    trusted: Vec<f32>,
    /// Everyone's, each with its rank from 1.
    all: Vec<(f32, i32)>,
    /// The least and the most that everyone's can be, each in order. They are empty if nothing shows that.
    proven: [Vec<f32>; 2],
}

/// The rank, from 1, of a quantile among `count` values.
fn rank(quantile: f32, count: usize) -> usize {
    ((count as f32 * quantile).ceil() as usize).clamp(1, count)
}

impl Column {
    fn new(trusted: &[Sample], others: &[Sample], read: fn(&Sample) -> f32) -> Self {
        let sorted = |samples: &[&[Sample]]| {
            let mut values: Vec<_> = samples.iter().copied().flatten().map(read).collect();
            values.retain(|value| value.is_finite() && *value > 0.0);
            values.sort_unstable_by(f32::total_cmp);
            values
        };
        let all = sorted(&[trusted, others]).into_iter().zip(1..).collect();
        Self { trusted: sorted(&[trusted]), all, proven: Default::default() }
    }

    /// The mean of `map` over five evenly spread quantiles, which the outer tenths cannot move.
    fn mean_of(&self, map: impl Fn(f32) -> f32) -> f32 {
        [0.11, 0.3, 0.5, 0.7, 0.89].map(|at| map(self.quantile(at))).iter().sum::<f32>() / 5.0
    }

    fn quantile(&self, quantile: f32) -> f32 {
        let (reported, [least, most]) = (self.reported(quantile), &self.proven);
        if least.is_empty() || reported == 0.0 {
            return reported;
        }
        let at = rank(quantile, least.len()) - 1;
        let floor = at.checked_sub(DOUBTED_RANKS).map_or(0.0, |at| least[at]);
        reported.max(floor).min(most.get(at + DOUBTED_RANKS).copied().unwrap_or(f32::MAX))
    }

    /// The least `x` for which the values up to `x`, plus one for each factor of [`INFLUENCE`] by which
    /// `x` is above the trusted stations' quantile, reach the quantile's rank. Zero if they gave none.
    fn reported(&self, quantile: f32) -> f32 {
        if self.trusted.is_empty() {
            return 0.0;
        }
        let anchor = self.trusted[rank(quantile, self.trusted.len()) - 1];
        let wanted = rank(quantile, self.all.len()) as i32;
        let least = |counted: i32| anchor * INFLUENCE.powi(wanted - counted);
        let under = self.all.partition_point(|&(value, rank)| value < least(rank));
        self.all.get(under).map_or(f32::MAX, |next| next.0).min(least(under as i32))
    }
}

/// A summary of many stations' samples. Whatever no trusted station has reported reads as zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Survey {
    step_s: Column,
    commit_latency_s: Column,
    norm: Column,
    loss: Column,
    rows: Column,
}

/// The survey of stations that are all trusted.
impl FromIterator<Sample> for Survey {
    fn from_iter<I: IntoIterator<Item = Sample>>(samples: I) -> Self {
        Self::new(&Vec::from_iter(samples), &[])
    }
}

impl Survey {
    /// The survey of these stations. The caller must give each station once.
    pub fn new(trusted: &[Sample], partly_trusted: &[Sample]) -> Self {
        let column = |read| Column::new(trusted, partly_trusted, read);
        Self {
            step_s: column(|sample| sample.step_s),
            commit_latency_s: column(|sample| sample.commit_latency_s),
            norm: column(|sample| sample.norm),
            loss: column(|sample| sample.loss),
            rows: column(|sample| sample.rows),
        }
    }

    /// Takes each partly trusted station's step time to lie between what it says, and the time from one
    /// of its sealed updates to the next, if that is known.
    pub fn with_gaps(mut self, said_and_seen: impl Iterator<Item = (f32, Option<f32>)>) -> Self {
        let (mut least, mut most) = (self.step_s.trusted.clone(), self.step_s.trusted.clone());
        for (said, seen) in said_and_seen.filter(|(said, _)| said.is_finite() && *said > 0.0) {
            least.push(seen.map_or(0.0, |seen| seen.min(said)));
            most.push(seen.map_or(f32::MAX, |seen| seen.max(said)));
        }
        self.step_s.proven = [least, most];
        self.step_s.proven.iter_mut().for_each(|times| times.sort_unstable_by(f32::total_cmp));
        self
    }

    /// A quantile, from 0 to 1, of the stations' commit latencies.
    pub fn commit_latency_s(&self, quantile: f32) -> f32 {
        self.commit_latency_s.quantile(quantile)
    }

    /// A quantile, from 0 to 1, of the stations' step times.
    pub fn step_s(&self, quantile: f32) -> f32 {
        self.step_s.quantile(quantile)
    }

    /// The mean training loss, without the outer tenths.
    pub fn mean_loss(&self) -> f32 {
        self.loss.mean_of(identity)
    }

    pub(crate) fn typical_delay_s(&self) -> f32 {
        self.commit_latency_s.mean_of(identity) + self.step_s.mean_of(identity)
    }

    /// A station sends one update a sweep, or one a step if that takes longer.
    pub fn updates_per_sweep(&self, sweep_s: f32) -> f32 {
        self.step_s.mean_of(|step_s| (sweep_s / step_s).min(1.0))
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

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(times: impl IntoIterator<Item = f32>) -> Vec<Sample> {
        times.into_iter().map(|step_s| Sample { step_s, ..Sample::default() }).collect()
    }

    #[test]
    fn trusted_stations_give_plain_quantiles() {
        let survey = Survey::from_iter(steps([4.0, 0.0, 1.0, f32::NAN, 3.0, 2.0]));
        assert_eq!([0.0, 0.5, 0.51, 1.0].map(|at| survey.step_s(at)), [1.0, 2.0, 3.0, 4.0]);
        assert_eq!(survey.norm(0.5), 0.0);
    }

    #[test]
    fn one_partly_trusted_station_moves_no_quantile_by_more_than_a_hundredth() {
        let spread = |count: i32| (0..count).map(|index| 3f32.powi(index % 7));
        for (trusted, others) in [(1, 0), (1, 3), (2, 1), (3, 0), (7, 2), (50, 13)] {
            let survey =
                |said| Survey::new(&steps(spread(trusted)), &steps(spread(others).chain([said])));
            let lies = [0.0, 1e-30, 2.0, 30.0, 1e30, f32::INFINITY].map(survey);
            for at in [0.0, 0.11, 0.5, 0.75, 0.9, 0.98, 1.0] {
                let mut read = lies.each_ref().map(|survey| survey.step_s(at));
                read.sort_by(f32::total_cmp);
                assert!(read[5] / read[0] < 1.0101, "{trusted} and {others} at {at}: {read:?}");
            }
        }
    }

    #[test]
    fn a_few_partly_trusted_stations_are_believed_as_far_as_their_updates_bear_them_out() {
        let median = |trusted, said, seen| {
            let survey = Survey::new(&steps([trusted; 3]), &steps([said; 21]));
            survey.with_gaps([(said, seen); 21].into_iter()).step_s(0.5)
        };
        assert_eq!(median(0.25, 3.0, Some(3.1)), 3.0);
        assert_eq!(median(3.0, 0.25, Some(0.3)), 0.3);
        // Those that only say that they are slow, and those that were cut off for a while.
        assert!(median(0.25, 1e6, None) < 0.3 && median(0.25, 1e6, Some(0.25)) < 0.3);
        assert_eq!(median(0.25, 0.25, Some(60.0)), 0.25);
    }

    #[test]
    fn two_that_are_slow_on_purpose_still_move_no_quantile_by_more_than_a_hundredth_each() {
        let survey = Survey::new(&steps([1.0]), &steps([1e3; 2]));
        assert!(survey.with_gaps([(1e3, Some(1e3)); 2].into_iter()).step_s(1.0) < 1.0202);
    }

    #[test]
    fn many_partly_trusted_stations_are_believed() {
        let survey = Survey::new(&steps([1.0; 100]), &steps([3.0; 540]));
        assert_eq!(survey.step_s(0.5), 3.0);
    }
}
