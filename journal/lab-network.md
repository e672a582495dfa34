# A wide-area network for a thousand processes on one machine

## The problem

Every timing that the project reports is made on the lab's links, so they must be honest in three ways.
A station's cap covers all of its connections. A sender must feel a slow *receiver*, or megabytes pile
up in the kernel's buffers and a ping waits seconds behind them, which no real path would allow. And it
all has to cost little, with a thousand stations sharing the processors.

## The options

| | why not, or why |
| --- | --- |
| Network namespaces and `netem` | The most faithful. It needs root, which the demo and the tests must not. Not built |
| A proxy in the lab | Every byte would cross one more process, and the lab would be part of the system under test. Not built |
| A bucket in each process, with credit messages for back-pressure | Doubles the wake-ups, and a paused station could not have its link cut or slowed. Not built |
| **Both stations' queues in shared memory** | A sender books time on its own link and on the receiver's with two atomic operations, stamps the chunk, and writes it at once. The receiver holds it until the stamp. Chosen |

The shared table also made faults simple. A partition is one number in a station's row, so it acts at
once, on a paused station too, and what was in flight outlives its sender. Steps and bytes are counted
there, so a SIGKILL loses no count.

## How near it is

One connection, a round trip set to 40 ms, 3 s of data in 16 kB writes, on a busy machine:

| cap, Mbit/s | share of the cap reached | median round trip |
| --- | --- | --- |
| 0.5 | 99.8% | 42.4 ms |
| 20 | 97.8% | 42.4 ms |
| 500 | 98.4% | 42.5 ms |

The timers round up, by about a millisecond each way. Both errors make the network slower than asked.
What is missing makes it kinder: no loss, no slow start, and no back-off after a partition.

## A wrong guess: the scheduler

The first run of `deep.toml`, on a machine that was also compiling, collapsed. It had no leader for a
minute or more at a time, and delivery took a median of 26 s. The load average was 800 while the
stations used only 12 cores, so I blamed the disk. But a sample from a second run showed 960 threads *runnable* and none
waiting for it. Raising the lab's priority had changed nothing.

Linux's autogroups share the processors out by session, and `nice` counts only inside one. A thousand
stations in the lab's session had the weight of one compiler. In that second run they had not formed a tree
after 120 s. Each station now starts its own session. The next run, on a machine about as busy, formed
its tree in 4.3 s and kept 99% of its pace.

The disk was the *next* limit: about 1,200 threads then waited for fsyncs. A lab's timings are only as
good as the disk under it is quiet.
