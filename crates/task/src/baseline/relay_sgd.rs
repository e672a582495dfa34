//! RelaySGD as published (Vogels et al., 2021): in lock-step, each station takes a local step and
//! then averages everyone's models, which reach it by relayed sums at one hop a step.
//!
//! The tree is binary and balanced: the parent of station `i` is `(i - 1) / 2`. The paper uses two
//! such trees, each for half of the weights, to even out the traffic; their delays are the same.

use rayon::prelude::*;

use super::{Curve, Setup, Tuned, curve_point, schedule, tune};

/// RelaySGD for `steps` steps, each as long as the slowest station's, at its best rate.
pub fn relay_sgd(setup: &Setup, steps: usize) -> Tuned {
    tune(setup.learning_rate, |rate| relay_sgd_at(setup, steps.max(1), rate))
}

/// A sum of models, and how many there are in it.
#[derive(Clone)]
struct Message {
    sum: Vec<f32>,
    count: f32,
}

impl Message {
    fn of<'a>(model: &[f32], others: impl Iterator<Item = &'a Message>) -> Self {
        let mut total = Self { sum: model.to_vec(), count: 1.0 };
        for other in others {
            total.sum.iter_mut().zip(&other.sum).for_each(|(sum, value)| *sum += value);
            total.count += other.count;
        }
        total
    }
}

/// For each station, the newest message from each of its neighbours.
type Inboxes = Vec<Vec<(usize, Message)>>;

fn relay_sgd_at(setup: &Setup, steps: usize, rate: f32) -> Curve {
    let mut peers = setup.peers();
    let stations = peers.len();
    let mut inboxes: Inboxes = vec![Vec::new(); stations];
    let mut curve = Curve::new();
    for step in 0..steps {
        peers.par_iter_mut().for_each(|peer| peer.step(rate * schedule(step, steps)));
        let message = |from: usize, to: usize| {
            let others = inboxes[from].iter().filter(|(sender, _)| *sender != to);
            (from, Message::of(&peers[from].sgd.weights, others.map(|(_, message)| message)))
        };
        inboxes = (0..stations)
            .into_par_iter()
            .map(|to| neighbours(to, stations).map(|from| message(from, to)).collect())
            .collect();
        peers.par_iter_mut().zip(&inboxes).for_each(|(peer, inbox)| {
            let total = Message::of(&peer.sgd.weights, inbox.iter().map(|(_, message)| message));
            peer.sgd.weights = total.sum.iter().map(|sum| sum / total.count).collect();
        });
        if let Some(done) = curve_point(step, steps) {
            curve.push((done, setup.median_accuracy(&peers)));
        }
    }
    curve
}

fn neighbours(station: usize, stations: usize) -> impl Iterator<Item = usize> {
    let parent = station.checked_sub(1).map(|before| before / 2);
    parent.into_iter().chain((2 * station + 1..stations).take(2))
}
