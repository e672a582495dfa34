//! Telling a station that pushes the model uphill from one whose data is merely unusual.
//!
//! Comparing a station's gradients with other stations' would convict the unusual one. So they are
//! compared only with how the model moves. Whatever its data, an honest gradient pulls towards a
//! minimum: once the model has gone its way, it pulls less. A reversed gradient pushes away from one,
//! and goes on pushing. `journal/flip-defence.md` has the evidence, and what else was tried.

use std::collections::BTreeMap;

use crate::config::{
    EVIDENCE_FORGIVEN, EVIDENCE_TO_CONVICT, HEAVY_CLIPS, HEAVY_NORMS, OFFERS_PER_JUDGEMENT,
    SAMPLED_FRAGMENTS, SAMPLED_VALUES, SPENDING_BLEND, VECTOR_BLEND, WARM_UP_OFFERS,
};

/// One update of the station, and what it is judged against.
pub(crate) struct Offer<'a> {
    pub fragment: u32,
    pub sweep: u64,
    pub values: &'a [i32],
    /// The fragment's sealed weights.
    pub weights: &'a [f32],
    /// The norms of the update and of the watcher's own recent ones, as shares of the clip.
    pub clips: f32,
    pub own_clips: f32,
}

/// Cosines, summed so as to say how surely their mean is not zero.
#[derive(Default)]
struct Evidence {
    sum: f32,
    squares: f32,
}

impl Evidence {
    fn add(&mut self, a: &[f32], b: &[f32]) {
        let cosine = dot(a, b) / (dot(a, a).sqrt() * dot(b, b).sqrt());
        if cosine.is_finite() {
            self.sum += cosine;
            self.squares += cosine * cosine;
        }
    }

    /// The mean in standard errors. What has been seen so far counts for less from now on.
    fn weigh(&mut self) -> f32 {
        let score = self.sum / self.squares.sqrt();
        (self.sum, self.squares) = (self.sum * 0.5, self.squares * 0.25);
        score
    }
}

/// The running means of a suspect's directions, and of the weights when they came.
#[derive(Default)]
struct Means {
    offers: u32,
    direction: Vec<f32>,
    weights: Vec<f32>,
}

#[derive(Default)]
struct Case {
    means: BTreeMap<u32, Means>,
    offers: u32,
    /// Its update against the model's recent move. Negative if the model is going its way.
    leading: Evidence,
    /// The change in its update against the same move: the curvature of its loss, if it has one.
    yielding: Evidence,
    suspicion: f32,
}

/// What a parent keeps of one child's own updates.
#[derive(Default)]
pub(crate) struct PoisoningDetector {
    last_sweeps: BTreeMap<u32, u64>,
    clips: f32,
    sweeps: f32,
    /// There is one only while the child spends heavily, so ordinary stations cost nothing.
    case: Option<Case>,
}

impl PoisoningDetector {
    /// Takes the child's next update, and says whether that convicts it.
    pub fn convicts(&mut self, offer: &Offer) -> bool {
        if offer.fragment >= SAMPLED_FRAGMENTS {
            return false;
        }
        let Some(last) = self.last_sweeps.insert(offer.fragment, offer.sweep) else { return false };
        self.clips += SPENDING_BLEND * (offer.clips - self.clips);
        self.sweeps += SPENDING_BLEND * (offer.sweep.saturating_sub(last) as f32 - self.sweeps);
        if self.clips <= self.sweeps * HEAVY_CLIPS.max(HEAVY_NORMS * offer.own_clips) {
            self.case = None;
            return false;
        }
        let convicted = self.case.get_or_insert_default().hear(offer);
        self.case.take_if(|_| convicted).is_some()
    }
}

impl Case {
    fn hear(&mut self, offer: &Offer) -> bool {
        let stride = offer.values.len().div_ceil(SAMPLED_VALUES).max(1);
        let mut direction: Vec<_> =
            offer.values.iter().step_by(stride).map(|v| *v as f32).collect();
        let length = dot(&direction, &direction).sqrt().max(1.0);
        direction.iter_mut().for_each(|value| *value /= length);
        let weights: Vec<_> = offer.weights.iter().step_by(stride).copied().collect();

        let means = self.means.entry(offer.fragment).or_default();
        means.offers = means.offers.saturating_add(1);
        let blend = VECTOR_BLEND.max(1.0 / means.offers as f32);
        let turn = depart(&mut means.direction, &direction, blend);
        let travel = depart(&mut means.weights, &weights, blend);
        if means.offers <= WARM_UP_OFFERS {
            return false;
        }
        self.leading.add(&direction, &travel);
        self.yielding.add(&turn, &travel);
        self.offers = (self.offers + 1) % OFFERS_PER_JUDGEMENT;
        if self.offers == 0 {
            let in_favour = self.leading.weigh() + self.yielding.weigh() + EVIDENCE_FORGIVEN;
            self.suspicion = (self.suspicion - in_favour).max(0.0);
        }
        self.suspicion > EVIDENCE_TO_CONVICT
    }
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// How `values` differ from their running mean, which then moves towards them.
fn depart(mean: &mut Vec<f32>, values: &[f32], blend: f32) -> Vec<f32> {
    mean.resize(values.len(), 0.0);
    let step = |(mean, value): (&mut f32, &f32)| {
        let difference = value - *mean;
        *mean += blend * difference;
        difference
    };
    mean.iter_mut().zip(values).map(step).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The crowd's noisy gradients pull the model to zero. The station's minimum is far away, and it
    /// sends `sign` times its gradient, at a norm of `clips`. Gives the sweep of its conviction.
    fn trial(sign: f32, clips: f32) -> Option<u64> {
        let (mut rng, mut poisoning_detector) =
            (StdRng::seed_from_u64(1), PoisoningDetector::default());
        let mut weights = vec![0.0f32; 200];
        (0..2000).find(|&sweep| {
            let gradient = |w: &f32| sign * (w - 3.0 + rng.random_range(-1.0..1.0));
            let values: Vec<_> = weights.iter().map(gradient).map(|g| (100.0 * g) as i32).collect();
            let (values, own_clips) = (&values[..], 0.25);
            let offer = Offer { fragment: 0, sweep, values, weights: &weights, clips, own_clips };
            let convicted = poisoning_detector.convicts(&offer);
            for (weight, value) in weights.iter_mut().zip(values) {
                *weight -= 0.02 * (*weight + rng.random_range(-5.0..5.0) + *value as f32 / 500.0);
            }
            convicted
        })
    }

    #[test]
    fn a_heavy_station_is_convicted_only_if_it_pushes_uphill() {
        assert!(trial(-1.0, 1.0).is_some_and(|sweep| sweep < 60));
        assert_eq!(trial(1.0, 1.0), None);
    }

    #[test]
    fn a_station_of_ordinary_weight_is_not_judged() {
        assert_eq!(trial(-1.0, 0.4), None);
    }
}
