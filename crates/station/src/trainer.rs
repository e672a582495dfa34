//! The handle through which a training loop uses its station.

use std::sync::Arc;
use std::time::Instant;

use relaywood_optim::{Learner, Sample};
use relaywood_proto::{Cut, Layout, Round};

use crate::station::Shared;
use crate::{Error, Result};

/// How much of a new measurement enters a running average.
const SMOOTHING: f32 = 0.25;

/// The trainer's work on one fragment since that fragment's last update.
pub(crate) struct Work {
    learner: Learner,
    /// The oldest sealed round at which any of it was done.
    base: Option<Round>,
}

impl Work {
    pub fn new(len: usize) -> Work {
        Work { learner: Learner::new(len), base: None }
    }

    /// Turns the work, if there is any, into an update's base and values.
    pub fn cut(&mut self, cut: Cut) -> Option<(Round, Vec<i32>)> {
        let base = self.base.take().filter(|_| self.learner.has_work())?;
        Some((base, self.learner.cut(cut.mass, cut.scale, cut.cap)))
    }
}

/// A training loop's side of a station: [`read`](Self::read) the weights, take a gradient there,
/// [`submit`](Self::submit) it. Neither call waits for the network or for an fsync.
pub struct Trainer {
    shared: Arc<Shared>,
    layout: Layout,
    /// The sealed round behind each fragment's weights, as last read.
    bases: Vec<Option<Round>>,
    /// One fragment's values, on their way from or to their places in the model.
    part: Vec<f32>,
    last_submit: Option<Instant>,
    sample: Sample,
}

impl Trainer {
    pub(crate) fn new(shared: Arc<Shared>, layout: Layout) -> Trainer {
        let bases = vec![None; layout.fragments as usize];
        let sample = Sample::default();
        Trainer { shared, layout, bases, part: Vec::new(), last_submit: None, sample }
    }

    /// Says how many training examples this station holds. It is optional, and lets the cluster
    /// choose a weight decay that suits the amount of data.
    pub fn set_rows(&mut self, rows: usize) {
        self.sample.rows = rows as f32;
    }

    /// Writes the weights at which to take the next gradient. False means that part of the model has
    /// yet to arrive: try again shortly.
    ///
    /// Pass the same slice each time. While a fragment is catching up, its part is left as it was,
    /// and training goes on from there.
    pub fn read(&mut self, weights: &mut [f32]) -> Result<bool> {
        self.check(weights)?;
        let views: Vec<_> = {
            let node = self.shared.node.lock();
            let now = self.shared.now();
            self.layout.fragment_ids().map(|fragment| node.view(now, fragment)).collect()
        };
        for (fragment, view) in self.layout.fragment_ids().zip(views) {
            let Some(view) = view else { continue };
            self.part.resize(self.layout.len(fragment), 0.0);
            let mut work = self.shared.work[fragment.index()].lock();
            view.look_ahead(&mut work.learner, self.sample.step_s, &mut self.part);
            drop(work);
            self.layout.scatter(fragment, &self.part, weights);
            self.bases[fragment.index()] = Some(view.base);
        }
        Ok(self.has_model())
    }

    /// Takes the gradient at the weights that were read last. If it is not finite, none of it is used.
    pub fn submit(&mut self, gradient: &[f32], loss: f32) -> Result<()> {
        self.check(gradient)?;
        if !self.has_model() {
            return Err(Error::NoModel);
        }
        // Without an early exit inside a block, the compiler can check many values at once.
        let finite = |block: &[f32]| block.iter().fold(true, |all, value| all & value.is_finite());
        if !gradient.chunks(4096).all(finite) {
            return Err(Error::NotFinite);
        }
        let mut norms = 0.0;
        for (fragment, base) in self.layout.fragment_ids().zip(&self.bases) {
            self.layout.gather(fragment, gradient, &mut self.part);
            let mut work = self.shared.work[fragment.index()].lock();
            work.learner.add_gradient(&self.part);
            work.base = work.base.into_iter().chain(*base).min();
            norms += work.learner.norm();
        }
        self.measure(norms / self.layout.fragments as f32, loss);
        Ok(())
    }

    fn measure(&mut self, norm: f32, loss: f32) {
        let smooth = |average: &mut f32, value: f32| {
            *average += (value - *average) * if *average == 0.0 { 1.0 } else { SMOOTHING };
        };
        let now = Instant::now();
        if let Some(before) = self.last_submit.replace(now) {
            // One long gap, for a pause or an evaluation, says little about the next step.
            let known_s = self.sample.step_s;
            let limit_s = if known_s > 0.0 { 4.0 * known_s } else { f32::INFINITY };
            smooth(&mut self.sample.step_s, (now - before).as_secs_f32().min(limit_s));
        }
        if loss.is_finite() {
            smooth(&mut self.sample.loss, loss);
        }
        self.sample.norm = norm;
        let mut counts = self.shared.counts.lock();
        counts.steps += 1;
        counts.sample = Some(self.sample);
    }

    fn has_model(&self) -> bool {
        self.bases.iter().all(Option::is_some)
    }

    fn check(&self, values: &[f32]) -> Result<()> {
        self.shared.check_running()?;
        match (self.layout.parameters, values.len()) {
            (expected, given) if expected != given => Err(Error::WrongLength { expected, given }),
            _ => Ok(()),
        }
    }
}
