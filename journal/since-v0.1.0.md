# What has changed since v0.1.0

`v0.1.0` is `a6d5e6e`, an early commit that does the whole job. Here it meets `a4a503c`, on the main scenario
without its faults: 640 processes for 300 s. The two took turns on an idle 32-core AMD EPYC virtual machine,
with one run for each seed. These are all the runs that were made.

```sh
relaywood lab run scenarios/harrowgate.toml --no-faults --gossip --set seed=11 --out out
```

In all six, every check held. The 640 models were identical, nothing was lost or duplicated, every one of
about a million updates had full weight, and the stations kept 99.9% of their pace.

| | v0.1.0, seed 11 | 12 | 13 | a4a503c, seed 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- | --- |
| accuracy, % | 78.83 | 77.05 | 79.30 | 78.56 | 76.55 | 79.49 |
| synchronous baseline, % | 76.31 | 74.04 | 77.10 | 76.31 | 74.04 | 77.10 |
| gossip, % | 76.59 | 73.10 | 77.13 | 76.59 | 73.10 | 77.13 |
| **time to the pass mark, s** | 38.9 | 34.0 | 28.1 | 28.8 | 28.7 | 26.7 |
| delivery, median, ms | 313 | 272 | 272 | 236 | 234 | 234 |
| **delivery, p99, ms** | 752 | 573 | 572 | 332 | 332 | 333 |
| delivery, worst, ms | 2,731 | 1,551 | 1,371 | 1,027 | 1,144 | 1,248 |
| processor time, median station, s | 5.6 | 5.3 | 5.4 | 4.2 | 4.0 | 4.2 |
| processor time, busiest station, s | 73 | 77 | 80 | 40 | 42 | 44 |
| traffic, median station, kB/s | 122 | 124 | 127 | 91 | 92 | 93 |
| traffic, busiest station, MB/s | 6.7 | 7.1 | 7.2 | 5.0 | 5.3 | 5.3 |
| a leaf's bytes a round | 12,059 | 12,285 | 12,554 | 9,018 | 9,101 | 9,171 |
| memory, median station, MB | 15.3 | 15.1 | 15.1 | 18.1 | 18.4 | 18.1 |
| changes of parent, 640 first ones included | 1,210 | 828 | 866 | 868 | 839 | 873 |

**Better,** by medians: p99 delivery is 42% shorter, traffic 26% less, and processor time 23% less at the
median station and 45% less at the busiest. All of these are well outside the spread between seeds.

**Probably better.** The pass mark came sooner on each seed, by 26%, 16% and 5%. But the ranges overlap,
and the first pair flatters us: the host kept that run of v0.1.0 waiting for 781 core-seconds, against
16 to 140 in the others. The lab also changed, in between, which three stations it samples for the curve.

**No better, or worse.** The final accuracy was lower on two seeds, by 0.3 and 0.5 points, and higher on one,
by 0.2. A station takes 3 MB more memory.

**A wrong guess.** We expected gossip to lose ten points on data this skewed. Tuned, and with no faults, it
ends within a point of the synchronous baseline, and 2 to 4 points behind Relaywood.

Nothing here measures faults, which is where most of the work between the two commits went.

## Again, at `8fcd808`

The same command with `--set duration_s=90`, in turns on a 32-core virtual machine. The baseline then has 108
steps, so these times cannot be compared with those above. The machine's host was not quiet: it kept v0.1.0's runs
waiting for 395, 329 and 19 core-seconds.

| | v0.1.0, seed 21 | 22 | 23 | 8fcd808, seed 21 | 22 | 23 |
| --- | --- | --- | --- | --- | --- | --- |
| accuracy, % | 82.50 | 77.48 | 80.11 | 84.27 | 77.87 | 80.99 |
| **time to the pass mark, s** | 40.8 | 17.0 | 15.3 | 13.1 | 14.8 | 12.8 |
| delivery, median, ms | 348 | 290 | 272 | 236 | 228 | 236 |
| delivery, p99, ms | 3,599 | 1,002 | 567 | 527 | 400 | 565 |
| processor time, median station, s | 1.67 | 1.67 | 1.59 | 1.19 | 0.99 | 1.16 |
| traffic, median station, kB/s | 108 | 121 | 125 | 84 | 82 | 86 |
| memory, median station, MB | 15.4 | 15.3 | 15.1 | 13.6 | 13.6 | 13.7 |
| audit | **194 late** | held | held | held | held | held |

The pass mark comes 13% and 16% sooner on the two seeds where v0.1.0 ran well. Processor time and traffic are down
by 31%, and memory by 11%. These runs show no gain in p99: it follows the host's waits, and is level on seed 23.
