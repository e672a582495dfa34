# No look-ahead, DANA, or a forecast for each station

> The figures are of the optimiser before [optimiser.md](optimiser.md), and some of the study's flags that are named here are gone.

**Problem.** A gradient lands up to 3.5 s after the model was read in harrowgate, and 6 s in lag.toml.

DANA takes every gradient where momentum would carry the model if all pushing stopped. That is the same
point for every station, and with our long memory it is much too far. Instead each station forecasts where
the model will be when *its* gradient lands.

Seconds to the pass mark, three seeds, in the study (`--look-ahead`, `--sealed-only`). The constants were
fitted for the last row, which flatters it.

| | `race`, 640 stations | `lag` | `lag`, final points |
| --- | --- | --- | --- |
| none | 246, 228, not in 300 | 763, never, 763 | +0.3, −1.8, −0.1 |
| DANA | 131, 116, 107 | 651, 714, 733 | +0.7, −0.4, −0.2 |
| own forecast, sealed rounds only | 56, 48, 64 | 197, 254, 223 | +3.8, +3.3, +3.6 |
| **own forecast, with unsealed sums** | 54, 46, 64 | 174, 244, 214 | +4.6, +3.4, +3.8 |

**Unsealed sums matter less than we thought.** At first they were worth a fifth of the time, and the search
kept raising their weight, to five times what they will really add. So what helped was not the news itself
but a guess at the acceleration. Extrapolating the sealed velocity's trend gives that guess for nothing: at 640
stations, 72 s with neither, 61 s with the sums and 60 s with the trend. What is left is 4 to 12% in a
deep tree and next to nothing in a shallow one. Real processes agree: 256 stations passed at 71 s with early
sums and at 66 s without (befce8c, one run each). We did not measure partial, regional sums on their own.

## At 100 to 400 steps of lag: the look-ahead or the rate?

Plain SGD with momentum 0.9 each sweep, on the `lag` timing (`--plain`). Final points from the baseline of
75.9%, one seed:

| rate, against the synchronous one | no look-ahead | DANA | own forecast |
| --- | --- | --- | --- |
| 1 | −65.7 | −65.7 | −65.7 |
| 1/4 | −65.7 | −42.6 | −58.3 |
| 1/16 | −16.2 | −2.8 | −8.9 |
| 1/64 | −7.8 | −6.3 | −8.3 |

At the synchronous rate it falls to chance, and no look-ahead saves it. Of the 70 points from there to
Relaywood's +4.6, a lower rate gives 58, DANA at its best rate 5 more, and the rest is whitening, long momentum
and the forecast together. So the rate is the rescue, and the look-ahead is the speed. With a memory shorter
than the lag, as here, DANA is the better forecast; ours assumes that the velocity lasts.

**Again, with today's constants** (16c9198; `relaywood-study lag --seeds 7,8,9`). Final points from the baseline:

| | no look-ahead | DANA | own forecast |
| --- | --- | --- | --- |
| plain momentum, at the synchronous rate | −64.6, −66.8, −64.5 | the same | the same |
| at 1/16 of it | −6.0, −17.1, −13.7 | −1.6, −2.9, −3.2 | |
| at 1/64 | −8.8, −6.8, −7.9 | −8.1, −5.9, −6.7 | |
| Relaywood's own rate, momentum and whitening | +3.1, +2.0, +2.3 | +3.9, +2.7, +3.0 | +5.1, +3.6, +3.2 |
| its seconds to the pass mark | 493, 556, 493 | 294, 404, 318 | 107, 148, 137 |

Of the 69 points from chance to Relaywood, a lower rate gives 57 and the rest of the optimiser 10. The look-ahead
gives only 1.5, but makes the run 3.9 times as quick.
