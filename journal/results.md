# Every scenario, on several seeds

```sh
relaywood lab run scenarios/NAME.toml --set seed=N --out DIR
```

These are all the runs of these scenarios that were finished on `59bf55f`, with `deep` from `f3de2b4`, four
small fixes earlier, and once more on the latest code. That run's p99 is worse, and we have not found out why. In every one the models were identical, and no update was lost or duplicated.

`deep` had 24 idle cores to itself. The others shared 32 cores, up to a dozen runs at once, and those marked †
ran while that machine had no idle time at all. Only `harrowgate` and `deep` wrote to a real disk; the rest kept
their files in memory.

| scenario, seed | accuracy | baseline | pass mark, s | delivery p99, s | in faults, s | longest repair, s | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| harrowgate 1 † | 80.75 | 78.67 | 91 | 3.98 | 3.54 | 0.72 | **40 updates late** |
| harrowgate 2 † | 79.56 | 78.28 | 194 | 8.99 | 8.64 | 1.30 | **2,580 late** |
| harrowgate 3 | 81.79 | 80.07 | 43 | 0.62 | 0.56 | 0.31 | held |
| deep 1 | 80.15 | 76.99 | 37 | 1.26 | 1.39 | 0.53 | held |
| deep 2 | 81.07 | 78.10 | 29 | 1.51 | 1.70 | 0.51 | held |
| deep 3 | 81.63 | 78.15 | 30 | 0.96 | 1.47 | 0.54 | held |
| deep 1, on `fd90133` | 80.65 | 76.99 | 35 | 2.19 | 1.65 | 0.48 | held |
| outages 1 † | 80.78 | 78.90 | 86 | 1.11 | 0.93 | 0.76 | held |
| outages 2 † | 81.27 | 79.12 | 92 | 1.00 | 1.22 | 0.80 | held |
| outages 3 † | 82.02 | 80.44 | 78 | 1.14 | 1.02 | 0.76 | held |
| lag 1 † | 79.46 | 75.87 | 185 | 9.41 | | | held |
| lag 2 † | 80.19 | 76.39 | 179 | 9.87 | | | held |
| lag 3 † | 80.88 | 77.04 | 162 | 9.52 | | | held |
| starved 1 † | **37.12** | 80.99 | never | 209 | | | **collapsed**; see below |
| starved 2 | 83.27 | 82.00 | 86 | 0.49 | | | held |
| starved 3 | 83.16 | 81.72 | 65 | 0.49 | | | held |
| hostile 1 † | 79.84 | 78.08 | 57 | 2.48 | 2.86 | 2.31 | **51 late** |

Harrowgate without faults, on an idle machine, is in [since-v0.1.0.md](since-v0.1.0.md): p99 is 0.33 s there.

In `deep`, 1,000 stations started in 3.0 to 3.3 s, kept 99.9% of their pace, and took 18.5 MB each at the
median. Bystanders kept all of theirs. Ten rounds a second were sealed through the pause and the kills, and
5 to 6 while a link was slow. A leaf moved 9.0 to 9.4 kB a round, against 6.5 kB with 32 stations.

## The collapse

Short of processor time, a relay in `starved` took its queues for a slow link, and rested. Its children went to
a slower relay, which rested in turn, and the leader changed every few seconds. Resting is meant for one bad
link among many good ones. Where the links set the pace, queues are usual and there is no better relay.

Since `fd90133`, no relay rests in a run with several fragments. Squeezed onto one core for 40 s and then let go,
the old code made 443 changes of parent, with a median delivery of 23 s. The new made 145, with 0.31 s, and
kept the bound. Seed 1, run again on that commit on a quieter machine, ended at 82.12% and passed the mark at 66 s.

## What is still wrong

**A machine with no idle time breaks the delivery bound.** We did not trace the late updates above. Where we
have traced others, most came from partly trusted stations waiting for a new sponsor, who must wait out every open
round; long delays open many. That wait is the first thing to redesign.
