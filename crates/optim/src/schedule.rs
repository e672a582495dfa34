//! The user's own schedule for the rate.

use serde::{Deserialize, Serialize};

/// Each side's table is within a hundredth of its scheduler, so two that are further apart than
/// this were not made from the same one.
const TOLERANCE: f32 = 0.03;

/// A PyTorch scheduler, as a function of the run's progress. It takes the place of the cool-down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    /// What the user knows it as.
    pub name: String,
    /// `[the share of the run that is done, the share of the peak rate]`, joined by straight lines.
    pub points: Vec<[f32; 2]>,
}

impl Schedule {
    /// The most points in a table.
    pub const MOST_POINTS: usize = 1000;

    /// Whether the points are in order and within the unit square, and neither too few nor too many.
    pub fn is_sane(&self) -> bool {
        (2..=Self::MOST_POINTS).contains(&self.points.len())
            && self.points.as_flattened().iter().all(|value| (0.0..=1.0).contains(value))
            && self.points.is_sorted_by_key(|[done, _]| done)
    }

    /// The share of the peak rate when this share of the run is `done`.
    pub fn share(&self, done: f32) -> f32 {
        let (before, after) = self.points.split_at(self.points.partition_point(|p| p[0] <= done));
        match (before.last(), after.first()) {
            (Some([from, first]), Some([to, last])) => {
                first + (last - first) * (done - from) / (to - from)
            }
            (Some([_, share]), None) | (None, Some([_, share])) => *share,
            (None, None) => 1.0,
        }
    }

    /// The mean share over the run.
    pub fn mean(&self) -> f32 {
        let area = |pair: &[[f32; 2]]| (pair[1][0] - pair[0][0]) * (pair[0][1] + pair[1][1]) / 2.0;
        self.points.windows(2).map(area).sum()
    }

    /// The first point of the run at which the two clearly differ. Machines round a cosine
    /// differently, and may then choose different points.
    pub fn parts_from(&self, other: &Schedule) -> Option<f32> {
        let differs = |done: &f32| {
            let (ours, theirs) = (self.share(*done), other.share(*done));
            (ours - theirs).abs() > TOLERANCE * (ours.max(theirs) + 0.01)
        };
        let corners = self.points.iter().chain(&other.points).map(|[done, _]| *done);
        corners.filter(differs).min_by(f32::total_cmp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(points: &[[f32; 2]]) -> Schedule {
        Schedule { name: String::new(), points: points.to_vec() }
    }

    #[test]
    fn points_are_joined_by_lines_and_the_last_holds_in_overtime() {
        let cycle = schedule(&[[0.0, 0.0], [0.25, 1.0], [1.0, 0.25]]);
        let shares = [0.0, 0.125, 0.25, 0.75, 1.0, 2.0].map(|done| cycle.share(done));
        assert_eq!(shares, [0.0, 0.5, 1.0, 0.5, 0.25, 0.25]);
        assert_eq!(cycle.mean(), 0.125 + 0.75 * 0.625);
        assert!(cycle.is_sane() && !schedule(&[[0.5, 1.0], [0.25, 1.0]]).is_sane());
        assert!(!schedule(&[[0.0, f32::NAN], [1.0, 1.0]]).is_sane() && !schedule(&[]).is_sane());
    }

    #[test]
    fn tables_differ_by_their_curves_and_not_by_their_points() {
        let line = schedule(&[[0.0, 1.0], [1.0, 0.0]]);
        assert_eq!(line.parts_from(&schedule(&[[0.0, 1.0], [0.5, 0.501], [1.0, 0.0]])), None);
        assert_eq!(line.parts_from(&schedule(&[[0.0, 1.0], [0.5, 0.6], [1.0, 0.0]])), Some(0.5));
    }
}
