# Leaving a parent that swallows sums, and staying away

**Problem.** The test that nobody goes back to a parent which withholds seals passed for the wrong reason. The
simulator never told the culprit that its messages had left, so it took its own link for slow and let its children go.
With that mended, the test failed. Its trace showed two wasteful moves.

- **Going back too soon.** A member of the council has its seals from Raft, so it notices only that its offers miss.
  That could have other causes, so it stayed away for just 5 s. It then went back, and its own child, whose offers now
  missed too, moved to the culprit. The leader benches a relay only after 12 s of desertion, so that never came either.
- **Acting on old news.** When a starved relay found a new parent, its children got their seals at once. They then
  looked at what a fallback had said *during* the stall, judged the relay slow, and left it. In the trace five of them
  moved straight to the culprit.

## Options

| option | |
| --- | --- |
| Stay away 30 s whenever offers miss | The cause is often further in, or our own link, and an innocent relay would be benched. Not built |
| Stay away 30 s once an offer through the *next* parent is sealed | The cure is the evidence. Chosen |
| Wait a second after any stall before judging a parent slow | A parent that stalls twice a second would never be left. Not built |
| Believe only answers that came after the stall | Chosen |

## Numbers

```sh
relaywood lab run scenarios/repairs.toml --no-baseline --set seed=51 --out DIR
```

The two versions took turns on an idle 32-core machine, on seeds 51 to 54. Every check held in all eight runs. The later
one has other fixes too, and we did not measure them apart.

| | `7de3f30` | `40d6382` |
| --- | --- | --- |
| **delivery p99 in faults, s** | 1.34, 1.12, 0.96, 1.44 | 0.87, 0.87, 0.84, 0.87 |
| delivery p99, s | 0.90, 0.88, 0.74, 0.97 | 0.58, 0.67, 0.55, 0.67 |
| longest repair, s | 0.81, 0.85, 0.80, 1.57 | 0.78, 0.78, 0.81, 0.77 |
| accuracy, % | 78.5, 79.3, 78.2, 79.5 | 78.6, 79.8, 78.1, 79.6 |
| the machine's processor time, s | 465, 451, 455, 506 | 477, 521, 469, 488 |

We chose that scenario to include this fault, so the gain is not one to expect everywhere. In virtual time
(`--example fault_costs`, 48 stations, a shallow tree) only one of 24 faults changed by more than a twelfth: with a leader
that swallows sums, the worst of seven seeds' p99 fell from 1.40 to 0.70 s.
