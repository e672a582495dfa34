# For a user of Adam or Muon, their own length, decay and time

**Problem.** [The preconditioned step](optimiser.md) worked on transformers and failed on regressions, which is what the first user has.
Given the AdamW that was tuned for it, a GRU on 15 weather sites overfitted, and a model of embedding tables underfitted. The step was
three of Adam's for each *mean* delay, cut short by a cap. But a rate and a decay that were tuned together are also the user's regulariser.

**Decision.** Keep Shampoo's direction, and take everything else from the user. [One page](../docs/your-settings.md) says how.

Figures are from virtual time, for one seed, unless they say otherwise. Such a GPT's score varies by about a point from run to run, and a
table's by half of that. Most came from a forerunner of `bench/suite/virtual.py`, with a switch for each idea, on shorter runs than the
suite's. The switches were not kept. We fitted on the tables, `weather`, `flights` and GPTs, and never ran the suite's three held-out workloads.

## First, take things out

Time is counted in the slow stations' steps, each is one of the user's, there is no cap, and tables go value by value. That was most of it:

| | `weather` | `flights` | `flights`, Muon | GPT | GPT, Muon | fine-tune, Muon | `splice`, Muon | `chess`, Muon's rate × 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| synchronous | 47.1 | 25.7 | 29.4 | 27.3 | 39.8 | 44.8 | 96.0 | 77.4 |
| ours | 46.6 | 25.5 | 28.2 | 35.1 | 40.2 | 45.9 | **86.1** | **52.1** |

A table that is declared as a vector, and given a fixed length like any other, reached 10 on a toy of 500 embeddings. With Adam's own step it reached 55.

## Muon itself, on the sums?

| direction for Muon's matrices | `splice` | `chess` | GPT |
| --- | --- | --- | --- |
| Newton-Schulz on the momentum | 95.6 | 80.5 | 34.7 |
| Shampoo, and then Newton-Schulz | 95.7 | 81.7 | 38.0 |
| Shampoo, with a power of ½ on the inputs, from three inverses (a shorter delay) | 93.8 | 80.7 | 38.8, against 40.2 |
| Shampoo, damped more as the loss falls | 93.8 | 81.2 | 36.4 |
| **Shampoo, damped more when rows are few for the inputs** | 95.4 | 79.7 | 38.0 |

Muon itself bears delay badly. Doing both is as good as our choice and needs no fitted number, but it is several times the arithmetic, and does
nothing for a user of Adam. `splice` has 240 inputs and about 2,200 rows. Muon's step stays in the span of the gradient, and whitening the inputs leaves it.

## A high rate, and inputs in their own units

Dividing each column by the root of its second moment, before the inverse, took `chess` at three times Muon's rate from 52 to 74, and
readings in raw units from 41 to 45. It changed the GPT, `weather` and `flights` by 0.1 at most. We think that it revives units that have nearly died.
A warm-up of 15 delays added nothing to it. Later versions gave 61 to 75, against 77. On the suite's longer run, with its own tuned rate, it is Muon that collapses: 39.8, against our 70.7.

## Adam's step is not a fifth of its rate

That holds only while the gradient is mostly noise. The suite then tuned `flights` to a low rate, and real stations scored 18.7 against 26.4. We had
blamed the tables, but the matrices were too slow. Grafting needs no more state, since the momentum and the second moment say how steady the gradient is.

| a matrix's length, for a steady share *s* | `flights`, low rate | an MLP at a low, constant rate | weights that must go far | raw units |
| --- | --- | --- | --- | --- |
| synchronous | 26.4 | 95.4 | 61.4 | 36.7 |
| 0.2 | 22.2 | 81.8 | 78.9 | 44.4 |
| about *s*, if that is more | 27.3 | 89.1 | 89.2 | 39.8 |
| **about √*s*, as Adam's is** | 27.2 | 94.5 | 94.3 | 42.8 |

The last three columns are means of three seeds. We first chose the middle row, because on one seed the last had cost 9 points in raw units. That was noise.

## A long momentum is a higher rate

With those changes the weather sites overfitted again, over 600 steps: 45.5 on real stations, against 47.0. Our first virtual runs had hidden it, by giving
the quick stations smaller batches than they really have. Without grafting it was 45.9, and with more damping 45.0. The cause was the momentum, whose memory
grew to 30 steps. A step's length is fixed, so noise then carries the weights further than under Adam. Held to ten steps, it gave 46.5.

## When the rate falls

A script with no scheduler ran at a constant rate, and ours averages 0.6 of that. The toy of 500 embeddings needs all of it: 84 against 98. Cooling
everything over the last 40% helped tables of rows by about half a point, and cost `weather` and the GPT as much or more. So only what goes value by value cools late.
That cost `flights` half a point with Muon, so it is left out when there are fewer rows than parameters.

## Large models

A GPT of width 384, on the path for large models, scored 28.5 where Muon scored 37.0. With blocks of 256 it scored 33.9, and with wide blocks
on the inputs alone 29.8. So Muon's matrices keep wide blocks up to 64M parameters. Beyond that the leader has no time for them.

**The rest of that gap is open.** In these runs a delay was 1.5 to 1.75 steps, and the batch was small. At a width of 128 we scored 30.6 against 33.7. None of
these closed it: less damping of rows, inputs or outputs; a longer look-ahead; a lower rate; a head stepped by Adam; no partition. Leaving out the damping
towards Adam gave a point back, and cost `flights` 3.6. Covariances about the momentum, which help SGD, made no difference.

A second search, at a width of 128, started from 35.4 against Muon's 37.3. Everything that it tried was worse:

| a warm-up over a tenth of the run | Newton-Schulz after Shampoo | statistics that remember 4 times as long | 0.4 times | a shorter momentum | a longer one at first |
| --- | --- | --- | --- | --- | --- |
| 34.4 | 33.8 | 32.3 | 34.1 | 34.1 | 34.6 |

## The weather sites still overfit a little

On real stations the test score peaks about level with AdamW's last, and then falls by half a point. In virtual time, over two seeds, AdamW's
case scored 46.3. It scored 46.7 with 0.6 of the rate, and the same with thirty times the damping towards Adam. With none of that damping it scored 45.8. For Muon's case, a cool-down over the whole run,
a shorter momentum and a longer look-ahead each changed it by 0.1 at most. Both remedies make the step slower for every model, so we took neither.

## Fourteen numbers: not reached

The aim was at most 14 fitted numbers, and [there are 25](../docs/learning.md#the-fitted-numbers). We tried to put a derived value in the place of each likely one. Times are
geometric means from `relaywood-study`, given SGD at 0.1: nine races of 640 stations on four tasks, and ten tasks on 32 stations with two seeds.

| | races | ten tasks |
| --- | --- | --- |
| before the search | 36.7 s | 18.7 s |
| `look_ahead` and `revision` at their derived value of 1 | 40.1 s | 19.3 s |
| no `sgd_half_life`: the length goes by the root of the momentum's memory | 37.7 s | 19.8 s |
| the same, by the memory itself | 37.7 s | 20.0 s |
| the first of those, and no `FEWEST_INPUTS` | 38.0 s | 24.4 s |

With the derived look-ahead, and no `adam_lead`, the GPT lost 1.5 points and `chess` 1.8. A cool-down over the whole run cost the GPT 0.6 more. Without `sgd_steps` the built-in race was no slower, but it is
all that keeps a fine-tune's steps as short as its low rate asks. Each removal costs a few percent of the time to the mark, which is the
number that matters most. So they stay.
