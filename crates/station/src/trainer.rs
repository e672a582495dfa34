//! The handle through which a training loop uses its station.

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use relaywood_optim::{Learner, Recipe, Sample};
use relaywood_proto::{Flush, FragmentId, Layout, Round, View};

use crate::shared::Shared;
use crate::{Error, Result};

/// How much of a new measurement enters a running average.
const SMOOTHING: f32 = 0.25;
/// One thread cannot use all of the memory's bandwidth on a large gradient.
const SUBMIT_THREADS: usize = 4;
/// A large model's trainer does not wait for a busy node, until it has missed it for this long.
const LONGEST_UNSEEN: Duration = Duration::from_secs(2);

/// The trainer's work on one fragment since that fragment's last update.
pub(crate) struct Work {
    learner: Learner,
    /// The oldest sealed round at which any of it was done.
    base: Option<Round>,
}

impl Work {
    pub fn new(layout: &Layout, fragment: FragmentId) -> Work {
        let new = if layout.is_large() { Learner::compact } else { Learner::new };
        Work { learner: new(layout.len(fragment), Recipe::DEFAULT), base: None }
    }

    /// Turns the work, if there is any, into an update's base and values.
    pub fn flush(&mut self, flush: Flush) -> Option<(Round, Vec<i32>)> {
        let base = self.base.take().filter(|_| self.learner.has_work())?;
        Some((base, self.learner.flush(flush.weight, flush.scale, flush.cap)))
    }
}

/// The losses of the last two steps.
#[derive(Default)]
struct LastLosses(Option<[f32; 2]>);

impl LastLosses {
    /// The median of these and a new one, so that one bad reading is not taken for divergence.
    fn median_with(&mut self, loss: f32) -> f32 {
        let [older, old] = self.0.unwrap_or([loss; 2]);
        self.0 = Some([old, loss]);
        loss.clamp(older.min(old), older.max(old))
    }
}

/// What a trainer knew when it read the weights: the sealed round behind each fragment.
#[derive(Clone, Debug)]
pub struct Reading(Vec<Round>);

impl Reading {
    /// The newest round that all of those weights have had.
    pub fn round(&self) -> Round {
        self.0.iter().copied().min().unwrap_or_default()
    }
}

/// A training loop's side of a station: [`read`](Self::read) the weights, take a gradient there,
/// [`submit`](Self::submit) it. Neither call waits for the network or for an fsync.
pub struct Trainer {
    shared: Arc<Shared>,
    layout: Layout,
    /// For each fragment as last read: the newest sealed round, and its own count of sweeps.
    seen: Vec<Option<(Round, u64)>>,
    /// One fragment's values, on their way from or to their places in the model.
    part: Vec<f32>,
    last_submit: Option<Instant>,
    /// When it last saw the node.
    viewed: Instant,
    last_losses: LastLosses,
    sample: Sample,
}

impl Trainer {
    pub(crate) fn new(shared: Arc<Shared>, layout: Layout) -> Trainer {
        let seen = vec![None; layout.fragments as usize];
        let sample = Sample::default();
        let last_losses = LastLosses::default();
        Trainer {
            shared,
            layout,
            seen,
            part: Vec::new(),
            last_submit: None,
            viewed: Instant::now(),
            last_losses,
            sample,
        }
    }

    /// Says how many training examples this station holds. It is optional.
    /// A run that is given SGD goes further when it knows that there is too much data to overfit.
    pub fn set_rows(&mut self, rows: usize) {
        self.sample.rows = rows as f32;
    }

    /// Whether one pass over the model takes long enough to be worth avoiding.
    pub fn is_large(&self) -> bool {
        self.layout.is_large()
    }

    /// Writes the weights at which to take the next gradient. False means that part of the model has
    /// yet to arrive: try again shortly.
    ///
    /// Pass the same slice each time. While a fragment is catching up, its part is left as it was,
    /// and training goes on from there.
    pub fn read(&mut self, weights: &mut [f32]) -> Result<bool> {
        self.check_len(weights.len())?;
        let write =
            |start, values: &[f32]| weights[start..][..values.len()].copy_from_slice(values);
        Ok(self.read_into(write)?.is_some())
    }

