# Prompt relaying, against one parcel per edge per round

**Problem.** RelaySum lets a station hear a sum before it is sealed. Each early parcel is a whole vector,
though, and must be coded for the neighbour that gets it. How many are worth sending?

All three answers are kept, as `protocol.relaying`:

- `once`: one parcel inward when the round closes, and the whole sum outward with the seal.
- `prompt`: in every direction, whenever the link is idle, up to 16 parcels a round.
- `paced`: inward once, with up to three more for stragglers. Outward only if the parcel at least doubles what
  the child knows of the round, and the seal is still 0.4 s away.

One run each, at f3de2b4, three at a time on a busy machine. So small differences in time mean nothing.

| | pass mark, s | final, % | delivery p99, s | kB/s a station | processor, s |
| --- | --- | --- | --- | --- | --- |
| **Shallow:** harrowgate, 128 stations, 100 s | | | | | |
| `once` | 21.7 | 79.6 | 1.1 | 80 | 1.5 |
| `paced` | 19.5 | 79.8 | 1.3 | 80 | 1.5 |
| `prompt` | 25.9 | 79.0 | 1.9 | 177 | 2.2 |
| **Deep:** lag at `speedup = 4`, 400 s | | | | | |
| `once` | 139 | 78.6 | 16.5 | 44 | 3.9 |
| `paced` | 155 | 78.5 | 8.9 | 46 | 4.2 |
| `prompt` | 154 | 78.2 | 6.5 | 214 | 10.0 |

**We expected early sums to speed up learning, and they hardly do.** The starting findings gave them a point
and a half. But our look-ahead extrapolates the sealed velocity, which tells a station most of what an early
sum would. The study gives them 4 to 12% in a deep tree ([look-ahead.md](look-ahead.md)), which these single
runs cannot confirm.

**What does matter is forwarding a straggler.** With `once`, a parcel that is a moment late at any of ten hops
waits a whole loop, and that run broke the delivery bound (6 updates, up to 45 s).

`paced` is the default: it costs what `once` does, and forgives lateness. Its first form sent the leader's sum
to every leaf 80 ms ahead of the seal, which bought nothing. `prompt` has the best tail in a deep tree, for
five times the traffic.
