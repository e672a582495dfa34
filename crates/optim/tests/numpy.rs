//! `scripts/sealed_step.py` takes the same step as the stations, for every kind of user.

use std::io::Write;
use std::process::{Command, Stdio};

use relaywood_optim::{
    Conditions, Group, Optimizer, Params, Rate, Recipe, Sample, Step, Survey, deal, tune,
};
use serde_json::json;

const SHAPES: [[usize; 2]; 4] = [[20, 100], [20, 1], [1, 20], [70, 3]];
const UNIT: f32 = 0.01;
const COMPARE: &str = "
import json, sys
import numpy as np
from sealed_step import Strip, f32, take_step

run = json.load(sys.stdin)
strips = [
    Strip(np.full(shape, 0.5, f32), False, **group)
    for shape, group in zip(run['shapes'], run['groups'])
]
for step, total in run['rounds']:
    take_step(strips, step, f32(total) * f32(run['unit']))
weights = np.concatenate([strip.weights.ravel() for strip in strips])
assert np.array_equal(weights, f32(run['weights'])) and abs(weights - 0.5).max() > 0.01
";

#[test]
#[ignore = "needs python3 with numpy; scripts/test runs it"]
fn numpy_gives_the_same_bits() {
    let len = SHAPES.iter().map(|[rows, columns]| rows * columns).sum();
    let groups =
        [[1.0, 0.5], [0.3, 0.1], [0.7, 0.0], [1.0, 0.0]].map(|[rate_share, weight_decay]| Group {
            rate_share,
            weight_decay,
            muon: rate_share == 0.7,
        });
    let sample = Sample { step_s: 0.3, commit_latency_s: 0.2, norm: 1.0, loss: 1.0, rows: 900.0 };
    for rate in [Rate::Adam(0.01), Rate::Sgd(0.1)] {
        let optimizer = Optimizer { groups: groups.into(), ..rate.into() };
        let mut params = Params::new(&vec![0.5; len], &deal(&SHAPES, 1)[0], &optimizer);
        let (mut step, mut rounds) = (Step::default(), Vec::new());
        for round in 0..60 {
            let now = Conditions {
                survey: &Survey::from_iter([sample]),
                stations: 3,
                fragments: 1,
                fragment_len: len as u32,
                sweep_s: 0.1,
                done: round as f32 / 60.0,
                planned_s: 6.0,
                from_scratch: true,
                rate,
                schedule: None,
                recipe: Recipe::DEFAULT,
                quant_step: None,
                synchronous: false,
            };
            step = tune::step(&now, step.progress, 1);
            // One sum is large enough to be clipped, and some are empty.
            let size = if round == 30 { 50 } else { i32::from(round % 7 < 6) };
            let value =
                |at: usize| size * (((at + round) * (at + 3 * round) % 1009 % 31) as i32 - 14);
            let sum: Vec<i32> = (0..len).map(value).collect();
            params = params.stepped(&step, &sum, UNIT);
            rounds.push((step, sum));
        }

        let weights = params.weights();
        let run = json!({"shapes": SHAPES, "groups": groups, "unit": UNIT, "rounds": rounds, "weights": weights});
        let mut python = Command::new("python3")
            .args(["-B", "-c", COMPARE])
            .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts"))
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        python.stdin.take().unwrap().write_all(run.to_string().as_bytes()).unwrap();
        assert!(python.wait().unwrap().success(), "{rate}");
    }
}
