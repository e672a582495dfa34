# Where to precondition: at the origins, or at the seal

**Problem.** The optimiser had been fitted to small MLPs, and a small GPT ended 20 points under
synchronous Muon. Two designs might mend that. In **A**, origins apply a shared preconditioner and
the sealed step stays linear. In **B**, origins send plain gradients, and every station runs the
optimiser on the sealed sum.

**Decision.** B, with a stored Shampoo-like preconditioner on both sides of every matrix. It beat
synchronous Muon on the GPT, on the tenfold GPT, in a fine-tune and on the residual network.

## How it was measured

`bench/designs` trained in virtual time, and its `runs.jsonl` has every run. It has since been removed: it was last
changed in `431cc42`, and still runs at `17b7489`. Figures are next-byte accuracy on the validation rows of the suite's tuning languages. *T* is the slowest
station's step. Unless stated: 0.24M parameters, 8 stations with two languages each, speeds that
differ 13-fold, 240 T, 4.3 rounds in each T, and a commit latency of 0.15 T. Synchronous rivals step
once a T, and their fast stations accumulate. A rate of *r* moves each tensor by an rms of 0.2 *r* in
each T. Weight decay is 0.1, and was not tuned.

**Every figure is one seed, unless two are given.** No GPU could be had, so the runs are few and
short. Accuracy is still rising steeply when they end, which magnifies differences. Four pairs of
seeds agreed within 0.6, but near-identical settings scatter by about 1. The rivals had two or three
rates each, and our recipe had far more trials.

## The designs

The rate is 0.02 and falls linearly to zero. Covariances are of single rounds' sums, remember 8 T,
and are inverted every 2 T. Powers are those of the inverse, for the input side and the output side.

| | accuracy |
| --- | --- |
| synchronous AdamW, at 0.0025 / 0.005 / 0.012 | 27.6 / 28.2 / 24.7 |
| synchronous Muon, momentum of 10 T (at 0.04: 37.8. Of 5 T: 36.5; and on every matrix: 35.3) | 37.8, 37.4 |
| synchronous Muon at 0.03, decaying over only the last 30% | 39.5 |
| A: powers ½ and ½, before the momentum | 32.8 |
| B: Muon on every matrix, at 0.025 | 35.4 |
| B: powers 1 and ½, the output side diagonal | 36.8, 37.3 |
| B: powers ½ and ½ / 1 and ¼ / 1 and ½ | 38.7 / 38.5 / 38.9 |
| B: powers ½ and ½, in blocks of 64 | 37.7 |
| B: plain inverses, the output side damped by 0.3 / 1 / 3 | 38.4 / 37.7, 37.8 / 38.8 |
| **B: plain inverses, the output side first scaled by its diagonal, and damped by 1** | **41.5, 41.4** |
| the same, damped by 3 | 39.0 |

With 13 rounds in each T, powers of 1 and 0 gave 38.1, ½ and ½ gave 39.7, and 1 and ½ gave 40.1. A
had one run at this size, and three on a GPT of width 32, where its best was 28.8 against B's 30.0.
Its preconditioner was applied to the sum, which is fresher than origins could manage.

The winner needs no eigenvectors. With each covariance in units of its mean eigenvalue, the input
side is (*C* + 0.03)⁻¹. The output side is *G* (*S* + 1)⁻¹ *G*, where *G* = (diag *R* + 0.01)^-¼ and
*S* is *GRG*. It needs only shapes: embeddings and the output layer are matrices like the rest.

One change at a time to the winner (41.5):

| | accuracy |
| --- | --- |
| a rate of 0.005 / 0.01 / 0.045 / 0.09 | 33.5 / 37.0 / 41.0 / 35.2 |
| a flat rate that decays over the last 30%, at 0.01 / 0.02 | 41.2 / 42.4 |
| no weight decay, at 0.045; cautious weight decay | 40.0; 40.9 |
| blocks of 64 | 39.7 |
| 2.2 rounds in each T | 38.3 |
| origins round to ¼ of an update's rms: for each tensor, with clipping / for the whole model | 41.2 / 40.3 |
| a quarter of the stations away for a fifth of the run | 40.4 |
| a commit latency of 1 T; looking ahead half the delay; or along averaged steps | 33.1; 32.5; 31.8 |

A long commit latency is dear, and no look-ahead that we tried made up for it. (The rivals pay no
latency at all, and would take half as many steps with that one.)

