//! One strip of a fragment: what a step asks of it, and how it takes that step.

use std::ops::Range;

use crate::preconditioner::{Aim, Direction, Preconditioner, blend, mean_square};
use crate::step::LONGEST_STEP;
use crate::vector::{distance, narrow};
use crate::{Group, Params, Profile, Rate, Step, Strip, adam};

/// With a momentum of 0.9, a gradient moves the weights by this many times SGD's rate in the end.
pub(crate) const SGD_REACH: f32 = 10.0;
/// For a user of SGD, a step's length is counted in this share of the way come so far, if that is more.
const STRIDE: f32 = 0.35;
/// A tensor with fewer inputs than this, such as a bias, moves as if it had this many.
const FEWEST_INPUTS: usize = 32;

/// A fragment this long is sparing with memory, as a large model's are.
const LONG_FRAGMENT: usize = 900_000;
/// Beyond this, the leader has no time for wide blocks even for Muon's matrices.
const MOST_FRAGMENTS_FOR_MUON: usize = 64;

/// A strip as the optimiser sees it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Part {
    /// Its place in the fragment, and that of its statistics.
    pub values: Range<usize>,
    pub statistics: Range<usize>,
    pub preconditioner: Preconditioner,
    group: Group,
}

impl Part {
    /// Reads what [`describe`] wrote. It is `None` if the strips make no sense or do not add up to `len`.
    pub fn all(description: &[f32], len: usize) -> Option<Vec<Part>> {
        let (strips, []) = description.as_chunks() else { return None };
        let (mut values, mut statistics) = (0..0, 0..0);
        let part = |&[rows, columns, rate_share, weight_decay, muon, is_sparing]: &[f32; 6]| {
            let shape = [rows as usize, columns as usize];
            let size = shape[0].checked_mul(shape[1]).filter(|size| (1..=len).contains(size))?;
            let preconditioner = Preconditioner::new(shape, is_sparing != 0.0);
            values = values.end..values.end + size;
            statistics = statistics.end..statistics.end + preconditioner.statistics_len();
            let (values, statistics) = (values.clone(), statistics.clone());
            let group = Group { rate_share, weight_decay, muon: muon != 0.0 };
            group.is_sane().then_some(Part { values, statistics, preconditioner, group })
        };
        let parts: Vec<Part> = strips.iter().map(part).collect::<Option<_>>()?;
        (parts.last().map_or(0, |last| last.values.end) == len).then_some(parts)
    }

    /// Whether it takes Adam's own step.
    fn is_by_value(&self, step: &Step) -> bool {
        self.preconditioner.columns == 1 && matches!(step.rate, Rate::Adam(_))
    }

    /// The strip's own rate in this round.
    fn rate(&self, step: &Step) -> f32 {
        let rate = self.group.rate_share * step.rate.value();
        if self.is_by_value(step) { rate * (1.0 + step.vectors_extra) } else { rate }
    }

    /// The direction in which `momentum` moves the strip.
    pub fn direction(&self, statistics: &[f32], momentum: &[f32], step: &Step) -> Direction {
        if self.is_by_value(step) {
            self.preconditioner.by_value(statistics, momentum, step)
        } else {
            self.preconditioner.precondition(statistics, momentum, step)
        }
    }

    /// What this strip multiplies the ridge by. A tensor with a lower rate would not get as far.
    fn ridge_gain(&self, statistics: &[f32]) -> f32 {
        Preconditioner::boost(statistics) / self.group.rate_share
    }

    /// What `step` asks of this strip of the fragment's state.
    pub fn aim(&self, step: &Step, state: &Params) -> Aim {
        let statistics = &state.statistics[self.statistics.clone()];
        let longest = step.length / (self.preconditioner.columns.max(FEWEST_INPUTS) as f32).sqrt();
        let rate = self.rate(step);
        match step.rate {
            Rate::Adam(_) => {
                let stretch = if self.group.muon { 1.0 } else { step.stretch.max(1.0) };
                let length = (stretch * adam::USUAL_LENGTH * rate).min(LONGEST_STEP);
                let decay = rate * self.group.weight_decay;
                Aim { length, most_gain: f32::INFINITY, mean_gain: f32::INFINITY, decay }
            }
            Rate::Sgd(_) => {
                // The ridge curves every direction, so a greater gain would overshoot in any of them.
                let most_gain = step.length / (step.ridge.strength * self.ridge_gain(statistics));
                let mean_gain = SGD_REACH * rate / Preconditioner::boost(statistics);
                // Weights that have had to go far may have further to go, as in DoG (Ivgi et al., 2023).
                let first = state.first.get(self.values.clone()).unwrap_or_default();
                let travelled = distance(&state.iterate[self.values.clone()], first);
                let stride = STRIDE * travelled / (self.values.len() as f32).sqrt();
                Aim { length: longest.max(step.length * stride), most_gain, mean_gain, decay: 0.0 }
            }
        }
    }
}

