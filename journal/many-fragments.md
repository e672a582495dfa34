# Hundreds of fragments, and slow disks

A 400M model has 385 fragments, and the simulator drew at most three. Whatever confused a round with a sweep was
invisible to it. [The weight of a backlog](the-weight-of-a-backlog.md) was one such thing. These are the others.

## A slightly slow disk never saved some fragments

Checkpoints were chosen by scanning from fragment 0. On a disk a fifth too slow, the early fragments came due again
before the scan reached the late ones, which went unsaved for minutes. A member's log reaches back to its oldest
checkpoint, so it grew, and `export` mixed in old fragments without saying so.

Now the file that is furthest behind goes first. Taking the files in a fixed ring would be as fair, but this order is
also the one that lets the log be cut soonest. `export` says up to which round its file has every step.

## The simulator

One seed in 250 now has 10 to 400 fragments. Such a run costs about a second, against 70 ms, so the mean cost rises by
about a twentieth. With the old scan put back, `--many-fragments` finds the starved fragment by itself (seed 175), and with
fading put back, an ordinary seed finds that (seed 2).

The new `weight` checker also found a fault of ours in 3 of 6,000 seeds: a step that ended a long pause had a mass of zero.

## An election that never ended

The first short soak stopped sealing after nine minutes, for good. Two of three members had just restarted, and only
the third, whose syncs took 1.5 s, had the whole log. A restarted member that sees no leader for eight of *its own*
timeouts asks again, which raises everyone's term. The slow member never had time to win in between. No seed had shown this,
because a seed's disks are all quick again once its storm ends.

A member now waits twice as long each time, up to sixteenfold, until there is a leader.

## What counts as flat

We first compared each spell's peak, and that was a wrong guess. The peak of a message queue says only whether a station
lost power during the spell: 47 if not, and up to 86 if so. We now compare means, at the worst station. A slow disk's log
also rises and falls over five sweeps, as the disk's lap beats against the sweep, so a spell has to be longer than that.

## The day

`relaywood-sim soak`, just after "Back off before spoiling an election": 8 stations, 218,156 rounds, 1,738,897 updates and
95 crashes, with every checker on. Nothing was lost, and nothing grew beyond the limit. These are hourly means at the worst station.

| | first third | last third | peak |
| --- | --- | --- | --- |
| the outbox, bytes | 3,858 | 3,800 | 9,527 |
| the council's log, bytes | 115,040 | 116,074 | 185,420 |
| the books, bytes | 31,946 | 32,524 | 32,721 |
| messages on a connection | 6 | 0 | 387 |
| updates without a verdict | 9 | 8 | 67 |

The books do grow, by about nine bytes for each restart, because the ledger has a span for each. The run has 8 stations and not 640,
its fragments have two values each, and memory is not measured. Seats moved eight times, and the council's queues were shorter in the last third, so the
slow disk may not have had a seat by then.

A second day (`soak --stations 4 --seed 1`), in which no seat moved, was flat too: the council's log held 123,681 bytes in the
first third and 125,395 in the last.

Both days came before relays kept a log of seals.

## Is the log of seals bounded?

With that log, `soak --hours 6 --stations 4` **failed**: one of its two files went from 45,962 to 53,150 bytes, and the other
from 47,595 to 48,134. The log is bounded, and the gauge was wrong. A file is written over once the checkpoints cover it, so
it holds about one lap of the slow disk. The files take turns of a few minutes, and a quarter of an hour holds
only a few turns. We ran the same six hours again, a few commits later, and noted more:

| bytes, at the worst station | least spell | greatest spell | first third | last third |
| --- | --- | --- | --- | --- |
| the first file, mean | 38,865 | 56,346 | 45,297 | 47,889 |
| the second file, mean | 34,445 | 55,456 | 47,633 | 48,905 |
| both, mean (after the first spell) | 120,773 | 146,542 | 130,745 | 133,377 |
| both, peak | 235,243 | 263,054 | | |

The peak was 256,216 in the first quarter of an hour, and never 3% above that. That second run would have passed the old
gauge, by luck. The soak now judges the two files together, with the same limit. With the writing-over removed, its short form fails:
277,249 bytes grow to 1,281,105.

A whole day at `5709303` (`relaywood-sim soak`: 8 stations, 218,114 rounds, 96 faults) took 32 minutes of processor, and **nothing grew**.
The log of seals held 159,640 bytes early and 158,617 late, and the metadata 30,480 and 30,990.

## One fragment took every turn

A leader that cannot seal puts off its next round again and again. Its followers flushed that round's fragment each time: over 300
updates in a minute, and none of any other fragment. An offer holds 16, so they took 20 sweeps to drain, and the
fragment's new updates waited behind them (seed 1300055512 at ba03a00). With three fragments nobody had noticed. Now a station
whose due fragment has been flushed since the last seal flushes the one that has waited longest.
