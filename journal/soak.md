# Half an hour at a hundred times the churn

`relaywood lab run scenarios/soak.toml --out DIR`: 200 stations and 530 kills. It was run once, on the
protocol as of `f567117`, on a machine that was busy with other work throughout.

All 500,315 accepted updates had their verdicts: 22 were down-weighted, and none was lost or duplicated.
The models were identical, at 81.6% against the baseline's 79.9%. Bystanders kept 99.8% of their pace.
Eighteen of the kills cut other stations off, and repair took 239 ms at the median and 1.7 s at most.

| MB a station, median (largest) | 3.5 min | 15.5 min | 29.5 min |
| --- | --- | --- | --- |
| memory | 17.4 (23.8) | 17.9 (26.2) | 18.1 (31.7) |
| state on disk | 0.62 (1.31) | 0.49 (1.59) | 0.36 (1.93) |
| record | 0.36 (0.41) | 1.58 (1.82) | 2.97 (3.43) |

The record grows by 6 MB an hour. The state rises and falls with its compactions, and does not grow.

## What fell short

- **The run broke the delivery bound.** Eight updates from two stations, in the 28th minute, took 11 to
  37 s where 11.1 s was allowed. The one that I traced is a partly trusted leaf. It changed parent three
  times in ten seconds while seals were coming unevenly, and could offer nothing for 18 s, because each
  new sponsor must wait out the old one's open rounds. [slow-disks.md](slow-disks.md) met the same thing.
  `a671d43` changed when a leaf takes a new sponsor.
- **The largest station's memory was still creeping up**, by 8 MB in 26 minutes. The median's rose by
  0.7 MB, but most stations had been restarted by then, which hides slow growth. Whether the largest
  levels off is not known.

## The second run

At `59bf55f`, with the stations' files in memory, every check held, the delivery bound included. All 501,291
updates had their verdicts, and the models were identical, at 81.5%. Delivery took 1.0 s at p99 and 4.2 s at worst.
After 4, 16 and 29 minutes, the largest station's memory was 23.7, 26.4 and 25.2 MB, and the median's 18.0,
18.3 and 18.2. The state stayed under 1.7 MB, and the record again grew by 6 MB an hour.

## The third run

At `4941082`, with the files in memory, on a machine that was full for much of the time. Every check held. All
500,219 updates had their verdicts, through 530 kills. Delivery took 0.6 s at p99 and 2.0 s at worst, and the
longest repair 0.8 s. The median station's memory stayed at 14.4 MB. The largest's was 18.8, 19.5 and 20.0 MB after
7, 19 and 29 minutes. The state stayed near 1.6 MB, and the record grew by 6 MB an hour.

## The fourth run

At `40d6382`, seed 41, with the files in memory, on four cores of its own. Every check held. All 497,418 updates had
their verdicts, through 502 kills. Delivery took 0.37 s at p99 and 1.3 s at worst, and the longest repair 0.5 s. The
median station's memory was 14.2 MB after 90 s and 14.4 MB at the end. The largest's rose from 19.1 to 20.0 MB, and stayed
there for the last seven minutes. The state stayed under 1.9 MB, and the record grew by 6 MB an hour.
