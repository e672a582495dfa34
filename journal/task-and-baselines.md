# The built-in task, and its baselines

**Problem.** The task must need a few hundred synchronous steps, end between 70 and 95%, and punish a method that
lets fast regions count for more.

The first version shifted each region's features directly, and gossip lost only 1.4 points on it. We blamed the
shift, which lets a model tell a row's region and so its likely labels. It now acts on the hidden causes, where it
looks like any other variation, and the classes overlap more. That widened the gap less than we hoped.
Tuned synchronous SGD gets 78.7% with 640
stations in 360 steps (73.5, 76.9, 78.7 and 77.9 at rates of 0.1, 0.2, 0.4 and 0.8).

**Gossip loses less than we expected.** We let a station average with any other, over a free network, at its
best rate. That is the strongest form of it. Over all of harrowgate it ends 2 points down (76.7%), not 10: it takes
five times as many gradients as the baseline, which makes up for part of its bias. Three other shapes of the
task gave 1.6 to 4.4 points. In a short run it is far behind (64.2% against our 80.0%, with 128 stations for
200 s). We kept the strong form rather than pick a sparse graph that would lose by more.

**A flat grid brackets nothing.** On unnormalised inputs, every rate near the hint killed the network, and one of
them won by a hair: a "tuned" baseline of 26.6%. The search now goes on downwards until the lowest rate is
clearly worse than the best.

**Checked against PyTorch** with `crates/study/check_baseline.py`, on demo.toml's data for 360 steps:

| rate | 0.2 | 0.4 | 0.8 |
| --- | --- | --- | --- |
| ours | 75.85 | 77.88 | 77.34 |
| PyTorch, with other minibatches | 75.93 | 77.52 | 78.41 |

They agree to 0.4 points, except at the edge of stability, where runs scatter. So one run's baseline is itself
good to about half a point.
