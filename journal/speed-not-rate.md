# Scheduling the speed, not the rate

> **Superseded by [optimiser.md](optimiser.md).** The run now follows the user's rate, and the study no longer has the schedule that is described here.

**Problem.** A rate worked out from the user's hint is only as good as the hint. Our eleven tasks' best
rates run from 0.025 to 1.6, and the default is 0.1. Whitening changes the gradient's scale besides.

So the schedule says how far the weights should move in a lag, and the leader finds the rate.

| attempt | what happened |
| --- | --- |
| Divide by a running estimate of the signal, and cut the rate of a round that would overshoot (816ed06) | Good until the lag estimate grows, as it does when distant stations first report. The velocity is then too high, the rate goes to 1e-10, and the model coasts blind. One `lag` task ended 62 points down, and starved.toml, on real processes, at 44.9% |
| Pick each round's rate so that the velocity has exactly the wanted length | As quick, but a round's weight then depends on who is in it, so a slow station's heavy update would be scaled down. Not kept |
| **Raise the rate while the velocity is short; scale rate and momentum together when it is long** (76867a6) | Steering never stops, and the only state is the rate. Chosen |

**A fixed speed has its own failure.** A disk stall once left rounds with 0 to 9 of 24 stations for 6 s. The
model went at full speed wherever those few pulled, from 77% to 62%. Now the speed falls with the turnout.
In the study's `stall` profile that raised the final accuracy by 2.8 points on the built-in task, and by up
to 4.0 on the others; none lost more than 0.2.

**The constants** came from an evolution strategy over 18 cases at once: ten tasks, 8 to 640 stations, and the
`race`, `lag` and `starved` timings. The score was the log of the time to the pass mark, with a penalty for
ending under it. The tasks below were among those cases (all but parity), so they are not a blind test. We
guessed that more stations would want more speed; the fitted power stayed near zero, and it was dropped.

Seconds to the pass mark, and final points above the baseline, for 64 stations (`relaywood-study race`):

| task | seeds 1, 2, 3 | worst end | hint 0.01 | hint 1 |
| --- | --- | --- | --- | --- |
| built-in | 94, 131, 116 | +1.9 | 217 | 94 |
| label skew | 71, 84, 59 | +1.5 | 164 | 71 |
| feature shift | 102, 121, 95 | +6.3 | 146 | 102 |
| one class a station | 87, 95, 116 | +2.0 | 185 | 87 |
| shards of 8 to 4,096 rows | 94, 75, 72 | +0.4 | 200 | 94 |
| raw units | 44, 48, 41 | +17.3 | 42 | 44 |
| 400 features | 36, 44, 44 | −0.5 | 48 | 36 |
| 20% wrong labels | 30, 29, 31 | +1.8 | 56 | 30 |
| spirals | 334, 194, 277 | −0.2 | 178 | 334 |
| parity | 171, 72, 126 | +0.1 | 234 | 217 |
| handwritten digits (real) | 61, 38, 31 | −0.2 | 84 | 46 |

The baseline takes 1,200 s over its 360 steps. The study is close to the real thing: it gave 54 s for 640
stations where real processes took 60 s, and 174 s for `lag` where they took 140 s and 176 s.

Progress is counted in lags, so an overloaded machine costs accuracy. One 45 s run at a load average of 800 had a
loop of over a second, got through 24 lags, and ended at 64.9% against a 360-step baseline of 77.9%.

**The rival** has its own constants from the same kind of search, on four tasks with 640 stations. Our norm bound
turned out to be slowing it, so it now runs without. Seconds to the pass mark, three seeds, with no faults
for the rival and one plan for all its tasks (`lab race` searches further for each):

| | Relaywood | synchronous |
| --- | --- | --- |
| built-in | 54, 50, 59 | 143, 136, 157 |
| label skew | 75, 61, 64 | 178, never, 178 |
| feature shift | 66, 72, 78 | 136, 157, 143 |
| one class a station | 66, 69, 64 | 143, 189, 157 |

That is 1.8 to 2.8 times as fast, and short of the 4 that we aimed for. A mean lag of 1.4 s against a step of
3.5 s is a ratio of 2.5, and both sides need about 40 of them.
