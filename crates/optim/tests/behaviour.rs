//! What the protocol and its users rely on the optimiser for.

use std::collections::VecDeque;

use relaywood_optim::{
    Conditions, Group, Heard, Learner, Optimizer, Outlook, Params, Rate, Recipe, Sample, Scale,
    Step, Survey, deal, distance, tune,
};

const SHAPES: [[usize; 2]; 2] = [[4, 6], [4, 1]];
const LEN: usize = 28;
const STATIONS: u32 = 20;
const HONEST: Sample =
    Sample { step_s: 0.1, commit_latency_s: 0.4, norm: 1.0, loss: 1.0, rows: 100.0 };
const RATES: [Rate; 2] = [Rate::Sgd(0.1), Rate::Adam(0.1)];

/// Repeatable values between -size and size.
fn noise(round: u32, size: i32) -> Vec<i32> {
    let mixed = |at: u32| {
        (round * 31 + at).wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b)
    };
    (0..LEN as u32).map(|at| (mixed(at) >> 8) as i32 % (2 * size + 1) - size).collect()
}

fn length(values: &[i32], unit: f32) -> f32 {
    values.iter().map(|&value| (value as f32 * unit).powi(2)).sum::<f32>().sqrt()
}

/// One fragment at the leader, in a run of 1,000 rounds.
struct Run {
    survey: Survey,
    rate: Rate,
    from_scratch: bool,
    params: Params,
    step: Step,
    round: u32,
    norm_bound: f32,
}

impl Run {
    fn new(optimizer: impl Into<Optimizer>) -> Run {
        let optimizer = optimizer.into();
        Run {
            survey: Survey::from_iter([HONEST; STATIONS as usize]),
            rate: optimizer.rate,
            from_scratch: false,
            params: Params::new(&[0.5; LEN], &deal(&SHAPES, 1)[0], &optimizer),
            step: Step::default(),
            round: 0,
            norm_bound: f32::INFINITY,
        }
    }

    fn conditions(&self) -> Conditions<'_> {
        Conditions {
            survey: &self.survey,
            stations: STATIONS,
            fragments: 1,
            fragment_len: LEN as u32,
            sweep_s: 0.1,
            done: self.round as f32 / 1000.0,
            planned_s: 100.0,
            from_scratch: self.from_scratch,
            rate: self.rate,
            recipe: Recipe::DEFAULT,
            schedule: None,
            quant_step: None,
            synchronous: false,
        }
    }

    /// Seals a round as the protocol does, and returns how far it moved the state.
    fn seal(&mut self, sum: &[i32], unit: f32, updates: u32) -> f32 {
        let step = tune::step(&self.conditions(), self.step.progress, updates);
        (self.step, self.round) =
            (self.params.limited(step, self.norm_bound / 2.0), self.round + 1);
        assert!(self.step.is_sane(), "round {}: {:?}", self.round, self.step);
        let next = self.params.stepped(&self.step, sum, unit);
        std::mem::replace(&mut self.params, next).distance(&self.params)
    }

    fn outlook<'a>(&'a self, heard: &'a [Heard<'a>]) -> Outlook<'a> {
        Outlook {
            params: &self.params,
            heard,
            lead_sweeps: 5.0,
            step_sweeps: 10.0,
            sealed_sweeps: self.round.into(),
            most_move: self.norm_bound,
        }
    }

    /// Trains to the end on a `gradient` that takes effect four rounds late, on a grid of this size.
    fn train(&mut self, quant_step: f32, gradient: impl Fn(usize, f32) -> f32) {
        let (mut learner, scale) = (learner(), Scale { quant_step, clip: f32::INFINITY });
        let mut in_flight = VecDeque::from(vec![vec![0; LEN]; 4]);
        while self.round < 1000 {
            let mut point = [0.0; LEN];
            learner.look_ahead(&Outlook { step_sweeps: 1.0, ..self.outlook(&[]) }, &mut point);
            learner.add_gradient(&std::array::from_fn::<_, LEN, _>(|at| gradient(at, point[at])));
            in_flight.push_back(learner.flush(1.0, scale, f32::INFINITY));
            self.seal(&in_flight.pop_front().unwrap(), quant_step, STATIONS);
        }
    }
}

