# Flipped bits, and bad state

## The problem

When a station's state did not match a seal, it silently assumed that it was the wrong one, and fetched its parent's.
A leader whose memory had one flipped bit therefore sealed a wrong digest, and every station replaced its good copy by
the leader's. In the simulator all 24 stations ended with a NaN. A hostile leader could do the same on purpose: in
`crates/proto/tests/hostile_leader.rs`, two messages moved a weight by a million with a norm bound of 1. Separately, a
state file of another version was treated as damage and replaced. The simulator drew none of these faults.

## Keeping a wrong seal out of the log

Three designs were considered. Only the last was built, and the first two were rejected by argument, not measurement.

| design | for | against |
| --- | --- | --- |
| Members replay a proposal before they acknowledge it | It also stops a leader that is wrong every time | A member that is fetching the model cannot replay, and after a blackout the council needs such members to commit. A leader that dies with the wrong entry on its disk has the longest log, so nobody else can be elected and the entry can never commit. A council of one has nobody to ask |
| A digest counts only once a second station has reproduced it | No step is worked out twice | The leader must wait a further round trip before it passes a seal on, and committed entries must become void, with every pipelined one behind them |
| **The leader replays its own encoded proposal before proposing it** | Raft is unchanged. It works on a council of any size, and whenever the leader dies | One more step at the leader. A fault that gives the same wrong answer twice gets through |

The first design and the last both put one more step on the way to a commit. A leader of a one-fragment model with several
proposals in flight already worked each step out twice, since it kept only the newest result. It now keeps them all.

What gets through is not taken on. Each station verifies its own state, works the step out again, and then rejects the
seal, or halts if it is committed. That needs an operator, as any member of the council that turns hostile can.

## Repair

Fetching just the corrupt fragment looked simplest, but a lone voter has no parent to fetch from, and corrupt books would
have had to go back to an earlier round inside a running node. A restart from the disk already does both, and every seed
tests it. So all corruption has one cure: the node halts, and the process starts another from its verified checkpoints.
A fourth flip within an hour halts the station for good.

## What the simulator then found

- An update's values are kept decoded until its first offer, so a flip in its coded form went unnoticed, and the parent
  blamed its child (seed 7001404). The decoded values are now kept under the update's digest.
- A flip in an old entry of Raft's log lay unread for 12 s, until another member of three had died for good. The restart
  then cost the council its majority (seed 7001674). The log is now scrubbed, at up to 4 MB a second.
- The 32 bytes of a proposal's hash shifted a race in the hand-over test. A resigning leader's last entry can reach
  some members and miss its successor, who then loses the election, and the others waited out a timeout. Over 40 seeds, 23
  hand-overs took 1.2 s. A member that refuses the successor now stands at once, and the slowest takes 0.91 s.

After these, 6,000 fresh seeds (`run 6000 --from 8000000`) flipped 3,039 bits, with 2,337 reports, no wrong answer and no
stall. A flip goes unreported when it is rounded away, is never read again, or shares a restart with another.

## What it costs

These are the best of 60 timings on one core of a busy machine, and not the latency of a running cluster.

| who | what, in each round | time |
| --- | --- | --- |
| every station | copying and hashing the books of 640 stations | 0.08 ms |
| the leader, for a fragment of a million weights | one more step (3.3 ms), two more hashes of the state (1.0 ms each) and decoding the sum (1.9 ms) | about 7 ms |

## On real processes

`relaywood lab run scenarios/bit-flips.toml --with-vectors` flips eight bits among 24 stations, two of them in the leader.
In one run all eight were reported by their own stations, no message was rejected, and all ten checks held. The longest
repair took 447 ms, and all 24 exported models equalled a rebuild from the accepted updates, bit for bit.

## What is left

An image may be half a norm bound away for each sweep that it skips, and a member of the council can claim to skip any
number. A ceiling on the round, from the station's own clock, was considered and not built. A hostile leader can sign
lawful seals as fast as it likes, so it would gain little, and a parent could use it to keep a restarted child behind.
