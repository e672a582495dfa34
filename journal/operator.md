# The operator's orders, the close of a run, and recovery

These choices were argued, then tested, not measured. The tests are `crates/cli/tests/deployment.rs`, with
real processes, and the simulator's runs that have an operator.

## A station that slept through the orders

A station that is far behind jumps to newer books, on the strength of a trusted station's signature. Once
the roster can change, the signer may be a station that it has never heard of, and it would be stuck for
ever. Three ways out:

- *Keep every order in the books.* They grow without bound, and are hashed every round.
- *Believe the new books' own roster.* Then any books vouch for themselves.
- *Have each order sign the digest of the roster that results.* The books keep only the latest signature,
  136 bytes, and it proves the whole roster to anyone with the genesis. We chose this.

The same check lets the operator's own machine, which follows no seals, believe what a station tells it.

## Removing a member of the council

To distrust a member at once can cost Raft its majority. If it leads, its next seal fails everyone's
check. So the order is sealed at once, and the new entry waits in the books (`leaving`) until the seat is
given up. We first thought of two orders, "retire" and then "remove", but a command that died between
them would leave a half-removed station. The price is that a hostile member cannot be thrown out without
its help if it leads. Raft does not survive a lying member in any case.

## When is a run over?

"The time is up" is not enough: if relays exit while a leaf still drains, the leaf's accepted updates get no
verdict, and final models differ. So the council seals a `Close`, after the time is up and no update has
been named for a while. It does that by itself only if the whole roster is present. Giving up on a
station that is away breaks the promise to it, so only the operator's `finish` may.

Counting who was present turned out to be unsound: see [counting-by-identity.md](counting-by-identity.md).

## Recovery

- *A new genesis from the survivor's state* is the simplest: the run's digest changes, so the old council
  cannot even connect. But someone must restart 640 machines by hand, in the middle of a disaster.
- *An operator's seal of the next round* travels down the tree like any other. But a station that had
  followed the old council further would never accept it.
- *Jumping the round number* would put every such station "behind". But ages count in rounds, so every
  waiting update would be refused.
- *Epochs*, which we chose. The operator signs the survivor's newest round again, over books with a new
  council. Each connection lives in one epoch, and a later epoch's books win whatever their round. Raft
  needed no change, and a run that never recovers sends not one extra byte.

The new council starts with one member, and recruits the rest in the usual way. With several founders,
each would need the same model at the same round before any could start.

What it cannot do is keep rounds that only the lost stations had seen. `docs/operating.md` says so.