fn learner() -> Learner {
    Learner::new(LEN, Recipe::DEFAULT)
}

#[test]
fn gradients_of_any_sharpness_are_followed_to_the_minimum_despite_delay() {
    for (rate, sharpness) in RATES.into_iter().flat_map(|r| [0.1, 1.0, 1e2, 1e4].map(|s| (r, s))) {
        let mut run = Run::new(rate);
        run.train(1e-4 * sharpness, |_, weight| sharpness * weight);
        let left = distance(run.params.weights(), &[0.0; LEN]);
        assert!(left < 0.05, "{rate:?} at a sharpness of {sharpness} left {left} of 2.6");
    }
}

#[test]
fn a_tensor_whose_gradients_are_far_under_the_quantisation_step_still_learns() {
    let mut run = Run::new(Rate::Adam(0.02));
    run.train(0.5, |at, weight| if at < 24 { 0.002 * (weight - 0.1) } else { 1.0 });
    let left = distance(&run.params.weights()[..24], &[0.1; 24]);
    assert!(left < 0.2, "{left} of 2");
}

#[test]
fn nothing_shrinks_unless_the_user_asks() {
    for rate in RATES {
        let mut run = Run { from_scratch: true, ..Run::new(rate) };
        run.train(0.01, |at, weight| if at < 24 { 0.0 } else { weight });
        assert_eq!(run.params.weights()[..24], [0.5; 24]);
    }
}

#[test]
fn each_tensor_has_its_own_share_of_the_rate_and_its_own_weight_decay() {
    let after = |rate_share, weight_decay, has_gradient: fn(usize) -> bool| {
        let groups = vec![Group { rate_share, weight_decay, muon: true }];
        let mut run = Run::new(Optimizer { rate: Rate::Adam(1e-3), groups, schedule: None });
        run.train(0.01, |at, _| f32::from(has_gradient(at)));
        (0.5 - run.params.weights()[0], 0.5 - run.params.weights()[27])
    };
    let ((full, bias), (half, same_bias)) = (after(1.0, 0.0, |_| true), after(0.5, 0.0, |_| true));
    assert!((half / full - 0.5).abs() < 0.01 && (bias / same_bias - 1.0).abs() < 0.01);

    // Muon moves a weight by a fifth of its rate, and takes rate × decay of it away.
    let (shrunk, untouched) = after(1.0, 0.1, |at| at == 7 || at == 24);
    let expected = 0.5 * (1.0 - (-0.1 * full / 0.2).exp());
    assert!((shrunk / expected - 1.0).abs() < 0.02 && untouched == 0.0, "{shrunk} for {expected}");
    assert_eq!(after(1.0, 0.1, |at| at == 24).0, 0.0, "a tensor with no gradient has decayed");
}

#[test]
fn a_low_rate_for_sgd_keeps_the_model_near_its_start_however_much_data_there_is() {
    let travelled = |rate, rows| {
        let mut run = Run::new(Rate::Sgd(rate));
        run.survey = Survey::from_iter([Sample { rows, ..HONEST }; STATIONS as usize]);
        (0..100).map(|round| run.seal(&noise(round / 50, 10), 1e-4, STATIONS)).sum::<f32>()
    };
    assert!((travelled(2e-3, 100.0) / travelled(1e-3, 100.0) - 2.0).abs() < 0.1);
    assert_eq!(travelled(1e-3, 1e9), travelled(1e-3, 100.0));
}

