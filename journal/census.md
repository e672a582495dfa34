# How any station answers for the whole run

**The problem.** Operators want a row for each station, from whichever station they can reach. But a leaf
may sit behind 0.5 Mbit, and its traffic is not supposed to grow with the cluster.

## Options

| option | what it costs | |
| --- | --- | --- |
| The viewer asks every station | a connection to each, from each viewer | not built: leaves behind NAT cannot be asked |
| Read the ledger alone | nothing | it gives verdicts, last rounds and quarantines, and those come from there. It knows no parents, losses or delays, and cannot tell a dead station from an idle one |
| Use the survey that the leader already gets | nothing | its bins are 19% wide, which is too coarse for a loss curve, and it names nobody |
| Send the table to everyone | for each leaf, what a watching leaf pays below: 2,452 B/s at 128 stations, and linear in their number | no |
| **Notes inward, a fixed-size bulletin to everyone, the table only towards viewers** | 55 B/s for a leaf, at 16 stations or 128 | chosen |

The bytes are from `crates/sim/tests/census.rs`, and leave out framing. The messages leave with pings and
pulses, so they cause no wake-ups of their own.

On 96 real stations, the one that served the page received 29.6, 30.3 and 30.6 kB/s with 0, 1 and 50
viewers (one run, 10 s each; the table should add about 1.8 kB/s, so training's own variation hides it). In
`perf`, the census's functions took 0.2% of all samples, not counting what was inlined, and the monitor's
thread 0.15%. At 1,000 stations the overview is 365 kB, and a cold `relaywood status` took 1.1 s.

Notes are passed on singly, newest wins, and not as a table for each branch. So there is nothing to rebuild
after a repair or an election, and a cut-off branch can still show itself.

## Wrong guesses

- **The period followed the plan's bottleneck,** which is one child's share of the busiest link. With 64
  stations on 0.5 Mbit, a leaf then sent and got nothing in 10 s. Notes converge on the leader, so it is the
  council's links that matter. Half a percent of those still cost the busiest station 827 B/s, both ways
  together; a quarter cost 520, and later 798 when the start-up changed. Now it is 0.15%, and a viewer gets its
  table as a trickle: 521. The price is that on such links a dead station takes about 40 s to look silent.
- **The loss was a mean over the stations that were training.** At the end of a 1,000-station run it rose from
  1.90 to 2.05 as the fast regions went idle first, leaving the slow regions' data. Idle stations now count
  with their last loss.
- **"Slow" meant three times the median delivery.** With rounds of 1 s, one missed round was enough, and 29
  of 256 stations were marked while two had slow links. It must now exceed three sweeps too.
- **Delivery counted only sealed updates,** so a station that was stuck kept showing its last good figure.

## What the screenshots showed

| stations | hard to read | so |
| --- | --- | --- |
| 16 | one healed partition flattened the medians of staleness and delivery | logarithmic axes |
| 16 | the loss looked level on an axis from zero | the axis fits the curve |
| 1,000 | the names of idle relays covered each other, and the one dead station was a speck | the worst 20 are drawn large, and a name that would overlap is left out |
| 1,000 | relays of one depth merged into a bar | they take turns on three rings |
| 1,000 | in the report, a stall in sealing was drawn as a slope | steps |
| both | the report's first refusals were all alike | one row for each origin |

The tree is laid out by the plan, and not by the parents of the moment, so that stations stay put through a
fault and the repair stands out. The report's charts are SVG from `plotters`, so the file runs no script.
The live page draws its three small line charts itself, to keep a plotting library out of every station.
