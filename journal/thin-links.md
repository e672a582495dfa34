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

So the coarse stream has a recipe of its own, `Recipe::COARSE`. With 187 sweeps, the GPT scored 32.1 without it and 32.6 with it. A memory of 6 scored 30.8, though
at three times the rate. A lattice of seven steps in place of five moved the GPT by +0.1 and the regression by −0.3, and saved a fifth of the bits.

**That recipe is not only the coarse stream's gain.** With 37 sweeps of exact sums, it took the regression from 33.1 to 41.8, and the GPT from 26.2 to 25.0. The
full stream keeps the usual recipe, since a run with so few sweeps would be given the coarse one. The step has since changed, and the real full-width runs of the regression rose from 36 to 43.

## The rivals

Both run in virtual time, and get every bit of the slowest link, with no headers, round trips or waiting.

**DiLoCo** sends four bits each way at once, so it may take an outer step every 18 of the slowest steps. No outer step is late, which is better than streaming can do.
A trial of the GPT takes six minutes of a core, so we climbed by hand, and `bench/thin_links/tuned` has every point: ten for the GPT and thirteen for the regression.
The outer rate and momentum mattered most, from 39.1 at 0.7 and 0.9 to 41.5 at 1.4 and 0.8. At 2 it diverged. Longer periods were not tried. Each search might gain a little more.

**Muon on a ring** sends 32 bits, and so has time for ten steps.

## Why DiLoCo wins on the GPT

The GPT scores 27 to 29 as soon as it has learnt pairs of bytes, and then stays there for about a hundred steps of any optimiser that we tried. A run on the coarse stream has
245 steps, and a third of it has 80. So the short run is still on that plateau, where the full stream's 46 steps have also got to.

DiLoCo's stations take 1,500 to 3,000 steps each, and with only 16 of them, the mean of their moves is worth much. Our steps are nearly as good as synchronous ones: in 240 steps on a free
network, with more data in each, AdamW scores 31 and Muon 43. There are just too few of them. In virtual time, sums that were neither rounded nor sent coarsely gained 2.6 points,
which would not close the gap.

Ten days of the first user's run hold 29,000 sweeps and 640 stations. We expect that to favour us, since DiLoCo is reported to lose more as its replicas grow in number, but **we have not shown it**.
