//! A fragment's sealed state, and the one deterministic step that changes it.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::preconditioner::Preconditioner;
use crate::spread;
use crate::tune::Progress;
use crate::vector::{flush, sum_pairs};

/// What a seal tells every station to do with the round's mean update. The default does nothing.
///
/// Only the rate and the momentum touch the weights. The rest shapes the updates still to come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// How much of the mean update joins the velocity.
    pub rate: f32,
    /// How much of the velocity survives the round.
    pub momentum: f32,
    /// How much of the preconditioning's covariance to replace by this round's. Mostly zero.
    pub refresh: f32,
    /// Stations look this many sweeps beyond where their work will land, which damps oscillation.
    pub foresight: f32,
    /// How much of the velocity's trend survives the round. At zero no trend is kept.
    pub trend_momentum: f32,
    /// The L2 penalty on a tensor, for each of its inputs.
    pub decay_per_input: f32,
    /// The tuner's memory. It rides in the seal so that it survives a change of leader.
    pub(crate) progress: Progress,
}

impl Step {
    /// How far a mean update of unit length moves the weights in the end, momentum included.
    ///
    /// The velocity is kept as a distance, so if `reach × |mean update|` is within a bound in
    /// every round, so is every single move, however the rate and momentum vary.
    pub fn reach(&self) -> f32 {
        self.rate / (1.0 - self.momentum)
    }

    /// The same step with its reach multiplied by `factor`.
    pub fn slowed(self, factor: f32) -> Self {
        let progress = Progress { rate: self.progress.rate * factor, ..self.progress };
        Self { rate: self.rate * factor, progress, ..self }
    }

    /// Whether the step is safe to apply.
    pub fn is_sane(&self) -> bool {
        let Progress { age, refreshed_at, rate, participation, usual_participation } =
            self.progress;
        let own = [self.reach(), self.foresight, self.decay_per_input];
        let mut amounts =
            own.into_iter().chain([age, refreshed_at, rate, participation, usual_participation]);
        (0.0..1.0).contains(&self.momentum)
            && (0.0..1.0).contains(&self.trend_momentum)
            && (0.0..=1.0).contains(&self.refresh)
            && amounts.all(|amount| amount.is_finite() && amount >= 0.0)
    }
}

/// One fragment's sealed state. It is the same at every station, bit for bit.
#[derive(Clone, Debug)]
pub struct Params {
    pub(crate) weights: Arc<Vec<f32>>,
    pub(crate) velocity: Arc<Vec<f32>>,
    pub(crate) preconditioner: Arc<Preconditioner>,
    /// The velocity's recent change, or empty. It only guides the look-ahead, so it is not sealed.
    pub(crate) trend: Vec<f32>,
}

impl PartialEq for Params {
    fn eq(&self, other: &Self) -> bool {
        self.tensors() == other.tensors()
    }
}

impl Params {
    /// A fragment at rest that is one plain vector.
    pub fn new(weights: Vec<f32>) -> Self {
        Self::shaped(weights, &[])
    }

    /// A fragment at rest that is made of strips with these `[outputs, inputs]`, as
    /// [`deal`](crate::deal) gives them. If they do not add up, it is taken as one vector.
    pub fn shaped(weights: Vec<f32>, shapes: &[[usize; 2]]) -> Self {
        let len = weights.len();
        let preconditioner =
            Preconditioner::new(shapes, len).or_else(|| Preconditioner::new(&[[len, 1]], len));
        let preconditioner = Arc::new(preconditioner.unwrap_or_default());
        Self {
            weights: Arc::new(weights),
            velocity: Arc::new(vec![0.0; len]),
            preconditioner,
            trend: Vec::new(),
        }
    }

    /// The model's weights.
    pub fn weights(&self) -> &[f32] {
        &self.weights
    }

    /// All of the state, for hashing and storage: the weights, the velocity, and two tensors of
    /// other lengths for the preconditioning.
    pub fn tensors(&self) -> Vec<&[f32]> {
        vec![
            &self.weights,
            &self.velocity,
            &self.preconditioner.shapes,
            &self.preconditioner.covariances,
        ]
    }

    /// The inverse of [`Self::tensors`], or `None` if the number or the lengths are wrong.
    pub fn from_tensors(tensors: Vec<Vec<f32>>) -> Option<Self> {
        let [weights, velocity, shapes, covariances] = <[Vec<f32>; 4]>::try_from(tensors).ok()?;
        let preconditioner =
            Arc::new(Preconditioner::restored(shapes, covariances, weights.len())?);
        (weights.len() == velocity.len()).then(|| Self {
            weights: weights.into(),
            velocity: velocity.into(),
            preconditioner,
            trend: Vec::new(),
        })
    }

    /// How far [`Self::stepped`] would move the weights.
    pub fn stride(&self, step: &Step, sum: &[i32], unit: f32) -> f32 {
        let (momentum, gain) = (step.momentum, step.rate * unit);
        let square = |v, s: i32| f64::from(momentum * v + gain * s as f32).powi(2);
        sum_pairs(&self.velocity, sum, square).sqrt() as f32
    }

    /// The state after a round whose mean update is `sum × unit`. An empty `sum` stands for zeros.
    pub fn stepped(&self, step: &Step, sum: &[i32], unit: f32) -> Self {
        let (len, momentum, gain) = (self.weights.len(), step.momentum, step.rate * unit);
        let (mut weights, mut velocity) = (vec![0.0; len], vec![0.0; len]);
        spread::write_both(&mut weights, &mut velocity, |at, weights, velocity| {
            let old = &self.velocity[at.clone()];
            velocity.iter_mut().zip(old).for_each(|(new, v)| *new = flush(momentum * v));
            let sum = sum.get(at.clone()).unwrap_or_default();
            velocity.iter_mut().zip(sum).for_each(|(v, &s)| *v += gain * s as f32);
            let pairs = self.weights[at].iter().zip(velocity);
            weights.iter_mut().zip(pairs).for_each(|(new, (w, v))| *new = w - *v);
        });
        let due = step.refresh > 0.0 && sum.len() == velocity.len();
        let refreshed = due.then(|| self.preconditioner.refreshed(sum, step.refresh)).flatten();
        let preconditioner = refreshed.map_or_else(|| Arc::clone(&self.preconditioner), Arc::new);
        let trend = self.next_trend(&velocity, step.trend_momentum);
        Self { weights: Arc::new(weights), velocity: Arc::new(velocity), preconditioner, trend }
    }

    fn next_trend(&self, velocity: &[f32], momentum: f32) -> Vec<f32> {
        if momentum == 0.0 {
            return Vec::new();
        }
        let mut trend: Vec<f32> =
            velocity.iter().zip(&*self.velocity).map(|(a, b)| a - b).collect();
        trend.iter_mut().zip(&self.trend).for_each(|(new, old)| *new += flush(momentum * old));
        trend
    }
}

impl Serialize for Params {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.tensors().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Params {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_tensors(Vec::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("a fragment's tensors do not fit together"))
    }
}
