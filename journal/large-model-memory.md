# Sixteen bytes a parameter

## The problem

Weights, velocity, the sum of gradients and the rounding error make sixteen bytes in f32, before
whitening, recent seals or the council's log. At 38M parameters `bench/large_model.py` first showed 24
to 29.

## What was changed

| | bytes saved, calculated |
| --- | --- |
| the rounding error in a byte | 3 |
| the sum of gradients in bf16, with a dither | 2 |
| whitening in blocks of 32 columns, not 64 | 0.75 |
| the learner lets go of a fragment's old weights at each seal | up to 5, if the trainer pauses |

Plain bf16 stops growing after about 256 terms, and a station at 4 steps/s adds 600. With the dither, a
sum of 1,000 is within 2%. Small models keep f32.

## The wrong guess

That adds up to about 13, and at 403M parameters the stations held 16.0 to 18.6. The council's log was
the suspect, but the leaf, which has none, was at 16.0 too. `/proc/PID/smaps` showed 4.9 GB still in the
main heap. The model had been loaded on the caller's thread, and each fragment was then replaced on the
station's. glibc keeps a pool for each thread, so the first copy was freed and never reused.

Loading on the station's own thread gave 12.3 to 14.6. A different allocator, or `malloc_trim`, would
have been decisions made for the user's whole process, and were not tried.

## The creep

A longer run reached 16.1 after twenty minutes. At 76M parameters, `mallinfo2` showed the memory in use to be level
from the second sweep on, while free space inside the heap grew to 4 to 7 bytes a parameter. Each seal replaces a
fragment, and sums that are kept for catching up settle in the holes.

So the Python station now calls `malloc_trim` every 5 s, on its helper thread. It only hands back pages that are
already free. At 76M, after five sweeps, 16.0 to 19.4 bytes a parameter became 14.6 to 15.9.
At 403M it was level at 12 to 14.5 over 20 sweeps, but one station's peak was still 16.02. Without the call, the
stations were at 13.5 to 15.4 after five.
