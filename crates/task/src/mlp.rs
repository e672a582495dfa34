//! A ReLU network with softmax cross-entropy, over one flat vector of weights.

use std::path::Path;

use ndarray::linalg::general_mat_mul;
use ndarray::{Array2, ArrayView2, ArrayViewMut2, Axis};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::data::{Tensor, load_floats, save_tensors};
use crate::{DataError, Dataset};

/// Rows evaluated at once, few enough to stay in the cache.
const EVALUATION_ROWS: usize = 256;

/// Where one layer lives in the flat vector: its matrix (outputs × inputs), then its bias.
#[derive(Clone, Copy, Debug)]
struct Layer {
    start: usize,
    inputs: usize,
    outputs: usize,
}

impl Layer {
    fn bias_start(&self) -> usize {
        self.start + self.inputs * self.outputs
    }

    fn end(&self) -> usize {
        self.bias_start() + self.outputs
    }

    fn matrix<'a>(&self, weights: &'a [f32]) -> ArrayView2<'a, f32> {
        rows_of(&weights[self.start..self.bias_start()], self.inputs)
    }

    fn bias<'a>(&self, weights: &'a [f32]) -> &'a [f32] {
        &weights[self.bias_start()..self.end()]
    }

    fn write_gradient(&self, input: ArrayView2<f32>, error: &Array2<f32>, gradient: &mut [f32]) {
        let own = &mut gradient[self.start..self.end()];
        let (matrix, bias) = own.split_at_mut(self.inputs * self.outputs);
        let mut matrix = ArrayViewMut2::from_shape((self.outputs, self.inputs), matrix)
            .expect("the slice was cut to this shape");
        general_mat_mul(1.0, &error.t(), &input, 0.0, &mut matrix);
        error.sum_axis(Axis(0)).assign_to(bias);
    }
}

fn rows_of(values: &[f32], width: usize) -> ArrayView2<'_, f32> {
    ArrayView2::from_shape((values.len() / width, width), values).expect("whole rows always fit")
}

/// The shape of a network. Its methods take weights of length [`Self::parameters`], and data
/// with the features and classes that it was made for.
#[derive(Clone, Debug)]
pub struct Mlp {
    layers: Vec<Layer>,
}

impl Mlp {
    /// A network with hidden layers of the given widths, none of them zero.
    pub fn new(features: usize, hidden: &[usize], classes: usize) -> Self {
        let (mut start, mut inputs) = (0, features);
        let layers = hidden.iter().chain([&classes]).map(|&outputs| {
            let layer = Layer { start, inputs, outputs };
            (start, inputs) = (layer.end(), outputs);
            layer
        });
        Self { layers: layers.collect() }
    }

    /// The number of weights and biases.
    pub fn parameters(&self) -> usize {
        self.layers.last().map_or(0, Layer::end)
    }

    /// The `[rows, columns]` of each tensor, in the flat vector's order. A bias has one column.
    pub fn shapes(&self) -> Vec<[usize; 2]> {
        self.layers.iter().flat_map(|l| [[l.outputs, l.inputs], [l.outputs, 1]]).collect()
    }

    /// Seeded starting weights: uniform with variance 1 / inputs, and zero biases.
    pub fn init(&self, seed: u64) -> Vec<f32> {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut weights = vec![0.0; self.parameters()];
        for layer in &self.layers {
            let limit = (3.0 / layer.inputs as f32).sqrt();
            weights[layer.start..layer.bias_start()].fill_with(|| rng.random_range(-limit..limit));
        }
        weights
    }

    /// Every layer's output. The last is the logits.
    fn forward(&self, weights: &[f32], x: ArrayView2<f32>) -> Vec<Array2<f32>> {
        let mut outputs: Vec<Array2<f32>> = Vec::with_capacity(self.layers.len());
        for layer in &self.layers {
            let input = outputs.last().map_or(x.view(), Array2::view);
            let biases = layer.bias(weights).repeat(x.nrows());
            let mut output = Array2::from_shape_vec((x.nrows(), layer.outputs), biases)
                .expect("there is one bias for each row");
            general_mat_mul(1.0, &input, &layer.matrix(weights).t(), 1.0, &mut output);
            if outputs.len() + 1 < self.layers.len() {
                output.mapv_inplace(|value| value.max(0.0));
            }
            outputs.push(output);
        }
        outputs
    }

    /// Writes the gradient of the mean loss over the rows, and returns that loss.
    fn backward(&self, weights: &[f32], x: ArrayView2<f32>, y: &[usize], out: &mut [f32]) -> f32 {
        let mut outputs = self.forward(weights, x);
        let mut error = outputs.pop().expect("a network has a last layer");
        let loss = logits_to_error(&mut error, y);
        for (layer, input) in self.layers[1..].iter().zip(&outputs).rev() {
            layer.write_gradient(input.view(), &error, out);
            error = error.dot(&layer.matrix(weights));
            error.zip_mut_with(input, |e, &active| *e = if active > 0.0 { *e } else { 0.0 });
        }
        self.layers[0].write_gradient(x, &error, out);
        loss
    }

