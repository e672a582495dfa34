# PyTorch's habits

**The problem.** The wrapper took a script's optimizer and ignored most of what the script then did with it. Each of these ended with a
wrong model and no error. The figures are R² in points, for one station that takes 300 steps, beside PyTorch alone.

| the habit | before | PyTorch | now |
| --- | --- | --- | --- |
| `OneCycleLR`, made before the wrap. The run kept its first, lowest rate | 13 | 88.4 | 88.5 |
| layers are unfrozen, or added, after the wrap | 47 | 97 | refused |
| weights are clamped after `step()` | -1830 | 93 | refused |
| a head that gets no gradient, under AdamW. Its weights start at 1 | 0.21 | 1.00 | 1.00 |
| only rank 0 calls `finish()` | never returns | | returns |

The rule is to honour a habit where its meaning in a run is plain, and otherwise to raise one error with the way round it.

## Schedulers

A scheduler counts steps, and stations' counts differ tenfold. So it has to become a function of the run's progress.

| option | |
| --- | --- |
| each station scales its gradient by its own scheduler | The step is normalised, so this would only reweigh the stations |
| each station reports its present rate, and the leader takes the median | It needs no change to the founding. But a station with another scheduler would be outvoted without a word, and the rate would depend on who is up |
| name each of PyTorch's schedulers in the genesis, and write it again in Rust | It cannot take a `LambdaLR`, which is what Hugging Face's are |
| **play a copy once, and put a table in the genesis** | Chosen. It takes any subclass, and two stations' tables can be compared |

These were weighed and not measured. The costs of the choice:

- **A scheduler must exist at the founding.** The lab and `relaywood launch` found the run at the script's first step, and not at the wrap, so
  there it may come on either side. With `save` or `found_locally` it must come before those.
- **A scheduler must have an end.** `StepLR(30)` does not say whether the run is 90 epochs or 900. A guess would be a silent wrong model again, so it
  takes `plan_scheduler`.
- **A run has one curve.** A cosine with one `eta_min` for groups of very different rates is refused.

An optimizer does not know its scheduler. An argument for it would be forgotten by just the scripts that matter, so the package asks the
garbage collector who refers to the optimizer. If a group has an `initial_lr` and no scheduler is found, that is an error too.

The script's own `scheduler.step()` is disarmed. `OneCycleLR` raises when it is stepped past its end, which a quick station soon does, and
a cosine turns and climbs again in the logs.

The table keeps the points that Douglas and Peucker's method picks for an error of 1%. Even spacing would lose a warm-up of 100 steps in a million.
Tables are compared as curves, since machines that round a cosine differently may pick different points.

## Edited weights

A tensor's version counter would be free to check, but `weight.data.clamp_()` does not move it, and that is how most scripts edit. It also moves when
weights are swapped out and put back, as for an average or for SAM, which does no harm. A checksum of everything is two more passes over the model
in each step. So each step compares a window of 4,096 values in every tensor, and the window moves on. A habit is caught once the window comes to
it, and a loaded checkpoint at once. One edit to a small part of a large tensor can be missed.

## A tensor with no gradient

The sum has no way to say "none", and adding one would have changed the wire. But the step already let a tensor come to rest when its
momentum died away, so the decay is now scaled by that same share. A gradient of all zeros therefore counts as none, which PyTorch would decay.

## Leaving without `finish()`

The run closes by a seal, which takes most of the council. Stations that left as soon as their loops ended took that majority with them. Raising an
error at those stations would not have helped the one that waits. So once training is over, `close()` and the end of the script stay for up to
a minute. An exception or a signal still leaves at once.

## Validation

The best checkpoint is each station's own, by its own loss. One for the whole run would need stations to validate the same round, and to keep those weights
until the mean was known. Only the curve and the notice use the mean. They ride on telemetry, so a liar can spoil a picture but not the model,
and for that reason the notice never stops the run.

## A script's own checkpoints

Refusing every `load_state_dict` was the first version, and it broke each script that resumes in the usual way. Ignoring the loaded weights would be right
for a checkpoint of this run, and a silent wrong model for pretrained weights, and the weights do not say which they are. So the optimizer's `state_dict`
names its run, and loading that before the loop is what makes a load of the weights harmless.

## The command, the wheel and `launch`

Maturin builds an extension or a program, and not both. Compiling the command into the extension, behind a console script, would have put
a Python interpreter under each of the lab's 640 processes. So a small build backend builds the real program first, and ships it as data. The wheel is 9.7 MB.

`relaywood launch` has to found a run on a model that only the script can build. It runs the script once more, as far as its loop. The
alternative, for rank 0 to found while the others wait, saves one import of torch, but cannot wait for a scheduler: the wrap has to return with a station.
Its copies first watched for their launcher's death by sending it signal 0. That still reaches a process which nobody has waited for, so they never stopped.

A plan in steps counts the slow stations' steps, since those are what the optimiser takes for the user's. The count is the leader's, from reported step
times, and rides in the seals. The ledger could not give it, because one update holds any number of steps.
Such a plan has a floor of 10 s. Without one, the GPT example's 60 steps were over in 2 s, the optimiser had only about 15 rounds in which to move,
and a quicker machine gave a worse model: a loss of 4.13, from 5.7.
