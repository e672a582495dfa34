//! The optimiser's rivals and ablations, which the journal compares it with.

use relaywood_optim::Step;

const PLAIN_MOMENTUM: f32 = 0.9;

/// Where stations take their gradients.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum LookAhead {
    /// At the sealed weights.
    None,
    /// Where momentum alone would carry the sealed weights, for every station alike.
    Dana,
    /// As Relaywood does.
    Full,
}

/// Departures from what Relaywood does.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Variant {
    /// Use plain SGD with momentum 0.9 each sweep, at this multiple of the synchronous rate.
    #[arg(long)]
    pub plain: Option<f32>,
    /// Where stations take their gradients.
    #[arg(long, default_value = "full")]
    pub look_ahead: LookAhead,
    /// Leave gradients as they are.
    #[arg(long)]
    pub no_preconditioner: bool,
    /// Use a slow station's gradient as it is, however its loss has changed meanwhile.
    #[arg(long)]
    pub no_revision: bool,
    /// Leave out the L2 penalty.
    #[arg(long)]
    pub no_decay: bool,
    /// Between updates, move a station's own model by this rate times each gradient.
    #[arg(long, default_value_t = 0.0)]
    pub local_rate: f32,
    /// Take the station's usual gradient off its local steps, as SCAFFOLD does.
    #[arg(long)]
    pub drift_correction: bool,
}

impl Variant {
    /// Whether stations revise their gradients.
    pub fn revises(&self) -> bool {
        !self.no_revision && self.plain.is_none()
    }

    /// The step to seal instead of `step`, when the share `done` of the run has passed.
    pub fn adjust(&self, mut step: Step, sync_rate: f32, done: f32) -> Step {
        if let Some(factor) = self.plain {
            let schedule = 0.5 * (1.0 + (std::f32::consts::PI * done.min(1.0)).cos());
            step.rate = factor * sync_rate * schedule * (20.0 * done).min(1.0);
            step.momentum = PLAIN_MOMENTUM;
        }
        if self.no_preconditioner || self.plain.is_some() {
            step.refresh = 0.0;
        }
        if self.no_decay || self.plain.is_some() {
            step.decay_per_input = 0.0;
        }
        let coast = step.momentum / (1.0 - step.momentum);
        (step.foresight, step.trend_momentum) = match self.look_ahead {
            LookAhead::None => (0.0, 0.0),
            LookAhead::Dana => (coast, 0.0),
            LookAhead::Full => (step.foresight, step.trend_momentum),
        };
        step
    }
}

/// How far a station's own model has gone since its last update, for one fragment.
#[derive(Clone, Debug, Default)]
pub struct LocalSteps {
    gradient_sum: Vec<f32>,
    steps: f32,
    usual_gradient: Vec<f32>,
}

impl LocalSteps {
    pub fn shift(&self, variant: &Variant, weights: &mut [f32]) {
        for (at, (weight, sum)) in weights.iter_mut().zip(&self.gradient_sum).enumerate() {
            let usual = self.usual_gradient.get(at).filter(|_| variant.drift_correction);
            *weight -= variant.local_rate * (sum - self.steps * usual.unwrap_or(&0.0));
        }
    }

    pub fn add(&mut self, gradient: &[f32]) {
        self.gradient_sum.resize(gradient.len(), 0.0);
        self.gradient_sum.iter_mut().zip(gradient).for_each(|(sum, g)| *sum += g);
        self.steps += 1.0;
    }

    pub fn restart(&mut self) {
        self.usual_gradient = self.gradient_sum.drain(..).map(|sum| sum / self.steps).collect();
        self.steps = 0.0;
    }
}
