# How a PyTorch loop meets a station

## The problem

A loop has to become a station in five lines, for any module, and at 400M parameters the loop may spend
167 ms of each 3.3 s step in Relaywood. One pass over that many f32 values takes longer than that.

## Wrapping the user's optimizer

`relaywood.SGD` and `relaywood.AdamW` classes would have had to repeat torch's arguments. Wrapping an
optimizer that is never stepped takes one line, leaves the script able to run under DDP, and brings
parameter groups and frozen parameters along for nothing.

An Adam user knows a step per weight, not a rate per gradient. That becomes a ceiling on the speed: five
times `lr` a lag. The five is a guess that has met one real task, on which it was not tuned.

Stepping the user's Adam locally and sending the change was not built. Each station would scale its
gradient differently, and skewed gradients then no longer cancel at the optimum.

## Getting off the trainer's thread

| | |
| --- | --- |
| Read and add everything in `step()` | What small models do. Four passes over 1.6 GB a step |
| Add up only the fragments that are due soon | Cheap in time and memory, but it throws away most gradients. Not built |
| **Read only newly sealed fragments, and hand the gradient tensors to a thread** | 0.9% of the trainer's time at 0.3 steps/s. Chosen from 8M parameters on |

The hand-over copies nothing, which is why `step()` leaves `.grad` empty. It does so for small models too,
so that nothing changes with size.

## Buffers

Averaging BatchNorm's statistics as if they were weights was considered and not built. The optimiser sets
a speed, not a rate, so a variance would wander, and could go negative. Buffers stay with their station,
and an export has that station's, as DDP's has rank 0's.

What that costs was measured later, on the digits example with BatchNorm for its GroupNorm: 16 skewed shards,
400 synchronous steps, three seeds.

| the statistics | accuracy, % |
| --- | --- |
| one station's: the worst, and the best | 95.1 to 95.4, and 96.8 to 97.2 |
| the mean of all stations' | 97.0, 97.1, 96.8 |
| the same, with the spread of the means added to the variance | 97.0, 97.1, 96.8 |
| recomputed on all of the data | 97.0, 97.1, 96.7 |

So a plain mean is needed, and is enough. `average_buffers` takes it from the stations' files. To take it over
the tree would need a second kind of round, for a few kilobytes once in a run; that came [later](hardware.md).
The lab's scorer had used the buffers of a new model, and so gave nonsense for BatchNorm. It now takes the mean.

## Scripts in the lab

Linking the lab's network and attacks into the wheel would have shipped attack code to every user.
Instead the lab's own process stays the station, and a forked copy of the script answers "the gradient at
these weights" over a socket. Every fault, attack and check applied with no change. The price is that
the lab does not exercise the native module, so `python/tests` kills and signals real Python stations.

## Against DDP

16 stations, 120 s, the leader killed and a region cut off. DDP has 600 steps and three rates.

| | Relaywood | DDP at 1/3, 1 and 3 times the rate |
| --- | --- | --- |
| crop yield, 100 R² | 98.61, 98.45 | 96.81, 97.89, 98.37 |
| digits, % | 97.6, 97.1 | 96.6, 97.0, 96.8 |

At 6 times the rate, DDP diverged on crop yield. The second run of digits, on a crowded machine, failed
the check that bystanders keep their pace: 68% during the faults, against 85% otherwise.

The first runs were on a machine with 30 times more runnable threads than cores, and with an earlier
optimiser. They sealed under half the rounds, and ended at 94.40 and 92.5. The first of them also broke
the delivery bound.

At `4941082`, from a fresh clone, with seeds 9101 to 9109. DDP gave the same figures as before.

| seeds | load average on 32 cores | crop yield | digits | checks |
| --- | --- | --- | --- | --- |
| 9101 to 9103 | 500 to 900 | 97.53, 97.60, 98.32 | 97.2, 96.3, 97.1 | all held |
| 9104 to 9106 | 300 to 400 | 98.35, 98.27, 98.35 | not run | all three failed bystanders' pace: 43 to 53% during faults, 73 to 78% otherwise |
| 9107 to 9109 | on cores of their own | 98.40, 98.42, 98.42 | 97.3, 97.1, 97.1 | all held |
