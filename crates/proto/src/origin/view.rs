//! What the trainer needs in order to look ahead, detached from the node.

use std::sync::Arc;

use relaywood_optim::{Heard, Learner, Outlook, Params};

use crate::{Round, Vector};

/// One fragment as a station knows it at some moment: its sealed state, and the sums heard since.
#[derive(Clone, Debug)]
pub struct View {
    /// The newest sealed round that the fragment is as of.
    pub base: Round,
    pub(crate) params: Arc<Params>,
    /// For each open round: its sum so far, and what a step of that is worth.
    pub(crate) heard: Vec<(Arc<Vector>, f32)>,
    pub(crate) lead_sweeps: f32,
    pub(crate) sweep_s: f32,
    /// The rounds of this fragment sealed so far.
    pub sealed_sweeps: u64,
    pub(crate) fragments: u32,
    pub(crate) norm_bound: f32,
}

impl View {
    /// The view of a synchronous step: nothing happens to the model until it lands.
    pub(crate) fn without_lag(self) -> View {
        View { heard: Vec::new(), lead_sweeps: 1.0, sweep_s: f32::INFINITY, ..self }
    }

    /// The sealed weights, with no look-ahead.
    pub fn sealed_weights(&self) -> &[f32] {
        self.params.weights()
    }

    /// Writes the weights at which a trainer whose steps take `step_s` should take its next gradient.
    pub fn look_ahead(&self, learner: &mut Learner, step_s: f32, weights_out: &mut [f32]) {
        self.with_outlook(step_s, |outlook| learner.look_ahead(outlook, weights_out));
    }

    /// [`Learner::loss_change`], for a step that has just ended.
    pub fn loss_change(&self, learner: &Learner, step_s: f32, gradient: &[f32]) -> f32 {
        self.with_outlook(step_s, |outlook| learner.loss_change(outlook, gradient))
    }

    fn with_outlook<T>(&self, step_s: f32, then: impl FnOnce(&Outlook) -> T) -> T {
        let heard: Vec<_> =
            (self.heard.iter()).map(|(sum, unit)| Heard { sum: &sum.0, unit: *unit }).collect();
        let outlook = Outlook {
            params: &self.params,
            heard: &heard,
            lead_sweeps: self.lead_sweeps,
            step_sweeps: step_s / self.sweep_s,
            sealed_sweeps: self.sealed_sweeps,
            // Every fragment may move at once.
            most_move: self.norm_bound / (self.fragments as f32).sqrt(),
        };
        then(&outlook)
    }
}
