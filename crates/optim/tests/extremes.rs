//! Odd shapes, and numbers that no honest leader would send.

use relaywood_optim::{
    Damping, Group, Heard, Learner, Optimizer, Outlook, Params, Rate, Recipe, Scale, Step, deal,
    distance,
};

fn step() -> Step {
    Step {
        length: 0.1,
        rate: Rate::Adam(0.01),
        momentum_share: 0.5,
        statistics_share: 0.5,
        average_share: 1.0,
        refresh: true,
        ..Step::default()
    }
}

fn tensors(params: &Params) -> Vec<Vec<f32>> {
    params.tensors().into_iter().map(<[f32]>::to_vec).collect()
}

/// The values in the state of a model, for each parameter, without the average and the first weights.
fn values_per_parameter(shapes: &[[usize; 2]]) -> f32 {
    let parameters: usize = shapes.iter().map(|[rows, columns]| rows * columns).sum();
    let dealt = deal(shapes, parameters.div_ceil(1 << 20));
    let (model, adam) = (vec![0.0; parameters], Rate::Adam(0.01).into());
    let len = |state: Params| state.tensors().iter().map(|tensor| tensor.len()).sum::<usize>();
    let values: usize = dealt.iter().map(|strips| len(Params::new(&model, strips, &adam))).sum();
    values as f32 / parameters as f32
}

#[test]
fn a_large_models_statistics_are_at_most_half_the_size_of_its_weights() {
    let transformer = [[3072, 1024], [3072, 1], [1024, 1024], [4096, 1024], [1024, 4096]];
    let convolutions = [[512, 4608], [512, 1], [64, 27], [512, 9]];
    let adapters = [[8, 4096], [4096, 8]];
    for shapes in [transformer.repeat(8), convolutions.repeat(5), adapters.repeat(256)] {
        let values = values_per_parameter(&shapes);
        assert!((2.0..2.51).contains(&values), "{values} for {:?}", shapes[0]);
    }
}

#[test]
fn a_very_wide_matrix_has_statistics_of_a_bearable_size() {
    assert!(values_per_parameter(&[[2, 400_000]]) < 13.0);
}

#[test]
fn a_model_of_any_shape_takes_a_step() {
    let odd = [[1, 1], [0, 5], [5, 0], [1, 300], [300, 1], [2, 2], [17, 3], [3, 700]];
    for (shapes, fragments) in [(&odd[..], 1), (&odd, 8), (&odd, 30), (&[[1, (1 << 24) + 1]], 17)] {
        let model = vec![0.0; shapes.iter().map(|[rows, columns]| rows * columns).sum()];
        for strips in deal(shapes, fragments).iter().take(if model.len() > 9999 { 1 } else { 30 }) {
            let before = Params::new(&model, strips, &Rate::Adam(0.01).into());
            let after = before.stepped(&step(), &vec![1; before.weights().len()], 0.1);
            assert!(
                after.weights().iter().all(|weight| (-1.0..0.0).contains(weight)),
                "{strips:?}"
            );
            assert_eq!(Params::from_tensors(tensors(&after)), Some(after));
        }
    }
}

fn look(learner: &mut Learner, params: &Params, heard: &[Heard]) -> Vec<f32> {
    let (lead_sweeps, step_sweeps, sealed_sweeps, most_move) = (3.0, 1.0, 1, 1.0);
    let outlook = Outlook { params, heard, lead_sweeps, step_sweeps, sealed_sweeps, most_move };
    let mut point = params.weights().to_vec();
    learner.look_ahead(&outlook, &mut point);
    point
}

/// A matrix of 24 values and a vector of 8.
fn small(optimizer: impl Into<Optimizer>) -> Params {
    Params::new(&[0.5; 32], &deal(&[[4, 6], [8, 1]], 1)[0], &optimizer.into())
}

#[test]
fn a_compact_learner_looks_ahead_once_and_then_frees_the_last_move() {
    let params = small(Rate::Adam(0.01)).stepped(&step(), &[1; 32], 0.1);
    let mut learner = Learner::compact(32, Recipe::DEFAULT);
    assert!(look(&mut learner, &params, &[])[0] < params.weights()[0]);
    assert_eq!(look(&mut learner, &params, &[]), params.weights());
}

