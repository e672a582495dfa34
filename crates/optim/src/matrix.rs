//! Dense matrix arithmetic that gives the same bits on every CPU.
//!
//! A library would pick its order of additions, and whether to fuse them, by the CPU it finds.

use std::array::from_fn;

use multiversion::multiversion;

use crate::spread;

/// The rows and columns of a product that stay in registers while they are summed.
const TILE_ROWS: usize = 4;
pub(crate) const TILE_COLUMNS: usize = 16;
/// One thread works out this many rows of a large product at a time.
const SHARED_ROWS: usize = 64;

/// A matrix that lies in a slice, with its rows and its columns these `strides` apart.
#[derive(Clone, Copy)]
pub(crate) struct Matrix<'a> {
    values: &'a [f32],
    shape: [usize; 2],
    strides: [usize; 2],
}

impl<'a> Matrix<'a> {
    /// The matrix whose rows follow each other in `values`.
    pub fn new(values: &'a [f32], columns: usize) -> Self {
        Self { values, shape: [values.len() / columns, columns], strides: [columns, 1] }
    }

    pub fn rows(self, first: usize, count: usize) -> Self {
        Self {
            values: &self.values[first * self.strides[0]..],
            shape: [count, self.shape[1]],
            ..self
        }
    }

    pub fn columns(self, first: usize, count: usize) -> Self {
        self.transposed().rows(first, count).transposed()
    }

    pub fn transposed(self) -> Self {
        let (shape, strides) = ([self.shape[1], self.shape[0]], [self.strides[1], self.strides[0]]);
        Self { shape, strides, ..self }
    }

    /// The columns in bands of `N`, each band row by row. The last is filled up with zeros.
    #[inline(always)]
    fn bands<const N: usize>(self) -> Vec<[f32; N]> {
        let [rows, columns] = self.shape;
        let mut bands = vec![[0.0; N]; rows * columns.div_ceil(N)];
        for (band, first) in bands.chunks_mut(rows).zip((0..columns).step_by(N)) {
            let width = N.min(columns - first);
            if self.strides[0] == 1 && width == N {
                let from: [_; N] =
                    from_fn(|at| &self.values[(first + at) * self.strides[1]..][..rows]);
                band.iter_mut()
                    .enumerate()
                    .for_each(|(row, out)| *out = from_fn(|at| from[at][row]));
                continue;
            }
            for (row, out) in band.iter_mut().enumerate() {
                let from = &self.values[row * self.strides[0] + first * self.strides[1]..];
                match from.first_chunk().filter(|_| width == N && self.strides[1] == 1) {
                    Some(whole) => *out = *whole,
                    None => (0..width).for_each(|at| out[at] = from[at * self.strides[1]]),
                }
            }
        }
        bands
    }

    /// `selfᵀ × self`.
    pub fn gram(self) -> Vec<f32> {
        let size = self.shape[1];
        let mut out = vec![0.0; size * size];
        // It is symmetric, so only the tiles that reach the upper triangle are worked out.
        multiply_tiles(self.transposed(), self, &mut out, size, true);
        for row in TILE_COLUMNS..size {
            let before = row - row % TILE_COLUMNS;
            (0..before).for_each(|column| out[row * size + column] = out[column * size + row]);
        }
        out
    }
}

/// Writes `left × right` to `out`, whose rows are `out_stride` apart. Each entry adds up its terms from
/// first to last.
pub(crate) fn multiply(left: Matrix, right: Matrix, out: &mut [f32], out_stride: usize) {
    multiply_tiles(left, right, out, out_stride, false);
}

fn multiply_tiles(left: Matrix, right: Matrix, out: &mut [f32], out_stride: usize, upper: bool) {
    let ([rows, terms], columns) = (left.shape, right.shape[1]);
    let rights = right.bands::<TILE_COLUMNS>();
    let shares = out.chunks_mut(SHARED_ROWS * out_stride).zip((0..rows).step_by(SHARED_ROWS));
    spread::each(terms * columns, shares.collect(), |(out, top)| {
        let left = left.rows(top, SHARED_ROWS.min(rows - top));
        multiply_rows(left, (&rights, columns), out, out_stride, upper.then_some(top));
    });
}

