# The books and each fragment catch up separately

**Problem.** A snapshot of the real model takes 20 minutes on the slowest link, and a dozen sweeps are
sealed meanwhile. A station must never need one consistent picture of the whole.

## Options

1. **One snapshot at one round.** The donor must keep a second copy of the model, and every seal since.
2. **Every station logs every sum**, and replays after a restart. At 640 stations and ten rounds a second
   that is about 30 MB/s on one test machine, for data that any neighbour has.
3. **The books and each fragment are separate things, each with its own round.** Chosen. A seal carries the
   digest of the fragment's state *after that round*, and of the books. So the books alone say what every
   fragment should be, a fragment can be fetched or replayed whenever the link is idle, and checkpoints
   need not agree with each other.

The starting design put the digest of "a recent state" in the seal. Using the state after the round makes
the leader step each fragment twice, once to propose and once to apply. In return every station proves at
every round that its copy is right, and one that is not simply fetches the fragment again.

## Manifests

With a 32-bit incarnation an entry takes 8 bytes. At 1,000 stations that is 3.4 kB a round, nearly as much
as the sum, and it does not shrink when rounds get longer. Nearly every update is its origin's next one at
full weight, so a seal packs its manifest against the ledger, at one byte an entry. Each station's record
does the same. Parcels keep the plain form, because two neighbours' ledgers may be at different rounds.

## The cost

A restart goes back to a checkpoint up to 10 s old and applies those rounds again to the older state. The
record shows this as `restored`, and the audit has to understand it.
