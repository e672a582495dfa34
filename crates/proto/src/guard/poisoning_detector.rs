//! Telling a station that pushes the model uphill from one whose data is merely unusual.
//!
//! Comparing a station's gradients with other stations' would convict the unusual one. So they are
//! compared only with how the model moves. Whatever its data, an honest gradient pulls towards a
//! minimum: once the model has gone its way, it pulls less. A reversed gradient pushes away from one,
//! and goes on pushing. `journal/flip-defence.md` has the evidence, and what else was tried.
//!
//! For a while, a station that is being learnt looks much the same. Two things spare it: that it asks
//! for a less confident model, and that nobody else is suffering (`journal/colluders.md`).

use std::collections::BTreeMap;
use std::ops::Range;

use crate::config::{
    EVIDENCE_FORGIVEN, EVIDENCE_TO_CONVICT, HARMLESS_LOSS, HEAVY_CLIPS, HEAVY_NORMS,
    MOST_BACKLOG_OFFERS, OFFERS_PER_JUDGEMENT, SAMPLED_FRAGMENTS, SAMPLED_VALUES, SPENDING_BLEND,
    VECTOR_BLEND, WARM_UP_OFFERS,
};

/// One update of the station, and what it is judged against.
pub(crate) struct Offer<'a> {
    pub fragment: u32,
    pub sweep: u64,
    pub values: &'a [i32],
    /// Whether that is the sum of several updates, as when a backlog drains.
    pub is_several: bool,
    /// What each strip of the values was multiplied by.
    pub boosts: &'a [(Range<usize>, f32)],
    /// The fragment's sealed weights, without averaging.
    pub weights: &'a [f32],
    /// The run's loss, as a share of its first.
    pub loss_left: f32,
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
    /// The weights when its last offer came, which is about when it began on the next.
    latest: Vec<f32>,
}

#[derive(Default)]
struct Case {
    means: BTreeMap<u32, Means>,
    offers: u32,
    /// Its update against the model's recent move. Negative if the model is going its way.
    leading: Evidence,
    /// The change in its update against the same move: the curvature of its loss, if it has one.
    yielding: Evidence,
    /// Its update against the weights themselves. Positive if it would shrink them, as a station
    /// does whose data the model gets wrong.
    doubting: Evidence,
    suspicion: f32,
}

