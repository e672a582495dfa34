# Measure the link, not its queue

The leader sets the length of a round from what stations report. Two of those reports were inferred from
symptoms, and both loops misbehaved.

## A slow link

**Problem.** A station [asked for longer rounds](slow-links-and-crowded-machines.md) when seals queued for
it. Longer rounds cleared the queue, and with it the evidence. So the request lapsed, or was forgotten at
a change of parent, and the queue built again. With one relay at 0.5 Mbit, rounds swung between 100 and
370 ms, and that station fell 0.8 to 1.8 s behind about every eight seconds. It is the last station for
every update, so each swing was in the p99.

We could have held the request for longer, and backed off. That makes the swings rarer, but keeps rounds
long after the link has recovered. Instead seals and pulses now carry the parent's clock. A pulse's delay is
the path's; what a seal takes beyond that, it spent on the link (`link_gauge.rs`). That is true with or
without a queue, so rounds settle at 157 ms and stay there.

96 stations, the mid-tree relay at 0.5 Mbit from the fifth of 30 seconds. One run each, on a busy machine:

| | delivery p99 |
| --- | --- |
| by the queue | 2,078 ms |
| by the seals' times along the tree | 1,399 and 1,389 ms |
| and by Raft's entries, for a member of the council | 1,362 ms |
| and a member that rests is sent no entries (`cf9b4bc`) | 656 ms |

A relay near the centre is usually a member. It gets its seals from Raft, so at first the gauge saw nothing
for two seconds, and then the station got every sum twice.

Three smaller things mattered in a deep tree, where an arm's relay has only one child:

- One child's queue could be the child's fault, so the relay did not rest. It now does when sums wait
  both inward and outward.
- The child went back to it after five seconds. A pulse now says that the link still seems slow.
- New deadlines spread only as stations pinged, which took most of a second. Offers meanwhile missed their
  rounds, or went to rounds that had become far off. A change that matters is now pushed down the tree.

Runs of that case varied too much to rank these three (p99 1.6 to 2.4 s, where calm is 0.9 s).

**Not kept.** Having an ex-leader ask for double rounds before it has measured anything changed nothing
(p99 5.0 s without, 5.2 s with). Sparing a member as soon as its entries *seem* slow made a slow leader's
hand-over take 1.2 s, since a slow leader makes every member seem slow.

**Still poor.** At 0.1 Mbit, a two-hundredth of the slowest planned link, a station trails by tens of seconds.
It used to fetch the model again and again without ever getting it; a second jump now asks for longer rounds.

## A catch-up

**Problem.** On separate machines, 200 stations came back from a 45 s cut and replayed what they had missed.
They reported the age of those seals as their loop, and rounds grew from 100 ms to 2.55 s for 24 s. 1,983
updates were overdue. We had fixed this once, by ignoring seals that come faster than they were made. But a
replay on a shared link is uneven, the few slow seals got through, and they were the only samples.

A loop that jumps is now believed only when it has lasted two seconds without shrinking (`loop_gauge.rs`).
A station that is over 64 sweeps behind also fetches the model rather than replay. That alone kept rounds
at 100 ms in the next pass, so the gauge has been shown only by its own tests, for shorter cuts.

## A stall

A child's deadline allows for its delays, and on a new edge one stall was the only sample. Stations offered
40 rounds ahead, and those updates waited 4 s. A missed round costs only one loop, so the allowance is now
at most 300 ms, or three rounds, over the usual delay.
