//! Times the sealed step for three sizes of fragment. Every station takes one in every round.

use std::time::Instant;

use relaywood_optim::{Conditions, Params, Rate, Recipe, Step, Survey, deal, tune};

fn main() {
    let mlp = [[64, 32], [64, 1], [64, 64], [64, 1], [10, 64], [10, 1]];
    let gpt =
        [&[[192, 64], [64, 64], [256, 64], [64, 256]].repeat(4)[..], &[[256, 64]; 2]].concat();
    for (shapes, rounds) in [(&mlp[..], 5000), (&gpt, 300), (&[[1024, 1024]], 100)] {
        let (strips, rate) = (deal(shapes, 1).concat(), Rate::Adam(1e-3));
        let len: usize = shapes.iter().map(|[rows, columns]| rows * columns).sum();
        let (mut params, mut step) =
            (Params::new(&vec![0.1; len], &strips, &rate.into()), Step::default());
        let now = Conditions {
            survey: &Survey::default(),
            stations: 1,
            fragments: 1,
            fragment_len: len as u32,
            sweep_s: 1.0,
            done: 0.0,
            planned_s: 100.0,
            from_scratch: true,
            rate,
            recipe: Recipe { memory: 50.0, ..Recipe::DEFAULT },
            schedule: None,
            quant_step: None,
            synchronous: true,
        };
        let noise: Vec<i32> =
            (0..len + rounds).map(|at| (at * at % 1009 % 31) as i32 - 15).collect();
        let start = Instant::now();
        for sum in noise.windows(len).take(rounds) {
            step = tune::step(&now, step.progress, 1);
            params = params.stepped(&step, sum, 0.01);
        }
        println!("{len} parameters: {:.2?}", start.elapsed() / rounds as u32);
    }
}
