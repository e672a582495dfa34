//! Evens out a gradient across the directions of each layer's input.
//!
//! Delay limits the rate by the sharpest direction, and every other direction then crawls. So each
//! station multiplies its gradient by the inverse of the covariance of recent sealed sums, which
//! is close to the input side of K-FAC. The covariance is sealed state: if stations preconditioned
//! differently, their skewed gradients would no longer cancel at the optimum.

use std::ops::Range;

use crate::matrix::Matrix;
use crate::spread;
use crate::vector::{flush, norm, sum_pairs};

/// Columns preconditioned together. The cost in time and memory grows in step with it.
const BLOCK_COLUMNS: usize = 64;
/// Only a large model has fragments this long. Its blocks are half as wide.
const LONG_FRAGMENT: usize = 900_000;
/// Added to every eigenvalue, as a share of their mean.
const DAMPING: f32 = 0.08;
/// Added to every eigenvalue of the inverse. A direction that was weakened more would sink under
/// the quantisation step, and its rounding noise, scaled back up at each refresh, would weaken it without end.
const FLOOR: f32 = 0.1;
/// A vector's entries move like those of a matrix whose entries have this variance.
const VECTOR_VARIANCE: f32 = 0.125;
/// A block with less than this part of its natural share of the gradient is not boosted further.
const FAINTEST: f32 = 0.0007;

/// Neighbouring columns of a strip, which are preconditioned together. A vector has one column.
#[derive(Clone, Debug, PartialEq)]
struct Block {
    /// The strip's place in the fragment.
    strip: Range<usize>,
    row_len: usize,
    columns: Range<usize>,
}

impl Block {
    /// The block's columns of its `strip`.
    fn read<T: Copy>(&self, strip: &[T], convert: impl Fn(T) -> f32) -> Matrix {
        let mut values = Vec::with_capacity(strip.len() / self.row_len * self.columns.len());
        for row in strip.chunks_exact(self.row_len) {
            values.extend(row[self.columns.clone()].iter().map(|value| convert(*value)));
        }
        Matrix { columns: self.columns.len(), values }
    }

    fn precondition(&self, Factor { inverse, gain }: &Factor, strip: &mut [f32]) {
        if self.row_len == 1 {
            return strip.iter_mut().for_each(|value| *value *= gain * inverse.values[0]);
        }
        let product = self.read(strip, |value| value).times(inverse);
        for (row, values) in strip.chunks_exact_mut(self.row_len).zip(product.rows()) {
            row[self.columns.clone()].iter_mut().zip(values).for_each(|(out, v)| *out = gain * v);
        }
    }

    /// The products of the columns of a sealed `sum`, which is first multiplied by `undo`.
    fn covariance(&self, sum: &[i32], undo: Option<Matrix>) -> Matrix {
        let strip = &sum[self.strip.clone()];
        if self.row_len == 1 {
            let length = norm(strip) as f32 * undo.map_or(1.0, |undo| undo.values[0]);
            return Matrix { columns: 1, values: vec![length * length] };
        }
        let preconditioned = self.read(strip, |value| value as f32);
        let gradient = undo.map(|undo| preconditioned.times(&undo)).unwrap_or(preconditioned);
        gradient.transposed().times(&gradient)
    }

    /// The squared norm that the block would have under a standard initialisation.
    fn natural_energy(&self) -> f32 {
        let len = self.strip.len() / self.row_len * self.columns.len();
        len as f32 * VECTOR_VARIANCE.min(1.0 / self.row_len as f32)
    }
}

/// What a block's gradient is multiplied by: `gain × inverse`.
#[derive(Clone, Debug, PartialEq)]
struct Factor {
    inverse: Matrix,
    gain: f32,
}

impl Factor {
    fn undoing(&self) -> Matrix {
        self.inverse.clone().inverse().affine(1.0 / self.gain, 0.0)
    }
}

/// One fragment's preconditioning. Before the first refresh it changes nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Preconditioner {
    /// Each strip's rows and columns, as floats so that all of the state is tensors.
    pub(crate) shapes: Vec<f32>,
    /// The lower triangle of each block's covariance. The traces add up to 1, or to 0 at first.
    pub(crate) covariances: Vec<f32>,
    blocks: Vec<Block>,
    factors: Vec<Factor>,
}

impl Preconditioner {
    /// For a fragment of `len` values in strips of these shapes, unless they do not add up.
    pub(crate) fn new(shapes: &[[usize; 2]], len: usize) -> Option<Self> {
        let shapes: Vec<f32> = shapes.iter().flatten().map(|&size| size as f32).collect();
        let covariances = vec![0.0; packed_len(&blocks(&shapes, len)?)];
        Self::restored(shapes, covariances, len)
    }

