//! A large model's fragment may hold one layer alone, and its quantisation step is everyone's.

use relaywood_optim::{
    Conditions, Learner, Outlook, Params, Powers, Rate, Recipe, Sample, Step, Survey, deal,
    distance, tune,
};

const LEN: usize = 256;
const STATIONS: usize = 32;
const SWEEPS: u64 = 300;
const RATE: Rate = Rate::Adam(0.03);

/// Values between -1 and 1, by xorshift.
fn noise(state: &mut u32) -> f32 {
    for shift in [|x| x << 13, |x| x >> 17, |x| x << 5] {
        *state ^= shift(*state);
    }
    *state as i32 as f32 / i32::MAX as f32
}

/// Trains two layers towards zero on a coarse grid, and gives the share of its way that each has left.
/// They differ only in the `sizes` of their gradients.
fn share_left(sizes: [f32; 2]) -> [f32; 2] {
    let (recipe, random) = (Recipe::DEFAULT, &mut 1);
    let start: Vec<f32> = (0..2 * LEN).map(|at| [0.3, -0.3][at % 7 % 2]).collect();
    let strips = deal(&[[16, 16]; 2], 2);
    let mut layers = [0, 1].map(|index| {
        let learners = vec![Learner::compact(LEN, recipe); STATIONS];
        (Params::new(&start, &strips[index], &RATE.into()), Step::default(), learners)
    });
    let (mut powers, mut scale, mut norm) = (Powers::default(), None, 0.0);
    for sweep in 0..SWEEPS {
        let survey = Survey::from_iter([Sample { norm, ..Sample::default() }]);
        let now = Conditions {
            survey: &survey,
            stations: STATIONS as u32,
            fragments: 2,
            fragment_len: LEN as u32,
            sweep_s: 1.0,
            done: sweep as f32 / SWEEPS as f32,
            planned_s: 100.0,
            from_scratch: false,
            rate: RATE,
            schedule: None,
            recipe,
            quant_step: Some(5.0),
            synchronous: true,
        };
        (scale, norm) = (tune::scale(&now, scale), 0.0);
        for (index, (params, step, learners)) in layers.iter_mut().enumerate() {
            let outlook = Outlook {
                params,
                heard: &[],
                lead_sweeps: 1.0,
                step_sweeps: 0.0,
                sealed_sweeps: sweep,
                most_move: f32::INFINITY,
            };
            let (mut sum, mut point) = (vec![0; LEN], [0.0; LEN]);
            for learner in learners.iter_mut() {
                learner.look_ahead(&outlook, &mut point);
                learner.add_gradient(&point.map(|weight| sizes[index] * (weight + noise(random))));
                let update = scale.map(|scale| learner.flush(1.0, scale, f32::INFINITY));
                sum.iter_mut().zip(update.unwrap_or_default()).for_each(|(sum, own)| *sum += own);
            }
            norm += learners[0].norm() / 2.0;
            *step = tune::step(&now, step.progress, STATIONS as u32);
            step.power = powers.note(index, params);
            let unit = scale.map_or(0.0, |scale| scale.quant_step) / STATIONS as f32;
            *params = params.stepped(step, &sum, unit);
        }
    }
    let length = |weights: &[f32]| distance(weights, &[0.0; LEN]);
    layers.map(|(params, ..)| length(params.weights()) / length(&start[..LEN]))
}

#[test]
fn a_faint_layer_in_a_fragment_of_its_own_is_not_rounded_away() {
    for faint in [1.0, 0.1, 1e-2, 1e-3] {
        let [strong_left, faint_left] = share_left([1.0, faint]);
        assert!(faint_left < 0.1 && strong_left < 0.1, "{faint}: {strong_left}, {faint_left}");
    }
}
