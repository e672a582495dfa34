//! Odd shapes, and numbers that no honest leader would send.

use relaywood_optim::{Heard, Learner, Optimizer, Outlook, Params, Rate, Recipe, Step, deal};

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

/// The values in the state of a model, for each parameter, without the average.
fn values_per_parameter(shapes: &[[usize; 2]]) -> f32 {
    let parameters: usize = shapes.iter().map(|[rows, columns]| rows * columns).sum();
    let dealt = deal(shapes, parameters.div_ceil(1 << 20));
    let values: usize = dealt.iter().map(|strips| Params::most_values(strips)).sum();
    values as f32 / parameters as f32 - 1.0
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
