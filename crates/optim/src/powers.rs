//! How loud the whole model's gradients are, which no one fragment can tell.

use std::collections::BTreeMap;

use crate::Params;

/// The power of each fragment that a leader has stepped so far.
///
/// All fragments share one quantisation step. Unless their boosts aim at one power too, a fragment
/// that holds only a faint layer is rounded away.
#[derive(Clone, Debug, Default)]
pub struct Powers(BTreeMap<usize, f32>);

impl Powers {
    /// Notes the state of the fragment with this `index`, and gives the [`power`](crate::Step::power)
    /// for its next step.
    pub fn note(&mut self, index: usize, params: &Params) -> Option<f32> {
        // A state that is new, or that a faulty leader has spoilt, says nothing.
        if let power @ 1e-15..=f32::MAX = params.unboosted_power() {
            self.0.insert(index, power);
        }
        let total: f64 = self.0.values().copied().map(f64::from).sum();
        (!self.0.is_empty()).then(|| (total / self.0.len() as f64) as f32)
    }
}
