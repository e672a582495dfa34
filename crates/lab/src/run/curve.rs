//! Accuracy against time, from the sealed models of real stations.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{Scope, ScopedJoinHandle};

use crate::cluster::Cluster;
use crate::control::Request;
use crate::stats::Spread;
use crate::workload::Workload;

/// Stations asked for each point.
const SAMPLED: usize = 3;
/// Points are 1% of the time so far apart, but no closer than this.
const MIN_GAP_S: f64 = 0.1;
/// A point is made from the models at hand once the others are this late.
const PATIENCE_S: f64 = 1.0;

/// `(seconds, accuracy in percent)`.
pub type Curve = Vec<(f64, f32)>;

/// Asks stations for their models, and has them scored on a thread of its own.
pub struct Sampler<'scope> {
    number: u64,
    asked_s: f64,
    awaited: usize,
    models: Vec<Vec<f32>>,
    scorer: SyncSender<(f64, Vec<Vec<f32>>)>,
    curve: ScopedJoinHandle<'scope, Curve>,
}

impl<'scope> Sampler<'scope> {
    pub fn new(scope: &'scope Scope<'scope, '_>, workload: &'scope Workload) -> Self {
        let (scorer, points) = sync_channel::<(f64, Vec<Vec<f32>>)>(64);
        let curve = scope.spawn(move || {
            let score = |(at_s, mut models): (f64, Vec<Vec<f32>>)| {
                // Two equal models out of three settle the median.
                let common =
                    models.iter().position(|a| models.iter().filter(|b| a == *b).count() > 1);
                if let Some(common) = common {
                    models = vec![models.swap_remove(common)];
                }
                let scores =
                    models.iter().flat_map(|weights| workload.accuracy(weights)).map(f64::from);
                (at_s, Spread::from_iter(scores).p50 as f32)
            };
            points.into_iter().map(score).collect()
        });
        let asked_s = f64::NEG_INFINITY;
        Sampler { number: 0, asked_s, awaited: 0, models: Vec::new(), scorer, curve }
    }

    /// Asks for the next point's models, if it is due. All running stations, cut off or not, are
    /// ranked by their newest seal, and the middle ones are asked.
    pub fn advance(&mut self, at_s: f64, cluster: &Cluster) {
        let gap_s = if self.awaited > 0 { PATIENCE_S } else { MIN_GAP_S.max(at_s / 100.0) };
        if at_s < self.asked_s + gap_s {
            return;
        }
        self.score(at_s);
        (self.number, self.asked_s, self.awaited) = (self.number + 1, at_s, 0);
        let mut running = cluster.running();
        running.sort_by_cached_key(|station| cluster.rows()[*station].round.get());
        for station in running.iter().skip(running.len().saturating_sub(SAMPLED) / 2).take(SAMPLED)
        {
            cluster.request(*station, &Request::Model(self.number));
            self.awaited += 1;
        }
    }

    pub fn take(&mut self, at_s: f64, number: u64, weights: Option<Vec<f32>>) {
        if number == self.number {
            self.models.extend(weights);
            self.awaited -= 1;
            if self.awaited == 0 {
                self.score(at_s);
            }
        }
    }

    fn score(&mut self, at_s: f64) {
        if !self.models.is_empty() {
            // A scorer that cannot keep up costs points, and never delays a fault.
            let _ = self.scorer.try_send((at_s, std::mem::take(&mut self.models)));
        }
    }

    pub fn finish(self) -> Curve {
        drop(self.scorer);
        self.curve.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// The time of the first point from which the curve stays at or above `mark`.
pub fn time_to_stay(curve: &[(f64, f32)], mark: f32) -> Option<f64> {
    curve.iter().rev().take_while(|(_, accuracy)| *accuracy >= mark).last().map(|(at_s, _)| *at_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touching_the_mark_is_not_reaching_it() {
        let curve = [(1.0, 50.0), (2.0, 81.0), (3.0, 79.0), (4.0, 80.0), (5.0, 82.0)];
        assert_eq!(time_to_stay(&curve, 80.0), Some(4.0));
        assert_eq!(time_to_stay(&curve[..3], 80.0), None);
    }
}
