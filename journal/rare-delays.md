# Why the slowest deliveries doubled

**Problem.** Since `e263ffb`, delivery p99 had gone from 0.35 to 0.6 s in `harrowgate`, and from 0.8 to 1.5 s in `deep`. The median had hardly moved.

An offer that misses its round costs three more. So p99 only says whether more than 1% of offers miss. We followed each missed offer through the
`heard` lines, with 160 stations on 8 quiet cores. Each cell has two machines' runs of 40 s.

| | offers that missed | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `e263ffb` | 0.07%, 0 | 202, 196 | 248, 299 |
| `61d4b03` | 1.14%, 0.43% | 215, 211 | 422, 304 |
| with the remedy | 0.57%, 0.33% | 217, 209 | 272, 253 |

**We had blamed the relays, and it was the origins.** In 96% of the misses the origin itself was late, by 15 to 30 ms, and nearly all were two hops from
the leader. That fits the preconditioned step, though we did not time it apart. Some rounds refresh its inverses, and every station on the
machine does so at the same moment. A deadline allowed for the 90th percentile of a child's delays, and such rounds are rarer than one in ten. Deeper stations were
saved by the margins of the hops above them, since a late parcel is passed on at once.

| remedy | |
| --- | --- |
| a higher percentile at every hop | not built: twelve hops would each pay 20 ms |
| the leader waits a little | not built: every update would pay |
| each deadline carries the *slack* from there to the leader, and a rare delay is allowed for only as far as that falls short | kept. Only the stations that were late close earlier |
| an update that reaches the disk just after the close is still offered, within half of the slack | kept. It had waited a whole round |

## At full size

The two commits ran in turn on 32 quiet cores, with seeds 71 to 73. `harrowgate` was cut to 27 s and `deep` to 45 s, with their faults' times cut likewise.
So the start and the faults weigh far more than in the whole scenarios. Every check held in every run, and there was no baseline.

| | p50, ms | p99, ms | a station's processor, s |
| --- | --- | --- | --- |
| `harrowgate`, `e263ffb` | 233, 228, 231 | 521, 376, 441 | 0.36 |
| `harrowgate`, `825a62a` | 256, 256, 252 | 442, 529, 456 | 0.62 |
| `deep`, `e263ffb` | 409, 385, 414 | 811, 983, 1,072 | 0.54 |
| `deep`, `825a62a` | 516, 447, 473 | **2,828**, 1,034, 1,070 | 0.92 |

`harrowgate` is back within the old range. `deep` is in two seeds of three, and we did not trace the third. Its slow link now costs the others less: 6.9 to 9.3 rounds
a second, where it was 4.7 to 5.8. The price is that the slow station itself trails, and it is the last station for every update.

The median is 10 to 17% higher than it was. Each hop takes the step before it passes a seal on, and a station uses 70% more processor time. Passing
a seal on as soon as its signature checks would win that back, and is the next thing to try.
