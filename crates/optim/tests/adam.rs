//! The settings of Adam and of Muon mean what they meant to their user.

use relaywood_optim::{
    Conditions, Group, Optimizer, Params, Rate, Recipe, Sample, Step, Survey, deal, distance, tune,
};

const RATE: f32 = 1e-3;
/// A step of the user's takes a second.
const SAMPLE: Sample =
    Sample { step_s: 1.0, commit_latency_s: 0.01, norm: 1.0, loss: 1.0, rows: 0.0 };

/// One tensor, which starts at zero.
#[derive(Clone, Copy)]
struct Trial {
    shape: [usize; 2],
    muon: bool,
    sweep_s: f32,
    rows: f32,
    /// The share of the run that is done, all along.
    done: f32,
}

const MATRIX: Trial = Trial { shape: [8, 8], muon: false, sweep_s: 0.1, rows: 0.0, done: 0.0 };
const VECTOR: Trial = Trial { shape: [64, 1], ..MATRIX };

/// Repeatable values between -1,000 and 1,000.
fn noise(round: usize, at: usize) -> i32 {
    let mixed = ((round * 64 + at) as u32).wrapping_mul(0x9e37_79b9).rotate_left(13);
    (mixed.wrapping_mul(0x85eb_ca6b) >> 8) as i32 % 2001 - 1000
}

impl Trial {
    /// The weights after a hundred of the user's steps. `sum` is given a round and a value's place.
    fn train(self, sum: impl Fn(usize, usize) -> i32) -> Vec<f32> {
        let groups = vec![Group { muon: self.muon, ..Group::default() }];
        let optimizer = Optimizer { groups, ..Rate::Adam(RATE).into() };
        let mut params = Params::new(&[0.0; 64], &deal(&[self.shape], 1)[0], &optimizer);
        let now = Conditions {
            survey: &Survey::from_iter([Sample { rows: self.rows, ..SAMPLE }]),
            stations: 1,
            fragments: 1,
            fragment_len: 64,
            sweep_s: self.sweep_s,
            done: self.done,
            planned_s: 1e6,
            from_scratch: true,
            rate: optimizer.rate,
            schedule: None,
            recipe: Recipe::DEFAULT,
            quant_step: None,
            synchronous: false,
        };
        let (mut step, rounds_per_step) = (Step::default(), self.sweep_s.recip().round() as usize);
        for round in 0..100 * rounds_per_step {
            step =
                tune::step(&now, step.progress, u32::from(round.is_multiple_of(rounds_per_step)));
            params = params.stepped(&step, &Vec::from_iter((0..64).map(|at| sum(round, at))), 1e-3);
        }
        params.iterate().to_vec()
    }

    /// The root mean square of a step along a steady gradient, against the rate.
    fn steady_length(self) -> f32 {
        distance(&self.train(|_, at| noise(0, at)), &[0.0; 64]) / 8.0 / 100.0 / RATE
    }
}

#[test]
fn a_steady_gradient_is_followed_at_adams_whole_rate_and_at_a_fifth_by_muon() {
    for sweep_s in [0.02, 0.1] {
        let [vector, matrix, muon] = [VECTOR, MATRIX, Trial { muon: true, ..MATRIX }]
            .map(|trial| Trial { sweep_s, ..trial }.steady_length());
        assert!(
            [vector, matrix, 5.0 * muon].iter().all(|length| (0.8..1.02).contains(length)),
            "{vector} {matrix} {muon}"
        );
    }
}

#[test]
fn noise_moves_a_matrix_no_further_under_adam_than_under_muon() {
    let [adam, muon] = [false, true].map(|muon| Trial { muon, ..MATRIX }.train(noise));
    let ratio = distance(&adam, &[0.0; 64]) / distance(&muon, &[0.0; 64]);
    assert!((0.95..1.25).contains(&ratio), "{ratio}");
}

#[test]
fn each_value_of_a_table_moves_by_its_own_evidence() {
    // The second value has a gradient in one step of four, and the third a faint one.
    let weights = VECTOR.train(|round, at| match at {
        1 => 1000 * i32::from(round.is_multiple_of(40)),
        2 => 10,
        3 => 0,
        _ => 1000,
    });
    let [rare, faint, unused] = [1, 2, 3].map(|at| weights[at] / weights[0]);
    assert!((0.3..0.7).contains(&rare) && faint > 0.99 && unused == 0.0, "{rare} {faint} {unused}");
}

#[test]
fn a_table_cools_down_later_than_a_matrix_unless_it_could_memorise_the_rows() {
    let left = |trial: Trial| Trial { done: 0.6, ..trial }.steady_length() / trial.steady_length();
    let shares = [MATRIX, VECTOR, Trial { rows: 10.0, ..VECTOR }].map(left);
    assert!(distance(&shares, &[0.5, 1.0, 0.5]) < 0.01, "{shares:?}");
}

#[test]
fn an_input_in_small_units_moves_its_weights_as_far_as_any_other() {
    let weights = MATRIX.train(|_, at| if at % 8 == 0 { 1000 } else { 30 });
    assert!((0.7..1.4).contains(&(weights[1] / weights[0])), "{:?}", &weights[..2]);
}

#[test]
fn few_rows_keep_a_faint_direction_from_being_magnified() {
    // Neighbouring inputs get nearly the same gradient. Only their difference is steady.
    let sum = |round, at: usize| noise(round, at / 2) + [20, -20][at % 2];
    let [few, many] = [10.0, 1e6].map(|rows| {
        let weights = Trial { rows, ..MATRIX }.train(sum);
        weights.chunks(2).map(|pair| pair[1] - pair[0]).sum::<f32>()
    });
    assert!(many > 3.0 * few && few > 0.0, "{many} and {few}");
}

#[test]
fn muons_matrices_keep_wide_blocks_unless_the_model_is_very_large() {
    let statistics = |matrices, muon| {
        let strips = &deal(&vec![[1024, 1024]; matrices], matrices)[0];
        let groups = vec![Group { muon, ..Group::default() }; matrices];
        let optimizer = Optimizer { groups, ..Rate::Adam(RATE).into() };
        let params = Params::new(&vec![0.0; matrices << 20], strips, &optimizer);
        assert!(params.tensors().concat().len() <= Params::most_values(strips));
        params.tensors()[3].len()
    };
    assert!(statistics(12, true) > 4 * statistics(12, false));
    assert_eq!(statistics(65, true), statistics(65, false));
}
