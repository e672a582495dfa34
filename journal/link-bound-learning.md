# Learning when the links set the pace

> The figures are of the optimiser before [optimiser.md](optimiser.md), and some of the study's flags that are named here are gone.

**Problem.** In starved.toml a sweep takes a second, and a station takes 30 to 400 steps in it. The model gets
only about 300 turns. All figures are from `relaywood-study starved --stations 32 --sync-rate 0.1`: seconds to
the pass mark, and final points from the baseline, for two seeds. The study takes at most 8 steps a sweep.

## Whole-model rounds or staggered fragments

| | seconds | points |
| --- | --- | --- |
| **8 fragments in turn** | 100, 107 | +0.3, +0.6 |
| one fragment, with the same short delay (which no link could give it) | 131, 136 | +0.6, +0.7 |
| one fragment, a sweep on the way in each direction (`--delay-s 1`) | never | −1.8, −1.5 |

Staggering wins twice: a hop is an eighth as long, and each fragment's gradient has seen the others' latest
moves. Where links are no limit it buys nothing (640 stations: 52, 48, 61 s with four fragments, and 54, 46,
64 s with one), and costs more seals. So a small model on good links stays whole.

## Averaged gradients or local steps

| | local rate | seconds | points |
| --- | --- | --- | --- |
| **averaged gradients** | | 100, 107 | +0.3, +0.6 |
| local steps | 0.02 | never | −1.5, −4.0 |
| | 0.1 | never | −1.9, −3.8 |
| local steps, less the station's last mean gradient | 0.02 | 99, 102 | +0.3, +0.9 |
| | 0.1 | 127, never | −0.9, −1.8 |

We expected local steps to win here. Uncorrected, they drift towards each region's classes. Corrected, they
draw level at best, for two more copies of the model and a rate that depends on the task. Whitening probably
supplies the curvature that they would. They were in the study (`--local-rate`, `--drift-correction`).

## A coarser grid for shorter sweeps

It depends on the task. With the grid at 1/8, 1/4, 1/2, 1 and 2 times an update's root mean square, the built-in
task took 98, 96, 107, 113 and 136 s, and a smaller one 64, 69, 56, 44 and 44 s (one seed). It stays at 1.

Real processes passed starved.toml at 71 s and 86 s (02f78b4, befce8c), sooner than the study, which skips steps.
