# Buffers, GPUs and DDP

## BatchNorm's statistics

[One station's own cost up to 1.9 points, and a plain mean is enough](pytorch-front.md#buffers). Getting that mean took collecting a file from every
station, so a script that did not know of it ended with a worse model, and a different one at each station.

| option | |
| --- | --- |
| send them as weights, with the difference for a gradient | The step is normalised, so a variance would wander, and could go negative |
| seal a mean every few seconds | Validation would have it too. But it would lag the weights, and every round would hash it with the metadata |
| put them in the pings, beside the rows that say who has drained | The close would need no wait of its own. But a ResNet-50 has 212 kB of them, which would hold up a slow link's pings for seconds |
| **average up the tree once training is over, and put the mean in the closing seal** | Chosen. It costs nothing while the run trains. Exports and late stations get it with the metadata |

These were weighed and not measured. The mean is not exactly-once: a branch that moves at the close may count twice, or not at all. That only reweighs
an average, and the seal makes it the same everywhere.

Working on it turned up four more ways to a wrong model with no error:

- A buffer that a script draws at random, such as Fourier features, differed between stations. They now start from the founder's, as under DDP.
- One batch with a NaN had its gradient left out, but stayed in the running mean for good.
- A station that stopped early, or never stepped, would have brought statistics of other weights. So each weighs the eighth power of the time up to which it
  trained. The power is a guess: a tenth of the run early counts for 43%, and halfway for 0.4%.
- The lab's final models had the buffers of a new one.

## GPUs

At 400M parameters, four threads [add up about 3.5 gradients a second](../docs/large-models.md), so a GPU that takes four steps a second would wait
for them however well its copies overlapped. So the GPU adds up the steps that the station has no time for. The station is told how many
they were, since a plan in steps and the look-ahead both go by the time of one.

Reading is on the other thread too. One read straight after the hand-over would leave the weights a whole step older than they need be, so
it reads up to four times in a step, and `step()` takes the latest.

**None of this has run on a GPU,** since none could be had. `bench/gpu_step.py` is the measurement, and `python/tests/test_gpu.py` has the tests.
Two of those also run on the processor, with f64 weights standing in for a device's. They cover the sums and the partial copies, but not the streams.

## DDP

Each process could have been a station with a share of the weight, but they would then hold different forecasts, and DDP would average gradients from different
weights. So rank 0 is the station, and sends what it wrote. Whether the loop goes on travels with that, or the ranks would leave it after different steps, and hang.
That news has a gloo group of its own, since waiting for other stations can outlast any usual timeout.

Validation is not a collective call, because most scripts validate at rank 0 alone, and would hang.

The wrap does not look for a process group by itself. A script may have one that spans stations, for reasons of its own.

## Trainers

The glue is in the examples and not in the package, since it follows those libraries' versions. Lightning validates before it trains, and that founded
a launched run without the scheduler that had been made after the wrap. So a validation no longer founds one.