#[test]
fn a_model_that_starts_from_noise_goes_further_on_much_data() {
    let travelled = |rows| {
        let mut run = Run { from_scratch: true, ..Run::new(Rate::Sgd(0.1)) };
        run.survey = Survey::from_iter([Sample { rows, ..HONEST }; STATIONS as usize]);
        run.train(1e-6, |_, _| 1e-4);
        0.25 - run.params.weights()[0]
    };
    assert!(travelled(1e9) > 5.0 * travelled(100.0), "{} {}", travelled(1e9), travelled(100.0));
}

#[test]
fn sgd_follows_a_weight_that_has_far_to_go() {
    let mut run = Run::new(Rate::Sgd(0.1));
    run.train(1e-3, |_, weight| weight - 100.0);
    assert!(run.params.weights().iter().all(|weight| (weight - 100.0).abs() < 1.0));
}

#[test]
fn a_tensor_comes_to_rest_once_its_gradients_stop() {
    let mut run = Run::new(Rate::Adam(0.01));
    let sum = |round| if round < 100 { noise(round, 10) } else { vec![0; LEN] };
    let moves: Vec<f32> = (0..700).map(|round| run.seal(&sum(round), 0.1, STATIONS)).collect();
    assert!(moves[699] < 0.1 * moves[99], "{} after {}", moves[699], moves[99]);
}

#[test]
fn no_message_moves_the_sealed_weights_or_the_trainers_further_than_the_bound() {
    for (rate, new) in
        RATES.into_iter().flat_map(|r| [Learner::new, Learner::compact].map(|n| (r, n)))
    {
        let mut run = Run { norm_bound: 0.01, ..Run::new(rate) };
        let (mut learner, mut point, mut longest) = (new(LEN, Recipe::DEFAULT), [0.0; LEN], 0.0f32);
        learner.look_ahead(&run.outlook(&[]), &mut point);
        for round in 0..300 {
            // Long steady pushes build up momentum, and wild rounds then wrench it round.
            let sum = if round % 50 == 49 { noise(round, 100_000) } else { noise(round / 50, 10) };
            assert!(run.seal(&sum, 0.1, STATIONS) <= 0.005_01);
            let parcel = [Heard { sum: &noise(round, 1000), unit: 0.1 }];
            for heard in [&[][..], &parcel].into_iter().take(1 + usize::from(round % 7 == 0)) {
                let before = point;
                learner.look_ahead(&run.outlook(heard), &mut point);
                longest = longest.max(distance(&before, &point));
            }
        }
        assert!((0.007..=0.01).contains(&longest), "{longest}");
    }
}

/// How many norm bounds apart twins end up, if one of them is given one sum of this many times the
/// usual size. The sums are noise, so nothing pulls the twins together again.
fn drift(rate: Rate, norm_bound: f32, round_of_outlier: u32, times: i32) -> f32 {
    let [mut usual, mut pushed] = [(); 2].map(|()| Run { norm_bound, ..Run::new(rate) });
    let apart = (0..round_of_outlier + 500).map(|round| {
        let sum = noise(round, 10);
        let outlier: Vec<i32> = noise(round + 1000, 10).iter().map(|value| times * value).collect();
        usual.seal(&sum, 0.1, STATIONS);
        pushed.seal(if round == round_of_outlier { &outlier } else { &sum }, 0.1, STATIONS);
        usual.params.distance(&pushed.params)
    });
    apart.fold(0.0, f32::max) / norm_bound
}

#[test]
fn an_outsized_sum_steers_later_steps_little_more_than_an_ordinary_one() {
    for (rate, bound) in RATES.into_iter().flat_map(|r| [0.01, 0.3, 3.0].map(|b| (r, b))) {
        let worst = |times| {
            let rounds = (20..500).step_by(40);
            rounds.map(|round| drift(rate, bound, round, times)).fold(0.0, f32::max)
        };
        let [ordinary, tenfold, huge] = [1, 10, 100_000].map(worst);
        println!("{rate} under {bound}: {ordinary:.2}, {tenfold:.2} and {huge:.2} bounds");
        assert!(tenfold.max(huge) < 1.3 * ordinary);
    }
}