/// What a parent keeps of one child's own updates.
#[derive(Default)]
pub(crate) struct PoisoningDetector {
    last_sweeps: BTreeMap<u32, u64>,
    clips: f32,
    sweeps: f32,
    /// Its offers of several updates that were let pass, less one for each offer of a single one.
    excused: u32,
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
        // A backlog is heavy, and says little of how a gradient follows the model. But it must end.
        if offer.is_several && self.excused < MOST_BACKLOG_OFFERS {
            self.excused += 1;
            return false;
        }
        self.excused = self.excused.saturating_sub((!offer.is_several).into());
        self.clips += SPENDING_BLEND * (offer.clips - self.clips);
        self.sweeps += SPENDING_BLEND * (offer.sweep.saturating_sub(last) as f32 - self.sweeps);
        // A case that is open does not depend on the watcher, whose norm comes and goes.
        let ours = if self.case.is_some() { 0.0 } else { HEAVY_NORMS * offer.own_clips };
        if self.clips <= self.sweeps * ours.clamp(HEAVY_CLIPS, 1.0) {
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
        let sample = |(strip, boost): &(Range<usize>, f32)| {
            let (first, boost) = (strip.start.next_multiple_of(stride), *boost);
            (first..strip.end).step_by(stride).map(move |at| offer.values[at] as f32 / boost)
        };
        let mut direction: Vec<_> = offer.boosts.iter().flat_map(sample).collect();
        let length = dot(&direction, &direction).sqrt().max(f32::MIN_POSITIVE);
        direction.iter_mut().for_each(|value| *value /= length);

        let means = self.means.entry(offer.fragment).or_default();
        let now = offer.weights.iter().step_by(stride).copied().collect();
        let weights = std::mem::replace(&mut means.latest, now);
        if weights.is_empty() {
            return false;
        }
        means.offers = means.offers.saturating_add(1);
        let blend = VECTOR_BLEND.max(1.0 / means.offers as f32);
        let turn = depart(&mut means.direction, &direction, blend);
        let travel = depart(&mut means.weights, &weights, blend);
        if means.offers <= WARM_UP_OFFERS {
            return false;
        }
        self.leading.add(&direction, &travel);
        self.yielding.add(&turn, &travel);
        self.doubting.add(&direction, &weights);
        self.offers = (self.offers + 1) % OFFERS_PER_JUDGEMENT;
        if self.offers == 0 {
            // Doubt can answer both of the others. The lack of it proves nothing.
            let doubt = 2.0 * self.doubting.weigh().max(0.0);
            let in_favour = self.leading.weigh() + self.yielding.weigh() + doubt;
            let suspicion = (self.suspicion - in_favour - EVIDENCE_FORGIVEN).max(0.0);
            self.suspicion = if offer.loss_left > HARMLESS_LOSS { suspicion } else { 0.0 };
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

    /// The crowd's noisy gradients pull the model to `crowd`, and the station's minimum is at 3.
    #[derive(Clone, Copy)]
    struct Trial {
        /// What the station multiplies its gradient by.
        sign: f32,
        clips: f32,
        own_clips: f32,
        /// Whether its offer in a sweep names several updates.
        is_several: fn(u64) -> bool,
        loss_left: f32,
        /// Where the weights start, and where the crowd wants them.
        crowd: f32,
        /// Whether the station's gradient is clipped so hard that it hardly yields.
        is_far: bool,
    }

    const REVERSED: Trial = Trial {
        sign: -1.0,
        clips: 1.0,
        own_clips: 0.25,
        is_several: |_| false,
        loss_left: 0.5,
        crowd: 0.0,
        is_far: false,
    };

    /// The sweep of the station's conviction.
    fn conviction(trial: Trial) -> Option<u64> {
        let Trial { sign, clips, own_clips, is_several, loss_left, crowd, is_far } = trial;
        let (mut rng, mut detector) = (StdRng::seed_from_u64(1), PoisoningDetector::default());
        let (mut weights, boosts) = (vec![crowd; 200], [(0..200, 1.0)]);
        (0..2000).find(|&sweep| {
            let pull = |w: &f32| if is_far { 3.0 } else { w - 3.0 };
            let gradient = |w: &f32| sign * (pull(w) + rng.random_range(-1.0..1.0));
            let values: Vec<_> = weights.iter().map(gradient).map(|g| (100.0 * g) as i32).collect();
            let convicted = detector.convicts(&Offer {
                fragment: 0,
                sweep,
                values: &values,
                is_several: is_several(sweep),
                boosts: &boosts,
                weights: &weights,
                loss_left,
                clips,
                own_clips,
            });
            for (weight, value) in weights.iter_mut().zip(values) {
                let others = *weight - crowd + rng.random_range(-5.0..5.0);
                *weight -= 0.02 * (others + value as f32 / 500.0);
            }
            convicted
        })
    }

    #[test]
    fn a_heavy_station_is_convicted_only_if_it_pushes_uphill() {
        assert!(conviction(REVERSED).is_some_and(|sweep| sweep < 60));
        assert_eq!(conviction(Trial { sign: 1.0, ..REVERSED }), None);
    }

    #[test]
    fn a_station_of_ordinary_weight_is_not_judged() {
        assert_eq!(conviction(Trial { clips: 0.4, ..REVERSED }), None);
    }

    #[test]
    fn a_watcher_whose_own_gradients_are_long_still_judges_one_that_is_over_the_clip() {
        let suffering = Trial { own_clips: 1.0, ..REVERSED };
        assert_eq!(conviction(Trial { clips: 0.9, ..suffering }), None);
        assert!(conviction(Trial { clips: 1.2, ..suffering }).is_some());
    }

    #[test]
    fn a_station_that_draws_the_model_along_is_spared_if_it_would_shrink_the_weights() {
        let being_learnt = Trial { sign: 1.0, is_far: true, ..REVERSED };
        assert_eq!(conviction(Trial { crowd: 10.0, ..being_learnt }), None);
        assert!(conviction(Trial { crowd: -10.0, ..being_learnt }).is_some());
    }

    #[test]
    fn nobody_is_convicted_while_the_run_has_next_to_no_loss() {
        assert_eq!(conviction(Trial { loss_left: 0.01, ..REVERSED }), None);
    }

    #[test]
    fn a_backlog_is_let_pass_but_naming_several_updates_is_no_lasting_cover() {
        let sweep = conviction(Trial { is_several: |_| true, ..REVERSED }).unwrap();
        assert!(sweep > MOST_BACKLOG_OFFERS.into(), "{sweep}");
    }

    #[test]
    fn offers_that_are_let_pass_do_not_make_the_others_look_light() {
        assert!(conviction(Trial { is_several: |sweep| sweep % 2 == 0, ..REVERSED }).is_some());
    }
}