    /// Rebuilds a preconditioner from its two tensors, unless they do not fit a fragment of `len`.
    pub(crate) fn restored(shapes: Vec<f32>, covariances: Vec<f32>, len: usize) -> Option<Self> {
        let blocks = blocks(&shapes, len).filter(|b| packed_len(b) == covariances.len())?;
        Some(Self { shapes, covariances, blocks, factors: Vec::new() }.factorised())
    }

    /// The fragment's norm under a standard initialisation.
    pub(crate) fn natural_norm(&self) -> f32 {
        self.blocks.iter().map(Block::natural_energy).sum::<f32>().sqrt()
    }

    /// Each strip's place in the fragment, and its number of inputs.
    pub(crate) fn strips(&self) -> impl Iterator<Item = (Range<usize>, usize)> {
        let firsts = self.blocks.iter().filter(|block| block.columns.start == 0);
        firsts.map(|block| (block.strip.clone(), block.row_len))
    }

    /// The mean square of the first strip's inputs, if its bias comes next. A weight's gradient is its
    /// bias's times its input, so their energies give it away.
    pub(crate) fn input_energy(&self) -> Option<f32> {
        let (mut strips, mut packed) = (self.strips(), self.covariances.iter());
        let ((weights, inputs), (bias, width)) = (strips.next()?, strips.next()?);
        let mut energy = 0.0;
        for block in self.blocks.iter().take_while(|block| block.strip == weights) {
            let entries = triangle(block.columns.len()).zip(&mut packed);
            energy += entries.filter(|((at, mirror), _)| at == mirror).map(|(_, v)| v).sum::<f32>();
        }
        let ratio = energy / packed.next()? / inputs as f32;
        (width == 1 && bias.len() * inputs == weights.len() && ratio.is_normal()).then_some(ratio)
    }

    /// Preconditions a gradient in place. A typical one keeps its length.
    pub(crate) fn apply(&self, gradient: &mut [f32]) {
        let (len, mut rest, mut strips) = (gradient.len(), gradient, Vec::new());
        let blocks: Vec<_> = self.blocks.iter().zip(&self.factors).collect();
        for blocks in blocks.chunk_by(|a, b| a.0.strip == b.0.strip) {
            strips.extend(rest.split_off_mut(..blocks[0].0.strip.len()).map(|s| (blocks, s)));
        }
        spread::each(len, strips, |(blocks, strip)| {
            blocks.iter().for_each(|(block, factor)| block.precondition(factor, strip));
        });
    }

    /// The preconditioner after `weight` of each covariance is replaced by that of a sealed `sum`.
    pub(crate) fn refreshed(&self, sum: &[i32], weight: f32) -> Option<Self> {
        let blocks = self.blocks.iter().enumerate().collect();
        let fresh = spread::each(sum.len(), blocks, |(at, block)| {
            block.covariance(sum, self.factors.get(at).map(Factor::undoing))
        });
        let total = Some(fresh.iter().map(Matrix::trace).sum::<f32>()).filter(|t| t.is_normal())?;
        let weight = if self.factors.is_empty() { 1.0 } else { weight };
        let entries = fresh.iter().flat_map(|m| triangle(m.columns).map(|(at, _)| m.values[at]));
        let covariances = (self.covariances.iter().zip(entries))
            .map(|(old, fresh)| flush((1.0 - weight) * old + weight * (fresh / total)));
        Self::restored(self.shapes.clone(), covariances.collect(), sum.len())
    }

    fn unpacked(&self) -> impl Iterator<Item = Matrix> {
        let mut packed = self.covariances.iter();
        self.blocks.iter().map(move |block| {
            let mut matrix = Matrix::zeros(block.columns.len(), block.columns.len());
            for ((at, mirror), &value) in triangle(matrix.columns).zip(&mut packed) {
                (matrix.values[at], matrix.values[mirror]) = (value, value);
            }
            matrix
        })
    }

    /// Picks the factors that give each block its natural share of the preconditioned gradient.
    fn factorised(self) -> Self {
        if self.covariances.iter().all(|&value| value == 0.0) {
            return self;
        }
        let natural_norm = self.natural_norm();
        let factor = |(block, covariance): (&Block, Matrix)| {
            let size = covariance.columns as f32;
            let mean = covariance.trace() / size;
            let inverse = damped(covariance).inverse().affine(1.0, FLOOR);
            // This is trace(inverse × covariance × inverse), with no product to work out.
            let squares = sum_pairs(&inverse.values, &inverse.values, |a, b| f64::from(a * b));
            let of_floor = size * FLOOR * (1.0 + FLOOR * (1.0 + DAMPING));
            let energy = mean * (inverse.trace() + of_floor - DAMPING * squares as f32).max(0.0);
            let share = block.natural_energy() / (natural_norm * natural_norm);
            Factor { inverse, gain: (share / (energy + FAINTEST * share)).sqrt() }
        };
        let len = self.blocks.last().map_or(0, |block| block.strip.end);
        let factors = spread::each(len, self.blocks.iter().zip(self.unpacked()).collect(), factor);
        Self { factors, ..self }
    }
}