/// Works out some rows of a product, from the bands of its right side. Given the row that they start at,
/// it leaves out the tiles that lie below the diagonal.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn multiply_rows(
    left: Matrix,
    right: (&[[f32; TILE_COLUMNS]], usize),
    out: &mut [f32],
    out_stride: usize,
    start: Option<usize>,
) {
    let ([rows, terms], (rights, columns)) = (left.shape, right);
    let lefts = left.transposed().bands::<TILE_ROWS>();
    for (right, first) in rights.chunks(terms).zip((0..columns).step_by(TILE_COLUMNS)) {
        let width = TILE_COLUMNS.min(columns - first);
        let rows = start.map_or(rows, |start| rows.min((first + width).saturating_sub(start)));
        for (left, top) in lefts.chunks(terms).zip((0..rows).step_by(TILE_ROWS)) {
            for (row, sums) in (top..rows).zip(&tile(left, right)) {
                out[row * out_stride + first..][..width].copy_from_slice(&sums[..width]);
            }
        }
    }
}

#[inline(always)]
fn tile(
    left: &[[f32; TILE_ROWS]],
    right: &[[f32; TILE_COLUMNS]],
) -> [[f32; TILE_COLUMNS]; TILE_ROWS] {
    // With a variable for each row, the compiler keeps the sums in registers.
    let [mut a, mut b, mut c, mut d] = [[0.0; TILE_COLUMNS]; TILE_ROWS];
    for (factors, terms) in left.iter().zip(right) {
        add_scaled(&mut a, factors[0], terms);
        add_scaled(&mut b, factors[1], terms);
        add_scaled(&mut c, factors[2], terms);
        add_scaled(&mut d, factors[3], terms);
    }
    [a, b, c, d]
}

/// Inverts a positive definite matrix of `size` rows, by Gauss-Jordan elimination in place. Returns
/// the least pivot.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn invert(matrix: &mut [f32], size: usize) -> f32 {
    let (mut scaled, mut least) = (vec![0.0; size], f32::INFINITY);
    for at in 0..size {
        let pivot = std::mem::replace(&mut matrix[at * size + at], 1.0);
        least = least.min(pivot);
        scaled.iter_mut().zip(&matrix[at * size..]).for_each(|(out, value)| *out = value / pivot);
        for row in matrix.chunks_exact_mut(size) {
            let factor = std::mem::take(&mut row[at]);
            add_scaled(row, -factor, &scaled);
        }
        matrix[at * size..][..size].copy_from_slice(&scaled);
    }
    least
}

#[inline(always)]
fn add_scaled(sums: &mut [f32], factor: f32, terms: &[f32]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += factor * term);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn values(len: usize) -> Vec<f32> {
        (0..len).map(|at| (at * at % 17) as f32 / 7.0).collect()
    }

    #[test]
    fn a_product_of_any_shape_adds_its_terms_in_order() {
        for (rows, row_len, first, width) in
            [(1, 1, 0, 1), (7, 40, 3, 37), (9, 64, 16, 32), (3, 150, 1, 149)]
        {
            let matrix = values(rows * row_len);
            let gram = Matrix::new(&matrix, row_len).columns(first, width).gram();
            for (at, entry) in gram.iter().enumerate() {
                let term = |row: &[f32]| row[first + at / width] * row[first + at % width];
                assert_eq!(*entry, matrix.chunks(row_len).map(term).sum::<f32>());
            }
        }
    }

    #[test]
    fn the_inverse_undoes_a_badly_conditioned_matrix() {
        let mut matrix = Matrix::new(&values(200), 40).gram();
        matrix.iter_mut().step_by(41).for_each(|value| *value += 0.05);
        let (mut inverse, mut product) = (matrix.clone(), vec![0.0; 1600]);
        invert(&mut inverse, 40);
        multiply(Matrix::new(&inverse, 40), Matrix::new(&matrix, 40), &mut product, 40);
        product.iter_mut().step_by(41).for_each(|value| *value -= 1.0);
        assert!(product.iter().all(|error| error.abs() < 0.03), "{product:?}");
    }
}
