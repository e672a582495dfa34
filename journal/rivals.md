# Real rivals

**The problem.** Our rivals had been our own models of other methods, in virtual time. [This race](../docs/rivals.md) runs the libraries themselves.

## Choices

- **A router of our own,** on TUN devices, and not the lab's shaper, which sits inside our stations, nor `tc netem`, which many kernels lack. All three cross it.
- **Eight slow stations for 240 s.** With 3 to 12 steps a second, the rivals' processes overloaded their cores, and their timeouts took a larger share of the run.
- **Favours to the rivals.** Their servers never fail. Each may use Muon, though their examples use Adam or SGD. torchft's stations each sync after a number of steps that suits their speed,
  where its example gives all the same number and so waits for the slowest. Timeouts are tuned far below the defaults, and restarts skip Python's imports.
- **Left out:** torchft's quantised all-reduce, which is written for GPUs, its streaming of several fragments, and hivemind's 8-bit and PowerSGD compression. hivemind sends 16 bits.

## Tuning

One real run for each row, on seed 1 with the faults, scored on validation data. Differences under a point are within what the timing of a fault does. Up to three of torchft's shared two cores.
Before these, 18 trials of DiLoCo's arithmetic in virtual time, with no faults, found nothing above 28.1.

| torchft | rate, decay | outer rate, momentum | period, s | timeouts, s: all-reduce, join, heartbeat | accuracy |
| --- | --- | --- | --- | --- | --- |
| Muon | 0.01 and 0.02, 0.1 | 0.7, 0.6 | 8 | 5, 2, 2 | 16.6 and 14.9 |
| Muon | 0.02, 0.04 and 0.08, 0.1 | 1, 0.6 | 4 | 5, 10, 2 | 25.0, 25.7 and 24.0 |
| Muon | 0.04, 0.3 | 1, 0.6 | 4 | 5, 10, 2 | 22.9 |
| Muon | 0.04, 0.1 | 1, 0.6 | 8 | 5, 10, 2 | 24.3 |
| Muon, syncing in the background | 0.04, 0.1 | 0.7, 0.6 | 4 | 5, 10, 2 | 21.5 |
| AdamW | 0.007, 0.03 | 1, 0.6 | 4 | 5, 10, 2 | 25.5 |
| **Muon** | 0.04, 0.1 | 1, 0.3 | 4 | 3, 10, 1 | **26.3** |
| Muon | 0.03, 0.01 | 1, 0.3 | 4 | 3, 10, 1 | 25.9 |
| Muon | 0.04, 0.03 | 1, 0.5 | 3 | 3, 10, 1 | 25.5 |
| AdamW | 0.007, 0.03 | 1, 0.3 | 4 | 3, 10, 1 | 26.2 |

We guessed that a short wait for joiners would help torchft. It was the worst setting: after a fault the stations fell out of step, and missed every other quorum. Those two runs, and
the first below, also had too little processor time.

| hivemind | averages | rate, decay | period, s | matchmaking and timeout, s | accuracy |
| --- | --- | --- | --- | --- | --- |
| Muon | parameters | 0.01, 0.1 | 8 | 3, 10 | 20.1 |
| Muon | parameters | 0.04, 0.1 | 8 | 2, 10 | 23.2 |
| Muon | parameters | 0.03, 0.1 | 4 | 1.5, 7 | 23.3 |
| AdamW | parameters | 0.005, 0.03 | 5 | 3, 10 | 23.3 |
| AdamW | parameters | 0.01, 0.03 | 8 | 2, 10 | 22.7 |
| **AdamW** | parameters | 0.005, 0.03 | 5 | 2, 7 | **24.0** |
| Muon | gradients | 0.02, 0.1 | 3 | 3, 10 | 23.6 |
| Muon | gradients | 0.04, 0.1 | 3 | 3, 10 | 22.7, at 228 s, just before the disk filled |
| Muon | gradients, a step late | 0.04, 0.1 | 3 | 2, 10 | 15.4 |

## What came of it

[The table](../docs/rivals.md) is of `95d46d8`, and its coarse row of `72d4074`. Relaywood had made one run before, on seed 1, which scored 32.0, and nothing was changed after it.

- **Twice as quick on two seeds, and just short of it on the third:** 114 s against 223. That was torchft's best seed, and its mark of 26.05 lies on a long flat stretch of our curve, which
  was at 26.0 at 108 s. The times are only as good as the 6 s between scores.
- **Why we lead.** The rivals' stations stand still while they average, and lose a round at many of the faults. They took 53 to 61% of the steps that their speeds allow, and made 23 to 35
  shared steps. Ours took 94%, in thousands of rounds. The faults are not all of it: without them torchft ended seed 201 at 27.6, against our 30.1 with them.
- **The time flatters us.** Every contender lowers its rate towards the planned end, and the rival's own final score sets the mark, so a rival cannot arrive much before the end.
  We did not try it on a shorter plan. The final accuracy is the plainer comparison.
- **We send far more,** and the coarse stream saved only a sixth, because its rounds grew shorter. Where bytes cost money, that is a real loss. [On thin links](thin-links.md) the comparison is another one.
- **One stall of 10.4 s,** on seed 201, when two stations were killed at once. The same fault cost 0.6 s or less on the other seeds. That run's two cores were 94% busy, and its logs were not
  kept, so we do not know the cause.
- **Nobody is near the end of learning.** The suite's synchronous Muon gets 43 from 16 faster stations. A run of torchft for 720 s was lost to a full disk, so we have not shown how the gap changes with length.
