# A suite of real workloads

**The problem.** Promise 5 had been checked on our own synthetic task, to which the optimiser was fitted, and against
SGD alone. [The suite](../docs/suite.md) checks it on real data against the best synchronous rival that we can tune.

## Choices

- **Rivals run in virtual time,** since hundreds of tuning runs cannot be real ones. That favours them: they have no
  network and no faults. They take the speeds that the lab really drew, which give the slowest station up to 13% more
  steps than the bottom of the range would.
- **Rivals are tuned on the reported workloads,** with validation data. Relaywood may not be.
- **A run is 240 synchronous steps,** which is what we can afford to tune. That is short, and on a GPT it hurts AdamW far more than Muon.
- **Not every search went to the full depth.** The tables and `flights` did, and `weather` nearly. `gpt` tried a few decays. For `gpt-large`,
  `fine-tune`, `resnet` and the held-out three, only the rate was tuned. Relaywood is given the same settings as its rival.
- **BatchNorm is not synchronised** for the rivals. That would need an all-reduce in each layer, which stations of
  uneven speeds cannot do while they accumulate.
- **DiLoCo's stations step at their own speeds.** We guessed that it would need its moves divided by their number of
  steps, since speed follows the skew. On the GPT that scored 33.1, and the plain mean 39.5, so it is left to the tuning.
- **The rivals' transformers were compiled and run in bf16** (`--fast`), which is two to three times as quick on a CPU.

## With the present optimiser

Real stations, at the field's pace unless a row says `quick`. The optimiser was fitted on seeds 101 and 201 to 203, and frozen before any of these runs. They were
made at `fc3be53`, but for `gpt-large`, `resnet`, seeds 302 and 303, and SGD on `fine-tune`, `gpt`, `flights` and `watch`, which were made at `fa8baff`. The step is the same in both. These are the
first results that anyone saw of `homes`, `watch` and `pronounce`. No run was repeated to get another result.

