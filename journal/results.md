# Every scenario, on several seeds

```sh
relaywood lab run scenarios/NAME.toml --set seed=N --out DIR
```

## Version 0.2.0

Whole scenarios at `0e34c05`, with seed 151, each on cores of its own and with files in memory. The fix of `ed91abe` came later.

| scenario | accuracy | baseline | pass mark, s | delivery p99, ms | in faults, ms | longest repair, ms | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deep | 77.0 | 73.2 | 19 | 778 | 1,216 | 1,142 | held |
| outages | 77.4 | 76.1 | 86 | 540 | 982 | 584 | held |
| hostile | 77.3 | 75.5 | 25 | 476 | 975 | 1,088 | held |
| lag | 76.7 | 73.3 | 102 | 5,628 |  |  | held |
| starved | 77.7 | 76.4 | 29 | 979 |  |  | held |
| one-bad-link | 77.8 | 75.9 | 25 | 34,967 | 49,751 |  | held |
| council-gone | 76.8 | 73.6 | 39 | 9,417 | 12,146 | 9,710 | held |

`one-bad-link` kept 98% of its rounds, and took 1.07 times as long to the mark as with `--no-faults`. Its p99 is the slow station's own. `large-many` ended with identical
models, but on eight cores, and its audit was not run; [its figures](coarse-stream.md) are from `2eb73c0`. `fifth-hostile` is in [colluders.md](colluders.md).

### Against `e263ffb`

The two commits ran `harrowgate` in turn, in full, on 18 cores and a real disk. [The race](race.md) ran beside it on 14 others. Cells give `e263ffb` → `eb2bec0`.

| seed | accuracy (baseline) | pass mark, s | delivery p50, ms | p99 | p99 in faults | a station's processor, s | its kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 141 | 79.1 → 78.5 (76.5) | 23.1 → 19.4 | 237 → 318 | 534 → 876 | 529 → 1,039 | 3.2 → 5.5 | 81 → 88 |
| 142 | 79.9 → 79.4 (77.3) | 22.9 → **29.6** | 236 → 331 | 531 → 1,163 | 532 → 945 | 3.1 → 5.4 | 84 → 83 |
| 143 | 80.5 → 80.5 (78.0) | 22.2 → 18.6 | 236 → 294 | 529 → 683 | 522 → 705 | 3.0 → 5.3 | 82 → 86 |

