# What limited the race

> The figures are of the optimiser before [optimiser.md](optimiser.md), and some of the study's flags that are named here are gone.

**Problem.** We reached the pass mark in 68 s, against 154 s for synchronous training, and wanted 4 times. Anything
that makes a better optimiser helps the rival too, so the question was what holds back only us.

**How we knew.** We gave the study (640 stations, two seeds) powers that no station has. Points from the mark:

| | at 20 s | at 40 s |
| --- | --- | --- |
| as it was | −12.5 | −2.4 |
| minibatches six times as large | −12.1 | −2.3 |
| 1.75 times the speed | −16.7 | −3.4 |
| that speed, and each gradient taken at the *end* of its step | **−2.7** | **+0.9** |

We had suspected the noise of the slow stations. It was their staleness.

## 1. Revising a stale gradient (71a4cbc)

What was tried against it, at 1.5 times the speed. The variants were throwaway changes to the study.

| | at 20 s | at 40 s |
| --- | --- | --- |
| nothing | −13.6 | −2.6 |
| send a slow station's last gradient again in every round, with or without a kick when it changes | −21 to −23 | −6.6 to −7.9 |
| extrapolate from the station's last two gradients | −16.8 | −3.9 |
| look further ahead | −18.3 | −4.0 |
| look less far | −10.7 | −1.7 |
| correct each layer, with a curvature made from its own gradient (two forms) | −11.7, −10.3 | −2.3, −2.2 |
| let quick stations count for more at first | −9.0 | −1.1 |
| **multiply the gradient by exp(change in the loss / loss)** | **−7.4** | **−0.8** |
| the same, but linear and allowed to reverse the gradient (at 1.75 times) | diverges | |

The winner is one dot product. A station that holds one or two classes pulls mostly in one direction, "more of
mine", and that is also the direction in which the model overshoots. The gradient says how far the model has gone
that way since it was read. Favouring quick stations added only 4% on top, and would bend the objective, so it is
out. With today's constants (`relaywood-study race --stations 640 --sealed-only --sync-rate 0.1 --seeds 7,8,9`) the
mark takes 40, 42 and 40 s, and 56, 58 and 58 s with `--no-revision`. The rival's gradients are never stale.

## 2. The first seconds (be98aed)

Real runs were 12 s slower than the study. A real station starts out of phase, and knows its step time only after
two steps. Given those two facts, the study went from 43 s to 62 s. The first few stations had the model to
themselves at full speed, the run aged by lags that were far too short, and momentum remembered it all. A run now
starts by expecting the whole roster, so the rule that waits for silent stations applies: 45 s. Timing the first
step as well gained nothing after that.

## 3. Rounding noise in the whitening (ae66544)

Models with no hidden layer ended up to 9 points under the baseline. We blamed the full inverse, but a finer grid
cured them too. A strong direction is weakened until it is under the rounding noise. The refresh scales that noise
back up, takes it for more strength, and weakens the direction further. Final points on five such tasks:

| | |
| --- | --- |
| as it was | −7.2, −4.9, −1.9, −9.0, −4.3 |
| a grid five times as fine, which costs bits | −0.2, 0.0, −0.5, −1.1, −1.8 |
| the inverse square root, which needs eigenvectors | −0.2, +0.6, +0.1, −1.0, −1.8 |
| **a floor of 0.1 under the inverse** | −0.1, +0.2, −0.1, −1.0, −1.6 |

What is left in the last two went when the L2 penalty was turned off.

## 4. New constants, for both sides (99d8b0b, 283c3ff)

The L2 penalty is now phased in, which took 8% off the race, and two fifths off the time on unequal shards. Both recipes were then
refitted by an evolution strategy: ours on about fifteen cases (16 to 640 stations, speeds shuffled or equal, no skew, the
`lag` timing, short runs, other tasks), and the rival's on the race alone. The rival has the floor and the phasing too,
and gained 0.8 points at 40 steps.

The study had flattered us in two more ways. Its loop was 0.17 s, where real delivery takes 0.22 to 0.29 s. And real stations hear only parts of a
sum early: with early sums ignored, four real runs averaged 72.4% at 30 s, against 72.3% with them. Doubling the weight
of the velocity's trend gave 73.3%. Shorter rounds gave 71.8%, on a machine that they overloaded.

Not kept: an average of the weights (no gain), and whitening the output side too. That gave us 5% for twice the
whitening. It gave the rival about a point at 33 steps, so an optimiser with it would narrow our lead.

## Other tasks

With 64 stations at `4941082` (`relaywood-study race --sealed-only --seeds 7,8,9`, and the best hint). The study's timing
is harsher than it was for [the older table](speed-not-rate.md), so the two cannot be compared line by line.

| task | seconds to the pass mark | worst end |
| --- | --- | --- |
| built-in | 98, 139, 90 | +1.3 |
| label skew | 106, 86, 74 | +0.3 |
| feature shift | 130, 145, 106 | +5.0 |
| one class a station | 106, 86, 106 | +2.5 |
| shards of 8 to 4,096 rows | 69, 76, 53 | +0.9 |
| raw units | 58, 58, 44 | +15.3 |
| 400 features | 50, 43, 49 | +0.2 |
| 20% wrong labels | 30, 28, 31 | +3.1 |
| spirals | 767, 456, 555 | −0.2 |
| parity | 209, 295, 177 | +2.3 |
| handwritten digits (real) | 276, 456, 760 | −0.8 |

A small cluster is held back by noise rather than staleness (four times the minibatch takes a third off), so it gains
less: on one timing, the first refit made 640 stations twice as quick, and the ten other tasks 1.5 times (from 0.8 to 3.5).

**Two tasks got worse.** Spirals took 194 to 334 s in the older table. The second refit cost them about a third, and we
have not traced the rest. Digits peaks early, at +0.8, and [the new L2 penalty](weight-decay.md)
then drags it to the edge of the mark: with `--no-decay` it passes for good in 17 to 26 s. The penalty also
depends on the hint, and a bad one can now break the promise: digits ends at −2.2 with a hint ten times too low, and
wrong labels at −2.5 with one ten times too high (one seed each).