#[test]
fn the_rare_large_updates_of_a_slow_station_are_not_clipped() {
    let mut run = Run::new(Rate::Adam(1e-3));
    // The quick stations push one way in every round, and a slow one a little harder the other.
    let sum = |round: u32| [if round.is_multiple_of(20) { 22 } else { -1 }; LEN];
    (0..600).for_each(|round| _ = run.seal(&sum(round), 0.1, STATIONS));
    let mean_momentum = |round| {
        run.seal(&sum(round), 0.1, STATIONS);
        run.params.tensors()[1][0] / 20.0
    };
    let momentum: f32 = (600..620).map(mean_momentum).sum();
    assert!((momentum / 0.015 - 1.0).abs() < 0.1, "{momentum}");
}

#[test]
fn the_largest_sums_and_the_smallest_leave_the_state_finite() {
    for rate in RATES {
        let mut run = Run::new(rate);
        for (round, unit) in (0..200).zip([1e-30, 0.0, 1e30, 1.0].into_iter().flat_map(|u| [u; 50]))
        {
            run.seal(&noise(round % 3, 1 << 22), unit, STATIONS);
            assert!(run.params.tensors().concat().iter().all(|value| value.is_finite()), "{round}");
        }
    }
}

#[test]
fn the_model_waits_for_silent_stations_but_not_for_ever() {
    let (mut whole, mut halved) = (Run::new(Rate::Adam(0.1)), Run::new(Rate::Adam(0.1)));
    let pace: Vec<f32> = (0..900)
        .map(|round| {
            let updates = if round < 100 { STATIONS } else { STATIONS / 2 };
            halved.seal(&noise(0, 10), 0.1, updates) / whole.seal(&noise(0, 10), 0.1, STATIONS)
        })
        .collect();
    let (before, soon, late) = (pace[99], pace[125], pace[899]);
    assert!(before == 1.0 && soon < 0.4 && late > 0.9, "{before} {soon} {late}");
}

#[test]
fn a_backlog_that_arrives_at_once_does_not_hurry_the_model() {
    let travelled = |rounds_worth: &dyn Fn(u32) -> u32| {
        let mut run = Run { from_scratch: true, ..Run::new(Rate::Sgd(1e-3)) };
        // With this much data no ridge stops the steady run, to which the flood is compared.
        run.survey = Survey::from_iter([Sample { rows: 1e9, ..HONEST }; STATIONS as usize]);
        let mut seal = |n: u32| run.seal(&[n as i32; LEN], 0.01, n * STATIONS);
        let moves: Vec<f32> = (0..200).map(|round| seal(rounds_worth(round))).collect();
        moves[140..150].iter().sum::<f32>()
    };
    let flood = |round| if round == 140 { 40 } else { u32::from(!(100..140).contains(&round)) };
    // Forty rounds' worth comes at once, after forty rounds of silence that have slowed the run anyway.
    let share = travelled(&flood) / travelled(&|_| 1);
    assert!(share < 0.25, "{share}");
}

#[test]
fn sgd_follows_a_gradient_that_every_row_shares_from_the_first_rounds() {
    let mut run = Run::new(Rate::Sgd(0.1));
    for round in 0..10 {
        let sum: Vec<i32> = noise(round, 5).iter().map(|value| 100 + value).collect();
        run.seal(&sum, 0.01, STATIONS);
    }
    let moves: Vec<f32> = run.params.iterate()[..24].iter().map(|weight| 0.5 - weight).collect();
    let downhill = moves.iter().sum::<f32>() / 24f32.sqrt() / distance(&moves, &[0.0; 24]);
    assert!(downhill > 0.9, "{downhill}");
}

