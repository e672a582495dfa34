# Does the coarse stream learn faster?

It sends a seventh of the bits. [`bench/thin_links`](../bench/thin_links) asks whether that buys anything, on real stations whose links make a
full-width sweep last over 30 of the slowest steps. [Large models](../docs/large-models.md#does-it-learn-faster) has the results.

## At first it learnt less

The first coarse run of the sensor regression scored an R² of 17 in 45 sweeps. The full stream scored 22 in 12, and synchronous Muon 40 in ten
steps. We looked for the cause in virtual time, with the product's optimiser and lattice, eight fragments, and sums that land two rounds late. Each
figure is one run on validation data, with 62 sweeps of eight steps. The GPT has two blocks and eight stations.

| | weather | GPT |
| --- | --- | --- |
| exact sums outward, finely rounded updates | 37.2 | 29.0 |
| the lattice alone | 34.1 | 29.4 |
| origins' coarse rounding alone | 19.2 | |
| both, as the coarse stream has them | **18.4** | 27.8 |
| + rounding errors that start out random, and not at zero | 18.6 | |
| + a third of the rate | 19.2 | |
| + origins' step halved, at 1.4 bits | 21.4 | |
| + only a third of the origins rounding coarsely | 21.7 | |
| + no Nesterov term | 22.9 | |
| + a memory of 3 delays, not 1.5 | 32.7 | 28.1 |
| + a damping of 0.3, not 0.03 | 41.4 | 28.1 |
| + a damping of 1 | 42.8 | 28.0 |
| **+ a memory of 3 and a damping of 0.3** | **43.8** | **28.4** |
| + a memory of 6 and a damping of 0.3 | 44.9 | 28.4 |

We had guessed that the noise was simply too strong, and began to design a way for stations on fast links to round more finely. The table ended
that: a third of the noise was nearly as bad. The trouble is what the preconditioner does with it. A gradient lies mostly in a few directions, and rounding is
as strong in all of them. Evened out, the thousands of directions that hold only rounding take up the whole step. More damping leaves them faint. A longer
memory lets one update's rounding error cancel against the next, which carries it back.

So the coarse stream has a recipe of its own, `Recipe::COARSE`. Its damping has since come down to 0.1. With 187 sweeps, the GPT scored 32.1 without it and 32.6 with it. A memory of 6 scored 30.8, though
at three times the rate. A lattice of seven steps in place of five moved the GPT by +0.1 and the regression by −0.3, and saved a fifth of the bits.

**That recipe is not only the coarse stream's gain.** With 37 sweeps of exact sums, it took the regression from 33.1 to 41.8, and the GPT from 26.2 to 25.0. The
full stream keeps the usual recipe, since a run with so few sweeps would be given the coarse one. The step has since changed, and the real full-width runs of the regression rose from 36 to 43.

## Rounding by the link

The GPT still scored 36, against DiLoCo's 40. We tried it again in virtual time, with the suite's whole GPT, 16 stations and four fragments. Each figure is one run on
validation data. Sums land a quarter of a sweep late. Where origins round *by the link*, the links run evenly in ratio from 1 to 25.

| | sweeps | bits inward on the slowest link, and outward | score |
| --- | --- | --- | --- |
| as it was | 245 | 0.57, 0.74 | 36.9 |
| twice the rate | 245 | 0.55, 0.79 | 36.4 |
| a longer momentum, no Nesterov term, and a damping of 0.1 | 245 | 0.57, 0.73 | 36.2 |
| a damping of 0.03 | 245 | 0.59, 0.73 | 37.3 |
| that, and origins that round finely | 245 | 2.97, 0.74 | 43.9 |
| no rounding to speak of either way | 245 | | 43.1 |
| origins round by the link, with a damping of 0.1 | 245 | 0.87, 0.73 | 41.2 |
| **the same, with half the bits and so more sweeps** | 380 | 0.51, 0.46 | **45.0** |
| half the bits at every origin | 380 | 0.33, 0.46 | 37.0 |

No change of recipe helped. **The lattice costs nothing, and the origins' rounding costs seven points.** Only the slowest links need to pay that. And once they
are the only ones, they can pay more, so that everybody gets more sweeps. We had dropped this idea for the regression, where a third of the noise was nearly as bad. That was before
the damping. The regression now scores 44 to 46 in every variant, and a little more with coarser rounding, since it overfits.

At first each origin's step followed from its link alone, by a table for Gaussian values. Real gradients have heavy tails, and took 0.33 bits where the table said 0.57. So an origin now goes by the sizes
of its own updates.

## Real stations gained little of that

They took 340 sweeps and scored 35 to 36.5. The difference is delay. With eight fragments on full links, each hop takes most of a round, and a seal came half a
sweep after its update. A trainer's step adds a quarter. With that delay, on the real runs' seed:

| sums land late by | the forecast | bits outward | score |
| --- | --- | --- | --- |
| a quarter of a sweep | a quarter of the last change | 0.45 | 44.2 |
| three quarters | the same | 0.45 | 33.9 |
| three quarters | **the whole change** | 0.46 | **37.5** |
| three quarters | the leader rounds weights that are 0.8 of a step ahead, and stations add a quarter | 0.64 | 39.2 |
| three quarters | the same, 1.4 steps ahead | 0.78 | 37.1 |
| three quarters | the whole change, at half the rate | 0.46 | 35.2 |

A quarter of the change had gained a point at the short delay, and we adopted it. That was a wrong guess, and it is gone again. The leader's own forecast has no rounding in it, but its bits
would cost a fifth of the sweeps, and that is worth as much as it gains.

A model of 400M has 385 fragments, so its seals come within a small part of a sweep. The first table should then be the guide, but **we have not shown that**. This benchmark cannot have so many fragments,
because a seal would be as long as its change.

We did not try local steps at the origins. Each would need an optimiser's state of its own, which is what the coarse stream took away.

## The rivals

Both run in virtual time, and get every bit of the slowest link, with no headers, round trips or waiting.

**DiLoCo** sends four bits each way at once, so it may take an outer step every 18 of the slowest steps. No outer step is late, which is better than streaming can do.
A trial of the GPT takes six minutes of a core, so we climbed by hand. An earlier search of ten points, which was not kept, found the outer rate and momentum to matter most:
from 39.1 at 0.7 and 0.9 to 41.5 at 1.4 and 0.8. At 2 it diverged. `bench/thin_links/tuned` has three more around that best one, which reached 41.8, and eleven for the regression.
Longer periods were not tried. Each search might gain a little more.

**Muon on a ring** sends 32 bits, and so has time for ten steps.

## Why DiLoCo wins on the GPT

The GPT scores 27 to 29 as soon as it has learnt pairs of bytes, and then stays there for about a hundred steps of any optimiser that we tried. A third of a run on the coarse stream has
about that many, so it is still on that plateau, where the full stream's 45 steps have also got to.

DiLoCo's stations take 1,500 to 3,000 steps each, none of them late, and with only 16 stations the mean of their moves is worth much. Ten days of the first user's run hold about 30,000 sweeps
and 640 stations. We expect that to favour us, since DiLoCo is reported to lose more as its replicas grow in number. That has not been shown either.
