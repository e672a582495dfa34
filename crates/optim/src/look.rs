//! The look-ahead: the point at which a trainer takes its gradient.

use std::ops::Range;
use std::sync::Arc;

use crate::preconditioner::Preconditioner;
use crate::vector::{distance, norm, sum_pairs};
use crate::{Params, Step, spread};

/// A push that was heard is likely to go on for some rounds, so it counts this many times.
const HEARD_PERSISTENCE: f32 = 2.0;
/// The velocity is expected to change by this many times its recent change.
const TREND_PERSISTENCE: f32 = 1.6;
/// The velocity will not last, so it is followed for only this share of the time until work lands.
const LEAD_SHARE: f32 = 0.4;
/// Velocity says nothing about the far future, so a straggler looks at most this many foresights on.
const MOST_LEAD: f32 = 4.0;
/// A look follows a seal that moves its point by at most this share of what is allowed.
const FOLLOWED_SHARE: f32 = 0.75;

/// The unsealed sum heard so far for one open round.
#[derive(Clone, Copy, Debug)]
pub struct Heard<'a> {
    /// 1 for the fragment's next round.
    pub sweeps_ahead: u32,
    /// The sum, the station's own offers included.
    pub sum: &'a [i32],
    /// The quantisation step over the roster's size.
    pub unit: f32,
}

/// What a station knows of one fragment when a trainer step starts.
#[derive(Clone, Copy, Debug)]
pub struct Outlook<'a> {
    /// The sealed state.
    pub params: &'a Params,
    /// The step of the fragment's newest seal.
    pub step: Step,
    /// The unsealed sums.
    pub heard: &'a [Heard<'a>],
    /// From the sealed state to the round that an update cut now would land in.
    pub lead_sweeps: f32,
    /// This station's step time.
    pub step_sweeps: f32,
    /// The rounds of this fragment sealed so far.
    pub sealed_sweeps: u64,
    /// The furthest that the trainer's weights may move for each of those rounds, or for each look
    /// if none was sealed in between.
    pub most_move: f32,
}

/// What is kept of a look until the next one.
#[derive(Clone, Debug)]
pub(crate) struct Look {
    pub weights: Arc<Vec<f32>>,
    pub preconditioner: Arc<Preconditioner>,
    pub step: Step,
    velocity: Arc<Vec<f32>>,
    coast: f32,
    sealed_sweeps: u64,
    most_move: f32,
    /// The share of one seal's move that is used up, because the look has followed that seal.
    spent: f32,
    /// The point looked at, unless it is just `weights − coast × velocity`. In a large model it
    /// nearly always is, and takes no memory.
    point: Option<Vec<f32>>,
}

impl Look {
    /// Writes the point to `out`.
    pub fn take(outlook: &Outlook, last: Option<Look>, out: &mut [f32]) -> Look {
        let Outlook { params, step, sealed_sweeps, most_move, .. } = *outlook;
        let lead = outlook.lead_sweeps - 1.0 + outlook.step_sweeps;
        let horizon = |lead: f32| {
            (LEAD_SHARE * lead).max(0.0).min(MOST_LEAD * step.foresight) + step.foresight
        };
        let coast = horizon(lead);
        spread::write(out, |at, out| {
            let points = coasted(&params.weights[at.clone()], &params.velocity[at], coast);
            out.iter_mut().zip(points).for_each(|(out, point)| *out = point);
        });
        for (out, trend) in out.iter_mut().zip(&params.trend) {
            *out -= TREND_PERSISTENCE * coast * trend;
        }
        for heard in outlook.heard {
            let sweeps = 1.0 + horizon(lead - heard.sweeps_ahead as f32);
            let gain = (HEARD_PERSISTENCE * sweeps * step.rate).min(step.reach()) * heard.unit;
            out.iter_mut().zip(heard.sum).for_each(|(out, &s)| *out -= gain * s as f32);
        }
        let held_back = last.is_some_and(|last| last.hold_back(outlook, out));
        let plain = !held_back && params.trend.is_empty() && outlook.heard.is_empty();
        Look {
            weights: Arc::clone(&params.weights),
            preconditioner: Arc::clone(&params.preconditioner),
            velocity: Arc::clone(&params.velocity),
            point: (!plain).then(|| out.to_vec()),
            step,
            coast,
            sealed_sweeps,
            most_move,
            spent: 0.0,
        }
    }

    /// By how much the loss whose `gradient` was taken here has changed on the way to `point`, to
    /// first order.
    pub fn loss_change(&self, gradient: &[f32], point: &[f32]) -> f32 {
        let along = |values: &[f32]| sum_pairs(gradient, values, |g, v| f64::from(g * v));
        let here = match &self.point {
            Some(point) => along(point),
            None => along(&self.weights) - f64::from(self.coast) * along(&self.velocity),
        };
        (along(point) - here) as f32
    }

    /// Lets go of the old state for the one that the next seal gave.
    pub fn follow(&mut self, params: &Params, step: Step) {
        if self.point.is_none() {
            let moved = self.distance_to(|at| {
                coasted(&params.weights[at.clone()], &params.velocity[at], self.coast)
            });
            if moved > FOLLOWED_SHARE * self.most_move {
                self.point = Some(self.plain_point());
            } else {
                (self.sealed_sweeps, self.spent) = (self.sealed_sweeps + 1, FOLLOWED_SHARE);
            }
        }
        (self.weights, self.velocity) = (Arc::clone(&params.weights), Arc::clone(&params.velocity));
        (self.preconditioner, self.step) = (Arc::clone(&params.preconditioner), step);
    }

    /// Looking ahead magnifies whatever a message does to the velocity. This keeps the `next` point
    /// within the norm bound of this one, and says whether it had to.
    fn hold_back(self, outlook: &Outlook, next: &mut [f32]) -> bool {
        let seals = outlook.sealed_sweeps.abs_diff(self.sealed_sweeps).max(1);
        let allowed = outlook.most_move * (0.99 * seals as f32 - self.spent);
        let distance = match &self.point {
            Some(last) => distance(next, last),
            None => self.distance_to(|at| next[at].iter().copied()),
        };
        if distance > allowed {
            let last = self.point.clone().unwrap_or_else(|| self.plain_point());
            let share = allowed / distance;
            next.iter_mut()
                .zip(last)
                .for_each(|(next, last)| *next = last + share * (*next - last));
        }
        distance > allowed
    }

    fn plain_point(&self) -> Vec<f32> {
        coasted(&self.weights, &self.velocity, self.coast).collect()
    }

    /// From the plain point to one that is given part by part. Neither is ever held whole.
    fn distance_to<I: Iterator<Item = f32>>(
        &self,
        other: impl Fn(Range<usize>) -> I + Sync,
    ) -> f32 {
        let squares = spread::read(&self.weights, |at, weights| {
            let ours = coasted(weights, &self.velocity[at.clone()], self.coast);
            norm(&ours.zip(other(at)).map(|(a, b)| a - b).collect::<Vec<_>>()).powi(2)
        });
        squares.into_iter().sum::<f64>().sqrt() as f32
    }
}

fn coasted(weights: &[f32], velocity: &[f32], sweeps: f32) -> impl Iterator<Item = f32> {
    weights.iter().zip(velocity).map(move |(w, v)| w - sweeps * v)
}
