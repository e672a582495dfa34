# Rounds of a million parameters

## The problem

The protocol's timing was made for rounds that take a millisecond of arithmetic. A round of a million
parameters takes about 150 ms on the station's one thread, nearly half of it entropy coding. At 38M
parameters the lead changed hands twice in a minute with no fault, the leaf took its own arithmetic for
a slow link and doubled the round, and offers missed their rounds, each miss costing a sweep. Sweeps took
17 to 24 s where the link needs 15.

## Options

Moving the arithmetic to other threads would remove the cause, but the node would stop being one
deterministic state machine that the simulator can replay. Not built then; [averaging.md](averaging.md) has how it was done later.

Instead every timeout and deadline allows for `Layout::busy_time`, a quarter of a second here and zero
for small models. Against a sweep of 150 s it costs nothing. Sweeps then took 13.8 to 15.2 s, and at 403M
the fast stations had at most 5 updates waiting. The leaf had about 30: on the benchmark's fine grid it
sends five times what it would among 640.

Early sums to children were turned off. They made each remainder different, and so had a relay code a
vector for each child, to save a second in 150.

## The width of a sum

Calculated for Gaussian updates from 640 stations, with error feedback:

| grid, against an update's root mean square | bits at the origin | bits of the sum | sweep on 20 Mbit |
| --- | --- | --- | --- |
| 1 | 2.1 | 6.8 | 204 s at two thirds of the link |
| 5.1 | 0.8 | 5.4 | 161 s at two thirds, 143 s at three quarters |

The coarse grid and three quarters of the link were both chosen to get under 160 s. That leaves less room
for catching up. What the coarse grid costs in accuracy at this size has not been measured.

## Catching up

Fragments were saved once a sweep at arbitrary moments, so a restart could be a sweep behind. They are
now saved as they change, which writes no more.

In two runs at 403M, rounds went from 0.39 s to 1 s once a killed station was back. The first guess was
its long loop time stretching the round. Taking that rule out for large models changed nothing. The
record showed the cause: the station had been away for over 25 s, and the council had given its seat to
the only candidate, the station on 20 Mbit. The benchmark's leaf now has no address, so it cannot be
seated. The plan has since stopped allowing for a slow member in the minority
([a-slow-leader.md](a-slow-leader.md#a-slow-member-of-a-small-council)).

The leaf's own return still slowed everyone, because a station with a long queue of seals asks for longer
rounds. It was current after 100 s, and a sweep meanwhile took 196 s. Now it asks only when it is half a
sweep behind: 150 s to catch up, and sweeps of 151 s. One station's wait is cheaper than everyone's.

A donor remembers about a sweep and a half of sums. At 38M that is 21 s, so a killed leaf fell out of it,
and took 254 s in one run and 316 s in another to fetch whole fragments.

## On a crowded machine

A first run at 403M shared one disk and 32 cores with 840 other stations. Rounds took 0.6 s, and a
quarter to a half of the offers missed. It was stopped. The later runs kept their folders in memory and
had a raised priority.
