# Whitening the gradient

> **Superseded by [optimiser.md](optimiser.md).** Origins no longer whiten their gradients, and the study's flags that are named here are gone.

**Problem.** With a slowest step of 3.3 s, delay fixes how often the model can turn, whatever the protocol
does. The first optimiser (44e0b9c: momentum, DANA, a rate that falls with the lag) ended harrowgate at 64.4%
against 78.7%. Given the right hint, a later plain version needed 458 s for the pass mark with 64 stations.
The only big lever left was to get more out of each turn.

First we asked what any optimiser could do, with no delay. Accuracy after so many synchronous steps of
8,192 rows, each at its best rate and momentum, one seed. The mark is 77.7.

| | 20 steps | 40 | 80 |
| --- | --- | --- | --- |
| SGD | 53.3 | 66.8 | 73.2 |
| each layer normalised | 55.8 | 67.1 | 75.0 |
| Adam | 62.3 | 71.9 | 76.6 |
| Shampoo, both sides | 75.3 | 78.0 | 79.7 |
| Shampoo, input side only | 73.0 | 77.6 | 79.4 |

The input side has nearly all of the gain. That is why fragments hold whole rows, and runs know their shapes.

**Where it goes.** At the origin, with a covariance that is sealed state. The sealed step then stays linear,
so the norm bound and a checker's replay are as simple as before. A covariance of each station's own would
be simpler still, but skewed gradients only cancel if all are multiplied by the same matrix.

**Which covariance, which power.** Points from the baseline at 110 s, 640 stations, one seed, early constants:

| | inverse square root | inverse |
| --- | --- | --- |
| of the velocity | −3.1 | −2.1 |
| of single rounds' sums | −2.2 | **−0.3** |

We had expected the smooth velocity to win. Our reading is that a round holds a few skewed stations, whose
disagreement is a good sample of each layer's inputs. The winner is also the cheapest, with no matrix root.

Tried in prototypes and not kept: whitening the output side too (88 s against 99 s at its best damping, a loss
at any lower one, for twice the state); a running average of the weights (99 s against 95 s: long momentum
already averages); blocks of 32 columns (75 s against 66 s); a grid three times as coarse (77 s against 60 s).

**Result.** Seconds to the pass mark, three seeds (`relaywood-study`, with and without `--no-whitening`, which
keeps the constants that were fitted with it):

| | with | without |
| --- | --- | --- |
| `race --stations 640 --sync-rate 0.1` | 54, 46, 64 | 237, 121, 153 |
| `lag` | 174, 244, 214 | 534, 520, 556 |

The synchronous rival gets the same whitening, so this shortens the race far more than it widens our lead.
