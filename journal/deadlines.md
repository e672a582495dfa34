# Deadlines instead of ticks

**Problem.** Learning speed is set by the time round the loop, and an origin must pick a round that its
update will reach in time. Stations' clocks cannot be assumed to agree.

## Options

1. **Each relay forwards on its own tick.** Half a round is lost at every hop: 0.6 s at the 12 hops of
   `deep.toml`, twice the whole network delay. Not built.
2. **Updates carry no round, and the leader seals whatever has arrived.** No deadlines at all. But a merged
   parcel going outward could then hold updates that end up in different seals, and a sum cannot be split,
   so tallies and the look-ahead break. An origin would also never know when to offer again. Not built.
3. **The parent states the child's deadline on the child's clock.** Arrival time minus sending time holds
   delay and clock offset together, so neither need be known. Chosen.

With 300 stations, 24 hops across and no faults, delivery took 331 ms at the median and 406 ms at p99.
For the deepest stations the network alone needs about 270 ms (in, commit, out).

## What went wrong

- **A pause poisoned the allowance.** Pings that had sat in a socket arrived together, each seconds
  "late", and filled the window of samples. For seconds afterwards children aimed far ahead, and updates
  took 2 to 4 s. We had thought that a 90th percentile would ignore one stall, but one stall is thirty
  samples. A burst now counts as one.
- **Shortening a round made offers miss it.** We first shortened by 1/64 a round. After an overload that
  took 70 s to recover, and about one simulator seed in 3,000 still missed too many rounds. A shorter
  period is now announced for the rounds beyond those already offered to, and takes effect at once.
- **The loop was measured too slowly.** A quartile of 32 samples took 7 s to notice that a station had
  fallen 2 s behind, and for that long its offers were beyond the horizon. It is now the least of the last five.
- **Fragments differ in size**, and a miss costs a whole sweep: see [uneven-fragments.md](uneven-fragments.md).