#[test]
fn the_first_few_stations_do_not_set_off_on_their_own() {
    let travelled = |updates| {
        let mut run = Run::new(Rate::Adam(0.1));
        (0..40).map(|_| run.seal(&noise(0, 10), 0.1, updates)).sum::<f32>()
    };
    let share = travelled(STATIONS / 4) / travelled(STATIONS);
    assert!(share < 0.01, "{share}");
}

#[test]
fn sgd_ends_about_where_its_own_steps_would_in_a_flat_direction() {
    // 1,000 of its steps fit in the plan, and their rates add up to 600 with momentum and the cool-down.
    let end = |curvature: f32, from_scratch| {
        let mut run = Run { from_scratch, ..Run::new(Rate::Sgd(0.1)) };
        run.train(1e-4 * curvature, |_, weight| curvature * (weight - 1.5));
        run.params.weights()[0]
    };
    for (curvature, share) in [(1.0 / 6000.0, 1.0 / 11.0), (1.0 / 600.0, 0.5), (1.0, 1.0)] {
        let (trained, random) = (end(curvature, false), end(curvature, true));
        assert!((trained - (0.5 + share)).abs() < 0.02, "{trained} at {curvature}");
        assert!((random - (0.25 + 1.25 * share)).abs() < 0.02, "{random} at {curvature}");
    }
}

#[test]
fn a_loss_that_rises_above_its_start_slows_the_run_down() {
    let (mut calm, mut wild) = (Run::new(Rate::Adam(0.1)), Run::new(Rate::Adam(0.1)));
    for round in 0..100 {
        if round == 50 {
            wild.survey = Survey::from_iter([Sample { loss: 1.5, ..HONEST }; STATIONS as usize]);
        }
        calm.seal(&noise(round, 10), 0.1, STATIONS);
        wild.seal(&noise(round, 10), 0.1, STATIONS);
    }
    assert!(wild.step.progress.diverging().is_some() && calm.step.progress.diverging().is_none());
    assert!(wild.step.rate.value() < 0.2 * calm.step.rate.value());
    assert!(wild.step.progress.rate_share() < 0.2);
}

#[test]
fn a_sum_that_is_heard_early_moves_the_look_ahead_as_its_seal_will() {
    let mut run = Run::new(Rate::Sgd(0.1));
    (0..50).for_each(|round| _ = run.seal(&noise(round, 10), 0.1, STATIONS));
    let look = |heard: &[Heard]| {
        let mut point = [0.0; LEN];
        learner().look_ahead(&run.outlook(heard), &mut point);
        point.iter().sum::<f32>()
    };
    let [down, up] = [5, -5].map(|push| look(&[Heard { sum: &[push; LEN], unit: 0.1 }]));
    assert!(down < look(&[]) && look(&[]) < up);
}

#[test]
fn a_gradient_is_revised_towards_the_one_that_a_quick_step_would_have_given() {
    let loss = |point: &[f32]| (point.iter().sum::<f32>() / 10.0).exp();
    // The model sets off after the look, either in the station's favour or against it.
    for push in [1, -1] {
        let (mut run, mut slow) = (Run::new(Rate::Adam(0.02)), learner());
        let (mut then, mut now) = ([0.0; LEN], [0.0; LEN]);
        slow.look_ahead(&run.outlook(&[]), &mut then);
        (0..20).for_each(|_| _ = run.seal(&[push; LEN], 0.1, STATIONS));
        learner().look_ahead(&Outlook { step_sweeps: 0.0, ..run.outlook(&[]) }, &mut now);

        let change = slow.loss_change(&run.outlook(&[]), &[loss(&then) / 10.0; LEN]);
        let exact = Recipe { revision: 1.0, ..Recipe::DEFAULT };
        let (revised, wanted) =
            (exact.revision_factor(change, loss(&then)), loss(&now) / loss(&then));
        assert!((revised - wanted).abs() < 0.1 * (1.0 - wanted).abs(), "{revised} for {wanted}");
    }
}