## The recipe

These change one thing each, from powers of ½ and ½ (38.7): a momentum of 8 T, a warm-up of 10 T, and
a look-ahead of the station's own delay plus 1 T, along the last step.

| | accuracy |
| --- | --- |
| momentum of 3 T / 20 T / 2 T plus a tenth of the age | 35.2 / 38.0 / 38.3 |
| Nesterov's mix at 0.14, in place of one round over the memory (0.03) | 35.1 |
| look-ahead of half the station's own delay | 38.3 |
| warm-up of 1.5 T | 39.2 |
| vectors normalised for each tensor, in place of Adam | 38.4 |
| decay over the last 60%, at 0.007 / 0.02 / 0.06 | 37.6 / 39.6 / 33.7 |
| decay over the last 30%, at the same rates | 38.7 / 41.2 / 33.2 |
| linear decay, with 13 rounds in each T, at the same rates | 36.3 / 39.7 / 39.4 |
| a rate that also falls as (1 + age / 9 T)^-0.8, from 0.06 | 34.0 |
| all that suited the MLP race: that fall, a momentum of 2 T, a mix of 0.14 | 29.1 |
| origins round to 1 / ¼ of an update's rms, with a step for each tensor | 36.5 / 38.8 |
| origins round to 1 / ¼ / 1/16, with one step for the whole model | 34.0 / 37.7 / 38.4 |

The best rate is four to six times AdamW's. **No schedule kept a rate three times off within 1 point.**
The preconditioner amplifies the origins' rounding, so that must be finer than it was.

A GPT of width 32, trained for 120 T with 13 rounds in each, scores 30.0 and resolves less:

| | accuracy |
| --- | --- |
| inverting every 0.3 T / 4 T | 30.2 / 29.9 |
| covariances of the momentum | 29.5 |
| clipping at 4 times the upper quartile of the norms | 30.3 |
| revising a slow gradient by its change of loss | 30.2 |
| a flat rate, scoring averaged weights; and with gradients taken 70% of the way to them | 29.9; 30.0 |
| a quarter away for a fifth of the run, the rate times participation to the power 0 / 1 / 4 | 29.6 / 29.6 / 29.1 |
| the same at power 0, with their backlog refused and not weighted by (bound / age)² | 29.6 |
| three quarters away, power 0 / 1 (during the cut: 23.1 / 25.8) | 29.2 / 29.3 |

With Muon there (28.3), looking ahead along an average of recent steps gave 27.2.

## Other workloads

| | synchronous AdamW | synchronous Muon | B |
| --- | --- | --- | --- |
| 2.55M parameters, 160 T; plain inverses in blocks of 256, not scaled by the diagonal | | 37.7 at 0.012 | 42.4 at 0.007, 43.2 at 0.02 |
| fine-tuning from 23.0, 90 T; powers ½ and ½ | 30.7 at 0.001, 34.8 at 0.003, 36.5 at 0.009 | 35.8 at 0.004, 39.4 at 0.012 | 38.1 at 0.004, 42.3 at 0.012, 40.8 at 0.036 |
| the residual network with BatchNorm, 120 T; the winner, not retuned | 87.1 at 0.005, 87.0 at 0.015 | 88.9 at 0.01, 89.3 at 0.03 | 90.1 at 0.02, 89.2 at 0.06 |

No fine-tune was below its start at any of five checks. There both rivals did best at the highest rate tried, and decayed
linearly where B decayed over the last 30%, so the margin is overstated.

## When the links set the pace

The winner, for 160 sweeps of 13 steps each, with the rate and memories counted in sweeps.

| | accuracy |
| --- | --- |
| on time | 32.2 |
| half a sweep late; and favouring the newest gradients strongly | 30.9; 28.9 |
| **one sweep late, looking one step ahead** | **30.3** |
| with no look-ahead / 2.5 steps / 2.5 averaged steps | 29.4 / 29.2 / 29.7 |
| at a third of the rate | 27.0 |
| the step rounded to four times its rms, with the remainder carried | 29.8 |

## Wrong guesses, and what was not tried

We expected Muon to win, and a stored preconditioner to be a cheap second best. We also expected one
side to be enough, and it lost 2 points.

Not tried: fewer Newton-Schulz iterations and NorMuon (moot once Muon had lost), unsealed sums heard
early, churn, and rounding at more than 8 stations.