**Deliveries are slower than they were, and the new code failed `delivery` for 11 updates on seed 142.** The machine's host was short of processors during that run, but we have
not shown that to be the cause. On 32 cores the two had been [nearly level](rare-delays.md#at-full-size). A station now takes 70% more processor time, and all
of them take the step at the same moment, so fewer cores cost the new code more. Passing a seal on before taking its step is still the thing to try.

`deep` ran likewise at `b8c2466`, on 32 cores, with all of its times cut to a quarter and files in memory. Every check held. The host was short of processors except on seed 162.

| seed | delivery p50, ms | p99 | p99 in faults | a station's processor, s |
| --- | --- | --- | --- | --- |
| 161 | 399 → 450 | 2,548 → 3,196 | 2,598 → 3,801 | 0.8 → 1.4 |
| 162 | 403 → 433 | 1,104 → 796 | 1,227 → 939 | 0.7 → 1.4 |
| 163 | 381 → 826 | 813 → 1,959 | 957 → 2,081 | 0.8 → 1.4 |

## With the first preconditioned step

The old code (`e263ffb`) and the new (`f316681`) ran in turn on an idle 32-core machine, with files in memory. Both scenarios were
shortened: `harrowgate` by `--set duration_s=130 --set baseline.steps=360`, and `deep` to 110 s and 270 steps, with its faults at
10, 25, 50 and 75 s. Cells give old → new. The second baseline is the new optimiser, run synchronously.

| scenario, seed | accuracy | baselines | pass mark, s | delivery p99, ms | in faults, ms | longest repair, ms | a station's processor, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| harrowgate 61 | 76.89 → 76.63 | 74.94, 76.95 | 22.3 → 18.6 | 333 → 607 | 434 → 612 | 292 → 324 | 1.4 → 2.3 |
| harrowgate 62 | 75.65 → 75.15 | 73.26, 75.61 | 21.2 → 16.3 | 396 → 600 | 430 → 600 | 317 → 290 | 1.6 → 2.3 |
| harrowgate 63 | 79.57 → 78.75 | 76.87, 79.21 | 18.8 → 16.5 | 313 → 611 | 346 → 611 | 275 → 287 | 1.3 → 2.2 |
| deep 63 | 78.14 → 78.23 | 74.81, 78.67 | 22.3 → 15.1 | 771 → 1,544 | 956 → 1,915 | 533 → 807 | 1.1 → 1.8 |

The mark comes 12 to 32% sooner, and **the slowest deliveries take longer**. The median rose by only 6 to 9%. We have not found the
cause; much else changed between the two commits. The new `deep` failed `bystanders` during its slow link, at 93% where 96% was needed.

These ran in full on a busy machine, with seed 61, and every check held:

| scenario | accuracy | baselines | pass mark, s | delivery p99, ms | in faults, ms | longest repair, ms |
| --- | --- | --- | --- | --- | --- | --- |
| outages (`15b4755`) | 75.79 | 74.09, 75.80 | 49 | 529 | 782 | 551 |
| hostile (`15b4755`) | 75.06 | 73.31, 75.83 | 21 | 521 | 756 | 875 |
| lag (an earlier form of the step) | 75.52 | 72.94, 75.03 | 108 | 5,612 | | |
| starved (the same) | 76.90 | 76.17, 76.83 | 39 | 369 | | |

## With the first optimiser, on `40d6382`

From here on, the audit held in every run, the models were identical, and no update was lost or duplicated. Only `harrowgate` and
`deep` wrote to a real disk. Most shared a 32-core machine with other work, so their times are worse than an idle one's.

`harrowgate` and `deep` each had 22 cores to themselves, while other work ran on the rest. The smaller ones shared those
cores, and `soak` had four.

| scenario, seed | accuracy | baseline | pass mark, s | delivery p99, s | in faults, s | longest repair, s | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| harrowgate 41 | 78.31 | 75.51 | 23 | 0.56 | 0.56 | 0.29 | held |
| harrowgate 42 | 78.85 | 76.31 | 22 | 0.54 | 0.54 | 0.29 | held |
| deep 41 | 78.96 | 75.26 | 27 | 0.77 | 1.18 | 0.62 | held |
| deep 42 | 79.50 | 75.66 | 28 | 0.88 | 1.10 | 0.49 | held |
| outages 41 | 78.05 | 76.43 | 82 | 0.30 | 0.68 | 0.66 | held |
| outages 42 | 79.57 | 77.23 | 30 | 0.30 | 0.66 | 0.53 | held |
| hostile 41 | 77.85 | 76.27 | 26 | 0.30 | 0.77 | 0.88 | held |
| lag 41 | 77.85 | 73.94 | 134 | 5.61 |  |  | held |
| starved 41 | 79.63 | 78.39 | 37 | 0.34 |  |  | held |
| soak 41 | 78.73 | 77.22 | 102 | 0.37 | 0.37 | 0.52 | held |

Bystanders kept at least 99.6% of their pace. Ten rounds a second were sealed through every pause and kill in `harrowgate`
and `deep`, and 5.3 while a link was slow.

**`outages` shows 1,150 refusals, and no down-weighted update.** With `--set protocol.round_ms=150` the same seeds show
37 and 28 down-weighted, and about 1,100 refused. [limits-in-sweeps.md](limits-in-sweeps.md) says why the default stays.

## On `968277c`

`harrowgate` 5 and 6 had 16 cores to themselves, while the test suite ran on the others. Seeds 1 to 3 ran all at
once, which put 1,920 stations on one disk. `starved` got only 55% of its pace.

| scenario, seed | accuracy | baseline | pass mark, s | delivery p99, s | in faults, s | longest repair, s | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| harrowgate 5 | 79.53 | 76.81 | 30 | 0.74 | 0.76 | 0.28 | held |
| harrowgate 6 | 78.16 | 74.63 | 23 | 0.74 | 0.75 | 0.32 | held |
| deep 4 | 78.58 | 75.89 | 95 | 2.45 | 3.28 | 1.36 | held |
| harrowgate 1 | 79.37 | 78.67 | 183 | 3.48 | 3.69 | 2.01 | held |
| harrowgate 2 | 79.19 | 78.28 | 177 | 3.71 | 4.27 | 1.29 | held |
| harrowgate 3 | 80.03 | 80.07 | 207 | 3.77 | 3.58 | 1.31 | held |
| hostile 4 | 79.69 | 76.93 | 27 | 0.67 | 0.91 | 0.89 | held |
| lag 4 | 79.08 | 75.31 | 192 | 6.53 |  |  | held |
| outages 4 | 79.44 | 77.24 | 60 | 0.71 | 1.03 | 0.59 | held |
| starved 4 | 80.93 | 79.34 | 62 | 1.88 |  |  | held |

## Just before that

`deep` ran at `8fcd808`, with 24 cores of a machine to itself. The rest ran at `4941082`, on a machine that was
full; `starved` got 58 to 74% of its pace.

| scenario, seed | accuracy | baseline | pass mark, s | delivery p99, s | in faults, s | longest repair, s | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deep 1 | 81.19 | 76.99 | 21 | 1.74 | 1.30 | 0.48 | held |
| deep 2 | 81.19 | 78.10 | 24 | 0.65 | 1.31 | 0.55 | held |
| deep 3 | 82.02 | 78.15 | 45 | 1.64 | 1.72 | 0.67 | held |
| harrowgate 1 | 81.38 | 78.67 | 36 | 0.93 | 0.91 | 0.52 | held |
| harrowgate 2 | 80.87 | 78.28 | 51 | 1.43 | 1.41 | 0.58 | held |
| harrowgate 3 | 82.38 | 80.07 | 36 | 0.93 | 1.03 | 0.41 | held |
| hostile 1 | 80.35 | 78.08 | 27 | 0.57 | 0.85 | 0.90 | held |
| hostile 2 | 80.62 | 79.56 | 60 | 0.60 | 1.15 | 1.14 | held |
| hostile 3 | 81.93 | 80.08 | 25 | 0.61 | 0.86 | 0.93 | held |
| lag 1 | 80.40 | 75.87 | 133 | 9.62 |  |  | held |
| lag 2 | 80.58 | 76.39 | 161 | 9.21 |  |  | held |
| lag 3 | 81.17 | 77.04 | 150 | 9.51 |  |  | held |
| outages 1 | 80.72 | 78.90 | 84 | 0.73 | 1.24 | 0.70 | held |
| outages 2 | 81.35 | 79.12 | 89 | 0.65 | 0.90 | 0.80 | held |
| outages 3 | 82.50 | 80.44 | 34 | 0.80 | 1.10 | 0.82 | held |
| soak 1 | 81.09 | 79.92 | 85 | 0.60 | 0.60 | 0.77 | held |
| starved 1 | 82.21 | 80.99 | 47 | 0.76 |  |  | held |
| starved 2 | 83.60 | 82.00 | 47 | 0.75 |  |  | held |
| starved 3 | 83.40 | 81.72 | 64 | 1.07 |  |  | held |

In `deep`, 1,000 stations started in 2.9 to 8.9 s, kept 99.8% of their pace, and took 14 to 15 MB each at the
median. Bystanders kept 99.9% of theirs. About five rounds a second were sealed while a link was slow, against the
usual nine or ten. A leaf moved 8.6 to 9.1 kB a round. Seeds 1 and 3 had deliveries of 5 and 6 s away from any
fault, which we did not trace; the machine's host was busier during those two.

## Earlier

At `59bf55f` a full machine broke the delivery bound: `harrowgate` had 40 and 2,580 late updates, with p99 at 4 and
9 s, and `hostile` had 51. [sponsors.md](sponsors.md), [gauges.md](gauges.md) and the stations' [shares of the
machine](slow-links-and-crowded-machines.md#the-crowded-machine) came after that. One run of `starved` ended at 37%.

### The collapse

Short of processor time, a relay in `starved` took its queues for a slow link, and rested. Its children went to
a slower relay, which rested in turn, and the leader changed every few seconds. Resting is meant for one bad
link among many good ones. Where the links set the pace, queues are usual and there is no better relay.

Since `fd90133`, no relay rests in a run with several fragments. Squeezed onto one core for 40 s and then let go,
the old code made 443 changes of parent, with a median delivery of 23 s. The new made 145, with 0.31 s, and
kept the bound. Seed 1, run again on that commit on a quieter machine, ended at 82.12% and passed the mark at 66 s.
