# The race against synchronous training

```sh
relaywood lab race scenarios/race.toml --set seed=61
```

The question is how soon real stations' models come within a point of the baseline and stay there.
[lab.md](../docs/lab.md#the-race) describes the rival. `race.toml` is harrowgate's 640 stations at their
own speed, with their churn.

## With the ridge

`--set seed=141`, at `eb2bec0`, on 14 cores of their own and with files in memory. Every check held in all six real runs. `e263ffb` ran in turn with it.

| seconds to the mark (ratio) | Relaywood | synchronous, real | its best virtual run, at the real pace | the same, free network | plain SGD, free network | Relaywood at `e263ffb` |
| --- | --- | --- | --- | --- | --- | --- |
| seed 141 | 41.2 | 104.4 (**2.53**) | 96.3 (2.34) | 89.6 (2.17) | 551 (13.4) | 46.0 |
| seed 142 | 37.3 | 79.0 (**2.12**) | 81.1 (2.17) | 76.6 (2.05) | 553 (14.8) | 40.6 |
| seed 143 | 41.0 | 93.3 (**2.28**) | 89.0 (2.17) | 83.2 (2.03) | 529 (12.9) | 39.5 |

**The median is 2.28, and the target of 2.5 is missed.** The rival gets every gain of the optimiser too, and now needs only 23 to 30 steps. Our 40 s are
twelve steps of the slowest stations, whose classes nobody else has. To go much further we would have to learn those classes from fewer of their
gradients, for instance by keeping each station's last gradient in the sum until its next one comes, as SAG does. That would apply an update more than once, so promise 1 would need restating.

## With the first preconditioned step

![Accuracy against time](../docs/race.svg)

`--set seed=61`, at `15b4755`, on 12 cores. Seed 61 shared them with another run. Every check held in all six real runs.

| seconds to the mark (ratio) | Relaywood | synchronous, real | its best virtual run, at the real pace | the same, free network | plain SGD, free network |
| --- | --- | --- | --- | --- | --- |
| seed 61 | 45.9 | 99.8 (**2.18**) | 95.4 (2.08) | 89.7 (1.96) | 479 (10.4) |
| seed 62 | 36.5 | 118.6 (**3.25**) | 95.7 (2.62) | 89.9 (2.46) | 553 (15.1) |
| seed 63 | 42.7 | 97.9 (**2.29**) | 85.5 (2.00) | 79.9 (1.87) | 506 (11.8) |

**The target of 2.5 is missed on two seeds of three.** We are about as quick as before, and the rival is a third quicker, since
[the new optimiser](optimiser.md) gains most from gradients that are not stale. The plot is of seed 63. The rest of this page is about the first optimiser.

## Results

The code is that of `4941082`, and no tuning had seen these seeds. The three races ran side by side (`--seeds 1`
each) on 32 otherwise idle cores. That is a little against us: in one comparison our run took 41.0 s beside two
others and 37.6 s alone, while the rival's step of 3.5 s hardly notices.

| seconds to the mark (ratio) | Relaywood | synchronous, real | its best virtual run, at the real pace | the same, free network | plain SGD, free network |
| --- | --- | --- | --- | --- | --- |
| seed 21 | 37.2 | 143.9 (**3.87**) | 127.4 (3.42) | 122.0 (3.28) | 524 (14.1) |
| seed 22 | 61.4 | 155.8 (**2.54**) | 154.0 (2.51) | 146.0 (2.38) | 597 (9.7) |
| seed 23 | 44.3 | 145.3 (**3.28**) | 144.4 (3.26) | 136.5 (3.08) | 506 (11.4) |
| seed 21, no faults | 33.3 | 137.4 (**4.13**) | 127.4 (3.83) | 122.0 (3.67) | 524 (15.8) |
| seed 22, no faults | 54.9 | 159.9 (**2.91**) | 154.0 (2.80) | 146.0 (2.66) | 597 (10.9) |
| seed 23, no faults | 37.1 | 150.2 (**4.05**) | 144.4 (3.90) | 136.5 (3.68) | 506 (13.7) |

Gossip ended 11 to 17 points under the mark, and RelaySGD 26 to 32. Relaywood ended 2.5 to 3.2 above it with
churn. Every check of the audit held in all twelve runs.

**The target of 2 is met on the worst seed, against every form of the rival. The aim of 4 is not**, with churn.
The curves are nearly flat at the mark, so the times are noisy. All three runs with churn were 4 to 7 s slower
than those without. Each had only one to three crashes, and we have not shown that those are the reason. Seed 22
is the slowest of the nine that we ran with this recipe; the other six took 36 to 43 s.

Before [the changes to the optimiser](stale-gradients.md), at `e84be45`, seeds 1 to 3 took 68.6, 67.5 and 71.6 s,
and the rival 154.0 s on the first (2.25). With no faults those seeds now take 38.4, 35.8 and 37.7 s (`16c9198`).

The slow links' race has not been run again in full. Relaywood alone now reaches the mark there in 37.5 s (seed 12, with the recipe of `283c3ff`).
At `e84be45`, on `starved.toml` (seed 1), Relaywood reached the mark at 75.2 s, with the busy machine holding its
stations to 85% of their pace. The real rival, with our coding, took 223.8 s (2.98). A bf16 ring, at
4.6 s a step, would take 849 s (11.3). But an earlier search had found a plan that such a ring would
finish in 531 s, so the search can stop at a poor local best, and **the ratio to quote is 7.1**. The
target is 5. In that earlier race, before [a fix of ours](uneven-fragments.md), we took 137.7 s, which
was only 3.9. On a free network synchronous training takes 6 s, since the links are the whole problem.

## Why it is not 4

The fastest station is 13 times as quick as the slowest, but every station counts equally, so the slow
ones' gradients are needed whatever the others do. If they were not stale at all, the study says that we would
take about a quarter less. And most of the optimiser is the rival's too: it needs 37 to 44 steps where plain SGD
needs over 150. Of the 11 times over plain SGD on the middle seed, 3.7 is the optimiser and 3.1 is asynchrony. The
network costs the rival only 0.2 s of its 3.5 s step.

## How the rival was nearly weakened

All but the last of these made us look better.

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
- **Stopping it early sank it.** To save time, a long plan is cut short at 1.4 times the steps that it should
  need. Our own rules then take over for the drain, and on two seeds of three that knocked a model which had long
  passed back under the mark: "never". Its curve now ends with its own last step.
- **The handover at the end** sealed a burst of empty rounds, which sent leaves to new sponsors and left
  two updates waiting at the end of the drain.

The rival still pays for a council's commit in every step, which a plain all-reduce would not. That is
part of the 0.2 s, and the free-network column leaves it out.
