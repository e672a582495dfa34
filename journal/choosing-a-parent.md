# One function to choose a parent, and one back-off

**Problem.** The choice of a parent had grown by one rule for each failing seed, to 15 booleans and 7 guarded arms. It read
the links and changed its own state as it went, so it had no unit test. Seven kinds of wait had each their own arithmetic,
and two places decided what to do by comparing the sentence that explained a move.

## What it is now

`choose` is a pure function with a table of 37 cases. Candidates pass a filter. The rest are scored against the parent: does it
work, is it ahead by the margin, and how early is its place in the plan? The reason for a move is an enum, and follows from
the first part of the score that differs. The margin depends on the trouble, and is worked out beside it in `judging.rs`.

The code is not shorter: it was one file of 145 lines, and is two of about 120. The gain is that the decision can be read and tested alone.

One `Backoff` type now times a parent that was left, a second move for slowness, a second move for silence, a redial, a
congested relay's pause, the time for which it carries on regardless, and a demotion. A demotion used to last 90 s each time, and
now doubles if the relay fails again within a minute. Only a unit test covers that. An election's growing timeout and
a quarantine stay apart.

## Which of the old doubts matter

We first hoped to drop them all. The commit "Try a scored choice of parent, with a switch for each doubt" can switch each off.
Each cell is the longest wait for a seal at any healthy station, in ms: the median and the worst of six seeds, with 48 stations.

| | leader swallows sums | relay swallows sums, deep tree | relay comes and goes |
| --- | --- | --- | --- |
| the old rules | 835, 862 | 630, 777 | 1112, 1184 |
| scored, with every doubt | 845, 862 | 630, 778 | 1112, 1184 |
| scored, with the fewest rules | 1710, 2377 | 1040, 1378 | 836, 852 |
| a member that has seals waits like any last resort | **1710, 2680** | 630, 777 | 1112, 1184 |
| no half second for a starved parent to move first | 845, **1456** | **1040, 1377** | 721, 735 |
| one wait of 1 s for doubtful candidates, not 1, 2 and 3 s | 845, 862 | 630, 778 | 1099, 1103 |
| no doubt of our own link after a second silence | 845, 862 | 630, 778 | 1112, 1184 |
| no doubt of a candidate that answers late | 845, 862 | 630, 778 | 1098, 1185 |

So the simplest form lost, and two rules are why. Both stay, although the second costs 0.4 s when a relay comes and goes.
The three waits became one. The last two doubts show no gain here. We kept them because they guard against a station's own
link or processor being the slow part, and we did not measure a crowded machine without them.

## Old against new

```sh
cargo run --release -p relaywood-sim --example fault_costs -- --seeds 6 --parameters 32 --min-diameter 12 swallows
```

We compared 26 faults: ten in a shallow tree, the same in a deep one, and six slow links with the default model. In 23 of them,
the medians of the longest wait and of delivery's p99 are within 1 ms of the old ones. These are the other three, in ms:

| fault | wait, old | new | delivery p99, old | new |
| --- | --- | --- | --- | --- |
| a relay comes and goes | 1110, 1132 | 1103, 1130 | 1194, 1209 | 1118, 1194 |
| the same, in a deep tree | 1026, 1062 | 1042, 1086 | 1023, 1140 | 1045, 1123 |
| a region's links at 0.25 Mbit/s | 417, 658 | 267, 658 | 214, 648 | 258, 648 |

Fresh seeds, from 7,000,000 on, gave no wrong answer with either. These stalled:

| | old | new |
| --- | --- | --- |
| 6,000 ordinary seeds | 3 | 2 |
| 2,000 upheavals | 1 | 1 |
| 2,000 endings | 0 | 0 |

That shows no large loss, and is too few to show a small one. In the one seed that stalled only with the new rules, 7001719, the
starving stations have the leader as their parent, and are left on a history that the run has abandoned.

On real processes we ran `repairs.toml` with 64 stations in 8 regions, on seeds 61 to 64. Old and new ran side by side on a busy
machine. Every check held in all eight runs.

| | old | new |
| --- | --- | --- |
| delivery p99 in faults, s | 0.87, 0.84, 1.04, 2.57 | 0.87, 0.83, 1.04, 2.49 |
| longest delivery, s | 1.16, 1.38, 1.54, 3.77 | 2.15, 1.77, 1.55, 3.77 |
| longest repair, s | 0.70, 0.72, 0.84, 0.62 | 0.79, 0.75, 0.80, 0.69 |
| repair after the leader is killed, s | 0.52, 0.48, 0.53, 0.50 | 0.61, 0.63, 0.52, 0.51 |

The last row looked like a loss of one round, so we killed the leader on twelve more seeds. The median was 0.55 s for both, and
the worst was 0.66 s for the old rules and 0.74 s for the new. We did not trace the two longer deliveries.
