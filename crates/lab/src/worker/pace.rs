//! A trainer that is as slow as the machine that it stands for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use relaywood_proto::Node;
use relaywood_station::{Error, Station};

use super::false_gradients::Falsifier;
use super::hostile::Switch;
use crate::control::Briefing;
use crate::panel::Panel;
use crate::workload::Gradients;

/// The most lateness in waking that the next step makes up for. Any more is time lost.
const MAX_OVERSLEEP: Duration = Duration::from_millis(10);
const NO_MODEL_POLL: Duration = Duration::from_millis(20);

/// Tells the trainer of a synchronous run when it may step.
pub struct Turns {
    pub station: Arc<Station>,
    /// Signals each seal.
    pub seals: Receiver<()>,
}

impl Turns {
    /// Whether it is time for a step. If not, it first waits a while for that to change.
    fn is_due(&self) -> Result<bool, Error> {
        let due = self.station.inspect(Node::wants_step)?;
        if !due {
            let _ = self.seals.recv_timeout(Duration::from_secs(1));
        }
        Ok(due)
    }
}

pub struct PacedTrainer {
    turns: Option<Turns>,
    station: relaywood_station::Trainer,
    gradients: Gradients,
    attack: Switch,
    falsifier: Falsifier,
    step: Duration,
    weights: Vec<f32>,
    gradient: Vec<f32>,
    panel: Arc<Panel>,
    me: usize,
}

/// When a step that starts at `now` ends, if the one before was due to end at `due`. Counting from
/// `due` keeps the sleeps' errors from adding up, and never gets ahead of the station's speed.
fn next_due(due: Instant, now: Instant, step: Duration) -> Instant {
    (due + step).max(now + step - MAX_OVERSLEEP.min(step / 2))
}

impl PacedTrainer {
    pub fn new(
        briefing: &Briefing,
        me: usize,
        station: relaywood_station::Trainer,
        turns: Option<Turns>,
        panel: Arc<Panel>,
        attack: Switch,
    ) -> Result<PacedTrainer> {
        let parameters = briefing.genesis.settings.layout.parameters;
        let seed = briefing.minibatch_seed(me, panel.rows()[me].steps.get());
        Ok(PacedTrainer {
            turns,
            station,
            gradients: Gradients::new(briefing, me, seed)?,
            attack,
            falsifier: Falsifier::new(briefing.seed),
            step: Duration::from_secs_f64(1.0 / briefing.steps_per_s[me]),
            weights: vec![0.0; parameters],
            gradient: vec![0.0; parameters],
            panel,
            me,
        })
    }

    /// Trains on a thread of its own, from when `training` is set until it is cleared.
    pub fn spawn(mut self, training: Arc<AtomicBool>) -> std::io::Result<JoinHandle<()>> {
        thread::Builder::new().name("trainer".into()).spawn(move || {
            loop {
                thread::park();
                if let Err(error) = self.train(&training) {
                    return eprintln!("{error}");
                }
            }
        })
    }

    fn train(&mut self, training: &AtomicBool) -> Result<()> {
        // Stations start out of step with each other, as real ones would.
        let phase = if self.turns.is_some() { 0.0 } else { rand::random() };
        let mut due = Instant::now() + self.step.mul_f64(phase);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        while training.load(Ordering::Relaxed) {
            if let Some(turns) = &self.turns {
                if !turns.is_due()? {
                    continue;
                }
                due = Instant::now();
            }
            let start = Instant::now();
            if !self.station.read(&mut self.weights)? {
                thread::sleep(NO_MODEL_POLL);
                due = Instant::now();
                continue;
            }
            due = next_due(due, start, self.step);
            let Some((loss, rows)) = self.gradients.take(&self.weights, &mut self.gradient)? else {
                // The script has ended, and its station goes on as a relay.
                loop {
                    thread::park();
                }
            };
            self.falsifier.falsify(self.attack.get(), &self.weights, &mut self.gradient);
            self.station.set_rows(rows);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if training.load(Ordering::Relaxed) {
                match self.station.submit(&self.gradient, loss) {
                    // A model that has diverged shows in its accuracy.
                    Ok(()) | Err(Error::NotFinite) => self.panel.rows()[self.me].steps.add(1),
                    Err(error) => return Err(error.into()),
                }
                self.turns.iter().for_each(|turns| turns.station.finish_step());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_wake_costs_nothing_and_a_pause_earns_no_burst() {
        let (due, ms) = (Instant::now(), Duration::from_millis);
        assert_eq!(next_due(due, due + ms(3), ms(100)), due + ms(100));
        assert_eq!(next_due(due, due + ms(5000), ms(100)), due + ms(5090));
    }
}