#[test]
fn a_revision_is_bounded_and_needs_a_loss() {
    let revision = |change, loss| Recipe::DEFAULT.revision_factor(change, loss);
    assert!(revision(1e30, 1.0) < 3.0 && revision(-1e30, 1.0) > 0.1);
    for (change, loss) in [(1.0, f32::NAN), (1.0, 0.0), (1.0, -1.0), (f32::NAN, 1.0)] {
        assert_eq!(revision(change, loss), 1.0);
    }
}

fn tensors(params: &Params) -> Vec<Vec<f32>> {
    params.tensors().into_iter().map(<[f32]>::to_vec).collect()
}

#[test]
fn a_restored_fragment_steps_exactly_like_the_original() {
    let mut run = Run::new(Rate::Sgd(0.1));
    for round in 0..40 {
        let (restored, sum) =
            (Params::from_tensors(tensors(&run.params)).unwrap(), noise(round, 50));
        assert!(run.seal(&sum, 0.1, STATIONS) > 0.0);
        assert_eq!(restored.stepped(&run.step, &sum, 0.1), run.params);
    }
    assert_eq!(tensors(&run.params).concat().len(), Params::most_values(&deal(&SHAPES, 1)[0]));
}

#[test]
fn tensors_that_do_not_fit_together_are_refused() {
    let descriptions = [[1e30, 1e30, 1.0, 0.0], [f32::NAN; 4], [28.0, 1.0, -1.0, 0.0]];
    let lengths = [(1, vec![0.0; 3]), (2, vec![0.0; 3]), (3, vec![])];
    for (at, bad) in
        descriptions.map(|bad| (4, [&bad[..], &[0.0; 2]].concat())).into_iter().chain(lengths)
    {
        let mut tensors = tensors(&Run::new(Rate::Sgd(0.1)).params);
        tensors[at] = bad;
        assert_eq!(Params::from_tensors(tensors), None);
    }
}

#[test]
fn rounding_loses_nothing_in_the_end_and_never_breaks_the_cap() {
    let (mut learner, scale) = (learner(), Scale { quant_step: 1.0, clip: f32::INFINITY });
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
    let settings = |samples: Vec<Sample>| {
        let run = Run { survey: Survey::from_iter(samples), ..Run::new(Rate::Sgd(0.1)) };
        let (now, sweep_s) = (run.conditions(), tune::sweep_s(&run.survey, &Recipe::DEFAULT));
        let step = tune::step(&now, run.step.progress, STATIONS);
        (step, tune::scale(&now, None), sweep_s, tune::staleness_limits(&now))
    };
    for lie in [1e-30, 1e30, f32::NAN, -1.0] {
        let liar = Sample { step_s: lie, commit_latency_s: lie, norm: lie, loss: lie, rows: lie };
        let mixed = [[HONEST; 18].to_vec(), [liar; 2].to_vec()].concat();
        assert_eq!(settings(mixed), settings([HONEST; 20].to_vec()), "{lie}");
    }
}

#[test]
fn the_ridge_fades_once_the_loss_is_nearly_gone_if_that_cannot_be_from_memorising() {
    let ridge_halfway = |loss, rows, from_scratch| {
        let mut run = Run { from_scratch, ..Run::new(Rate::Sgd(0.1)) };
        for round in 0..500 {
            if round == 50 {
                run.survey =
                    Survey::from_iter([Sample { loss, rows, ..HONEST }; STATIONS as usize]);
            }
            run.seal(&noise(round, 10), 0.1, STATIONS);
        }
        run.step.ridge.strength
    };
    assert_eq!(ridge_halfway(0.3, 100.0, true), ridge_halfway(1.0, 100.0, true));
    assert!(ridge_halfway(0.01, 100.0, true) < ridge_halfway(1.0, 100.0, true) / 5.0);
    assert_eq!(ridge_halfway(0.01, 100.0, false), ridge_halfway(1.0, 100.0, false));
    assert_eq!(ridge_halfway(0.01, 1.0, true), ridge_halfway(1.0, 1.0, true));
}