    /// The share of rows classified correctly, in percent. Ties and NaNs count as wrong.
    pub fn accuracy(&self, weights: &[f32], data: &Dataset) -> f32 {
        let chunks = data.x.chunks(EVALUATION_ROWS * data.features());
        let mut right = 0;
        for (x, y) in chunks.zip(data.y.chunks(EVALUATION_ROWS)) {
            let outputs = self.forward(weights, rows_of(x, data.features()));
            for (row, &label) in outputs[self.layers.len() - 1].rows().into_iter().zip(y) {
                let beaten = row.iter().filter(|&&logit| logit < row[label]).count();
                right += usize::from(beaten + 1 == row.len());
            }
        }
        100.0 * right as f32 / data.rows() as f32
    }

    /// Writes a safetensors file of `layers.K.weight` (outputs × inputs) and `layers.K.bias`.
    pub fn export(&self, weights: &[f32], path: &Path) -> Result<(), DataError> {
        let tensors = self.layers.iter().enumerate().flat_map(|(k, layer)| {
            let matrix = &weights[layer.start..layer.bias_start()];
            [
                Tensor::f32(
                    format!("layers.{k}.weight"),
                    vec![layer.outputs, layer.inputs],
                    matrix,
                ),
                Tensor::f32(format!("layers.{k}.bias"), vec![layer.outputs], layer.bias(weights)),
            ]
        });
        save_tensors(path, &tensors.collect::<Vec<_>>())
    }

    /// Reads the file that [`Self::export`] writes.
    pub fn import(&self, path: &Path) -> Result<Vec<f32>, DataError> {
        let names = (0..self.layers.len())
            .flat_map(|k| [(format!("layers.{k}.weight"), 2), (format!("layers.{k}.bias"), 1)]);
        load_floats(path, names, self.parameters())
    }
}

/// Replaces logits with the mean loss's derivative by them, and returns that loss.
fn logits_to_error(logits: &mut Array2<f32>, labels: &[usize]) -> f32 {
    // Smaller odds would turn denormal further down, and slow the step many times over.
    const LOWEST_LOG_ODDS: f32 = -30.0;
    let share = 1.0 / labels.len() as f32;
    let mut loss = 0.0;
    for (mut row, &label) in logits.rows_mut().into_iter().zip(labels) {
        let top = row.fold(f32::MIN, |top, &logit| top.max(logit));
        let shortfall = top - row[label];
        row.mapv_inplace(|logit| (logit - top).clamp(LOWEST_LOG_ODDS, 0.0).exp());
        let total = row.sum();
        loss += total.ln() + shortfall;
        row *= share / total;
        row[label] -= share;
    }
    loss * share
}

/// Draws minibatches, with replacement, and takes their gradients.
#[derive(Clone, Debug)]
pub struct Trainer {
    mlp: Mlp,
    batch: usize,
    rng: StdRng,
}

impl Trainer {
    /// A trainer whose minibatches have `batch` rows and follow from `seed`.
    pub fn new(mlp: &Mlp, batch: usize, seed: u64) -> Self {
        Self { mlp: mlp.clone(), batch, rng: StdRng::seed_from_u64(seed) }
    }

    /// Overwrites `gradient` with the next minibatch's, at `weights`, and returns its loss.
    pub fn gradient(&mut self, weights: &[f32], data: &Dataset, gradient: &mut [f32]) -> f32 {
        let features = data.features();
        let mut x = Vec::with_capacity(self.batch * features);
        let mut y = Vec::with_capacity(self.batch);
        for _ in 0..self.batch {
            let row = self.rng.random_range(0..data.rows());
            x.extend_from_slice(&data.x[row * features..][..features]);
            y.push(data.y[row]);
        }
        self.mlp.backward(weights, rows_of(&x, features), &y, gradient)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gradient_matches_finite_differences() {
        let mlp = Mlp::new(3, &[5, 4], 3);
        let x = [0.5, -1.0, 2.0, 1.5, 0.3, -0.7];
        let loss = |weights: &[f32], gradient: &mut [f32]| {
            mlp.backward(weights, rows_of(&x, 3), &[2, 0], gradient)
        };
        let weights: Vec<f32> = mlp.init(1).iter().map(|w| w + 0.05).collect();
        let (mut gradient, mut unused) = (weights.clone(), weights.clone());
        loss(&weights, &mut gradient);
        for (at, slope) in gradient.iter().enumerate() {
            let mut nudged = |by: f32| {
                let mut weights = weights.clone();
                weights[at] += by;
                loss(&weights, &mut unused)
            };
            let measured = (nudged(1e-3) - nudged(-1e-3)) / 2e-3;
            assert!((measured - slope).abs() < 2e-3, "weight {at}: {measured} against {slope}");
        }
    }

    #[test]
    fn a_diverged_model_scores_zero() {
        let data = Dataset { x: vec![1.0, -1.0], y: vec![0, 1] };
        let mlp = Mlp::new(1, &[], 2);
        assert_eq!(mlp.accuracy(&[1.0, -1.0, 0.0, 0.0], &data), 100.0);
        assert_eq!(mlp.accuracy(&[f32::NAN; 4], &data), 0.0);
    }
}
