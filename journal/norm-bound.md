# What the norm bound bounds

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

Limiting the change from one read to the next would need another copy of the model. Instead the whole
offset is clipped to 3/8 of the bound and the sealed step to 1/4, which add up to the bound in the worst
case. The default went from a quarter of the first weights' norm to the whole of it, so the limit on a
sealed step is what it was. A user who sets a small bound now gets a shorter look-ahead.