| workload | given | seed | Relaywood | synchronous | gap | within a point, s | synchronous, s | pace kept | audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `weather` | adamw | 301 | 45.7 | 46.7 | -1.0 | never | 420 | 99% | held |
| `weather` | adamw, rate x3 | 301 | 45.3 | 46.9 | -1.6 | never | 540 | 98% | `delivery`, `bystanders` |
| `weather` | adamw, time x0.5 | 301 | 46.3 | 46.7 | -0.4 | 188 | 420 | 99% | held |
| `weather` | adamw | 302 | 46.2 | 46.6 | -0.4 | 226 | 465 | 100% | held |
| `weather` | adamw | 303 | 46.5 | 46.9 | -0.5 | 393 | 405 | 92% | held |
| `weather` | muon | 301 | 46.4 | 46.7 | -0.3 | 196 | 405 | 100% | held |
| `weather` | sgd | 301 | 46.7 | 45.6 | +1.0 | 167 | 405 | 99% | held |
| `flights` | adamw | 301 | 27.7 | 26.9 | +0.8 | 272 | 315 | 99% | held |
| `flights` | muon | 301 | 27.1 | 28.0 | -0.9 | never | 255 | 99% | `delivery`, `bystanders` |
| `flights` | sgd | 301 | 24.8 | 26.2 | -1.4 | never | 435 | 74% | `delivery` |
| `gpt` | adamw | 301 | 43.3 | 30.3 | +13.0 | 165 | 435 | 98% | `delivery` |
| `gpt` | adamw, time x0.5 | 301 | 32.8 | 30.3 | +2.6 | 158 | 435 | 97% | `delivery` |
| `gpt` | muon | 301 | 46.9 | 42.8 | +4.1 | 392 | 570 | 98% | `delivery` |
| `gpt` | sgd | 301 | 29.4 | 27.5 | +2.0 | 180 | 420 | 96% | `delivery` |
| `gpt-large` | muon | 301 | 36.4 | 42.4 | -6.0 | never | 540 | 90% | `delivery` |
| `fine-tune` | adamw | 301 | 52.4 | 50.1 | +2.3 | 377 | 540 | 99% | `delivery`, `bystanders` |
| `fine-tune` | sgd | 301 | 46.4 | 46.3 | +0.1 | 541 | 465 | 96% | `delivery` |
| `resnet` | adamw | 301 | 90.8 | 88.5 | +2.2 | 120 | 540 | 77% | `bystanders` |
| `letter` | adamw | 301 | 96.0 | 94.8 | +1.2 | 121 | 480 | 100% | held |
| `magic` | adamw | 301 | 86.7 | 86.7 | -0.0 | 121 | 270 | 99% | held |
| `satimage` | adamw | 301 | 90.4 | 90.7 | -0.3 | 91 | 420 | 99% | held |
| `chess` | adamw | 301 | 78.1 | 75.4 | +2.8 | 377 | 525 | 100% | held |
| `chess` | muon | 301 | 76.7 | 76.2 | +0.5 | 438 | 540 | 100% | held |
| `chess` | muon, rate x3 | 301 | 68.8 | 45.0 | +23.8 | 60 | 570 | 99% | held |
| `chess` | sgd | 301 | 78.2 | 75.1 | +3.1 | 379 | 555 | 100% | held |
| `protein` | adamw | 301 | 57.4 | 51.0 | +6.5 | 181 | 525 | 100% | held |
| `protein` | muon | 301 | 58.3 | 57.0 | +1.2 | 378 | 525 | 100% | held |
| `protein` | sgd | 301 | 52.4 | 47.1 | +5.3 | 211 | 480 | 100% | held |
| `optdigits` | adamw | 301 | 98.3 | 98.3 | -0.1 | 30 | 195 | 100% | held |
| `splice` | adamw | 301 | 96.0 | 95.7 | +0.3 | 30 | 240 | 100% | held |
| `splice` | muon | 301 | 94.3 | 94.7 | -0.4 | 30 | 465 | 100% | held |
| `homes` | adamw | 301 | 70.4 | 71.1 | -0.7 | 120 | 480 | 98% | `delivery` |
| `homes` | adamw, time x0.5 | 301 | 71.1 | 71.1 | +0.0 | 113 | 480 | 99% | held |
| `homes` | muon | 301 | 70.5 | 70.9 | -0.4 | 120 | 405 | 99% | held |
| `homes` | sgd | 301 | 70.0 | 69.8 | +0.2 | 393 | 360 | 97% | `delivery`, `bystanders` |
| `watch` | adamw | 301 | 97.2 | 96.6 | +0.5 | 121 | 510 | 100% | held |
| `watch` | muon | 301 | 96.9 | 97.2 | -0.3 | 302 | 465 | 99% | held |
| `watch` | sgd | 301 | 96.5 | 95.1 | +1.5 | 136 | 435 | 89% | held |
| `pronounce` | adamw | 301 | 90.9 | 89.2 | +1.7 | 166 | 495 | 100% | held |
| `pronounce` | muon | 301 | 90.9 | 90.2 | +0.7 | 240 | 435 | 99% | held |
| `chess` | adamw, quick | 201 | 72.8 | 74.5 | -1.8 | never | 114 | 98% | held |
| `chess` | adamw, quick | 202 | 71.7 | 74.1 | -2.4 | never | 114 | 99% | held |
| `chess` | muon, quick | 201 | 76.4 | 74.8 | +1.6 | 87 | 108 | 99% | held |
| `protein` | adamw, quick | 201 | 54.8 | 48.5 | +6.4 | 33 | 108 | 87% | `bystanders` |

**The aim was three seeds of everything, and there were cores for most of one.** `penbased` was not run. Only two runs tried another rate.

**The audits that failed.** Several runs shared a few cores, which were 70 to 100% busy.

- `gpt`, `fine-tune` and `homes` delivered late in their first seconds, when every station takes its first step at once. In the one `gpt` run that we traced, the only
  other late updates came as another run started on the same cores.
- The machine's disk was full for about 30 s during `fine-tune` with AdamW, `flights` with Muon, `homes` with SGD and `weather` at three times the rate. Each sealed nothing for that time, and
  then went on. Their scores include that outage.
- `protein` at the quick pace, `resnet`, and `flights` with SGD were short of cores, and kept 87%, 77% and 74% of their pace. The last also missed its mark.
- `gpt-large` had nine cores to itself, but its busiest station used a whole one. Delivery p99 was 19 s, against a bound of 11, and 7% of its updates were down-weighted. We did not trace it.

**`gpt-large`.** A sweep took 3.3 s, which is longer than the slowest station's step, so a gradient was two or three steps late. In virtual time, a delay of under two steps
[costs 2 to 3 points](users-settings.md#large-models), and nothing that we tried gave them back. The small GPT, whose delay is just over one step, beats Muon by 4.

**`chess` at the quick pace.** A delay holds about two steps there, and the run makes up for both with twice the rate. AdamW's tuned rate of 0.16 is already at its edge. In virtual time, making up for only
the root of the steps took the gap from -4.3 to -1.0. That would slow every run whose rate is cautious, such as PyTorch's default, so we left it.

## Before the optimiser was replaced

This and the next section are of an older suite: 32 stations at the quick pace, against the best of several rivals on a free network. Seed 101.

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

## Before the user's own settings were kept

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

We blamed latency for these gaps. Most of them came from [how the step read the user's settings](users-settings.md).
