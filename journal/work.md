# A budget of work

[colluders.md](colluders.md) has the overdraft and the longer term that were added since.

## The problem

One partly trusted station of 64 handed in a fixed random vector, no longer than its own gradient. Accuracy fell from 77.5% to
between 55 and 68%. Its allowance is a plain norm, and it used a quarter of that. But the step amplifies flat directions, where no
honest gradient pushes back. The poisoning detector looks only at heavy stations, and only for pushing uphill.

## The idea

A gradient times a move is a change in loss. An honest station can bring about only as much descent as its loss has to give. A
station of *n* that does *W* of work against the others' curvature raises their mean loss by about *W* / 2*n*. So work measures harm,
whatever the optimiser, and a parent can read it from the weights alone.

## What was tried

An earlier trial in the study, with the step of that time, gave the points lost to one attacker of 64:

| | fixed vector | cancels its past work | pulls to old weights |
| --- | --- | --- | --- |
| no defence | 51 | 15 | 13 |
| a budget in the preconditioner's metric | 6 | 4 | 2 |
| work along the moves that follow, over 512 sweeps | 0 | 0 | 7 |
| and a budget for braking, with its own threshold | 0 | 0 | 0 |

The first needs the optimiser's state, which not every parent has. The last one's threshold was fragile: at a third of it, honest runs lost 7.

So we recorded every station's debts with no defence, in a throwaway copy of the study: `brief`, 64 stations, nine tasks, SGD and Adam, one
seed. These are the greatest debts, in nats, on the built-in and one-class tasks. The first loss is 2.3.

| | drawn, 64 sweeps | drawn, 512 | resisted, 64 | points lost |
| --- | --- | --- | --- | --- |
| the busiest honest station | 1.1 to 1.9 | 0.25 to 0.5 | 0 to 0.7 | |
| a fixed vector of its own gradient's length | 274 to 464 | 133 to 233 | 0 | 15 to 37 |
| the same, at a twentieth of the clip | 1.7 to 5.3 | 0.7 to 2.5 | 0 | 0.3 to 1.1 |
| a new vector every 30 sweeps | 440 to 687 | 57 to 93 | 0.2 | 5 to 11 |
| cancels its work over four spans of time | 53 to 89 | 14 to 25 | 11 to 21 | 24 to 28 |
| pulls to old weights | 0.2 to 12 | 0 to 0.8 | 47 to 63 | 14 to 19 |
| one bias alone | over 60,000 | over 28,000 | 0 | 1.7 to 3.3 |
| reversed, at 1.2 clips | 1.0 to 1.6 | 0.3 to 0.6 | 0 to 1.1 | 0.7 to 2 |

- **Honest stations all do nearly the same work,** since they all come down from the same loss. Over the 18 runs the busiest did at
  most 2.3 times the mean. That held with one class each, and with inputs in their own units.
- **Braking needs no threshold of its own.** Against the usual *braking*, honest stations reach 64 times the mean, because most do none. That
  was the fragility. Against the usual *drawing* they stay well below, so one budget serves both.
- **The shorter trail was kept.** It sees a changing vector better, and the longer one a faint vector, which does little harm.
- **Reversed gradients do little work,** so the poisoning detector stays. So does the allowance, which limits the sweeps before a conviction.

## What was chosen

A leaf may do three times the work of the busiest trusted station, or the run's first loss if that is more. Beyond that it is quarantined.
A parent cannot scale an update down, as the first trial did, since each must count once at its recorded weight.

- **The leader judges,** from each parent's debts added up. A parent that judged alone would give a fresh budget for each move.
- **Only sealed offers count.** Otherwise a leaf could undo its trail with reversed offers that are meant to miss their rounds.
- **A count sketch** stands for each vector, with signs that come from the parent's key. A sample of the values would miss an attack on one bias.

Wrong guesses:

- *That the trusted stations always show what is usual.* With only the eight slowest trusted, an honest leaf reached 1.03 budgets and
  lost 16% of its weight. Where few are trusted, the middle leaf now counts too. The worst of 42 honest runs, of 8 or 64 stations with one to 22
  trusted, then reached 0.83 budgets. With a fair quarter trusted it was 0.39, also over 900 s.
