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
