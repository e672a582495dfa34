# A suite of real workloads

**The problem.** Promise 5 had been checked on our own synthetic task, to which the optimiser was fitted, and against
SGD alone. [The suite](../docs/suite.md) checks it on real data against the best synchronous rival that we can tune.

## Choices

- **Rivals run in virtual time,** since hundreds of tuning runs cannot be real ones. That favours them: they have no
  network and no faults. They take the speeds that the lab really drew, which give the slowest station up to 13% more
  steps than the bottom of the range would.
- **Rivals are tuned on the reported workloads,** with validation data. Relaywood may not be.
- **Sizes.** A minibatch of the GPT takes 7 ms, and 32 stations take 150 of them in each of the slowest's steps. So 240
  synchronous steps cost two cores for 120 s. That is short, which hurts AdamW far more than Muon.
- **BatchNorm is not synchronised** for the rivals. That would need an all-reduce in each layer, which stations of
  uneven speeds cannot do while they accumulate.
- **DiLoCo's stations step at their own speeds.** We guessed that it would need its moves divided by their number of
  steps, since speed follows the skew. On the GPT that scored 33.1, and the plain mean 39.5, so it is left to the tuning.
- **The rivals' transformers were compiled and run in bf16** (`--fast`), which is two to three times as quick on a CPU.

## Before the optimiser was replaced

Real stations, seed 101.

| | Relaywood | SGD | AdamW | Muon | DiLoCo | pace |
| --- | --- | --- | --- | --- | --- | --- |
| `gpt` | 18.8 | | 32.4 | 47.3 | 35.4 | 68% |
| `fine-tune`, from 33.7 | 22.9 | | 50.5 | 52.6 | | 78% |
| `resnet` | 90.5 | | | 91.4 | | 73% |
| `letter` | 92.7 | 94.5 | 94.4 | 96.3 | | 100% |
| `magic` | 86.2 | 86.8 | 86.8 | 86.8 | | 99% |
| `penbased` | 98.9 | 99.1 | 99.3 | 99.4 | | 100% |
| `satimage` | 89.8 | 90.0 | 89.7 | 89.7 | | 99% |
| `chess` | 72.3 | 75.9 | 76.0 | 79.8 | | 98% |
| `protein` | 45.3 | 49.2 | 53.1 | 58.8 | | 99% |

The machine was overloaded for the first three, whose stations lost a quarter to a third of their steps. The fine-tune
also failed the check that bystanders keep their pace; every other check held. `gpt-large` was not run in full.

## With the present optimiser

Real stations, seeds 101 to 103. Every check of the audit held, and the pace was 94% or more, except where stated.

| | Relaywood | the best synchronous rival | the gap | within a point |
| --- | --- | --- | --- | --- |
| `gpt` | 41.9, 44.9, 44.6 | 47.3, 48.5, 49.1 | -5.5, -3.6, -4.5 | no |
| `gpt-large` | 40.6, 44.3, 37.6 | 57.9, 58.9, 59.2 | -17.3, -14.6, -21.6 | no |
| `fine-tune` | 49.5, 49.9, 50.5 | 52.6, 53.1, 53.5 | -3.1, -3.2, -3.0 | no |
| `resnet` | 91.6, 91.3, 91.1 | 91.4, 91.2, 91.7 | +0.2, +0.1, -0.5 | yes |
| `letter` | 95.5, 95.4, 95.2 | 96.3, 96.0, 96.3 | -0.8, -0.7, -1.2 | two seeds |
| `magic` | 87.0, 87.0, 86.7 | 86.8, 86.9, 87.0 | +0.2, +0.1, -0.4 | yes |
| `penbased` | 99.3, 99.3, 99.2 | 99.4, 99.6, 99.5 | -0.1, -0.2, -0.2 | yes |
| `satimage` | 89.8, 90.7, 89.7 | 90.0, 89.8, 90.7 | -0.2, +0.9, -0.9 | yes |
| `chess` | 76.5, 77.5, 77.4 | 79.8, 80.2, 79.7 | -3.3, -2.7, -2.3 | no |
| `protein` | 50.6, 50.1, 49.6 | 58.8, 58.7, 59.5 | -8.2, -8.6, -10.0 | no |

`gpt` ran at `64f9aec`. The others ran on slightly earlier forms of the step.

- **The GPT beats DiLoCo** by 6.3 to 7.4 points. **Given half the time** it reaches 34.9, 36.4 and 36.3, above AdamW's 32.4, 32.8 and 34.0
  with all of it. The fine-tune ends 16 points above its start.
- **A busy machine costs a lot.** With three runs at once on 32 cores the pace was 75 to 80%, and `gpt` reached 41.2, 42.1 and 42.2. The
  first optimiser reached 20.1, 24.0 and 19.3 there. Half the time gave 31.8, 32.9 and 32.3, and a more crowded attempt 30.3, 31.4 and 34.8.
  Several of those runs failed `delivery` or `bystanders`.
- **A rate three times off,** on that busy machine, cost 3.1 to 4.9 points when too high, and 1.5 to 2.5 when too low.
- **`gpt-large` overloads 32 cores by itself,** because each of 32 stations runs the whole preconditioner. Its pace was 74 to 78%, a sweep
  took over two of the slowest station's steps, delivery p99 was 7 to 54 s, and it failed `delivery` and `bystanders`. It has not been run
  since rounds began to [leave time for the arithmetic](large-model-preconditioner.md).

[In virtual time](two-designs.md), with a commit latency of 0.15 of the slowest step, this design beat Muon. With a latency of one step it
lost by 4 points. Real stations have most of a step or more, and the rivals have none. So latency is the likeliest cause of the gap, and the
first thing to attack.
