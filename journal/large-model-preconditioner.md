# The preconditioned step, in a large model

The step was fitted on models of up to 2.5M parameters. It was then read for bugs, and run at 11M and 101M, on an
overloaded machine. [The figures](#measured-on-the-full-stream) are of single runs.

## Memory

| at 101M | bytes a parameter | on disk |
| --- | --- | --- |
| the older optimiser | 12.1 to 14.9 | 8.7 to 9.1 |
| the new step as it was written | 18.3 to 21.0 | 12.6 to 13.5 |
| mended | 13.3 to 14.8 | 9.9 to 11.1 |

Narrow blocks were chosen by a fragment's length, but strips were dealt in order, and fragments ran from 0.79M to 1.83M.
The short ones got wide blocks, so the statistics were 1.18 times the weights, not 0.45. Now the model's size decides, and
the longest strips are dealt first (0.85M to 1.10M). The last move took two bytes more. A large model's trainer looks along it
once, so it is then freed. Working it out again would have put two matrix products into the trainer's step, and was not tried.

## Rounds that were too short

We expected updates to miss their rounds on slow links, and none did. The trouble was on fast ones, with the older optimiser too.
Nothing tied a round's length to its arithmetic. With 11M parameters on loopback a round was 30 ms, and the second of two
stations fell behind, lost its parent and skipped ahead, again and again. The held-out loss after 150 s was 3.58. With
rounds of at least 130 ms for each million parameters it was 2.69. At 7M, that station's updates took 27 s on average
to be sealed, and now take 0.2 s. The floor is a constant, so a much slower processor can still fall behind. A station that
reported its own need, as it does for its link, would be better.

## What reading found

Each has a test in `crates/optim/tests/extremes.rs`, or beside its code.

- Absurd statistics in a snapshot made every later step NaN. Such a strip now starts afresh. A snapshot could also change a tensor's rate.
- Rounding could make a block singular, a weight decay of over 1 a step broke the norm bound, and a huge step that moved nothing made
  the look-ahead NaN.
- A tensor that had long had no gradient came back boosted a thousandfold.
- A row of over 2²⁴ values could not be described, and a matrix of 2 × 400,000 had statistics 64 times its size.
- A loss that had risen for good held the rate at 1/64 for good.
- A station's threads inherited `torch.set_flush_denormal`, which can change a step's bits.

## Measured on the full stream

`python bench/large_model.py` runs four Python stations with a transformer of 403M parameters. Three are
on 500 Mbit and a leaf is on 20, shaped by the kernel. Gradients are noise, with a quantisation step that makes the sums
as wide as those of 640 stations. All four shared one disk and a busy machine, at a raised priority.

### With the present optimiser, at 101M

The [preconditioned step](../docs/learning.md) has been measured only with `--layers 8`, once, beside the code from before it.
The machine was overloaded (a load of 50 to 200 on 20 cores), and the stations had normal priority.

| | now | before, at `e263ffb` |
| --- | --- | --- |
| a sweep | 36 to 37 s | 37 to 43 s |
| memory, bytes a parameter | 13.3 to 14.8, with peaks of 15.4 | 12.1 to 14.9, with peaks of 15.4 |
| its highest peak, after the kills | 16.5, over the target of 16 | 17.0 |
| a station's processor time, at 0.3 steps/s | 0.16 to 0.26 of a core | 0.13 to 0.16 |
| the trainer's time in Relaywood, at 0.3 and at 3 steps/s | 0.3 to 0.5%, and 1.1% | 0.4 to 0.7%, and 1.1% |
| updates applied, for each round | 0.99 or more | 0.92 or more |
| state on disk, bytes a parameter | 9.9 to 11.1 | 8.7 to 9.1 |
| current again: a member killed, the leaf killed, a member wiped | 9, 76 and 24 s | 9, 75 and 21 s |

So the step costs a quarter to three quarters more processor time, a fifth more disk, and about a byte a parameter of memory.
On one core it takes 20 to 50 ms for a transformer's fragment, and 50 to 60 ms for one of narrow adapters. The leader takes it twice.
The disk's figure triples in a run's first two hours, as [older checkpoints](../docs/disk.md) are kept.

Some models cost more. Each value of a vector has a second moment, which adds four bytes. A model of under 8M parameters
is not held to narrow blocks: one of 4M, all in rank-8 adapters and cut into 8 fragments, has statistics 16 times the size of its weights.

### Does it learn?

`python bench/large_training.py --seconds 420` has two stations train a GPT of 11M parameters on this path. Its held-out
loss was **1.76**, after 1,062 and 1,088 steps. AdamW, alone and at the same untuned rate, reached 1.77 with as many gradients.
In 150 s it was well behind AdamW: 2.69 against 2.31, after about 290 steps. A sweep then holds several steps, and there are too
few sweeps. Each is one run on the overloaded machine, where the second station lost its parent a few times.

### With the older optimiser, at 403M

These figures are of one run, at `804a997`. That code had no preconditioner's statistics and no log of seals.

| | measured | target |
| --- | --- | --- |
| a sweep | 140 to 151 s, at 5.2 to 5.4 bits a parameter | 160 s; a bf16 ring needs 640 |
| Relaywood's memory, bytes a parameter | 12 to 14.5 as a rule, with peaks of 16.02 (over 20 sweeps, in the wiped leaf's run) | 16 |
| the trainer's time in Relaywood, at 0.3 steps/s | 0.6 to 1.1% | 5% |
| the same when asked for 4 steps/s | 3.5%, at 3.5 steps/s | |
| updates applied in a sweep of 385 rounds | 384 or 385 on fast links, 367 on the leaf; the rest wait a sweep | |
| a station's processor time, at 0.3 steps/s | a third of a core | |
| a station's state on disk | 8.5 bytes a parameter (in the earlier run) | |

An earlier run, at normal priority on an overloaded machine, was worse: stalls of 1 to 4 s moved the lead several
times, up to a quarter of a sweep's updates missed their rounds, sweeps took up to 156 s, and the trainer at
4 steps/s spent 14% of its time in Relaywood.

Stations were then killed, and started again 10 s later. The times include starting Python and building the model.
The others kept stepping and sealing throughout.

| | current again after | it received | a sweep meanwhile |
| --- | --- | --- | --- |
| a council member on 500 Mbit, killed | 24 s | 97 MB | 148 s |
| the leaf, killed | 151 s | 310 MB | 148 s |
| a council member on 500 Mbit, wiped | 77 s | 3.4 GB | 140 s |
| the leaf, wiped (`--wipe-leaf`, a run of its own) | 45 minutes | 6.3 GB, with the sums meanwhile | 138 s |

A leaf that is away for more than about a sweep and a half has to fetch as much as a wiped one.
