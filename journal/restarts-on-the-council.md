# A council whose disks may be old

**Problem.** Raft assumes that a disk never forgets. Ours may come back rolled back or empty, the member
cannot tell the first from a normal restart, and all members may restart at once.

## Which library

`raft` (raft-rs) is driven by ticks and has no I/O, so the simulator can run it unchanged. `openraft` is
better maintained, but asynchronous. We took `raft`, replace its random election timeout with our own so
that a seed replays, and convert its messages to our own encoding so that network bytes never reach
protobuf 2. Neither was benchmarked: a commit costs one round trip either way.

## Options for a returning member

1. **Every start is a new member.** Simple, but after a blackout there is no quorum left to admit anyone,
   and choosing who starts the new group is itself a consensus problem.
2. **Trust any live leader to bring it up to date**, as the starting design had it. Not enough: a deposed
   leader in a minority can count a rolled-back member that has forgotten the newer term, and commit.
3. **The leader first commits an entry without the member.** That proves the leader current, and leaves
   any candidate that holds a forgotten vote with too short a log. Chosen. It costs one round trip, and
   covers an empty disk as well, so a wiped member needs no new identity.

With no leader, the design took the highest term and log among a majority plus one. That leaves a gap: an
entry that the member acknowledged and forgot can still commit *after* the others have answered. So the
member first has them all raise their terms, by 2²⁰ so as to pass any term it may have voted in, and only
then takes their logs. It copies no log; it only refuses to vote below the highest.

The simulator shows that raising the terms is needed. The barrier is reasoned only: no test fails without it
([removing-rules.md](removing-rules.md)).

## The price

A change of leader takes 0.4 s after a kill and 0.8 s after a pause, with 80 ms between regions. With
seven members, recovery from a blackout needs five to return.
