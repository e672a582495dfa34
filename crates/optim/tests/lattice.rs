//! Rounded weights that follow an optimiser.

use relaywood_optim::{Params, Rate, Step, deal};

const LEN: usize = 64 * 64 + 64;

/// An optimiser that is fed noise, and the rounded weights that follow it.
struct Run {
    optimiser: Params,
    weights: Params,
    changes: Vec<Vec<i32>>,
    seed: u32,
}

impl Run {
    fn new() -> Run {
        let first: Vec<_> = (0..LEN).map(|at| (at as f32).sin() / 8.0).collect();
        let strips = deal(&[[64, 64], [64, 1]], 1).concat();
        let optimiser = Params::new(&first, &strips, &Rate::Adam(0.01).into());
        Run { weights: optimiser.rounded(), optimiser, changes: Vec::new(), seed: 1 }
    }

    /// Gives how far the rounded weights have moved.
    fn step(&mut self, rate: f32, limit: f32) -> f32 {
        let mut noise = || {
            self.seed = self.seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            self.seed as i32 >> 24
        };
        let sum: Vec<_> = (0..LEN).map(|_| noise()).collect();
        let step = Step {
            length: 1.0,
            rate: Rate::Adam(rate),
            momentum_share: 0.3,
            statistics_share: 0.3,
            average_share: 1.0,
            refresh: true,
            ..Step::default()
        };
        let after = self.optimiser.stepped(&step, &sum, 0.01);
        let change = self.weights.change_towards((&self.optimiser, &after), limit);
        let weights = self.weights.changed(&change, 1).unwrap();
        let moved = self.weights.distance(&weights);
        (self.optimiser, self.weights) = (after, weights);
        self.changes.push(change);
        moved
    }

    /// The root mean square of what is being held back.
    fn remainder(&self) -> f32 {
        self.weights.distance(&self.optimiser) / (LEN as f32).sqrt()
    }
}

#[test]
fn few_weights_move_and_the_remainder_never_grows_as_the_rate_falls() {
    let mut run = Run::new();
    for left in (1..=200).rev() {
        let rate = 0.01 * left as f32 / 200.0;
        run.step(rate, f32::MAX);
        // A step's root mean square is a fifth of the rate.
        assert!(run.remainder() < 1.2 * rate.max(2e-4), "{} at {rate}", run.remainder());
    }
    let moved = run.changes.iter().flat_map(|change| &change[..LEN]).filter(|by| **by != 0);
    assert!((0.06..0.11).contains(&(moved.count() as f32 / (200 * LEN) as f32)));
}

#[test]
fn the_remainder_is_paid_once_when_the_steps_stop() {
    let mut run = Run::new();
    (0..10).for_each(|_| _ = run.step(0.01, f32::MAX));
    assert!(run.remainder() > 1e-3);
    assert!(run.step(0.0, f32::MAX) > 0.0 && run.remainder() < 2e-5, "{}", run.remainder());
    assert_eq!(run.step(0.0, f32::MAX), 0.0);
}

#[test]
fn what_the_limit_holds_back_comes_later() {
    let mut run = Run::new();
    assert!((0..5).all(|_| run.step(0.01, 0.05) <= 0.05));
    assert!(run.remainder() > 2e-3);
    assert!((0..200).all(|_| run.step(0.0, 0.05) <= 0.05));
    assert!(run.remainder() < 2e-5, "{}", run.remainder());
}

#[test]
fn any_run_of_changes_merges_into_one_whatever_the_spacing_does() {
    let (mut run, mut earlier) = (Run::new(), Vec::new());
    for rate in [0.001, 0.01, 0.01, 0.01, 0.001, 0.001, 0.01, 0.0, 0.01, 0.01, 0.01] {
        earlier.push(run.weights.clone());
        run.step(rate, f32::MAX);
        for (since, then) in earlier.iter().enumerate() {
            let merged = run.weights.merge(run.changes[since..].iter().cloned());
            assert!(then.changed(&merged, 1).as_ref() == Some(&run.weights));
        }
    }
}

#[test]
fn the_points_give_the_same_state_and_are_small_numbers() {
    let mut run = Run::new();
    for steps in 0..5 {
        let (points, description) = run.weights.points();
        assert!(
            Params::from_points(&points, description.to_vec(), LEN).as_ref() == Some(&run.weights)
        );
        assert!(steps == 0 || points[..LEN].iter().all(|point| point.abs() < 64));
        run.step(0.01, f32::MAX);
    }
}

#[test]
fn a_change_that_leaves_the_lattice_or_spoils_a_header_is_refused() {
    let mut run = Run::new();
    run.step(0.01, f32::MAX);
    let len = run.changes[0].len();
    assert!(run.weights.changed(&vec![0; len - 1], 1).is_none());
    for (at, by) in [(0, 1 << 22), (LEN, i32::MIN), (LEN + 1, i32::MIN), (LEN + 1, 1 << 28)] {
        let mut change = vec![0; len];
        change[at] = by;
        assert!(run.weights.changed(&change, 1).is_none(), "{by} at {at}");
    }
}
