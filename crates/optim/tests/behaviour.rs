//! What the protocol relies on the optimiser for.

use relaywood_optim::tune::{self, Gathered};
use relaywood_optim::{
    Conditions, Heard, Learner, Outlook, Params, Sample, Scale, Step, Survey, revision,
};

const SHAPES: [[usize; 2]; 2] = [[4, 6], [4, 1]];
const LEN: usize = 28;
const STATIONS: u32 = 20;
const HONEST: Sample =
    Sample { step_s: 0.1, commit_latency_s: 0.4, norm: 1.0, loss: 1.0, rows: 100.0 };

fn survey(samples: impl IntoIterator<Item = Sample>) -> Survey {
    samples.into_iter().collect()
}

fn conditions(survey: &Survey, round: u32) -> Conditions<'_> {
    Conditions {
        survey,
        stations: STATIONS,
        fragments: 1,
        fragment_len: LEN as u32,
        sweep_s: 0.1,
        elapsed_s: 0.1 * round as f32,
        planned_s: 100.0,
        sync_rate: 0.1,
        adam_rate: None,
        quant_step: None,
        lockstep: None,
    }
}

/// Repeatable values between -size and size.
fn noise(round: u32, size: i32) -> Vec<i32> {
    let mixed = |at: u32| {
        (round * 31 + at).wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b)
    };
    (0..LEN as u32).map(|at| (mixed(at) >> 8) as i32 % (2 * size + 1) - size).collect()
}

fn distance(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| (a - b).powi(2)).sum::<f32>().sqrt()
}

fn length(values: &[i32], unit: f32) -> f32 {
    values.iter().map(|&value| (value as f32 * unit).powi(2)).sum::<f32>().sqrt()
}

/// One fragment at the leader.
struct Run {
    survey: Survey,
    params: Params,
    step: Step,
    round: u32,
    norm_bound: f32,
}

impl Run {
    fn new(norm_bound: f32) -> Run {
        let (survey, params) =
            (survey([HONEST; STATIONS as usize]), Params::shaped(vec![0.5; LEN], &SHAPES));
        Run { survey, params, step: Step::default(), round: 0, norm_bound }
    }

    /// Seals a round as the protocol does, and returns how far it moved the weights.
    fn seal(&mut self, sum: &[i32], unit: f32, updates: u32) -> f32 {
        self.round += 1;
        let now = conditions(&self.survey, self.round);
        let step = tune::step(&now, &self.step, &self.params, Gathered { sum, unit, updates });
        self.step = step.slowed((self.norm_bound / (step.reach() * length(sum, unit))).min(1.0));
        assert!(self.step.is_sane(), "round {}: {:?}", self.round, self.step);
        let next = self.params.stepped(&self.step, sum, unit);
        distance(std::mem::replace(&mut self.params, next).weights(), self.params.weights())
    }

    fn outlook<'a>(&'a self, heard: &'a [Heard<'a>]) -> Outlook<'a> {
        Outlook {
            params: &self.params,
            step: self.step,
            heard,
            lead_sweeps: 5.0,
            step_sweeps: 10.0,
            sealed_sweeps: self.round.into(),
            most_move: self.norm_bound,
        }
    }
}

#[test]
fn gradients_of_any_sharpness_are_followed_to_the_minimum_despite_delay() {
    for sharpness in [0.1, 1.0, 1e2, 1e4] {
        let (mut run, mut learner) = (Run::new(f32::INFINITY), Learner::new(LEN));
        let scale = Scale { quant_step: 1e-4 * sharpness, clip: f32::INFINITY };
        let mut in_flight = std::collections::VecDeque::from(vec![vec![0; LEN]; 4]);
        run.survey = survey([Sample { rows: 0.0, ..HONEST }; STATIONS as usize]);
        for _ in 0..1000 {
            let mut point = [0.0; LEN];
            learner.look_ahead(&Outlook { step_sweeps: 1.0, ..run.outlook(&[]) }, &mut point);
            learner.add_gradient(&point.map(|weight| sharpness * weight));
            in_flight.push_back(learner.flush(1.0, scale, f32::INFINITY));
            run.seal(&in_flight.pop_front().unwrap(), scale.quant_step, STATIONS);
        }
        let left = distance(run.params.weights(), &[0.0; LEN]);
        assert!(left < 0.05, "sharpness {sharpness} left {left} of 2.6");
    }
}

#[test]
fn no_message_moves_the_sealed_weights_or_the_trainers_further_than_the_bound() {
    for follows in [false, true] {
        let (mut run, mut learner) = (Run::new(0.01), Learner::new(LEN));
        let (mut point, mut longest) = ([0.0; LEN], 0.0f32);
        learner.look_ahead(&run.outlook(&[]), &mut point);
        for round in 0..300 {
            // Long steady pushes build up momentum, and wild rounds then wrench it round.
            let sum = if round % 50 == 49 { noise(round, 100_000) } else { noise(round / 50, 10) };
            assert!(run.seal(&sum, 0.1, STATIONS) <= 0.010_01);
            if follows {
                learner.follow(&run.params, run.step);
            }
            let parcel = [Heard { sweeps_ahead: 1, sum: &noise(round, 1000), unit: 0.1 }];
            for heard in [&[][..], &parcel].into_iter().take(1 + usize::from(round % 7 == 0)) {
                let before = point;
                learner.look_ahead(&run.outlook(heard), &mut point);
                longest = longest.max(distance(&before, &point));
            }
        }
        assert!((0.009..=0.01).contains(&longest), "{longest}");
    }
}

