# Why `outages` down-weights nothing

**Problem.** `outages.toml` should show both down-weighted and refused updates. It shows 800 to 1,150 refusals, and not
one down-weighted update.

A station that is cut off hears no seals, so all its updates have the same base. They are all as old as the
outage when it heals, and share one verdict. The scenario down-weights ages from 31 to 90 rounds. The cluster chooses
rounds of 100 ms, so that takes an outage of 3 to 9 s on a disk that survives. The scenario's are 10 and 60 s. Its
5 s faults either destroy the disk or stop the rounds too.

An older version did show 4 to 6 a run. We think that those came from replaying hundreds of seals after a partition,
which gave trainers some bases in between. A station now jumps to the newest books instead.

## Options

```sh
relaywood lab run scenarios/outages.toml --set seed=31 --set protocol.round_ms=150 --out DIR
```

Seeds 31, 32 and 33 at `7de3f30`, three runs at a time on 12 cores. Every check held in all nine.

| rounds | down-weighted | refused | seconds to the pass mark | delivery p99, s |
| --- | --- | --- | --- | --- |
| the cluster's choice, 100 ms | 0, 0, 0 | 796, 801, 778 | 50, 41, 82 | 0.52, 0.43, 0.52 |
| 150 ms | 38, 37, 27 | 748, 751, 752 | 63, 47, 71 | 0.50, 0.39, 0.48 |
| 200 ms | 33, 33, 27 | 748, 741, 739 | 74, 59, 66 | 0.64, 0.43, 0.65 |

Longer rounds were slower to the mark on two seeds and quicker on the third. Final accuracy differs by under 0.3 points.

We looked for a rule by which the cluster would choose such rounds itself.

| rule | rounds here | why not |
| --- | --- | --- |
| `refuse_after` must span the 10 s for which the default limits give full weight | 111 ms | `refuse_after = 3` would get rounds of 3 s |
| `staleness_bound` must cover the slowest station's lag and a 2 s repair | about 120 ms | A bound of 5 would get rounds of over a second, all the time, for the sake of rare repairs |
| Either, with a cap on the stretch | as we please | Only this scenario could tell us the cap |

Those figures are worked out, and none of the three was built. What they would buy is the leader's few dozen updates, at
a ninth to a third of a weight that has already faded.

## Choice

The default stays, and the scenario as written shows refusals only. The command above shows both verdicts under the same
faults. So do `hostile.toml` and the [outside check](../docs/promises.md), each by the thousand.