fn is_finite(params: &Params) -> bool {
    params.tensors().concat().iter().all(|value| value.is_finite())
}

#[test]
fn a_strip_whose_optimiser_state_is_absurd_starts_afresh() {
    for rate in [Rate::Adam(0.01), Rate::Sgd(0.1)] {
        let sound = small(rate).stepped(&step(), &[1; 32], 0.1);
        let places =
            [1, 3].map(|tensor| (0..sound.tensors()[tensor].len()).map(move |at| (tensor, at)));
        for (tensor, at) in places.into_iter().flatten() {
            for (wild, refresh) in [(0.0, true), (-1.0, true), (3e38, true), (-3e38, false)] {
                let mut tensors = tensors(&sound);
                tensors[tensor][at] = wild;
                let mut params = Params::from_tensors(tensors).unwrap();
                for _ in 0..3 {
                    let step = params.limited(Step { rate, refresh, ..step() }, 0.01);
                    let next = params.stepped(&step, &[1; 32], 0.1);
                    assert!(is_finite(&next) && next.distance(&params) < 0.0101, "{wild} at {at}");
                    params = next;
                }
            }
        }
    }
}

#[test]
fn a_wide_layer_whose_few_live_inputs_are_all_alike_still_moves() {
    let (len, damping) = (2 * 4096, Damping { usual: 1e-6, ..Damping::default() });
    let before = Params::new(&vec![0.0; len], &deal(&[[2, 4096]], 1)[0], &Rate::Adam(0.01).into());
    let sum: Vec<i32> = (0..len).map(|at| i32::from(at % 4096 < 2)).collect();
    let after = before.stepped(&Step { damping, ..step() }, &sum, 0.1);
    assert!(is_finite(&after) && after.weights()[0] < 0.0);
}

#[test]
fn no_weight_decay_is_so_strong_that_it_breaks_the_bound() {
    let groups = vec![Group { rate_share: 1.0, weight_decay: 1e6, muon: false }];
    let before = small(Optimizer { rate: Rate::Adam(0.01), groups, schedule: None });
    let after = before.stepped(&before.limited(step(), 0.1), &[1; 32], 0.1);
    assert!((0.05..0.1001).contains(&after.distance(&before)));
}

#[test]
fn nothing_that_is_heard_after_a_sane_step_spoils_the_look_ahead() {
    // With no momentum, a step of any length moves nothing, and so passes the norm bound.
    for (length, unit) in [(3e38, 1.0), (1e6, 1.0), (0.1, 3e38)] {
        let (rate, momentum_share) = (Rate::Sgd(3e37), 0.0);
        let step = Step { length, rate, momentum_share, nesterov: 1.0, ..step() };
        let params = small(rate).stepped(&step, &[0; 32], 0.1);
        let mut learner = Learner::new(32, Recipe::DEFAULT);
        let before = look(&mut learner, &params, &[]);
        let sum: Vec<i32> = (0..32).map(|at| if at == 0 { 1000 } else { 0 }).collect();
        let after = look(&mut learner, &params, &[Heard { sum: &sum, unit }; 9]);
        assert!(!step.is_sane() || distance(&before, &after) <= 1.0, "{length} and {unit}");
    }
}

#[test]
fn a_tensor_that_wakes_after_a_long_sleep_does_not_drown_the_others() {
    let asleep: Vec<i32> = (0..32).map(|at| i32::from(at < 24)).collect();
    let mut params = small(Rate::Adam(0.01));
    (0..200).for_each(|_| params = params.stepped(&step(), &asleep, 0.1));
    let mut learner = Learner::new(32, Recipe::DEFAULT);
    look(&mut learner, &params, &[]);
    let mut update = |woken: f32| {
        learner.add_gradient(&[[1.0; 24].as_slice(), &[woken; 8]].concat());
        learner.flush(1.0, Scale { quant_step: 0.01, clip: f32::INFINITY }, f32::INFINITY)
    };
    let (loud, faint) = (update(1.0), update(1e-3));
    assert!(loud[31] < 20 * loud[0] && faint[31] > faint[0] / 2, "{loud:?} {faint:?}");
}
