//! The built-in MLP as a station's trainer, for runs that need no Python.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use relaywood_station::deploy::{Architecture, Tensor};
use relaywood_station::{Error, Trainer};
use relaywood_task::{Dataset, Mlp};

#[derive(clap::Args)]
pub struct Training {
    /// Train the built-in MLP on this safetensors file of `x` and `y`. Without it the station only relays
    #[arg(long, value_name = "FILE")]
    data: Option<PathBuf>,
    /// The rows in a minibatch
    #[arg(long, default_value = "32", requires = "data")]
    batch: NonZeroUsize,
    /// Take at most this many steps a second
    #[arg(long, requires = "data")]
    steps_per_s: Option<f32>,
}

pub struct Builtin {
    data: Dataset,
    minibatches: relaywood_task::Trainer,
    /// For each of the MLP's parameters, its place in the run's list, which is in order of name.
    places: Vec<usize>,
    step_time: Duration,
    next_step: Instant,
    /// Steps whose gradients were not finite.
    left_out: u64,
    /// The weights and the gradient in the run's order.
    weights: Vec<f32>,
    gradient: Vec<f32>,
}

impl Builtin {
    /// None if the station has been given no data.
    pub fn load(training: &Training, run: &Architecture) -> Result<Option<Builtin>> {
        let Some(path) = &training.data else { return Ok(None) };
        let data = Dataset::load(path)?;
        let mlp = mlp_for(run, &data).context("--data trains only the built-in MLP")?;
        let tensors = tensors_of(&mlp);
        run.check(&Architecture { tensors: tensors.clone(), ..run.clone() })
            .with_context(|| format!("{} does not suit the run's model", path.display()))?;
        let places = tensors.iter().flat_map(|tensor| {
            let before = run.tensors.iter().take_while(|other| other.name != tensor.name);
            let start = before.map(Tensor::parameters).sum::<usize>();
            start..start + tensor.parameters()
        });
        let step_time = training.steps_per_s.map_or(0.0, f32::recip);
        Ok(Some(Builtin {
            minibatches: relaywood_task::Trainer::new(&mlp, training.batch.get(), rand::random()),
            places: places.collect(),
            step_time: Duration::try_from_secs_f32(step_time)
                .context("--steps-per-s must be above zero")?,
            next_step: Instant::now(),
            left_out: 0,
            weights: vec![0.0; mlp.parameters()],
            gradient: vec![0.0; mlp.parameters()],
            data,
        }))
    }

    /// Takes the steps that are due before `until`.
    pub fn train(&mut self, trainer: &mut Trainer, until: Instant) -> Result<()> {
        trainer.set_rows(self.data.rows());
        let mut gradient = vec![0.0; self.places.len()];
        while self.next_step.max(Instant::now()) < until {
            std::thread::sleep(self.next_step.saturating_duration_since(Instant::now()));
            self.next_step = Instant::now() + self.step_time;
            if !trainer.read(&mut self.weights)? {
                break;
            }
            let weights: Vec<_> = self.places.iter().map(|place| self.weights[*place]).collect();
            let loss = self.minibatches.gradient(&weights, &self.data, &mut gradient);
            self.places.iter().zip(&gradient).for_each(|(place, g)| self.gradient[*place] = *g);
            match trainer.submit(&self.gradient, loss) {
                // One bad minibatch must not end the process, which may be a relay or the leader.
                Err(error @ Error::NotFinite) => {
                    self.left_out += 1;
                    if self.left_out.is_power_of_two() {
                        tracing::warn!(so_far = self.left_out, "{error}");
                    }
                }
                submitted => submitted?,
            }
        }
        Ok(())
    }
}

/// The MLP with the run's widths that fits this data.
fn mlp_for(run: &Architecture, data: &Dataset) -> Result<Mlp> {
    let width = |k| {
        let bias = run.tensors.iter().find(|tensor| tensor.name == format!("layers.{k}.bias"));
        bias.map(Tensor::parameters).filter(|width| *width > 0)
    };
    let mut hidden: Vec<_> = (0..).map_while(width).collect();
    ensure!(!hidden.is_empty(), "this run's model has no layers.0.bias");
    let classes = hidden.pop().unwrap_or_default().max(data.classes());
    Ok(Mlp::new(data.features(), &hidden, classes))
}

fn tensors_of(mlp: &Mlp) -> Vec<Tensor> {
    let layer = |(k, [outputs, inputs]): (usize, [usize; 2])| {
        [
            Tensor::new(&format!("layers.{k}.weight"), &[outputs, inputs]),
            Tensor::new(&format!("layers.{k}.bias"), &[outputs]),
        ]
    };
    mlp.shapes().into_iter().step_by(2).enumerate().flat_map(layer).collect()
}
