//! One station's trainer and learners, seen from the leader's clock.

use rand::Rng;
use relaywood_optim::{Heard, Learner, Outlook, Sample, Scale};
use relaywood_task::{Dataset, Trainer};

use crate::Trial;
use crate::leader::Leader;

/// Averaging more steps than this into one update changes little and takes long, so they are skipped.
const MOST_STEPS_PER_SWEEP: f64 = 8.0;

pub struct Station<'a> {
    pub delay_s: f64,
    step_s: f64,
    shard: &'a Dataset,
    trainer: Trainer,
    learners: Vec<Learner>,
    /// For each fragment, when the work in its last update ended.
    covered_s: Vec<f64>,
    /// The gradient of the step under way, if there is one.
    gradient: Option<Vec<f32>>,
    /// When the step under way ends, or the next one starts.
    due_s: f64,
    worked_s: f64,
    loss: f32,
    /// The steps finished so far.
    steps: u32,
    has_flushed: bool,
}

impl<'a> Station<'a> {
    pub fn new(leader: &Leader<'a>, at: usize, rng: &mut impl Rng) -> Self {
        let Trial { setup, profile, .. } = leader.trial;
        let rank = (at as f64 + rng.random::<f64>()) / setup.task.shards.len() as f64;
        let ([slowest, fastest], [near_s, far_s]) = (profile.steps_per_s, profile.delay_s);
        let mut station = Self {
            delay_s: rng.random_range(near_s..=far_s),
            step_s: 1.0 / (slowest * (fastest / slowest).powf(rank)),
            shard: &setup.task.shards[at],
            trainer: Trainer::new(setup.mlp, setup.batch, setup.minibatch_seed(at)),
            learners: Vec::new(),
            covered_s: vec![0.0; profile.fragments],
            gradient: None,
            due_s: 0.0,
            worked_s: 0.0,
            loss: 0.0,
            steps: 0,
            has_flushed: false,
        };
        // As in the lab, stations start out of phase.
        station.stop_until(rng.random::<f64>() * station.step_s, leader);
        station
    }

    /// A station times its steps from one gradient to the next, so at first it does not know.
    fn known_step_s(&self) -> f64 {
        if self.steps > 1 { self.step_s } else { 0.0 }
    }

    /// Forgets all work, and does none before `time_s`.
    pub fn stop_until(&mut self, time_s: f64, leader: &Leader) {
        let lens = leader.fragments.iter().map(|fragment| fragment.len());
        self.learners = lens.map(|len| Learner::new(len, leader.trial.recipe)).collect();
        self.covered_s.fill(time_s);
        (self.gradient, self.due_s) = (None, time_s);
    }

    /// Runs the trainer up to `time_s`. In a synchronous run it takes just one step.
    pub fn train_until(&mut self, time_s: f64, leader: &Leader) {
        if leader.trial.profile.synchronous {
            self.due_s = time_s;
            self.start_step(leader);
            return self.finish_step(leader);
        }
        while self.due_s <= time_s {
            self.finish_step(leader);
            self.start_step(leader);
            self.due_s += self.step_s.max(leader.sweep_s / MOST_STEPS_PER_SWEEP);
        }
    }

    fn start_step(&mut self, leader: &Leader) {
        let mut model = vec![0.0; leader.trial.setup.weights.len()];
        for (at, fragment) in leader.fragments.iter().enumerate() {
            let mut point = vec![0.0; fragment.len()];
            self.with_outlook(leader, at, |learner, now| learner.look_ahead(now, &mut point));
            fragment.scatter(&point, &mut model);
        }
        let mut gradient = vec![0.0; model.len()];
        self.loss = self.trainer.gradient(&model, self.shard, &mut gradient);
        self.gradient = Some(gradient);
    }

    fn with_outlook<T>(
        &mut self,
        leader: &Leader,
        at: usize,
        then: impl FnOnce(&mut Learner, &Outlook) -> T,
    ) -> T {
        let (profile, fragment) = (&leader.trial.profile, &leader.fragments[at]);
        let heard_s = self.due_s - self.delay_s;
        let sealed = fragment.newest_by(heard_s - profile.commit_s);
        let newest = if profile.early_sums { fragment.newest_by(heard_s) } else { sealed };
        let unsealed = fragment.rounds.range(sealed + 1..newest + 1);
        let heard: Vec<_> =
            unsealed.map(|open| Heard { sum: &open.sum, unit: open.unit }).collect();
        let sealed = &fragment.rounds[sealed];
        let sweeps =
            |time_s| if profile.synchronous { 0.0 } else { (time_s / leader.sweep_s) as f32 };
        let outlook = Outlook {
            params: &sealed.params,
            heard: &heard,
            lead_sweeps: sweeps(self.due_s + self.delay_s - sealed.at_s).ceil(),
            step_sweeps: sweeps(self.known_step_s()),
            sealed_sweeps: sealed.sweeps,
            most_move: leader.norm_bound / (profile.fragments as f32).sqrt(),
        };
        then(&mut self.learners[at], &outlook)
    }

    fn finish_step(&mut self, leader: &Leader) {
        let Some(gradient) = self.gradient.take() else { return };
        let parts: Vec<_> = leader.fragments.iter().map(|f| f.gather(&gradient)).collect();
        let change = |(at, part): (usize, &Vec<f32>)| {
            self.with_outlook(leader, at, |learner, outlook| learner.loss_change(outlook, part))
        };
        let change = parts.iter().enumerate().map(change).sum();
        let revision = leader.trial.recipe.revision_factor(change, self.loss);
        for (learner, mut gradient) in self.learners.iter_mut().zip(parts) {
            gradient.iter_mut().for_each(|value| *value *= revision);
            learner.add_gradient(&gradient);
        }
        self.worked_s = self.due_s;
        self.steps += 1;
    }

    /// The station's update, if it has finished a step since its last one.
    pub fn flush(&mut self, fragment: usize, scale: Scale, sweep_s: f64) -> Option<Vec<i32>> {
        let step_s = self.known_step_s();
        let learner = Some(&mut self.learners[fragment]).filter(|learner| learner.has_work())?;
        let covered_s = std::mem::replace(&mut self.covered_s[fragment], self.worked_s);
        let weight =
            if step_s > sweep_s { (self.worked_s - covered_s).min(step_s) / sweep_s } else { 1.0 };
        self.has_flushed = true;
        Some(learner.flush(weight as f32, scale, f32::INFINITY))
    }

    pub fn sample(&self, leader: &Leader) -> Sample {
        let norms = self.learners.iter().map(Learner::norm);
        let commit_latency_s = 2.0 * self.delay_s + leader.trial.profile.commit_s;
        Sample {
            step_s: self.known_step_s() as f32,
            commit_latency_s: if self.has_flushed { commit_latency_s as f32 } else { 0.0 },
            norm: norms.sum::<f32>() / self.learners.len() as f32,
            loss: self.loss,
            rows: self.shard.rows() as f32,
        }
    }
}
