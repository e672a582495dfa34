# Averaging ten million values

## The problem

`bench/average.py` took 1.8 to 2.8 s on loopback, where the goal is half of hivemind's time. On slow links it
was only 3 times as fast as gloo at an error that anyone would accept. The same code carries every round of a
large model.

A profile showed 1.4 s of work at each station, all on one thread. A trace of who held what, and when, showed
that nothing overlapped: every fragment was cut before the first was logged, and coded before the first was sent.

## What was changed

Seconds at a grid of 1/64, on 12 cores of a busy machine, with folders on its disk. Each row is one run's median.

| | loopback | 20 to 100 Mbit |
| --- | --- | --- |
| before | 2.65 | 11.6, in an earlier run |
| our own coder, fewer passes, AVX2 where there is any; connections on their own threads; fragments cut two at a time; an update sent as it was logged. One thread for arithmetic | 1.03 | |
| four threads for arithmetic | 0.70 | 9.3 |
| nothing decoded, added or stepped twice; the leader's link spared (`bc86f1d`, `f5c0c35`) | 0.50 | 7.1 |
| votes and pings overtake vectors inside the station too (`5e13070`) | 0.48 | |
| the benchmark no longer keeps the old model alive, or writes one worker's result while others are timed; the outbox is rewritten less | 0.41 | |

The last change also took hivemind from 0.81 to 0.69 s. [Large models](../docs/large-models.md) has the final figures.

## The coder

| for a million values | encode | decode |
| --- | --- | --- |
| `pco`, the library that we had (until `f7fe606`), from the profile | about 37 ms | about 5 ms |
| tabled ANS, one value at a time | 8 ms | 3.4 ms |
| tabled ANS, up to four values to a word | 4.6 ms | 2.8 ms |

`pco` sorts each chunk to choose its bins, and then searches them for each value. Our values are always
bell-shaped around zero, so fixed bins do as well. Huffman coding would be faster still, but cannot go under
a bit a value, and an update among 640 stations takes 0.8. So this is a place where we gave up a library.
The checker does not decode vectors, and needed no change.

## Threads

The [earlier view](large-model-rounds.md) was that threads would cost the node its determinism. They do not, if
they only share out one call, in parts that are the same on every machine.

| | |
| --- | --- |
| rayon's global pool, a thread for each core | 1.17 s. A third of the time went on idle threads looking for work |
| a pool of three, which the caller hands jobs to and waits for (`1108a29`) | as fast as the next on a quiet machine. On an overloaded one every call waited for helpers to be woken |
| **the station's thread is one of a pool of four** (`804a997`) | 12% faster than that under overload, in two pairs of runs. No other thread has helpers, so a fork is safe |

## The tree

The plan treated the council's first member as a relay with an idle link, though it nearly always leads. Eight
stations so became a star, and seven vectors crossed the leader's link each way. For a large model that member now
starts out as busy as a leader is.

## Wrong guesses

The kernel and the allocator take two fifths of what is left. But larger socket buffers, one thread for connections,
one or two helpers, and helpers only for coding all gave 0.47 or 0.48 s, and a malloc that never returns memory 0.46.
What remains is spread thin: coding is a fifth, and the rest is some seventy passes over each fragment, for digests,
norms, the optimiser's step and the look-ahead. An all-reduce does none of those. A council of three would shorten the
leader's work, and was not tried, as it would trade safety for a benchmark.
