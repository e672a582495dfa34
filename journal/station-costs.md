# What a station costs, and where it goes

A thousand stations have to fit on one machine, so a station's idle habits matter as much as its speed.
All figures are from a 32-core VM that was busy with other work, so pairs were run side by side, and only
the differences within a pair mean much.

## The shape

One thread runs the node and every connection. Three more only write files, and sleep otherwise. The
trainer reads its view under the node's lock and leaves its gradient under a fragment's, so a step wakes
nobody. Inputs are handled in batches, and each batch makes one write to the record.

In `harrowgate.toml` without faults (640 stations, 300 s, 1,603 rounds) the median station took 5.1 s of
CPU and 18 MB, and the busiest 62 s and 98 MB. That is 3.2 ms for each round, ten times the few hundred
microseconds that we had hoped for. A profile of the station's thread was flat:

| share | |
| --- | --- |
| 24% | the kernel, mostly loopback TCP and switching tasks |
| 16% | entropy coding |
| 16% | the protocol and the optimiser |
| 11% | the allocator |
| 9% | tokio |
| 4% | TLS |
| 2% | this crate |

Of 200 stations, each made about 125 calls to `epoll_wait` a second, 59 sends and 57 receives. About half
of the waits are the lab's, which holds each chunk back until it is due. A wake-up cost 150 µs, probably
because among hundreds of processes each one starts with cold caches. What is left to gain is in the number
of messages, not in the code that carries them.

## What helped

**Key exchange.** We assumed that TLS would use X25519. A profile of 1,000 stations in a storm of repairs
had `bn_mul_mont_nohw` at the top, with a tenth of their time: this version of rustls offers P-384 first.
With X25519 alone, a handshake (both ends, in memory, mean of 1,000) fell from 2,412 µs to 447 µs. It
counts when it is least affordable, because that is when hundreds of stations dial the same seven.

**Zeros written ahead of the outbox.** A block trace showed four disk requests for each fsync. Hundreds of
files that each grow by a kilobyte interleave on the disk (11 extents in a file of 45 kB), so nearly every
sync wrote a block map, and every compaction freed hundreds of scraps. Appends now overwrite zeros that
are written 256 KiB at a time. Two clusters of 64, side by side, 4,067 syncs each:

| | data writes | metadata writes | flushes | discards | kB | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| growing the file | 1.58 | 1.49 | 1.00 | 0.09 | 13.8 | 0.80 ms | 3.4 ms | 10.6 ms |
| into zeros | 1.02 | 0.94 | 1.01 | 0.01 | 15.7 | 0.58 ms | 2.8 ms | 13.9 ms |

We had expected the metadata write to go too. On ext4 without a journal, `fdatasync` still writes the
inode for its new time. The tail is no better, and delivery times did not change at this size.

## What did not

Three clusters of 96 side by side, with the machine overloaded:

| | the station's thread, ms of CPU a second | wake-ups a second | anonymous memory |
| --- | --- | --- | --- |
| as built | 16.6 | 93 | 8.4 MB |
| whole-program LTO | 16.8 | 99 | 8.2 MB |
| mimalloc | 15.0 | 86 | 24.5 MB |

LTO bought nothing for a much longer build. mimalloc's tenth is about the difference in wake-ups, and
costs 16 GB at 1,000 stations. Neither needed more than a line, and neither is kept.

In a test of 400 threads syncing at once, a burst took 39 and 59 ms with appends, 42 and 42 ms over zeros,
44 and 39 ms after `fallocate`, and 28 and 36 ms with `O_DIRECT`. The last needs aligned buffers, is
not available on every file system, and gained about as much as the runs differed.

Offering an update while its fsync is still under way would take the disk out of the loop altogether. We
did not: a seal could then name an update that its origin never accepted, and "every applied update was
accepted" is half of what the audit checks.

## The record

It was meant to take 1 to 1.5 bytes a verdict. It took 2.1 in the run above (1.34 MB for 627,405): one
byte for each usual verdict, and about 450 bytes a round for three digests, the terms, the station's own
lines and the stale verdicts. The digests are what let an audit compare models at every round, so they stay.
