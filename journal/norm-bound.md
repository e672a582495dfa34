# What the norm bound bounds

> Since [optimiser.md](optimiser.md), a step's greatest length does not depend on the sum, and the limit on a sum's whole reach through momentum is gone.

**Problem.** No message may move the model further than the bound, momentum included.

1. **Derive everything from the cap on one offer**, as the starting design does. That must allow for all n
   offers pointing the same way, and for momentum's full multiple. Skewed gradients mostly cancel, so a cap
   that is safe in that case is far below what honest stations need, and tight clips bias skewed data.
2. **Bound the round.** The leader has the sum before it fixes the rate, so it slows just those rounds
   that would go too far, and every station checks. The cap on an offer is then only the lesser of what the
   norms seen call for and what would let one origin alone reach the bound. Chosen.

**We were wrong about the look-ahead.** We clipped each unsealed sum in it, and thought that enough. The
independent check measured the weights that Python trainers actually *read*: with a bound of 3, one honest
seal moved them by 4.9, although the sealed step was 0.57. The look-ahead multiplies the velocity, so it
multiplies a change in it too.

The first fix (52a4470) clipped the whole offset to 3/8 of the bound and the sealed step to 1/4. The default
went from a quarter of the first weights' norm to the whole of it, so the limit on a sealed step is what it
was. That is free at the default, but a small bound then takes the look-ahead away. So the learner now
limits the *change* from one read to the next. We had feared another copy of the model, but in a large
model the last read can be worked out from the sealed state. Seconds to the pass mark, in the study, for
640 stations and three seeds:

| bound | clip the offset | limit its change |
| --- | --- | --- |
| the default, about 12 | 57, 50, 66 | 57, 46, 64 |
| about 0.9 | 112, 116, 126 | 59, 52, 64 |

With the change limited, the sealed step no longer needs so small a share. It is now half, and the default
bound is half the first weights' norm. With 60 stations in a deep tree and a bound of 0.5, a 50 s run ended
at 68.8% under the first fix and at 75.7% now (one seed; 76.5% with the default bound).

## One sum's share of the momentum

The preconditioned step has the same length whatever the sum. So a huge sum cannot lengthen a step, but it takes over the momentum,
and every step points its way until it has faded: up to 114 bounds in all, under a tight bound. Three ways to limit that:

1. **Clip against the root mean square of recent sums,** as Adafactor does. A slow station's update stands for many sweeps, and among
   few stations it is honestly 4 to 30 times that size. A limit that spares it is too loose to help.
2. **Slow every step until a sum's whole reach is within the bound,** as the first optimiser did. On noise the reach is 10 to 20 steps' length.
   By our arithmetic the default bound would then hold back ordinary runs at high rates, which is a hidden cap. Not built.
3. **Clip against the largest recent sum,** which is forgotten slowly. Chosen. The worst case fell to 11 bounds, of which 8.9 is what any
   ordinary sum does ([the table](../docs/promises.md#what-the-norm-bound-bounds)).
