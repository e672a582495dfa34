# Falling behind alone

**Problem.** In `one-bad-link.toml`, one link of 32 falls to 0.05 Mbit. Its station asked for longer rounds and got them, so everyone
else had 27% of their expected updates sealed. [We had chosen that](slow-links-and-crowded-machines.md), thinking that the only other
way was to let it fall behind for ever. But a station needs two things from its parent, and only one of them is large.

## Seals first

A child whose link takes over 90% of a round to bring a vector now says so, and gets its seals bare. It goes on hearing its verdicts and
offering. The vectors follow through the ordinary catch-up, and its trainer reads the copy that trails, with an honest base.

| `one-bad-link.toml`, at `61d4b03` | with the fault | without |
| --- | --- | --- |
| rounds a second | 8.6 | 8.5 |
| the pass mark, and the final accuracy | 25.0 s, 81.85% | 25.2 s, 81.99% |
| checks that held | 10 of 10 | 9 of 9 |

Removing the request for longer rounds was not enough. One station had four more ways to set the pace:

| way | remedy |
| --- | --- |
| the *mean* of the pings' waits | one figure from each station, which counts when a third of them share it |
| the 90th percentile of commit latency, which in a small run is the worst | the 67th, and never the worst |
| a slow relay's children reported its slowness as their own | they report nothing while their parent says that it is congested |
| shorter rounds were announced so early that even it would hear in time | notice is at most four times the median latency |

Longer rounds had also hidden three faults:

- A parent could forget the seals that came while a snapshot crossed the link. It now keeps two snapshots' worth.
- A slow station sent an offer every round, all of them late, and blamed one parent after another. It now holds its updates while two parcels
  wait, so that they share a vector.
- Its seals queued behind snapshots: a median delivery of 15 s, and 171 s at worst. They now overtake, and the child checks the snapshot against
  the marks that they replaced. In the simulator, on a link that takes 4 s for a snapshot, it stays within 2 rounds. A snapshot that would arrive stale is not sent at all.

## The first seconds

That was the steady state. A trace of every message to and from one relay showed that the first ten seconds were far worse, for reasons that had little to do with its speed.

| what we saw | remedy |
| --- | --- |
| Eight sums had queued before it had timed enough of them to say that it was slow, and eight more at each new parent | Seals overtake whatever waits, and those that are in the queue are sent again. Where links have room, the parent does not wait to be told |
| It sat on the council, and entries took half of its link for 12 s after the leader had stopped sending them | The leader hangs up on the queue, and spares a member as soon as it says that it is congested |
| It offered nothing for 2 s, because the horizon had not moved to allow for it | On a slow link, a jump in latency is reported at once |
| Heartbeats queued too, so seals seemed quick beside them, and it took itself for well again | The time that pings spend in queues is added back |
| It blamed its parent for silence, and then went back to it | A slow station is more patient, and does not move for a better place |
| Its offers stood three deep and all missed, for 25 s. The grace for a late update had bypassed the rule against that | One rule for every offer |

With 48 real stations, the middle relay's link was slowed for 30 s of 50. These are single runs of one seed, and they vary by a factor of two:

| delivery p99 (in faults), in seconds | 0.5 Mbit | 0.25 Mbit | 0.1 Mbit |
| --- | --- | --- | --- |
| before | 2.6 (3.8) | 5.9 (6.4) | 14.6 (14.1) |
| with the first remedy alone | 1.4 (3.7) | 11.0 (11.0) | 16.4 (20.4) |
| with all | 0.6 (1.2) | 2.6 (4.4) | 5.9 (9.2) |

We had expected the first remedy to be enough. But the slowest deliveries were of the station's own updates, and not of the others' to it.

**All but the last remedy are only for runs whose links have room.** With four fragments and every link slowed, they left a station 48 or 57 rounds behind in two
simulated seeds of ten, where none had been over 3. It had settled down to being slow before the rounds grew longer, and then had no room to make up its sums.

## When every link is slow

Then rounds must lengthen, and the old rule had done that well. With 16 stations all cut to 0.5 Mbit, we counted the seeds in which no update waited over 25 s.

| tried | result |
| --- | --- |
| the need that a third of the stations share | 276 updates waited, in the first seed. Only the leader's children can see the trouble |
| the worst need, once most members have resigned, and longer rounds while the leader's link has a queue | 11 of 12. Rounds overshot to 6 s |
| instead, a leader whose entries are late proposes no more, and lengthens the next round by a third | 12 of 24 |
| and the successor of one that resigned does not resign too | 21 of 24 |
| and it does not make up the rounds that it held back | 24 of 24. Kept |

We took this for a fault of measurement, and it was one of flow control. The leader had up to 32 rounds in flight, which was 22 s of its link.
Each time that the queue cleared, it sealed eight overdue rounds at once and filled it again.

The outside check then ran with cards that claimed five times the real speed. What a leader had learnt wore off in 64 rounds, and it
resigned again: 21 leaders in one run. Now a successor that is overrun keeps the lead, and its need lasts four times as long at each relapse (`7f8acea`).

## The processor

The process around the node times its turns. That names a slow processor in the status, and it is how a large model's leader sets a round that it can
keep: on virtual machines it needed 100 ms where the links allowed 62. A member that is that busy while most others are idle gives up the lead.
