# The preconditioned step, in a large model

The step was fitted on models of up to 2.5M parameters. It was then read for bugs, and run at 11M and 101M, on an
overloaded machine. [The figures](../docs/large-models.md) are of single runs.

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