/// The covariance scaled to a mean eigenvalue of 1, with a floor under its eigenvalues.
fn damped(covariance: Matrix) -> Matrix {
    let mean = covariance.trace() / covariance.columns as f32;
    covariance.affine(1.0 / mean.max(1e-15), DAMPING)
}

/// The index of each entry in a square matrix's lower triangle, and that of its mirror image.
fn triangle(size: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..size).flat_map(move |i| (0..=i).map(move |j| (i * size + j, j * size + i)))
}

fn packed_len(blocks: &[Block]) -> usize {
    blocks.iter().map(|block| block.columns.len() * (block.columns.len() + 1) / 2).sum()
}

/// The blocks of some strips, or `None` unless the strips add up to `fragment_len`.
fn blocks(shapes: &[f32], fragment_len: usize) -> Option<Vec<Block>> {
    let (shapes, []) = shapes.as_chunks::<2>() else { return None };
    let (mut blocks, mut start) = (Vec::new(), 0);
    let widest = if fragment_len < LONG_FRAGMENT { BLOCK_COLUMNS } else { BLOCK_COLUMNS / 2 };
    for shape in shapes {
        let [rows, row_len] = shape.map(|size| size as usize);
        let len =
            rows.checked_mul(row_len).filter(|len| (1..=fragment_len - start).contains(len))?;
        // A few very long rows would need a covariance far larger than themselves.
        let width = if row_len > 1024 { widest.min(rows.div_ceil(4)) } else { widest };
        let ranges = (0..row_len).step_by(width).map(|from| from..row_len.min(from + width));
        blocks.extend(ranges.map(|columns| Block { strip: start..start + len, row_len, columns }));
        start += len;
    }
    (start == fragment_len).then_some(blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two rows whose first input is a hundred times as strong as their second.
    const LOPSIDED: [i32; 4] = [1000, 10, 1000, -10];

    #[test]
    fn a_weak_input_gains_on_a_strong_one() {
        let preconditioner =
            Preconditioner::new(&[[2, 2]], 4).unwrap().refreshed(&LOPSIDED, 0.1).unwrap();
        let mut gradient = [1.0; 4];
        preconditioner.apply(&mut gradient);
        assert!(gradient[1] > 10.0 * gradient[0] && gradient[0] > 0.0, "{gradient:?}");
    }

    /// Sixteen rows of evenly spread values, whose first of 32 inputs is five times the rest.
    fn gradient(round: u32) -> Vec<f32> {
        let mixed =
            |at: u32| at.wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b);
        let value = |at: u32| mixed(512 * round + at) as i32 as f32 / i32::MAX as f32;
        (0..512).map(|at| value(at) * if at % 32 == 0 { 5.0 } else { 1.0 }).collect()
    }

    #[test]
    fn rounding_noise_does_not_make_a_strong_input_seem_ever_stronger() {
        let mut preconditioner = Preconditioner::new(&[[16, 32]], 512).unwrap();
        for round in 0..200 {
            let mut sum = gradient(round);
            preconditioner.apply(&mut sum);
            let quant_step = norm(&sum) as f32 / 512f32.sqrt();
            // Error feedback adds noise of up to a step to every value, however small it is.
            let noise = gradient(1000 + round).into_iter().cycle().skip(1).step_by(2);
            let rounded = sum
                .iter()
                .zip(noise)
                .map(|(value, noise)| (value / quant_step + noise / 2.0).round() as i32);
            preconditioner = preconditioner.refreshed(&rounded.collect::<Vec<_>>(), 0.2).unwrap();
        }
        // Its true share of the covariance is 25 in 56.
        assert!(
            (0.35..0.7).contains(&preconditioner.covariances[0]),
            "{}",
            preconditioner.covariances[0]
        );
    }

    #[test]
    fn the_size_of_the_inputs_shows_against_the_bias() {
        let energy = |shapes: &[[usize; 2]]| {
            let preconditioner = Preconditioner::new(shapes, 6).unwrap();
            preconditioner.refreshed(&[1, -1, 2, -2, 10, 20], 1.0).unwrap().input_energy()
        };
        assert!((energy(&[[2, 2], [2, 1]]).unwrap() - 0.01).abs() < 1e-6);
        assert_eq!(energy(&[[2, 2], [1, 2]]), None);
    }

    #[test]
    fn a_refresh_sees_through_the_preconditioning_in_force() {
        let first = Preconditioner::new(&[[2, 2]], 4).unwrap().refreshed(&LOPSIDED, 1.0).unwrap();
        let mut sum = LOPSIDED.map(|value| 100.0 * value as f32);
        first.apply(&mut sum);
        let second = first.refreshed(&sum.map(|value| value as i32), 1.0).unwrap();
        for (first, second) in first.covariances.iter().zip(&second.covariances) {
            assert!((first - second).abs() < 1e-5, "{first} became {second}");
        }
    }
}
