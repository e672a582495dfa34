//! The loss over a whole run, in a kilobyte.

use serde::{Deserialize, Serialize};

use crate::config::CURVE_POINTS;

/// `(seconds of training, loss)`, evenly thinned as the run grows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Curve(Vec<(f32, f32)>);

impl Curve {
    /// The points, earliest first.
    pub fn points(&self) -> &[(f32, f32)] {
        &self.0
    }

    pub(crate) fn push(&mut self, at_s: f32, loss: f32) {
        let gap_s = at_s / CURVE_POINTS as f32;
        if self.0.last().is_none_or(|(last_s, _)| at_s > last_s + gap_s) {
            self.0.push((at_s, loss));
            self.thin();
        }
    }

    /// Adds a point only if the value is not that of the last one.
    pub(crate) fn push_change(&mut self, at_s: f32, value: f32) {
        if self.0.last().is_none_or(|(_, last)| *last != value) {
            self.push(at_s, value);
        }
    }

    /// Adds the part of `other` from before this curve began.
    pub(crate) fn prepend(&mut self, other: &Curve) {
        let first_s = self.0.first().map_or(f32::INFINITY, |(at_s, _)| *at_s);
        self.0.splice(..0, other.0.iter().copied().take_while(|(at_s, _)| *at_s < first_s));
        self.thin();
    }

    /// Drops the points whose neighbours are closest together.
    fn thin(&mut self) {
        while self.0.len() > CURVE_POINTS {
            let span_s = |at: &usize| self.0[at + 1].0 - self.0[at - 1].0;
            let crowded = (1..self.0.len() - 1).min_by(|a, b| span_s(a).total_cmp(&span_s(b)));
            self.0.remove(crowded.expect("a full curve has inner points"));
        }
    }

    pub(crate) fn is_sane(&self) -> bool {
        let finite = |(at_s, loss): &(f32, f32)| at_s.is_finite() && loss.is_finite();
        self.0.len() <= CURVE_POINTS
            && self.0.iter().all(finite)
            && self.0.is_sorted_by_key(|p| p.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_days_stay_evenly_covered_across_a_restart() {
        let (mut before, mut after) = (Curve::default(), Curve::default());
        (0..500_000).for_each(|at_s| before.push(at_s as f32, 1.0));
        (500_000..864_000).for_each(|at_s| after.push(at_s as f32, 1.0));
        after.prepend(&before);
        assert!(after.is_sane());
        assert_eq!(after.0[0].0, 0.0);
        assert!(after.0.windows(2).all(|pair| pair[1].0 - pair[0].0 < 864_000.0 / 50.0));
    }
}
