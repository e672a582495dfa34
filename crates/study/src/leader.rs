//! The order of rounds: the leader's choices, and the history that stations hear late.

use std::collections::VecDeque;

use relaywood_optim::{COARSE_QUANT_STEP, Conditions, Params, Scale, Strip, Survey, deal, tune};

use crate::Trial;

/// As on a cluster, a new scale comes into force this many rounds after the norms that call for it.
const SCALE_DELAY: usize = 3;

/// A round that has closed.
pub struct Closed {
    pub at_s: f64,
    pub sweeps: u64,
    pub sum: Vec<i32>,
    pub unit: f32,
    /// What the stations hold.
    pub params: Params,
}

/// One fragment's strips and recent rounds, oldest first.
pub struct Fragment {
    pub strips: Vec<Strip>,
    pub rounds: VecDeque<Closed>,
    optimiser: Params,
}

impl Fragment {
    pub fn len(&self) -> usize {
        self.strips.iter().map(|strip| strip.range().len()).sum()
    }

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

pub struct Leader<'a> {
    pub trial: &'a Trial<'a>,
    pub fragments: Vec<Fragment>,
    pub sweep_s: f64,
    pub norm_bound: f32,
    survey: Survey,
    /// The scale in force, and those announced after it.
    scales: VecDeque<Scale>,
    /// The entropy of a recent sum or change, per parameter.
    bits: f64,
}

impl<'a> Leader<'a> {
    pub fn new(trial: &'a Trial) -> Self {
        let Trial { setup, profile, optimizer, .. } = trial;
        let fragment = |strips: Vec<Strip>| {
            let optimiser = Params::new(setup.weights, &strips, optimizer);
            let params = if profile.coarse { optimiser.rounded() } else { optimiser.clone() };
            let first = Closed { at_s: 0.0, sweeps: 0, sum: vec![], unit: 0.0, params };
            Fragment { strips, rounds: [first].into(), optimiser }
        };
        let first_norm = setup.weights.iter().map(|w| w * w).sum::<f32>().sqrt();
        let dealt = deal(&setup.mlp.shapes(), profile.fragments);
        Self {
            trial,
            fragments: dealt.into_iter().map(fragment).collect(),
            sweep_s: if profile.synchronous { 1.0 } else { 0.1 },
            // One synchronous step covers many of our rounds, so our bound would hold it back.
            norm_bound: if profile.synchronous { f32::INFINITY } else { first_norm / 2.0 },
            survey: Survey::default(),
            scales: VecDeque::new(),
            bits: if profile.coarse { 1.0 } else { 5.0 },
        }
    }

    pub fn scale(&self) -> Option<Scale> {
        self.scales.front().copied()
    }

    fn conditions(&self, now_s: f64) -> Conditions<'_> {
        let Trial { setup, profile, optimizer, recipe } = self.trial;
        Conditions {
            survey: &self.survey,
            stations: setup.task.shards.len() as u32,
            fragments: self.fragments.len() as u32,
            fragment_len: (setup.weights.len() / self.fragments.len()) as u32,
            sweep_s: self.sweep_s as f32,
            done: ((now_s - self.sweep_s) / profile.duration_s) as f32,
            planned_s: profile.duration_s as f32,
            from_scratch: true,
            rate: optimizer.rate,
            schedule: optimizer.schedule.as_ref(),
            recipe: *recipe,
            quant_step: profile.coarse.then_some(COARSE_QUANT_STEP),
            synchronous: profile.synchronous,
        }
    }

    /// Chooses the scale and the sweep from a new survey.
    pub fn retune(&mut self, now_s: f64, survey: Survey) {
        let Trial { setup, profile, recipe, .. } = self.trial;
        self.survey = survey;
        self.scales.extend(tune::scale(&self.conditions(now_s), self.scales.back().copied()));
        self.scales.drain(..self.scales.len().saturating_sub(SCALE_DELAY));
        if !profile.synchronous {
            let bits = self.bits * setup.weights.len() as f64;
            let for_links_s = profile.bits_per_s.map_or(0.0, |bits_per_s| bits / bits_per_s);
            self.sweep_s = f64::from(tune::sweep_s(&self.survey, recipe)).max(for_links_s);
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
        let (profile, conditions) = (&self.trial.profile, self.conditions(now_s));
        let (last, unit) =
            (self.fragments[fragment].newest(), quant_step / conditions.stations as f32);
        let (before, limit) = (&self.fragments[fragment].optimiser, self.norm_bound / 2.0);
        let mut step = tune::step(&conditions, before.last_step().progress, updates);
        if profile.coarse {
            step.average_share = 1.0;
        }
        let step = before.limited(step, if profile.coarse { limit / 2.0 } else { limit });
        let after = before.stepped(&step, &sum, unit);
        let change = profile.coarse.then(|| last.params.change_towards((before, &after), limit));
        let rounded = change.as_ref().and_then(|change| last.params.changed(change, 1));
        let (sweeps, params) = (last.sweeps + 1, rounded.unwrap_or_else(|| after.clone()));
        if profile.bits_per_s.is_some() && updates > 0 {
            self.bits += 0.1 * (entropy_bits(change.as_ref().unwrap_or(&sum)) - self.bits);
        }
        self.fragments[fragment].optimiser = after;
        let forgotten_s = now_s - 2.0 * (profile.delay_s[1] + profile.commit_s);
        let fragment = &mut self.fragments[fragment];
        fragment.rounds.drain(..fragment.newest_by(forgotten_s));
        fragment.rounds.push_back(Closed { at_s: now_s, sweeps, sum, unit, params });
    }

    /// The model as a typical station has it.
    pub fn model(&self, now_s: f64) -> Vec<f32> {
        let Trial { setup, profile, .. } = self.trial;
        let sealed_s = now_s - profile.commit_s - (profile.delay_s[0] + profile.delay_s[1]) / 2.0;
        let mut model = vec![0.0; setup.weights.len()];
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
