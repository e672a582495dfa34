# Attackers just inside the bound

[colluders.md](colluders.md) says how the detector and its terms have changed since.

## The problem

The clip is four times the usual norm, because a tighter one biases skewed data. With room for a backlog
to drain, an attacker may spend five times what an ordinary station does. On the real cluster, a tenth of
the stations reversing their updates cost 7 points.

## The result

`scenarios/flip.toml`: 128 stations, attacks from 30 s of 240, baseline 78.08. One run each, at 1f20e3d.
For the first column, the conviction was disabled in the source.

| attackers | budget only | with scrutiny | attackers quarantined | honest quarantined |
| --- | --- | --- | --- | --- |
| 1 (1%) | 80.14 | 80.31 | 1 | 0 |
| 6 (5%) | 79.20 | 79.94 | 6 | 0 |
| 13 (10%) | 72.93 | 78.06 | 12 | 0 |

The rest of this page comes from a throwaway copy of the study (virtual time, the real optimiser, one
seed), on the tasks of `make_tasks.py` with 64 stations. The *odd* stations are honest, with data spoilt on
purpose: labels shifted by one, random labels, inputs times 6, or inputs mirrored and moved.

## What did not work

**A tighter budget.** The harm follows the attackers' total weight, and no clip that honest stations could
bear removes it. Ordinary stations use 0.1 to 0.37 of the clip, and odd ones up to all of it.

| task | no attack | 1 at 1.22 clips | 6 at 0.4 | 6 at 0.25 |
| --- | --- | --- | --- | --- |
| built-in | 79.6 | 78.6 | 79.2 | 79.6 |
| digits | 97.4 | 93.0 | 93.0 | 96.0 |
| noisy | 66.3 | 62.3 | 58.7 | 62.6 |
| one-class | 84.6 | 81.8 | 80.8 | 82.8 |

**The cosine with everyone else's sum.** Attackers averaged −0.04, and honest stations −0.02 to +0.03. But
near a minimum the gradients cancel, so this is negative for *any* station with a large, steady gradient.
It measures being unusual, and was dropped for that reason.

**The same, with slow parts filtered out.** That removes the unusual part, and most of the signal too: a slow
attacker reached under two standard errors in 30 s.

**Curvature alone.** The first guess was that the change in a station's update, dotted with the change in the
weights, must be positive for any honest loss and negative for a reversed one. Over a memory of 10 offers
it was *positive for attackers* (+7 to +15 standard errors): a station's own noise moves the model, and is
also in the mean that its next update is compared with. Over 50 offers it separates for a while (−7 against
+10), and fades as the rate falls. Taking the station's own push out of the weights made it noisier.

**The update against the model's recent move, alone.** It is strong and lasting for attackers (−5 to −30). But
it is negative for everyone early in training, and for an odd station while its data is being learnt.

## What was chosen

The last two, added, and only for stations that use over 0.6 of the clip. A station that is being learnt
has a model going its way, but its gradient yields. An attacker's does not. Every 24 offers the two scores
go into a running total that forgives 1.5 each time, and 6 convicts. Six attackers of 64:

| task | no attack | budget only | scrutiny | scrutiny, attackers at 0.55 |
| --- | --- | --- | --- | --- |
| built-in | 79.6 | 71.0 | 78.9 | 77.9 |
| digits | 97.4 | 69.0 | 92.4 | 87.8 |
| labels | 72.6 | 55.6 | 71.6 | 68.2 |
| noisy | 66.3 | 34.1 | 66.1 | 51.9 |
| one-class | 84.6 | 59.8 | 83.0 | 78.4 |
| raw-units | 85.3 | 32.1 | 83.8 | 77.7 |
| shift | 86.4 | 63.7 | 84.4 | 80.9 |
| spirals | 91.2 | 86.6 | 91.1 | 90.7 |
| unequal | 88.1 | 57.3 | 87.9 | 80.6 |

The last column is the attacker who has read this page, and stays under the threshold.

No ordinary station was convicted in any of these runs. **Five of 72 odd ones were**, four of them with
random labels. The threshold was chosen on nearly the same runs, so these figures flatter it. The setting
that convicted none took five judgements instead of three, and missed a third of the attackers. Because it
can be wrong, trusted stations are spared it.

A conviction takes about 70 offers, which is 7 s for the fastest station and a minute for the slowest, and
the slowest sometimes escape. With terms of 30 s and then 120 s, attackers came back late in the run and the
built-in task ended at 75.7. Hence the second term of eight minutes.