    /// [`read`](Self::read), for weights that are not one slice. `write` is given a place in the flat
    /// list and the values from there on. Of a large model, it gets only the newly sealed fragments.
    pub fn read_into(&mut self, mut write: impl FnMut(usize, &[f32])) -> Result<Option<Reading>> {
        self.shared.check_working()?;
        for (fragment, view) in self.views() {
            let before = self.seen[fragment.index()].replace((view.base, view.sealed_sweeps));
            if self.is_large() && before.is_some_and(|(_, sweeps)| sweeps == view.sealed_sweeps) {
                continue;
            }
            self.part.resize(self.layout.len(fragment), 0.0);
            let mut work = self.shared.work[fragment.index()].lock();
            view.look_ahead(&mut work.learner, self.sample.step_s, &mut self.part);
            drop(work);
            self.layout.scatter_with(fragment, &self.part, &mut write);
        }
        Ok(self.reading())
    }

    /// Gives `write` the sealed weights, as for validation, and returns the oldest round that they
    /// are as of. If a fragment is missing it writes nothing: try again shortly.
    pub fn read_sealed_into(
        &mut self,
        mut write: impl FnMut(usize, &[f32]),
    ) -> Result<Option<Round>> {
        self.shared.check_working()?;
        let (node, now) = (self.shared.node.lock(), self.shared.now());
        let views: Option<Vec<_>> =
            self.layout.fragment_ids().map(|id| node.view(now, id)).collect();
        drop(node);
        for (fragment, view) in self.layout.fragment_ids().zip(views.iter().flatten()) {
            self.layout.scatter_with(fragment, view.sealed_weights(), &mut write);
            // No read has had this many sweeps, so the next one writes the fragment again.
            self.seen[fragment.index()] = Some((view.base, u64::MAX));
        }
        Ok(views.and_then(|views| views.iter().map(|view| view.base).min()))
    }

    /// Puts a validation loss on the live page.
    pub fn report_validation(&self, loss: f32) {
        self.shared.node.lock().handle_validation(loss);
    }

    /// The fragments that are current. With a large model the node can be busy for a long time. Then
    /// this gives none, and the trainer takes one more step at the weights that it has, unless
    /// those have grown old.
    fn views(&mut self) -> Vec<(FragmentId, View)> {
        let node = if self.is_large() && self.viewed.elapsed() < LONGEST_UNSEEN {
            self.shared.node.try_lock_for(Duration::from_secs_f32(self.sample.step_s / 100.0))
        } else {
            Some(self.shared.node.lock())
        };
        let (Some(node), now) = (node, self.shared.now()) else { return Vec::new() };
        self.viewed = Instant::now();
        self.layout.fragment_ids().filter_map(|id| Some((id, node.view(now, id)?))).collect()
    }

    fn reading(&self) -> Option<Reading> {
        self.seen.iter().map(|seen| Some(seen.as_ref()?.0)).collect::<Option<_>>().map(Reading)
    }

    /// Takes the gradient at the weights that were read last. If it is not finite, none of it is used.
    pub fn submit(&mut self, gradient: &[f32], loss: f32) -> Result<()> {
        self.check_len(gradient.len())?;
        let reading = self.reading().ok_or(Error::NoModel)?;
        // Without an early exit inside a block, the compiler can check many values at once.
        let finite = |block: &[f32]| block.iter().fold(true, |all, value| all & value.is_finite());
        if !gradient.chunks(4096).all(finite) {
            return Err(Error::NotFinite);
        }
        self.submit_from(&reading, |range, take| take(&gradient[range]), loss, 1)
    }

