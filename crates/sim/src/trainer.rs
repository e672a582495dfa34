//! A trainer that learns nothing, but whose every value is known.

use rand::Rng;
use relaywood_optim::Sample;
use relaywood_proto::{Flush, Layout, Micros, Node, Round, SECOND};

use crate::Dice;

/// The bases of one fragment's work.
#[derive(Clone, Copy, Default)]
struct Work {
    /// Of the step under way.
    running: Option<Round>,
    /// The oldest among the steps that have ended since the last flush.
    done: Option<Round>,
    /// How many those steps are.
    steps: u32,
}

pub(crate) struct Trainer {
    layout: Layout,
    work: Vec<Work>,
    /// Whether every update is as long as is allowed, and points the same way as everyone's.
    greedy: bool,
}

impl Trainer {
    pub fn new(layout: Layout, greedy: bool) -> Trainer {
        Trainer { work: vec![Work::default(); layout.fragments as usize], layout, greedy }
    }

    /// Ends one step and begins the next. The first needs the whole model. After that, like a
    /// station's trainer, it keeps the weights that it has of a fragment that is catching up.
    pub fn step(&mut self, node: &mut Node, reading: Micros, sample: Sample) {
        if self.work.iter().all(|work| work.running.is_some()) {
            for work in &mut self.work {
                (work.done, work.steps) = (work.done.or(work.running), work.steps + 1);
            }
            node.handle_sample(reading, sample);
        }
        for (fragment, work) in self.layout.fragment_ids().zip(&mut self.work) {
            work.running = node.view(reading, fragment).map(|view| view.base).or(work.running);
        }
    }

    /// The steps in an update, its base and its values, if there is work for one.
    pub fn flush(&mut self, flush: Flush, dice: &mut Dice) -> Option<(u32, Round, Vec<i32>)> {
        let base = self.work[flush.fragment.index()].done.take()?;
        let steps = std::mem::take(&mut self.work[flush.fragment.index()].steps);
        let len = self.layout.len(flush.fragment);
        let longest = if self.greedy {
            flush.cap.min(100.0 * flush.scale.clip)
        } else {
            flush.cap.min(flush.scale.clip)
        };
        let most = (0.999 * longest / flush.scale.quant_step / (len as f32).sqrt()) as i32;
        let value = |_| if self.greedy { most } else { dice.random_range(-most..=most) };
        Some((steps, base, (0..len).map(value).collect()))
    }
}

/// What a trainer reports at true time `now`. The norm swells and fades, so that the quantisation step changes
/// under updates that are waiting.
pub(crate) fn sample(now: Micros, step: Micros) -> Sample {
    let octaves = ((now / (5 * SECOND)) % 8 - 4).abs() - 2;
    let norm = (octaves as f32).exp2();
    Sample {
        step_s: step as f32 / SECOND as f32,
        commit_latency_s: 0.0,
        norm,
        // Its updates are noise that never fades, which only a loss with this much to give could explain.
        loss: 1e9,
        rows: 0.0,
    }
}
