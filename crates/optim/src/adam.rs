//! How far Adam would move a matrix, and Adam's own step, value by value. That moves biases, norms' gains and embedding tables, as it does
//! beside Muon.
//!
//! Most rows of a table get no gradient in a step, so they have no covariance to speak of, and each
//! must move by its own evidence. A table is therefore declared as one long vector.

use crate::Step;

/// The root mean square of Adam's step while its gradients are mostly noise, against its rate. Muon's
/// authors scale by the same number.
pub(crate) const USUAL_LENGTH: f32 = 0.2;
/// That of a step along a steady gradient, against the usual one.
pub(crate) const MOST_STRETCH: f32 = 1.0 / USUAL_LENGTH;
/// Added to each second moment, as a share of their mean. It stands for Adam's epsilon.
const FAINTEST_MOMENT: f32 = 1e-6;

/// Each value's move, as a share of the rate. The `moments` are of single rounds, which each take
/// `delay_share` of a delay, and `power` is their mean.
///
/// Adam divides by the second moment of a whole step's gradient. Noise averages out over a delay's rounds,
/// and what the momentum has kept does not. So the length of a round makes no difference.
pub(crate) fn direction(
    momentum: &[f32],
    moments: &[f32],
    power: f32,
    delay_share: f32,
) -> Vec<f32> {
    let each = |(momentum, moment): (&f32, &f32)| {
        let (steady, moment) = (momentum * momentum, moment + FAINTEST_MOMENT * power);
        momentum / (steady + delay_share * (moment - steady)).max(f32::MIN_POSITIVE).sqrt()
    };
    momentum.iter().zip(moments).map(each).collect()
}

/// The root mean square of a matrix's move, as a share of the rate, given the mean squares of its
/// `momentum` and of single rounds' sums.
///
/// Adam's step grows from its usual length to the whole rate as the gradient stands out of its noise, and a
/// low rate is tuned with that in it. This is grafting (Agarwal et al., 2020), without Adam's own state.
pub(crate) fn length(momentum: f32, power: f32, step: &Step) -> f32 {
    let from_noise = step.momentum_share / (2.0 - step.momentum_share) * power;
    let steady = (momentum - from_noise).max(0.0);
    let share = steady / (steady + step.delay_share * power).max(f32::MIN_POSITIVE);
    let usual = USUAL_LENGTH * USUAL_LENGTH;
    (usual + share * (1.0 - usual)).sqrt()
}