    /// [`submit`](Self::submit), for a finite gradient that is not one slice, and that was taken at
    /// any earlier reading. `lend` shows a part of the flat list to a function, in any number of pieces.
    /// The gradient and the loss may be the means of several `steps`.
    pub fn submit_from(
        &mut self,
        reading: &Reading,
        lend: impl Fn(Range<usize>, &mut dyn FnMut(&[f32])) + Sync,
        loss: f32,
        steps: u32,
    ) -> Result<()> {
        self.shared.check_working()?;
        let threads = if self.is_large() { SUBMIT_THREADS } else { 1 };
        let copy =
            |range, out: &mut Vec<f32>| lend(range, &mut |piece| out.extend_from_slice(piece));
        let revision = Recipe::DEFAULT.revision_factor(self.loss_change(copy), loss);
        let (layout, works) = (&self.layout, &self.shared.work);
        let add = |first: usize, part: &mut Vec<f32>| {
            let mut norms = 0.0;
            for (fragment, base) in
                layout.fragment_ids().zip(&reading.0).skip(first).step_by(threads)
            {
                let (blocks, mut work) = (layout.blocks(fragment), works[fragment.index()].lock());
                if layout.is_large() && revision == 1.0 && work.learner.norm() > 0.0 {
                    // A copy would take longer than the addition.
                    work.learner.add_pieces(|take| blocks.for_each(|block| lend(block, take)));
                } else {
                    part.clear();
                    blocks.for_each(|block| copy(block, part));
                    if revision != 1.0 {
                        part.iter_mut().for_each(|value| *value *= revision);
                    }
                    work.learner.add_gradient(part);
                }
                work.base = work.base.into_iter().chain([*base]).min();
                norms += work.learner.norm();
            }
            norms
        };
        let norms = thread::scope(|scope| {
            let help = |first| scope.spawn(move || add(first, &mut Vec::new()));
            let helpers: Vec<_> = (1..threads).map(help).collect();
            let ours = add(0, &mut self.part);
            ours + helpers.into_iter().filter_map(|helper| helper.join().ok()).sum::<f32>()
        });
        self.measure(norms / self.layout.fragments as f32, loss, steps.max(1));
        Ok(())
    }

    /// How the step's loss has changed since the weights were read. A large model does not keep
    /// them, and is seldom sealed during a step.
    fn loss_change(&mut self, copy: impl Fn(Range<usize>, &mut Vec<f32>)) -> f32 {
        let views = if self.is_large() { Vec::new() } else { self.views() };
        let change = |(fragment, view): (FragmentId, View)| {
            self.part.clear();
            self.layout.blocks(fragment).for_each(|block| copy(block, &mut self.part));
            let work = self.shared.work[fragment.index()].lock();
            view.loss_change(&work.learner, self.sample.step_s, &self.part)
        };
        views.into_iter().map(change).sum()
    }

    fn measure(&mut self, norm: f32, loss: f32, steps: u32) {
        let smooth = |average: &mut f32, value: f32| {
            *average += (value - *average) * if *average == 0.0 { 1.0 } else { SMOOTHING };
        };
        let now = Instant::now();
        if let Some(before) = self.last_submit.replace(now) {
            // One long gap, for a pause or an evaluation, says little about the next step.
            let known_s = self.sample.step_s;
            let limit_s = if known_s > 0.0 { 4.0 * known_s } else { f32::INFINITY };
            smooth(&mut self.sample.step_s, ((now - before) / steps).as_secs_f32().min(limit_s));
        }
        if loss.is_finite() {
            smooth(&mut self.sample.loss, self.last_losses.median_with(loss));
        }
        self.sample.norm = norm;
        let mut activity = self.shared.activity.lock();
        activity.steps += u64::from(steps);
        activity.sample = Some(self.sample);
    }

    /// Checks that `given` values are as many as the model has.
    pub fn check_len(&self, given: usize) -> Result<()> {
        let expected = self.layout.parameters;
        if given == expected { Ok(()) } else { Err(Error::WrongLength { expected, given }) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wild_loss_is_ignored_and_a_lasting_one_is_not() {
        let mut last = LastLosses::default();
        let reported = [3.0, 2.0, 1e6, 1.0, 1.0, 50.0, 60.0].map(|loss| last.median_with(loss));
        assert_eq!(reported, [3.0, 3.0, 3.0, 2.0, 1.0, 1.0, 50.0]);
    }
}