/// For each strip: its rows and columns, its group's settings, and whether its preconditioner is sparing.
pub(crate) fn describe(strips: &[Strip], group_of: impl Fn(usize) -> Group) -> Vec<f32> {
    let len: usize = strips.iter().map(|strip| strip.range().len()).sum();
    let numbers = |&Strip { tensor, shape: [rows, columns], fragments, .. }: &Strip| {
        let Group { rate_share, weight_decay, muon } = group_of(tensor);
        // Narrow blocks are enough to beat Adam, and not to keep up with Muon.
        let is_sparing = match muon {
            true => fragments > MOST_FRAGMENTS_FOR_MUON,
            false => Profile::of(fragments) == Profile::Large || len >= LONG_FRAGMENT,
        };
        [rows as f32, columns as f32, rate_share, weight_decay, muon.into(), is_sparing.into()]
    };
    strips.iter().flat_map(numbers).collect()
}

/// One strip's share of the state, while it takes a step.
pub(crate) struct StripState<'a> {
    pub part: &'a Part,
    pub aim: Aim,
    pub first: &'a [f32],
    pub iterate: &'a mut [f32],
    pub momentum: &'a mut [f32],
    pub statistics: &'a mut [f32],
    pub moves: &'a mut [u16],
}

impl StripState<'_> {
    /// Returns what the strip's direction was multiplied by.
    pub fn step(self, step: &Step, mut gradient: Vec<f32>, fragment_power: f32) -> f32 {
        let StripState { part, aim, first, iterate, momentum, statistics, moves } = self;
        let preconditioner = part.preconditioner;
        let had_sane_boost = Preconditioner::has_sane_boost(statistics);
        // The power lags the boost by the statistics' memory, so the boost must move more slowly.
        preconditioner.rebalance(statistics, fragment_power, step.statistics_share / 4.0);
        Preconditioner::clip(statistics, &mut gradient, step.momentum_share);
        blend(momentum, &gradient, step.momentum_share);
        preconditioner.observe(statistics, &gradient, momentum, step);
        let pairs = gradient.iter_mut().zip(&*momentum);
        pairs.for_each(|(gradient, momentum)| {
            *gradient = *momentum + step.nesterov * (*gradient - *momentum)
        });
        // As in PyTorch, a tensor that gets no gradient neither moves nor decays.
        let liveliness = preconditioner.liveliness(statistics, &gradient, step);
        if part.group.rate_share > 0.0 {
            step.ridge.pull(part.ridge_gain(statistics), iterate, first, &mut gradient);
        }
        let nesterov = gradient;
        if step.refresh {
            preconditioner.refresh(statistics, &nesterov, step, aim);
        }
        let direction = part.direction(statistics, &nesterov, step);
        if !(had_sane_boost
            && Preconditioner::has_sane_boost(statistics)
            && direction.length.is_finite())
        {
            // Only a faulty leader can bring this about. Kept, it would spoil every later step too.
            momentum.fill(0.0);
            statistics
                .iter_mut()
                .zip(preconditioner.first_statistics())
                .for_each(|(s, first)| *s = first);
            return 0.0;
        }
        let rate = part.rate(step);
        let length = aim.length.min(match step.rate {
            Rate::Sgd(_) => aim.mean_gain * mean_square(&nesterov).sqrt(),
            Rate::Adam(_) if part.is_by_value(step) => rate * direction.length,
            Rate::Adam(_) => {
                rate * adam::length(mean_square(momentum), preconditioner.power(statistics), step)
            }
        });
        let (scale, decay) = (length * liveliness / direction.length, aim.decay * liveliness);
        let pushes = direction.scaled(scale, aim.most_gain);
        for ((weight, moved), push) in iterate.iter_mut().zip(moves).zip(pushes) {
            let change = push + decay.min(1.0) * *weight;
            (*weight, *moved) = (*weight - change, narrow(change));
        }
        scale
    }
}
