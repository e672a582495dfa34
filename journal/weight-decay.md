# A faster optimiser overfits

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

This is fitted, not derived, and its thinnest margins are about half a point. A task far from these could miss.