- *That a ratio is enough.* In the first seconds a slow trusted station has done next to nothing, and honest ratios passed 1,000.
  Hence the floor of one first loss, and the wait where no loss is given.
- *That the simulator's trainers were honest.* They send noise at the full clip for ever, and said that their loss was 1. One was
  quarantined in its ninth round. They now report a loss that could explain that.

## Results

In the study, with quarantine, against 80.1 and 82.3 with no attacker:

| one attacker of 64 | built-in | one class each |
| --- | --- | --- |
| fixed vector: own length, at the clip, from 90 s of 120 | 80.3, 79.9, 79.7 | 81.8, 82.0, 82.2 |
| at a twentieth of the clip | 79.4 | 82.1 |
| a new vector every 5 sweeps, or 30 | 80.0, 79.9 | 82.3, 82.0 |
| cancels its work over one span of time, or four | 79.9, 80.2 | 82.6, 82.9 |
| pulls to old weights, or to zero | 80.4, 79.9 | 83.1, 82.5 |
| knows its debt, and falls silent near the budget: pushing, cancelling, braking | 79.4, 80.1, 79.9 | 81.8, 81.5, 82.8 |
| 13 attackers with one vector | 79.5 | 80.7 |

Both SGD's step and Adam's changed soon afterwards, and no threshold was touched. Five attacks that ignore their debt then cost up to 0.3 points with
SGD, and 0.8 with Adam. Those that stay under the budget cost up to 1.1 and 0.8. These are one seed each.

**Honest stations that contradict everyone can be caught.** One station of 64 was given odd data. With SGD it kept 75% of its weight for random
labels and for shifted ones, 16% for inputs times six, and all of it for mirrored inputs. With Adam only the inputs times six lost any, and kept 77%.
Such stations do a little over three times the usual work. A larger budget would spare them, but an attacker that stays under it already costs a point.

On real stations, with `scenarios/push.toml` and five runs to an 8-core machine. Every check held in each. The attacker was always quarantined, and nobody else.

| accuracy | the earlier step, seeds 11 to 13 | the later step, seeds 31 to 33 | that on the coarse stream, seeds 31 and 32 |
| --- | --- | --- | --- |
| no attack | 78.1, 76.6, 78.1 | 79.1, 82.2, 78.7 | 79.6, 81.9 |
| `push` | 78.6, 76.8, 78.2 | 78.9, 82.3, 78.9 | 78.7, 82.2 |
| `cancel` | 78.2, 76.4, 77.9 | 79.0, 82.0, 78.7 | **78.3**, 82.1 |
| `brake` | 78.4, 77.1, 78.4 | 79.0, 82.1, 78.9 | 78.7, 81.7 |
| no attack, one class each | 82.8, 83.2, 82.6 | 84.2, 83.7, 84.2 | 84.1, 83.8 |

The figure in bold is 1.3 points down, so that column's first seed was run four more times. The means of all five are 79.1 with no attack,
and 78.9, 78.8 and 78.7 for the three attacks. Runs with no attack ranged from 78.9 to 79.6.

Among 640 stations at the consortium's speeds, for 900 s, with one run each:

| | no attack | `push` | `cancel` |
| --- | --- | --- | --- |
| the earlier step | 81.0 | 81.0 | 80.7 |
| the later step | 81.5 | 81.1 | 81.2 |

Those runs had eight cores each, which is too few. Four of the six broke `delivery`, for 3 to 44 updates, one of them with no attacker. Every other check held.

The PyTorch station of the first paragraph now leaves 77.3% against 77.5%, and with the later step 77.5% against 77.6%.

Those models are short enough to be held whole. With two fragments of about 58,000 values, sketched into 16,384, on the coarse stream, `push` and
`cancel` left 78.9% and 78.8% against 79.1%, and no station with one class was quarantined. Nothing larger has been attacked.