#[test]
fn the_model_waits_for_silent_stations_but_not_for_ever() {
    let (mut whole, mut halved) = (Run::new(f32::INFINITY), Run::new(f32::INFINITY));
    let pace: Vec<f32> = (0..900)
        .map(|round| {
            let updates = if round < 100 { STATIONS } else { STATIONS / 2 };
            halved.seal(&noise(0, 10), 0.1, updates) / whole.seal(&noise(0, 10), 0.1, STATIONS)
        })
        .collect();
    assert!(pace[99] == 1.0 && pace[125] < 0.4 && pace[899] > 0.9, "{pace:?}");
}

#[test]
fn the_first_few_stations_do_not_set_off_on_their_own() {
    let travelled = |updates| {
        let mut run = Run::new(f32::INFINITY);
        (0..40).map(|_| run.seal(&noise(0, 10), 0.1, updates)).sum::<f32>()
    };
    assert!(travelled(STATIONS / 4) < 0.01 * travelled(STATIONS));
}

#[test]
fn a_gradient_is_revised_towards_the_one_that_a_quick_step_would_have_given() {
    let loss = |point: &[f32]| (point.iter().sum::<f32>() / 10.0).exp();
    // The model sets off after the look, either in the station's favour or against it.
    for push in [1, -1] {
        let (mut run, mut learner) = (Run::new(f32::INFINITY), Learner::new(LEN));
        let (mut then, mut now) = ([0.0; LEN], [0.0; LEN]);
        learner.look_ahead(&run.outlook(&[]), &mut then);
        (0..20).for_each(|_| _ = run.seal(&[push; LEN], 0.1, STATIONS));
        let quick = Outlook { step_sweeps: 0.0, ..run.outlook(&[]) };
        Learner::new(LEN).look_ahead(&quick, &mut now);

        let change = learner.loss_change(&run.outlook(&[]), &[loss(&then) / 10.0; LEN]);
        let (revised, wanted) = (revision(change, loss(&then)), loss(&now) / loss(&then));
        assert!((revised - wanted).abs() < 0.5 * (1.0 - wanted).abs(), "{revised} for {wanted}");
    }
}

#[test]
fn a_revision_is_bounded_and_needs_a_loss() {
    assert!(revision(1e30, 1.0) < 3.0 && revision(-1e30, 1.0) > 0.1);
    for (change, loss) in [(1.0, f32::NAN), (1.0, 0.0), (1.0, -1.0), (f32::NAN, 1.0)] {
        assert_eq!(revision(change, loss), 1.0);
    }
}

#[test]
fn a_restored_fragment_steps_exactly_like_the_original() {
    let mut run = Run::new(f32::INFINITY);
    for round in 0..40 {
        let tensors = run.params.tensors().into_iter().map(<[f32]>::to_vec).collect();
        let (restored, sum) = (Params::from_tensors(tensors).unwrap(), noise(round, 50));
        run.seal(&sum, 0.1, STATIONS);
        assert_eq!(restored.stepped(&run.step, &sum, 0.1), run.params);
    }
    assert!(run.params.tensors()[3].iter().any(|&covariance| covariance > 0.0));
}

#[test]
fn tensors_that_do_not_fit_together_are_refused() {
    let good =
        || Run::new(1.0).params.tensors().into_iter().map(<[f32]>::to_vec).collect::<Vec<_>>();
    for (at, bad) in [(1, vec![0.0; 3]), (2, vec![1e30, 1e30]), (2, vec![f32::NAN; 4]), (3, vec![])]
    {
        let mut tensors = good();
        tensors[at] = bad;
        assert_eq!(Params::from_tensors(tensors), None);
    }
}

#[test]
fn rounding_loses_nothing_in_the_end_and_never_breaks_the_cap() {
    let (mut learner, scale) = (Learner::new(LEN), Scale { quant_step: 1.0, clip: f32::INFINITY });
    let mut flush = |value: f32, cap: f32| {
        learner.add_gradient(&[value; LEN]);
        learner.flush(1.0, scale, cap)
    };
    let total: i32 = (0..100).map(|_| flush(0.13, f32::INFINITY)[0]).sum();
    assert_eq!(total, 13);
    assert!((0..20).all(|_| length(&flush(0.7, 4.0), 1.0) <= 4.0));
}

#[test]
fn a_tenth_of_the_stations_cannot_move_a_setting_by_lying() {
    let settings = |survey: &Survey| {
        let (now, run) = (conditions(survey, 1), Run::new(1.0));
        let round = Gathered { sum: &noise(0, 10), unit: 0.1, updates: STATIONS };
        let step = tune::step(&now, &run.step, &run.params, round);
        (step, tune::scale(&now, None), tune::sweep_s(survey), tune::staleness_limits(&now))
    };
    for lie in [1e-30, 1e30, f32::NAN, -1.0] {
        let liar = Sample { step_s: lie, commit_latency_s: lie, norm: lie, loss: lie, rows: lie };
        let mixed = survey([HONEST; 18].into_iter().chain([liar; 2]));
        assert_eq!(settings(&mixed), settings(&survey([HONEST; 20])), "{lie}");
    }
}
