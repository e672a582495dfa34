# Attackers who collude

## The problem

In `fifth-hostile.toml`, 26 of 128 stations reverse their updates. All were convicted, yet the run came within a point of the baseline only
after 111 to 177 s of 200, and one seed ended at 65.8% against 75.

The study's figures below are from a throwaway copy that ran the real optimiser and the real detector: `brief`, 64 stations, half of them partly
trusted, one seed each. The budget of work was modelled, with one parent for all.

## What was wrong

- **They came back.** A first term was 30 s, and each attacker then had to be convicted again. A new leader forgot the terms altogether.
- **A backlog was a hiding place.** The detector ignored any offer of several updates, and a released station makes little else.
- **The attack blinded the watcher.** A child was studied only if it was half as heavy again as its parent, and an attack lengthens the parent's
  gradients too. On the digits, six attackers went unstudied and cost 30 points.
- **Honest stations were being quarantined,** far more often than we knew. That had to be mended before terms could be longer.

## Honest stations

Nine tasks, with SGD and with Adam, and three kinds of odd station: eight with spoilt labels or inputs; one that alone holds a class; and four
that alone hold a class and join after 50 s. These are the runs, of 54, in which an honest station was quarantined. The second seed was not
used to choose anything.

| | seed 4 | seed 21 |
| --- | --- | --- |
| before | 39 | 35 |
| now | 6, before the last changes | 5 |

Two of the five had spoilt data. The other three were late joiners on the spirals and on parity, where a class is a quarter of the task, and
those runs lost about 20 points against the baseline. Three changes made the difference:

- **A station that would shrink the weights is spared.** By convexity, a gradient's product with the weights is at least the loss, less the loss of a model
  that knows nothing. So it is positive for a station whose data the model gets badly wrong, and reversing makes it negative.
- **Nobody is convicted while the run's loss is under 5% of its first.** Once most stations are fitted, the clip collapses and anyone with something
  left to teach looks heavy. At 10%, two reversing stations went free on the digits and cost 3 points. At 3%, a lone honest station was convicted.
- **Heavy stations may overdraw their budgets of work.** A confident model's loss on a class that it has never seen is several times the first loss, and honest
  stations reached 2.2 budgets. At first any eight stations could overdraw, and six with false labels then cost 7 to 16 points. Hence one shared reserve.
  False labels cost more than they did even so, since they are just what a contradictory honest station has.

## What was dropped

**A shared allowance.** When more than two leaves were heavy at once, each was held to a quarter of the clip. Against 13 attackers, with long terms
in both columns, these are the seconds to come within a point:

| | without | with |
| --- | --- | --- |
| built-in | 49 | 25 |
| one class each | 55 | 27 |
| digits | 32 | 18 |

That was tempting. But it also held back four honest stations that shared a rare class, at a cost of up to 2.4 points. And an attacker at a quarter
of the clip still does harm, but no longer shows itself: at the consortium's speeds none was convicted, and with 13 of them those runs ended 3 to 8 points
under the baseline. Judging sooner gave much of the same gain, with no new message.

**A detector for stations of ordinary weight.** We tried 15 filters on the weights' history, and the trusted stations' own scores as a reference. With SGD
several separate reversed gradients from honest ones. With Adam, honest stations have the attackers' sign for most of a run, and so does any late joiner.

**A shorter memory.** On recorded runs it convicted sooner, and fewer honest stations. In live runs it missed a third of the attackers or more. The
recordings had no convictions in them, and an attacker is hardest to see once its friends are gone.

**Refusing a convict's backlog.** A liar can call anything fresh, so this stops no attack, and it would be a second staleness rule. But a backlog did hold
up the close of a run. A station in a long term now makes no updates.

## Results

On real stations, at 41de910. `fifth-hostile.toml`, on three cores, with every check holding:

| seed | accuracy | baseline | within a point from | attackers quarantined, the last at | honest |
| --- | --- | --- | --- | --- | --- |
| 42 | 78.8 | 76.4 | 26 s | 26, 22 s | 0 |
| 43 | 80.7 | 78.0 | 28 s | 26, 18 s | 0 |
| 44 | 80.9 | 78.7 | 27 s | 26, 17 s | 0 |

`push.toml` with seed 61 and other attacks, against a baseline of 72.9. With no attack it ended at 75.1. Three runs shared three cores, and kept only
73 to 84% of their pace, so all broke `delivery`, the one with no attack too. No honest station was quarantined.

| accuracy, and attackers quarantined | 3 attack | 6 | 13 |
| --- | --- | --- | --- |
| `flip` | 75.0, 3 | 74.3, 6 | 74.9, 13 |
| `reverse` | 74.2, 2 | 74.3, 5 | 71.5, 7 |
| `nudge` | 74.5, 0 | 73.0, 0 | 74.5, 11 |

With one class to a station, six that `flip` left 84.9, against 84.8 with none and a baseline of 81.8.

A busy machine found the last fault. With seed 51, 3 of 13 that `flip` were never convicted, and the run ended at 63.2 against 75.3; with `reverse` it ended
at 51.6. Offers that missed their rounds came again in pairs, which were let pass while their time still counted, so the attackers looked light. After the
mend, that `flip` run ended at 77.2 with all 13 caught, though on a quieter machine.

The suite's `gpt` with AdamW, seed 201, and two of its 16 stations reversing from 15 s, ended at 31.4 against the rival's 30.7. They were quarantined after 66 and
100 s, and nobody else was. That is one run, before the last mend, and it broke `delivery`; its disk was full for a moment at the start. We have no good run of that seed without attackers.

On the coarse stream, a lone `cancel` had once lost 1.3 points. With seed 31 it now left 78.9, and 78.6 to 78.8 in three runs on earlier forms of these changes. Two runs with no attack left 79.2 and 78.7.

## Left open

After these changes, two honest stations of 640 on separate machines were quarantined just after a takeover. None of the honest runs above had a stop of
sealing in it. Judging every six offers lets a few seconds' backlog be enough for a conviction, and the longer term makes that dearer. It has not been reproduced.
