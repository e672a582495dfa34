# The coarse stream

## The problem

At 400M parameters a sweep took 147 s on 24 machines, because every sum crossed a 20 Mbit link at 5.4 bits a parameter. Every station
also ran the whole optimiser, which by itself would have held a sweep to 50 s. Trials in virtual time had shown that steps are worth far more
than bits, and that rounding must come after the preconditioner. [docs/coarse-stream.md](../docs/coarse-stream.md) says what was built.

## What is replicated

The first three choices were made by argument. Only the one in bold was built.

| the optimiser's state is | for | against |
| --- | --- | --- |
| part of the sealed state, on members only | Nothing is ever lost | Two kinds of replica, each with its own checkpoints, snapshots, stable rounds and recovery. A new member could not vote until it had 4 GB. Saved each sweep, it is over 100 TB in ten days |
| at the leader alone | No fetching | Every election would restart it |
| **soft state, on every member** | The log of seals, stable seals, abandoned histories and recovery work unchanged, with the change where the sum was | A power cut of the whole council loses the momentum and the remainder |

A member never has to be right about that state. The seal has its digest, so a copy that is stale, flipped or of another history just
fails to match, and is fetched again. That is why the keeper has no protocol of its own beyond one request and one answer.

## The lattice

| the change is | for | against |
| --- | --- | --- |
| the step, quantised, with a buffer for the error (DoubleSqueeze) | Well known | The weights keep all their 32 bits, so a wiped leaf needs 1.6 GB. Changes on different grids do not add exactly |
| on one fine grid for the whole run, in multiples that grow and shrink | Any run of changes merges | A snapshot costs as many bits as the finest spacing so far, and one dip in the rate raises that for good |
| **the difference of two roundings of the optimiser's weights** (EF21-P) | No buffer: the remainder is *z − w*. A snapshot took 4.8 bits a parameter, for weights of ±0.03 at Adam's rate of 0.003 | A new spacing rounds every weight afresh, so changes do not add across it |

For the last we send such a strip whole when changes are merged. It costs little, since a snapshot is hardly longer than twenty merged changes.

The spacing follows the *mean* size of a step and not its root mean square, because the mean sets the bits. One weight in *k* then moves,
whatever the shape of the step, and a table with a few busy rows gets the fine spacing that it can afford.

## Bits against steps

`relaywood-study starved --stations 32 --adam-rate 0.003 --duration-s 60 --coarse`, with the constants changed by hand. The sweep follows
the outward bits. Each figure is the final accuracy against synchronous SGD, as a mean of eight seeds, with the recipe of the full stream at `ce6cf99`.

| spacing, in steps | origins' quantisation step | points |
| --- | --- | --- |
| the full stream | its own | −1.38 |
| 2 | 1.5 | −0.52 |
| 3 | 2.5 | −0.68 |
| 5 | 4 | −0.94 |
| 8 | 6.5 | −0.84 |
| 12 | 10 | −0.97 |
| 5 | 0.6, as if the way inward were free | **+0.55** |

We had expected the lattice to be the cost. **It is the origins' rounding.** That goes in before the preconditioner, and its size follows each
origin's own gradient, most of which cancels in the sum under skew. But a leaf's link is as slow one way as the other, so an update can have no more bits than a change. What
helped was a recipe of its own, with more damping and a longer memory (`f7c6604`). The table is flat beyond five steps, and this short run of a small model
would even prefer two. We went to seven (`9f7ae0d`), for a large model's sake: there the sweep is what is scarce. It is now 14, and origins [round by their links](thin-links.md#rounding-by-the-link).

## The forecast

A change has about twice the root mean square of the step behind it, and the rest is rounding. So we began with a running mean, in which the newest change
counted for a third. That was a wrong guess. These are means of eight seeds on 32 stations. `starved` is as above, with the coarse recipe and seven steps. `race` has
SGD, and many sweeps to a delay.

| share of the newest change | `starved`: points, and time to come within one | `race`: points |
| --- | --- | --- |
| the full stream | −1.32, never | −0.52 |
| no forecast | | −0.45 |
| a tenth | | +0.11 |
| a third | −0.14, 45 s | −0.04 |
| one over the delay ("Forecast from the mean change over one delay") | −0.19, 45 s | −0.10 |
| **all** | **−0.08, 38 s** | −0.18 |

The mean's lag costs more than the noise that it saves, where the links set the pace. That is where the stream is used, so the last change alone stands, and the
mean is gone. A run that is forced onto the coarse stream with long delays gives up a few tenths of a point.

## The leader's arithmetic

For a fragment that is one matrix of 1024 × 1024, on one core:

| | ms |
| --- | --- |
| the optimiser's step, and the hash of its state | 21.9, 1.8 |
| choosing the change | 2.1 |
| applying it, the two hashes and the norm bound: what every station does | 2.2 |
| coding or decoding one vector | 2.1 to 2.7 |

A leader works each step out twice, so that [a flipped bit](flipped-bits.md) never enters the log. Taking it once would have let a flip into the optimiser's state, and members
would then have fetched the leader's copy. The two now run side by side, on two cores.

Raft's file was rewritten every 32 rounds, and reached back to the oldest checkpoint. At 385 fragments that is 360 MB every few seconds, by arithmetic. On this stream the sums are of no use after a restart,
so the file is now cut where the log of seals has the changes, and rewritten once a sweep. At first only a sweep more stayed in memory. With rounds of 20 ms that was a second, so
a member that lagged for longer lost its optimiser's state. The outside check showed restarts after a chain of resignations, and ten seconds are now kept at least.

## Measured

`large-many.toml` at `2eb73c0`, once, on 32 cores: 96 stations, 10M parameters, links of 2 to 50 Mbit.

| | now | at `e263ffb` |
| --- | --- | --- |
| a sweep | 7.6 s over the run: up to 15 in the first three minutes, then mostly 5.4 to 6.5 | about 35 |
| longest repair | 3.0 s | 22 |
| delivery, p99 | 12.0 s, and 15.7 for updates accepted during faults | 35 |

All nine checks held, the models were identical, and no optimiser was restarted in two changes of leader.

With `--set protocol.stream=coarse`, once each, every check held in `demo`, `hostile-leader`, `bit-flips`, `old-council`, `one-bad-link`, `outages` and `hostile`. The last two
first ran with their 128 stations on two cores, where the lab warned of overload and 6 and 76 deliveries were late. On eight cores none was. `council-gone` fails as it does on the full stream.
In `one-bad-link` the rounds became so short that the slow link could not carry even their seals, and its deliveries took up to three minutes.

## What the simulator found

- A member may fetch a state that is ahead of its own log. One kept such a state from a history that was then lost, won the next election, and took
  its own steps to be old ones. So it restarted an optimiser twice in one term. About one coarse seed in 20,000 showed it.
- A coded snapshot of a dozen weights is longer than their floats, because of the coder's table. The shorter form is now used.
- A whole digest of the optimiser for each fragment took the metadata over its bound. Eight bytes do, since the seal has the rest.
