# Slow links and crowded machines

**Problem.** The first version repaired deaths and pauses well (0.2 to 0.8 s), but delivery p99 was 5 s in
any run with a `slow-link` fault. One station that is up and connected, and behind, is the last station
for *every* update. Worse, when other work took the machine's load to 170, a 640-station run made 8,271
changes of parent, and a 1,000-station run had no leader for minutes.

## The slow link

| tried | result (96 to 160 stations, a relay capped at 0.5 Mbit) |
| --- | --- |
| nothing | the relay falls behind without limit: 8 s after 8 s |
| it measures its queue and asks for longer rounds | took 5 s to act. It kept changing parent, and each move restarted the measurement |
| move only if the fallback answers *promptly* | fewer moves, but still 2 s behind: as a council member it got every sum twice, by Raft and along the tree |
| the leader spares such a member its entries | better, but its children came back to it once it looked well, and *their* queues took rounds to 1 s |
| it stops relaying when it measures a need, and closes connections that still hold sums for children who have left | behind by 1.5 s at worst, caught up within 4 s, rounds of 180 to 300 ms meanwhile. Kept |

Two wrong guesses cost the most. We blamed the sums, when the link was clogged by what was queued for
children who had already left. And 16 kB TLS records, harmless at 20 Mbit, hold a ping back for 270 ms at
0.5 Mbit; batches now shrink when a write is slow.

Sparing had a bug of its own, which the independent check found: a paused voter still looked up to date,
so the spared members stayed left out and nothing committed. Now everyone is needed as soon as a commit is late.

**The trade-off.** One trusted station on a bad link lengthens everyone's rounds, up to tenfold. The
alternative is to let it fall behind for ever, which breaks promise 1. Steps are not slowed, but lag is.

[gauges.md](gauges.md) replaced the measurement since.

**Still poor then.** A *leader* capped at 0.25 Mbit is replaced in 0.5 s, but then takes about 3 s to find a
parent and trails by up to 8 s before the rounds have lengthened enough.

## The crowded machine

Every control loop was open: ten pings a second whatever happened, and a search that widened with time.
So trouble made work, and the work fell on the relays and the council. Now:

- pings slow down as they queue, and rounds lengthen when they queue everywhere;
- an answer that was nearly taken for silence doubles the slack, which wears off over 90 s;
- with no leader anywhere, a search widens with the logarithm of time, and asks one member at a time;
- a leaf pings 2.5 times a second while seals come on time.

That was not enough for a machine that is really full. Each station gets an equal share of it, so the leader
gets as little as an idle leaf. 640 stations on 6 cores sealed 23 rounds in 70 s, and ended at 23%. We went
looking for wasted work, and the profile was flat. What helped was in the lab: a station's share now follows
the number that it serves (`affcd89`), as if each had a machine that suits it. The same stations then sealed
382 rounds in 50 s, ended at 71%, and kept every promise, at 80% of their pace. That is one run each, and it
takes a privileged user. On 3 cores, before the change, they never found a leader.

## On separate machines

The independent check found three more faults there that one machine had not shown.

- **A 21 s round.** When a cut-off site returned, its stations measured "loops" on seals that were 45 s
  old. That lengthened the rounds, and the old seals' age was then reckoned in the *new* length. Seals that
  come faster than they were made no longer count, and delays lengthen a round by half at most.
- **0.2% packet loss changed sponsors all day**: about 900 times in seven minutes, since one lost packet
  looks like silence. A leaf now goes back if its sponsor answers within 200 ms, and a new sponsor is not
  asked for before then. That adds 250 ms to a partly trusted station's own updates in a real repair.
- **One site kept four of seven seats** after the cut. A seat in a region with a majority is now handed back.

## A new leader

It used to start a fresh schedule, so the backlog came out one round at a time. It now keeps the old one
and seals the overdue rounds at once, while the heads of the arms send it again what they hold.

## Numbers

`deep.toml` (1,000 stations) with its four faults packed into 45 s, on an otherwise idle 32-core machine,
the two versions in turn. This covers the slow link, the slack and the new leader, but not the pings.

| seed | p99 in faults, before (76867a6) | after (01011b3) | accuracy at 45 s, before | after |
| --- | --- | --- | --- | --- |
| 100 | 4.50 s | 1.61 s | 69.8 | 74.2 |
| 101 | 7.45 s | 1.98 s | 53.5 | 75.2 |
| 102 | 4.50 s | 1.50 s | 70.0 | 71.6 |
