//! The order of rounds: the leader's choices, and the history that stations hear late.

use std::collections::VecDeque;

use relaywood_optim::{Conditions, Params, Scale, Step, Strip, Survey, deal, tune};
use relaywood_task::baseline::Setup;

use crate::profile::Profile;
use crate::variant::Variant;

/// The default norm bound, against the norm of the first weights.
const NORM_BOUND: f32 = 1.0;

/// A round that has closed.
pub struct Closed {
    pub at_s: f64,
    pub sweeps: u64,
    pub sum: Vec<i32>,
    pub unit: f32,
    pub step: Step,
    pub params: Params,
}

/// One fragment's strips and recent rounds, oldest first.
pub struct Fragment {
    pub strips: Vec<Strip>,
    pub rounds: VecDeque<Closed>,
}

impl Fragment {
    pub fn gather(&self, model: &[f32]) -> Vec<f32> {
        self.strips.iter().map(|strip| &model[strip.range()]).collect::<Vec<_>>().concat()
    }

    pub fn scatter(&self, mut values: &[f32], model: &mut [f32]) {
        for strip in &self.strips {
            let (head, rest) = values.split_at(strip.range().len());
            model[strip.range()].copy_from_slice(head);
            values = rest;
        }
    }

    /// The index of the newest round that had closed by `time_s`.
    pub fn newest_by(&self, time_s: f64) -> usize {
        self.rounds.partition_point(|round| round.at_s <= time_s).saturating_sub(1)
    }

    pub fn newest(&self) -> &Closed {
        &self.rounds[self.rounds.len() - 1]
    }
}

pub struct Leader {
    pub fragments: Vec<Fragment>,
    pub survey: Survey,
    pub scale: Option<Scale>,
    pub sweep_s: f64,
    pub norm_bound: f32,
    /// The entropy of a recent sum, per parameter.
    pub bits: f64,
    pub profile: Profile,
    pub variant: Variant,
    stations: u32,
    parameters: usize,
    sync_rate: f32,
}

impl Leader {
    pub fn new(setup: &Setup, profile: &Profile, variant: Variant) -> Self {
        let fragment = |strips: Vec<Strip>| {
            let shapes: Vec<_> = strips.iter().map(|s| s.shape).collect();
            let mut fragment = Fragment { strips, rounds: VecDeque::new() };
            let params = Params::shaped(fragment.gather(setup.weights), &shapes);
            let step = Step::default();
            fragment.rounds.push_back(Closed {
                at_s: 0.0,
                sweeps: 0,
                sum: vec![],
                unit: 0.0,
                step,
                params,
            });
            fragment
        };
        let first_norm = setup.weights.iter().map(|w| w * w).sum::<f32>().sqrt();
        let is_rival = profile.lock_step || variant.plain.is_some();
        let dealt = deal(&setup.mlp.shapes(), profile.fragments);
        Self {
            fragments: dealt.into_iter().map(fragment).collect(),
            survey: Survey::default(),
            scale: None,
            sweep_s: 0.1,
            norm_bound: if is_rival { f32::INFINITY } else { NORM_BOUND * first_norm },
            bits: 5.0,
            profile: profile.clone(),
            variant,
            stations: setup.task.shards.len() as u32,
            parameters: setup.weights.len(),
            sync_rate: setup.learning_rate,
        }
    }

    pub fn parameters(&self) -> usize {
        self.parameters
    }

    pub fn conditions(&self, now_s: f64) -> Conditions<'_> {
        Conditions {
            survey: &self.survey,
            stations: self.stations,
            fragments: self.fragments.len() as u32,
            fragment_len: (self.parameters / self.fragments.len()) as u32,
            sweep_s: self.sweep_s as f32,
            elapsed_s: now_s as f32,
            planned_s: self.profile.duration_s as f32,
            sync_rate: self.sync_rate,
            adam_rate: None,
            quant_step: None,
            lockstep: self.profile.lock_step.then_some(tune::Lockstep { speed: 1.0, memory: 1.0 }),
        }
    }

    /// Chooses the scale and the sweep from a new survey.
    pub fn retune(&mut self, now_s: f64, survey: Survey) {
        self.survey = survey;
        self.scale = tune::scale(&self.conditions(now_s), self.scale);
        let bits = self.bits * self.parameters as f64;
        let for_links_s = self.profile.bits_per_s.map_or(0.0, |bits_per_s| bits / bits_per_s);
        self.sweep_s = f64::from(tune::sweep_s(&self.survey)).max(for_links_s);
        if self.profile.lock_step {
            self.sweep_s = 1.0 / self.profile.steps_per_s[0] + 2.0 * self.profile.commit_s;
        }
    }

    pub fn close(
        &mut self,
        now_s: f64,
        fragment: usize,
        sum: Vec<i32>,
        quant_step: f32,
        updates: u32,
    ) {
        let unit = quant_step / self.stations as f32;
        let last = self.fragments[fragment].newest();
        let mut step = tune::step(
            &self.conditions(now_s),
            &last.step,
            &last.params,
            tune::Gathered { sum: &sum, unit, updates },
        );
        step = self.variant.adjust(step, self.sync_rate, (now_s / self.profile.duration_s) as f32);
        let energy: f64 = sum.iter().map(|&value| f64::from(value).powi(2)).sum();
        let moved = step.reach() * unit * energy.sqrt() as f32;
        if moved > self.norm_bound {
            step = step.slowed(self.norm_bound / moved);
        }
        let sweeps = last.sweeps + 1;
        let params = last.params.stepped(&step, &sum, unit);
        if self.profile.bits_per_s.is_some() && energy > 0.0 {
            self.bits += 0.1 * (entropy_bits(&sum) - self.bits);
        }
        let forgotten_s = now_s - 2.0 * (self.profile.delay_s[1] + self.profile.commit_s);
        let fragment = &mut self.fragments[fragment];
        fragment.rounds.drain(..fragment.newest_by(forgotten_s));
        fragment.rounds.push_back(Closed { at_s: now_s, sweeps, sum, unit, step, params });
    }

    /// The model as a typical station has it.
    pub fn model(&self, now_s: f64) -> Vec<f32> {
        let [near_s, far_s] = self.profile.delay_s;
        let sealed_s = now_s - self.profile.commit_s - (near_s + far_s) / 2.0;
        let mut model = vec![0.0; self.parameters];
        for fragment in &self.fragments {
            let round = &fragment.rounds[fragment.newest_by(sealed_s)];
            fragment.scatter(round.params.weights(), &mut model);
        }
        model
    }
}

fn entropy_bits(sum: &[i32]) -> f64 {
    let mut sorted = sum.to_vec();
    sorted.sort_unstable();
    let shares = sorted.chunk_by(|a, b| a == b).map(|run| run.len() as f64 / sum.len() as f64);
    shares.map(|share| -share * share.log2()).sum()
}
