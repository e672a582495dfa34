//! Weights on a lattice, which follow an optimiser that is kept elsewhere at half a bit a step.
//!
//! A *rounded* [`Params`] holds only weights and boosts. Each strip's weights are whole multiples of its
//! *spacing*, and they are the optimiser's weights rounded to the nearest. So what one step's rounding
//! holds back is still there for the next, as in EF21-P (Gruntkowska et al., 2023).
//!
//! A *change* is a list of integers: how many spacings each weight moves, and then a [`Header`] for each
//! strip. Changes add exactly while the spacing stays, so any number of them merge into one.

use std::sync::Arc;

use multiversion::multiversion;

use crate::params::LastStep;
use crate::part::Part;
use crate::preconditioner::Preconditioner;
use crate::vector::{narrow, nearest, sum_pairs};
use crate::{Params, Step, spread};

/// The quantisation step for such a run's slowest links, against an update's root mean square. An update
/// then takes about as few bits as a change.
pub const COARSE_QUANT_STEP: f32 = 8.0;
/// The spacing, against a step's mean size. One weight in 14 then moves, which takes 0.45 bits each.
const STEPS_PER_SPACING: f32 = 14.0;
/// A new spacing costs most of a bit more, once. So the old one is kept until it is this far off.
const SPACING_SLACK: f32 = 1.5;
/// A strip that has stopped is paid its remainder, down to this share of its largest weight.
const RESTING_SPACING: f32 = 1.0 / 4096.0;
/// No weight is further from zero than this many spacings, so that a float holds the number exactly.
const FURTHEST_POINT: u32 = 1 << 21;
/// The range of a spacing, unless it is zero: the first weights lie on no lattice.
const SPACINGS: [f32; 2] = [1e-30, 1e30];
/// How often a change that is too long is halved, before it is left for a later round.
const HALVINGS: i32 = 8;

/// What is added to the bits of a strip's spacing and of its boost, and then a 1 if its weights are
/// counted from zero, and not from where they were.
type Header = [i32; 3];

/// The length of a change to a fragment of `len` weights, in so many `strips`.
pub fn change_len(len: usize, strips: usize) -> usize {
    len + size_of::<Header>() / size_of::<i32>() * strips
}

/// The nearest lattice point. With no spacing, the points are the floats.
#[inline(always)]
fn point(weight: f32, spacing: f32) -> i32 {
    if spacing == 0.0 { weight.to_bits() as i32 } else { nearest(weight / spacing) }
}

#[inline(always)]
fn weight_at(point: i32, spacing: f32) -> f32 {
    if spacing == 0.0 { f32::from_bits(point as u32) } else { point as f32 * spacing }
}

fn bits_between(from: f32, to: f32) -> i32 {
    to.to_bits().wrapping_sub(from.to_bits()) as i32
}

fn plus_bits(value: f32, bits: i32) -> f32 {
    f32::from_bits(value.to_bits().wrapping_add(bits as u32))
}

/// Moves the weights by `change`, and gives the furthest point.
#[multiversion(targets("x86_64+avx2"))]
fn move_part(weights: &mut [f32], change: &[i32], spacing: f32) -> u32 {
    let mut furthest = 0;
    for (weight, change) in weights.iter_mut().zip(change) {
        let point = point(*weight, spacing).wrapping_add(*change);
        (*weight, furthest) = (weight_at(point, spacing), point.unsigned_abs().max(furthest));
    }
    furthest
}

