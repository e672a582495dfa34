# One optimiser for transformers and for small tables

> The two rules for the length of a step have since been replaced: see [users-settings.md](users-settings.md) and [ridge.md](ridge.md).

**Problem.** The first optimiser was fitted to our synthetic task. On [the suite](suite.md) a GPT reached 18.8% where
synchronous Muon reached 47.3%, and a fine-tune fell from 33.7% to 22.9%. It also added an L2 penalty that nobody had
asked for. [Two designs](two-designs.md) showed what suits a GPT: a stored Shampoo preconditioner at the seal. But the
same optimiser must also win the race on a small MLP, and not overfit a table of a few thousand rows.

**Decision.** One preconditioner and one step, with two rules for the step's length: one for a user of Adam, and one for
a user of SGD. [docs/learning.md](../docs/learning.md) describes it. Figures below are from virtual time unless they are
called real, and are points against tuned synchronous SGD unless they are plain accuracies.

## The race

640 stations, the built-in task. The first optimiser took about 40 s to come within a point.

| on the sealed sums, each after a search | mean points, from 24 to 48 s | time to the mark |
| --- | --- | --- |
| Muon | -2.2 | |
| Shampoo, with powers of 1 on the inputs and ½ on the outputs | -0.6 | 33 to 36 s |
| powers of 1 and 0 | | 36 to 38 s |
| powers of ½ and ½, the usual ones | | 45 to 49 s |

Muon evens out the momentum alone. Shampoo's statistics are of single rounds, so they also see where stations disagree,
and damp those directions. We think that is why it stands delay better. A square root needs eigenvectors, which are slow
and hard to make the same on every machine, so the outputs get a row diagonal and a heavily damped plain inverse.

The synchronous rival gains more from this optimiser than we do: refitted, it passes in 22 to 24 steps. So the race's
ratio fell although we are no slower.

## With no penalty, a good preconditioner overfits

Without the hidden L2 penalty, both Muon and Shampoo ended **13 points** under SGD on a task with wrong labels. They
learn the flat directions, and on little data those hold noise. We had guessed that averaging the weights would be
enough. It was not.

- **For SGD's users,** no direction may outrun a few steps of their own SGD. Clipping the whole step would throw the
  preconditioner's gain away, so we raise the damping, as Levenberg-Marquardt does. The noisy tasks then ended 0 to 1.4
  under SGD. But the race's task has plenty of data, and ended 23 points under with that limit, so it is relaxed by the
  rows for each √parameter.
- **For Adam's users** the trouble was the opposite. At a low rate the inverse spent the step's length on flat
  directions before the strong ones were followed: -45 on `optdigits` at a rate of 0.001, and -25 on `splice`. Adding a
  share of Adam's own step mended those, and was unstable on the real GPT. Damping by the square of the signal-to-noise
  ratio gave -5 and -2, and is what we kept.

The `crop_yield` example, a regression, then failed its test by 0.3. Its SGD rate is a third of the best one, and we kept
to it too faithfully. Three ways to speed up as the loss falls, one seed each:

| | `crop_yield`, R² | `wide` | `labels` | `noisy` | `digits` | `splice` |
| --- | --- | --- | --- | --- | --- | --- |
| none | 95.8 | -1.0 | -0.7 | 0.0 | 0.0 | -1.5 |
| the rate times the root of the loss's fall | 97.2 | -2.6 | -1.7 | -0.7 | +1.2 | -0.6 |
| the rows counted times that root | 96.9 | -3.7 | -3.0 | 0.0 | 0.0 | -1.5 |
| **the rate's decay fades once the loss is under a tenth of its start** | 97.1 | -1.0 | -0.7 | 0.0 | +1.0 | -0.9 |

The first two feed back: memorising lowers the loss, which speeds up the memorising.

## Real stations found what virtual time had not

- **Delivery time is accuracy.** The tuning GPT reached 40.6% as one fragment, delivered in 522 ms, and 47.2% as four,
  in 272 ms. So small models are now cut into fragments that cross a link in about 15 ms.
- **Half the length** gave 45.7%, and **coarser quantisation** 47.7%.
- **A high Adam rate needs a ceiling.** Tables like rates of 0.08, and three such steps in a delay are unstable: -19
  points at a rate of 0.25, and +3.4 with the ceiling. We saw this first on `protein`, which is held out, so that table
  is no longer a clean test. The ceiling did not mend it either: it moved from 50.9 and 55.2 to 50.6 and 50.1.
- **Our first matrix product was 13 times too slow.** It must add in a fixed order to be the same everywhere, so a
  library's would not do. A tiled one takes 87 µs a step for the MLP, 6.9 ms for 0.23M parameters, and 15.6 ms for 1M.

On the GPT, looking ahead 0.4, 0.7 and 1.2 of the delay gave 38.0, 43.2 and 44.7. Two, four and eight of Adam's steps in
a delay gave 44.4, 43.2 and 33.5.

## The guard froze a run that a backlog had thrown off

A test of `relaywood recover` ended at 67%. A second's backlog, all taken at one spot, had arrived within three rounds and thrown the loss
from 0.3 to 1.5. Left alone, a run came back in about 12 delays. But in four runs of twelve the guard cut the rate to about 1/64 just then, and
the model stayed where it had landed. Now the rate falls with the square of any participation over 1.5, and the guard stops at an eighth.
The results in [suite.md](suite.md), [race.md](race.md) and [results.md](results.md) are from before this change.

## What is still wrong

- `protein` wants shorter steps than `chess`, and nothing in the run tells us so. On `protein`, half the ceiling gives
  54.9 for 50.7, and a tenth of the input damping 53.1. A length that adapts, from how successive steps agree, is the
  next thing to try.
- Adding unsealed sums to the look-ahead made no difference with 5 s of commit latency (73 s either way).
- There are two length rules where one would be better, and the SGD rule has seven of the 20 fitted numbers.
