# The race against synchronous training

![Accuracy against time](../docs/race.svg)

```sh
relaywood lab race scenarios/race.toml
```

The question is how soon real stations' models come within a point of the baseline and stay there.
[lab.md](../docs/lab.md#the-race) describes the rival. `race.toml` is harrowgate's 640 stations at their
own speed, with their churn.

## Results

The code was that of `e84be45`, but for a small change to `replica.rs`. Two races ran at a time, on 32
cores that were busy with other work. That slows our loop, and hardly touches a step of 3.5 s.

| seconds to the mark (ratio) | Relaywood | synchronous, real | its best virtual run, at the real pace | the same, free network | plain SGD, free network |
| --- | --- | --- | --- | --- | --- |
| seed 1 | 68.6 | 154.0 (**2.25**) | 127.4 (1.86) | 119.7 (1.74) | 575 (8.4) |
| seed 1, no faults | 77.7 | 160.7 (**2.07**) | 126.6 (1.63) | 119.7 (1.54) | 575 (7.4) |
| seed 2 | 67.5 | not finished | | | |
| seed 3 | 71.6 | not finished | | | |

Gossip ended at 68.7% and RelaySGD at 50.5%, against a mark of 77.7%. Relaywood ended at 80.6% and the
rival at 78.5%. Every check of the audit held in all of these runs.

**The target of 2 is met narrowly, on one seed. The aim of 4 is not.** Against the luckiest of the 26
plans that the search tried, the ratio is under 2. The curves are nearly flat at the mark, so the times
are noisy: the run with no faults was the slower of ours, and the two real rivals took about 30 s more
than the same plan did in virtual time. The rivals for seeds 2 and 3 were stopped before they finished.
In the study's virtual time, three seeds gave 50 to 59 s against 136 to 157 s.

On `starved.toml` (seed 1) Relaywood reached the mark at 75.2 s, with the busy machine holding its
stations to 85% of their pace. The real rival, with our coding, took 223.8 s (2.98). A bf16 ring, at
4.6 s a step, would take 849 s (11.3). But an earlier search had found a plan that such a ring would
finish in 531 s, so the search can stop at a poor local best, and **the ratio to quote is 7.1**. The
target is 5. In that earlier race, before [a fix of ours](uneven-fragments.md), we took 137.7 s, which
was only 3.9. On a free network synchronous training takes 6 s, since the links are the whole problem.

## Why it is not 4

The fastest station is 13 times as quick as the slowest, but every station counts equally, so the slow
ones' gradients are needed whatever the others do. And the optimiser that makes us quick is the rival's
too: it needs 36 steps where plain SGD needs 173. Of the 8.4 times over plain SGD, 4.8 is the optimiser
and 1.7 is asynchrony. The network costs the rival only 0.2 s of its 3.5 s step.

## How the rival was nearly weakened

The first three of these made us look better.

- **Our norm bound held it back.** One of its steps covers dozens of our rounds. With that bound and a
  less tuned recipe it needed 53 steps instead of 36, and the first race gave a ratio of 3.15 (59.8 s
  against 188 s in virtual time). It now has 100 times the bound.
- **The search overfitted.** Its first winner ended 0.5 points above the mark in virtual time, and 0.2
  under it on the cluster, so the real rival "never" arrived. I suspected that it had dropped a branch,
  but nearly every round held all 640 stations, and the two curves agreed to within 0.8 points for 37
  steps. It had been tuned to the edge of stability. The real run now takes a plan that ends 0.4 points
  clear, which would not have rejected that one, and the best virtual run is always shown beside it.
- **Our own defences attacked it.** On `starved.toml` a step's eight sums queue at once. Relays took that
  for a choked link, the leader resigned again and again, and steps stalled for up to 73 s. It now takes
  1.1 s a step there, about as long as one of our sweeps.
- **The handover at the end** sealed a burst of empty rounds, which sent leaves to new sponsors and left
  two updates waiting at the end of the drain.

The rival still pays for a council's commit in every step, which a plain all-reduce would not. That is
part of the 0.2 s, and the free-network column leaves it out.
