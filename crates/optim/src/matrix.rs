//! Small dense matrices whose arithmetic gives the same bits on every CPU.
//!
//! A library would pick its order of additions, and whether to fuse them, by the CPU it finds.

use multiversion::multiversion;

/// Columns of a product that stay in registers while they are summed.
const TILE: usize = 32;

/// Row-major, with at least one column.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Matrix {
    pub(crate) columns: usize,
    pub(crate) values: Vec<f32>,
}

impl Matrix {
    pub(crate) fn zeros(rows: usize, columns: usize) -> Self {
        Self { columns, values: vec![0.0; rows * columns] }
    }

    pub(crate) fn rows(&self) -> std::slice::ChunksExact<'_, f32> {
        self.values.chunks_exact(self.columns)
    }

    pub(crate) fn transposed(&self) -> Self {
        let values = (0..self.columns).flat_map(|column| self.rows().map(move |row| row[column]));
        Self { columns: self.rows().len(), values: values.collect() }
    }

    /// `self × other`. Each entry adds up its terms from first to last.
    pub(crate) fn times(&self, other: &Self) -> Self {
        multiply(self, other)
    }

    /// `scale × self + shift × identity`, for a square matrix.
    pub(crate) fn affine(mut self, scale: f32, shift: f32) -> Self {
        self.values.iter_mut().for_each(|value| *value *= scale);
        self.values.iter_mut().step_by(self.columns + 1).for_each(|value| *value += shift);
        self
    }

    pub(crate) fn trace(&self) -> f32 {
        self.values.iter().step_by(self.columns + 1).sum()
    }

    /// The inverse of a positive definite matrix, by Gauss-Jordan elimination in place.
    pub(crate) fn inverse(mut self) -> Self {
        let size = self.columns;
        for at in 0..size {
            let pivot = std::mem::replace(&mut self.values[at * size + at], 1.0);
            let scaled: Vec<f32> =
                self.values[at * size..][..size].iter().map(|v| v / pivot).collect();
            for row in self.values.chunks_exact_mut(size) {
                let factor = std::mem::take(&mut row[at]);
                add_scaled(row, -factor, &scaled);
            }
            self.values[at * size..][..size].copy_from_slice(&scaled);
        }
        self
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn multiply(left: &Matrix, right: &Matrix) -> Matrix {
    let mut product = Matrix::zeros(left.rows().len(), right.columns);
    for (row, out) in left.rows().zip(product.values.chunks_exact_mut(right.columns)) {
        let (tiles, rest) = out.as_chunks_mut::<TILE>();
        for (tile, out) in tiles.iter_mut().enumerate() {
            let mut sums = [0.0; TILE];
            for (&factor, terms) in row.iter().zip(right.rows()) {
                add_scaled(&mut sums, factor, &terms.as_chunks::<TILE>().0[tile]);
            }
            *out = sums;
        }
        if !rest.is_empty() {
            for (&factor, terms) in row.iter().zip(right.rows()) {
                add_scaled(rest, factor, terms.as_chunks::<TILE>().1);
            }
        }
    }
    product
}

#[inline(always)]
fn add_scaled(sums: &mut [f32], factor: f32, terms: &[f32]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += factor * term);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_inverse_undoes_a_badly_conditioned_matrix() {
        let values = (0..5 * 40).map(|at| (at * at % 17) as f32 / 8.0).collect();
        let rows = Matrix { columns: 40, values };
        let matrix = rows.transposed().times(&rows).affine(1.0, 0.05);
        let error = matrix.clone().inverse().times(&matrix).affine(1.0, -1.0);
        assert!(error.values.iter().all(|value| value.abs() < 0.03), "{error:?}");
    }
}