/// Writes the change that takes the weights a `share` of the way to `targets`.
#[multiversion(targets("x86_64+avx2"))]
fn aim_part(weights: &[f32], targets: &[f32], share: f32, spacing: f32, change: &mut [i32]) {
    for ((weight, target), change) in weights.iter().zip(targets).zip(change) {
        let target = target - (1.0 - share) * (target - weight);
        *change = point(target, spacing).wrapping_sub(point(*weight, spacing));
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn largest(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().map(|value| value.abs().to_bits()).max().unwrap_or(0))
}

/// The spacing for a strip that has had `old`, after a step of this mean size. It is multiplied by `share`.
fn next_spacing(old: f32, step: f32, largest: f32, share: f32) -> f32 {
    let wanted = match step > 0.0 {
        // Each halving costs a bit for every weight, so a rate that drops is followed gradually.
        true => (STEPS_PER_SPACING * step).max(old / 2.0),
        false if old > 0.0 => old.min(RESTING_SPACING * largest),
        false => RESTING_SPACING * largest,
    };
    let finest = 4.0 * largest / FURTHEST_POINT as f32;
    let wanted = (share * wanted).max(finest).clamp(2.0 * SPACINGS[0], SPACINGS[1]);
    let is_near = wanted < SPACING_SLACK * old && old < SPACING_SLACK * wanted;
    // It has four significant bits, so a checker need not add up the step in our order.
    if is_near { old } else { f32::from_bits(wanted.to_bits() & !0 << 20) }
}

impl Params {
    /// This state's weights alone, to be moved by changes from now on.
    pub fn rounded(&self) -> Params {
        let lattice = self.boosts().iter().map(|(_, boost)| [0.0, *boost]).collect();
        self.on_lattice(self.weights().to_vec(), lattice)
    }

    /// Whether this state holds weights alone.
    pub fn is_rounded(&self) -> bool {
        !self.lattice.is_empty()
    }

    /// An optimiser at rest at these rounded weights.
    pub fn restarted(&self) -> Params {
        let mut optimiser = Params::at_rest(self.iterate.clone(), self.description.clone());
        for (part, [_, boost]) in self.parts.iter().zip(&self.lattice) {
            Preconditioner::set_boost(&mut optimiser.statistics[part.statistics.clone()], *boost);
        }
        optimiser
    }

    /// [`stepped`](Self::stepped), for an optimiser that no trainer looks at.
    pub fn stepped_unseen(&self, step: &Step, sum: &[i32], unit: f32) -> Params {
        let stepped = self.stepped(step, sum, unit);
        stepped.last.forget_moves();
        stepped
    }

    /// The change that brings these rounded weights up to an optimiser that has gone from `before` to
    /// `after`. What would take them further than `limit` is held back, like the rest of the remainder.
    pub fn change_towards(&self, (before, after): (&Params, &Params), limit: f32) -> Vec<i32> {
        let len = self.iterate.len();
        let mut change = vec![0; change_len(len, self.parts.len())];
        for share in (0..HALVINGS).map(|halvings| 0.5f32.powi(halvings)) {
            let (values, headers) = change.split_at_mut(len);
            let strips = self.lattice.iter().zip(after.boosts()).zip(headers.as_chunks_mut().0);
            for ((&[old, old_boost], (at, boost)), header) in strips {
                let (weights, targets) = (&self.iterate[at.clone()], &after.iterate[at.clone()]);
                let size = |from: f32, to: f32| f64::from((to - from).abs());
                let step = sum_pairs(&before.iterate[at.clone()], targets, size) / at.len() as f64;
                let largest = largest(weights).max(largest(targets));
                let is_paid = weights == targets;
                let spacing =
                    if is_paid { old } else { next_spacing(old, step as f32, largest, share) };
                spread::write(&mut values[at], |at, change| match is_paid {
                    true => change.fill(0),
                    false => aim_part(&weights[at.clone()], &targets[at], share, spacing, change),
                });
                *header = [bits_between(old, spacing), bits_between(old_boost, boost), 0];
            }
            if self.moved(&change).is_some_and(|moved| self.distance(&moved) <= limit) {
                return change;
            }
        }
        change.fill(0);
        change
    }

    /// These rounded weights after a change that stands for so many `steps`, if it is well formed.
    /// The look-ahead carries on their mean.
    pub fn changed(&self, change: &[i32], steps: u64) -> Option<Params> {
        let (mut after, each) = (self.moved(change)?, (steps.max(1) as f32).recip());
        let moves = spread::make(self.iterate.len(), |at, moves| {
            let pairs = self.iterate[at.clone()].iter().zip(&after.iterate[at]);
            moves
                .iter_mut()
                .zip(pairs)
                .for_each(|(moved, (from, to))| *moved = narrow(each * (from - to)));
        });
        after.last = Arc::new(LastStep::of_moves(moves));
        Some(after)
    }

    fn moved(&self, change: &[i32]) -> Option<Params> {
        self.on_lattice(self.iterate.clone(), self.lattice.clone()).into_moved(change)
    }

    fn into_moved(mut self, change: &[i32]) -> Option<Params> {
        let len = self.iterate.len();
        (self.is_rounded() && change.len() == change_len(len, self.parts.len())).then_some(())?;
        let Params { iterate: weights, lattice, parts, .. } = &mut self;
        let headers: &[Header] = change[len..].as_chunks().0;
        for ((part, [spacing, boost]), header) in parts.iter().zip(lattice).zip(headers) {
            (*spacing, *boost) = (plus_bits(*spacing, header[0]), plus_bits(*boost, header[1]));
            let (weights, change) =
                (&mut weights[part.values.clone()], &change[part.values.clone()]);
            if header[2] != 0 {
                weights.fill(0.0);
            }
            let points = spread::write(weights, |at, part| move_part(part, &change[at], *spacing));
            let fits = spacing.to_bits() == 0
                || (SPACINGS[0]..=SPACINGS[1]).contains(spacing)
                    && points.iter().all(|furthest| *furthest <= FURTHEST_POINT);
            (fits && Preconditioner::is_sane_boost(*boost)).then_some(())?;
        }
        Some(self)
    }

    /// The one change that does what the last few `changes` did, which led to these rounded weights.
    /// A strip whose spacing has changed on the way is given whole.
    pub fn merge(&self, changes: impl Iterator<Item = Vec<i32>>) -> Vec<i32> {
        let len = self.iterate.len();
        let mut merged = vec![0i32; change_len(len, self.parts.len())];
        let mut respaced = vec![false; self.parts.len()];
        for change in changes {
            merged.iter_mut().zip(&change).for_each(|(sum, one)| *sum = sum.wrapping_add(*one));
            let headers: &[Header] = change[len..].as_chunks().0;
            for (respaced, [spacing, _, from_zero]) in respaced.iter_mut().zip(headers) {
                *respaced |= spacing | from_zero != 0;
            }
        }
        let (values, headers) = merged.split_at_mut(len);
        let headers: &mut [Header] = headers.as_chunks_mut().0;
        for strip in (0..self.parts.len()).filter(|strip| respaced[*strip]) {
            self.write_points(strip, values);
            headers[strip][2] = 1;
        }
        merged
    }

    fn write_points(&self, strip: usize, values: &mut [i32]) {
        let (at, [spacing, _]) = (self.parts[strip].values.clone(), self.lattice[strip]);
        let pairs = values[at.clone()].iter_mut().zip(&self.iterate[at]);
        pairs.for_each(|(value, weight)| *value = point(*weight, spacing));
    }

    /// All of a rounded state, in far fewer bits than its floats: the change that leads to it from
    /// nothing, and a description of its strips.
    pub fn points(&self) -> (Vec<i32>, &[f32]) {
        let mut points = vec![0; self.iterate.len()];
        (0..self.parts.len()).for_each(|strip| self.write_points(strip, &mut points));
        let header = |&[spacing, boost]: &[f32; 2]| [spacing, boost, 0.0].map(f32::to_bits);
        points.extend(self.lattice.iter().flat_map(header).map(|bits| bits as i32));
        (points, &self.description)
    }

    /// The inverse of [`Self::points`] for a fragment of `len` weights, or `None` if they do not fit.
    pub fn from_points(points: &[i32], description: Vec<f32>, len: usize) -> Option<Params> {
        let lattice = vec![0.0; 2 * Part::all(&description, len)?.len()];
        Params::from_tensors(vec![vec![0.0; len], lattice, description])?.into_moved(points)
    }
}
