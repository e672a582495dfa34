# A leader that is slow, and not dead

**Problem.** On separate machines, a slow disk under the leader gave everyone a delivery p99 of 9.8 s. The
simulator could not show it: its disks either worked or stopped, and a leader with a stopped disk stood
down. With a disk that takes 0.5 s for each sync (`Harm::SlowSync`) it showed at once.

The figures are virtual time: 48 stations, 4 regions 80 ms apart, rounds of 100 ms, a fault of 15 s, seven
seeds. Each is the delivery p99 of the stations that were not struck, in ms, as median and worst seed.
Without a fault it is 188. `cargo run --release -p relaywood-sim --example fault_costs` gives today's.

## The disk

The first plan was to hand over sooner. But Raft needs a *majority* of disks, and the leader's need not be
among them. The library counts commits that way, and then withholds each entry until it is on the member's
own disk too. So a slow disk held up the leader, and equally any member that Raft was feeding, with its
whole branch. Seals are now taken from the log in memory as soon as they are committed (f37ca62). Changes
of seats still wait for the disk, so a leader goes when its disk is 64 entries behind.

| fault | before | after |
| --- | --- | --- |
| the leader's syncs take 0.5 s | 2,565, 4,006 | 188, 189 |
| the leader's disk stops | 1,863, 2,155 | 371, 397 (one hand-over) |
| a member's syncs take 1.5 s | 823, 857 | 188, 188 |
| a member's disk stops | 921, 981 | 188, 188 |

The last row needed one more change. Raft stops sending to a member with 64 entries unacknowledged, while
the tree still took it to be fed. The tree now takes over at 32.

## The link

A leader used to find its link slow by the queues to its children, which take a second or two to build.
Now it asks one question: do its seals reach a majority as fast as it makes them (`council/handover.rs`,
d72145b)? Members report what has *arrived*, synced or not, so that slow disks everywhere start no election.

| the leader's link | before | it only resigns | it also stops relaying, and is heard to resign (kept) |
| --- | --- | --- | --- |
| 2 Mbit/s | 1,440, 2,623 | 1,562, 2,043 | 1,399, 1,546 |
| 1 Mbit/s | 2,250, 2,747 | 2,000, 2,380 | 1,344, 1,614 |
| 0.5 Mbit/s | 1,458, 1,869 | 1,439, 1,598 | 742, 864 |
| 0.25 Mbit/s | 2,127, 3,620 | 1,350, 1,665 | 657, 1,034 |
| it hears nothing | 943, 1,041 | 633, 641 | 641, 740 |

The middle column disappointed for two reasons. The old leader kept its own children behind the slow link.
And its resignation was lost, because it then closed the very connections that carried it.

A link that is only just too slow is still the worst case, since the queue grows slowly. If a leader's
predecessor resigned, it must get 20 seals out on time before it may resign too, so trouble that is
everyone's costs one election and not seven. Runs with several fragments do not hand over for a link.

**Real processes gained little from this.** In the lab (96 stations at three times the pace, the leader at
0.25 Mbit/s, three seeds) the hand-over took 0.5 s before and after, and the others' p99 was 0.9 to 1.1 s
before and after. There the old leader itself trailed by 12 s, which is a matter of
[slow links](slow-links-and-crowded-machines.md) and not of leading.

## A slow member of a small council

The length of a round was planned for the council's *slowest* link, in case that member should lead. With
few relays a slow one is seated for want of better, and rounds grew from 100 to 400 ms in the directed test.
Leaving the seat empty would cost the council its tolerance of a death. But members stand in order of their
links, and a majority lives, so the plan now uses the median link (aa4ee10), and rounds stay as they were.

## Where a change of leader's time goes

| step | killed | paused, or without power |
| --- | --- | --- |
| noticing | 40 ms, for the connections to close | 260 ms: the election timeout, and the turn |
| pre-vote and vote | 164 | 164 |
| elected after (measured) | 204 | 423 |
| its first entry commits, and then its first seal | two more round trips | the same |
| the longest silence at any station (measured) | 334 | 560 |
| delivery p99 during the fault (measured) | 332 | 510 |

It is four round trips, and for a pause a timeout that is little more than two. A leader that resigns now
says so, which saves the timeout, and its successor skips the pre-vote. The rest was left alone. After a
closed connection the pre-vote is what protects a leader that still lives. Sealing before the first entry
has committed would save one round trip, but the sealer would have to build on entries that it has not applied.

## A resignation that overtakes the last entry

The hand-over test failed at 470 ms after an unrelated change had shifted its timing. Over 100 seeds of that test
the flaw was there before the change too. A resignation travels on another connection than the entries, so if the leader had
just proposed a seal, some members took that entry and others dropped it. A successor without it lost the election.
The next member then needed a pre-vote, a vote and a probe of the others' logs.

As in Raft's transfer of leadership, a leader with a stuck disk now stops proposing, and resigns once its last entry
has committed, or after a timeout. A leader with a slow link does not wait, since its entries are what cannot get out.

| the longest silence, ms (12 stations, 80 ms round trips) | least | median | most | over 450 ms |
| --- | --- | --- | --- | --- |
| before the unrelated change | 263 | 359 | 1,103 | 5 of 100 |
| after it | 263 | 359 | 537 | 8 |
| the last entry commits first (kept) | 347 | 351 | 363 | 0 |

The best case is a round trip worse, because an inherited seal no longer breaks up the silence.
