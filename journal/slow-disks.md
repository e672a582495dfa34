# When every disk is slow

A run of 640 stations sealed nothing for 26 s, and later for 40 s, while other work was flooding the
machine's disk. The records showed updates still being accepted, 2 to 4 s apart, and leaders that lasted
half a second. So the disk was slow, not stopped, and the council was making it worse.

We reproduced it with 48 stations and a preloaded library that made every fsync take 1.5 to 4.5 s for 30 s:
no seal for 31 s. With 0.3 to 0.9 s, the leader stayed and no gap reached 1.5 s.

A leader stood down when a write had waited eight election timeouts, so that one bad disk cannot hold up
the run. But an election takes two syncs in a row, and the timeout could not grow that long. Whoever did win
stood down again, for the same reason.

The simulator's test has seven members whose syncs take up to 6 s, for 120 s. It counts the spans of 10 s
without a seal, out of the last 11, over 20 seeds:

| | spans without a seal | longest gap with real processes (two runs after the first) |
| --- | --- | --- |
| as it was | 8 to 11 | 31 s |
| elections wait twice as long as the member's own last vote took to sync | 0 to 8 | 31 s, 30 s |
| the leader stands down only if the others commit eight times faster than it syncs | 0 | 4.9 s, 4.1 s |

The first cure treated the symptom. A vote request leaves only after its sync, so members that start within
seconds of each other split the vote. It would also have slowed the return from a short stall. The second
avoids the election. The timeout of an election that keeps failing may now also grow to three syncs, for
when the leader really has gone. 2,000 ordinary seeds passed before and after.

The real runs still broke the delivery bound, for another reason. The horizon had moved some 60 rounds out
while rounds took 100 ms, and rounds then grew to 1.1 s. Partly trusted leaves that had changed sponsor had to
wait out that horizon, and offered nothing for a minute after the disks were well again.

Holding rounds short while the horizon is far did not cure that: one of two runs still broke the bound, with
deliveries of up to 85 s. Nor did making such a leaf wait ten windows before it returns to its planned parent
(three of three broke it, at 55 to 82 s; not kept). Seals arrive in bursts of twenty, so leaves leave good
parents for "no seals came" or "seals came too slowly", and every move costs them all the open rounds. Nothing
was lost or duplicated in any of these runs. [sponsors.md](sponsors.md) has the cure.
