# Upgrades, and the way back to a checkpoint

These choices were argued and then tested. [The docs](../docs/long-runs.md) say what they do.

## Versions

**The problem.** Any difference between two builds closed the connection, so an upgrade meant stopping every station.

- *Agree on a version for each connection,* as TLS does. That suits messages between two parties. But a seal is hashed, signed and replayed by everyone,
  so no relay can translate it, and a step must come out the same to the bit.
- *An encoding with optional fields,* such as Protocol Buffers. It lets an old build read past what it does not know, which is just what a station that has
  to replay a seal must never do.
- *One version for the run, raised by the operator once every build is new,* as in Kafka, etcd and CockroachDB. We chose this. The version is
  in the metadata, so the change has a round, and each station's row says what its build speaks, so the operator can hear of those that only dial out.

The cost falls on us: a change to the optimiser's arithmetic must keep the old arithmetic for one release.

There was no earlier release to test against. So the mechanism went in as version 7, and the two new commands as version 8, which gives it a real difference
to guard. The test runs this build against itself held to version 7, or against any older command that `RELAYWOOD_OLDER` names.

## Rolling back

- *A new epoch whose marks name the checkpoint.* Recovery has the machinery, but it is for a council that is dead. A live one goes on making stable seals while the
  operator works, and those may not be abandoned. Every station would also fetch a whole snapshot, from the one that has it.
- *A kept copy inside the sealed state.* Nothing need be sent. But every run would pay 4 bytes a parameter for each copy, in memory, hashing and snapshots, and could go back to nothing else.
- *Found a new run.* It is there as `found --from`. It needs a hand at every station.
- *Walk the weights back with ordinary seals.* We chose this. Catching up, restarts, the seal log and the norm bound need no change, and any file will do.

**What of the updates that arrive on the way?** To leave them out would look to their origins like a parent that swallows parcels, and the tree would churn. They would also
be applied just afterwards, though they come from the bad model. To call them applied would be a lie. So they are refused, which is already counted, recorded and shown.

**Where does the checkpoint live?** In the leader's memory. Putting it through Raft would survive a change of leader, but 1.6 GB in the log is a new thing to bound, and the
operator is at the keyboard anyway. The danger is a run that waits for an operator who has gone, so a leader without the whole file simply trains.

A stride's unit is a power of two, so that each clears 12 bits of the remainder and adds none. That is what makes the arrival exact, zeros included.
