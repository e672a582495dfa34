# A faster optimiser overfits

> **Superseded by [optimiser.md](optimiser.md).** The run no longer adds a penalty of its own, and the study's `--no-decay` is gone.

**Problem.** The baseline's rate is picked by test accuracy, so it also picks when to stop. We get far further
in the same time. On the built-in task that is a gain, but on smaller data sets accuracy peaked early and
then fell, which breaks the promise. There is no validation set, and holding rows back would cost data.

Final points from the baseline, 64 stations, one seed (`relaywood-study race`, `--no-decay`):

| | built-in | label skew | 400 features | wrong labels | parity |
| --- | --- | --- | --- | --- | --- |
| no penalty | +1.8 | −2.2 | −5.8 | −16.6 | −3.3 |
| the rule | +2.0 | +2.2 | +0.1 | +1.8 | +1.7 |

| rule for an L2 penalty | what happened |
| --- | --- |
| one number for all | 0.001 loses 6 points on wrong labels, and 0.01 loses 6.5 on the built-in task |
| from the rows and the loss, capped by the hint and the run's length | a hint ten times too high lost 11.8 on wrong labels |
| the same, with the cap given half a say (befce8c) | a run three times as long lost 4.2 there |
| from the rows and the loss alone, in step with each tensor's inputs | all eleven tasks pass, whatever the hint. But hidden layers of 256 lost 2.9 on unequal shards and 2.6 on digits |
| with the root of the inputs above 64 | those two recover to −0.2 and −0.4, but 400 features lose up to 3.1 |
| **in step with the first layer's inputs, and the root for the rest** | the better of the last two in each case. Chosen |

We were sure that the hint had to take part, to protect tasks that need large weights. Spirals and parity were
added to show it, and pass without. They pay in time instead: spirals take up to 334 s where they took 173 s.

## Tasks that it had not seen

That rule missed by 23 points on shards of 1 to 2,000 rows. The harmonic mean let the smallest shards set the penalty,
and a penalty that raises the loss raises itself. So we drew 280 tasks with a throwaway script: clusters or a teacher
network, 8 to 100 features at a scale of 0.3 to 3, 2 to 40 classes, up to 20% wrong labels, and six shapes of model.
We scanned the penalty on the first 120, with 32 stations for 150 s in the study, and compared rules on the rest.

| rule | tasks | misses (worst) | the old rule's |
| --- | --- | --- | --- |
| a geometric mean of the rows, and a weaker power of the loss | 121-180, and 21 older ones | 8 (−8.8) | 13 (−18.7) |
| the same, and less for a high hint | the same | 4 (−5.5) | 13 (−18.7) |
| the same, but in step with the rows above 32,768 (5413192) | 181-240 | 2 (−3.1); 5 (−5.6) with the hint left at 0.1 | 8 (−6.1); 8 (−5.8) |
| **the same, and less for faint features** (42b90a8) | 181-240 | 2 (−1.3); 2 (−5.8) with the hint left at 0.1 | the same |
| | 241-280, never looked at before | 2 (−2.3) | 3 (−24.9) |

With the root of the rows throughout, the built-in task lost 0.4 points and a tenth of its speed, hence the bend. It
now ends 2.1 to 2.3 points up, against 1.9 to 2.5. The hint does help after all, but only if the user gives a good
one. With features a tenth of the usual size and the default hint, two tasks still ended 21 and 32 points down. The
whitener already holds the energy of the first layer's gradient and of its bias's, and their ratio is the features' mean
square. Scaling that layer's penalty by it left those two 9 and 6 points up.

This is fitted, not derived. About one such task in twenty still misses, mostly with few rows and noisy labels.
