# A council whose disks may be old

**Problem.** Raft assumes that a disk never forgets. Ours may come back rolled back or empty, the member
cannot tell the first from a normal restart, and all members may restart at once.

## Which library

`raft` (raft-rs) is driven by ticks and has no I/O, so the simulator can run it unchanged. `openraft` is
better maintained, but asynchronous. We took `raft`, replace its random election timeout with our own so
that a seed replays, and convert its messages to our own encoding so that network bytes never reach
protobuf 2. Neither was benchmarked: a commit costs one round trip either way.

## Options for a returning member

1. **Every start is a new member.** Simple, but after a blackout there is no quorum left to admit anyone,
   and choosing who starts the new group is itself a consensus problem.
2. **Trust any live leader to bring it up to date**, as the starting design had it. Not enough: a deposed
   leader in a minority can count a rolled-back member that has forgotten the newer term, and commit.
3. **The leader first commits an entry without the member.** That proves the leader current, and leaves
   any candidate that holds a forgotten vote with too short a log. Chosen. It costs one round trip, and
   covers an empty disk as well, so a wiped member needs no new identity.

With no leader, the design took the highest term and log among a majority plus one. That leaves a gap: an
entry that the member acknowledged and forgot can still commit *after* the others have answered. So the
member first has them all raise their terms, by 2²⁰ so as to pass any term it may have voted in, and only
then takes their logs. It copies no log; it only refuses to vote below the highest.

The simulator shows that both the raised terms and the barrier are needed: without either, a round gets two seals
([removing-rules.md](removing-rules.md)).

## The price

A change of leader takes 0.4 s after a kill and 0.8 s after a pause, with 80 ms between regions. With
seven members, recovery from a blackout needs five to return.

## Two disks that we lost ourselves

The tolerance is one old or empty disk at a time. The simulator twice found a fork within it, and each
time the protocol had made the second loss.

- **A member that lost its seat erased its log.** Two others, one long away and one rolled back, still
  counted it as a voter, and took its empty answer for the one lost disk. It now keeps the log, answers
  from it, and starts from it if it is seated again.
- **A member voted again as soon as its log reached the floor in memory.** It so looked recovered, another
  disk was lost, and it lost power before its own had synced. It now waits for the sync.

## The lone founder

A disk from when its station was the only voter says that it may seal alone. Can that limit be removed?

| option | |
| --- | --- |
| A lone voter waits for every station that could have been seated | Safe, if it knows them all. But one station that never comes would stop the run for good at the founder's first restart. Not built |
| It asks up to eight others, and waits about a second for them | Chosen. Any newer list of voters, or any seal that its log lacks, keeps it out. It then catches up like any station |

So the limit is narrower, and not gone. A founder that reaches none of those stations cannot tell its old
disk from its first start, and one whose old roster names nobody else has no one to ask. It forks the run if
it also has a third of that roster with it. The same check, that no answer shows a seal which the logs lack,
makes a council with too many old disks stay down where it used to seal its last rounds again.

## Whose books to believe

A station that has been away may know none of the present members, so it took books on the signature of
any trusted station. One trusted liar could hand it a made-up model.

| option | |
| --- | --- |
| Keep every seal that changed the council | Exact, but it grows without bound. Not built |
| Require that sender and signer differ | No new state. But two liars defeat it, and a station whose only relay is the leader could never catch up. Not built |
| The leader signs a *voucher* when it first seats a station, and the books keep it | Chosen. At most one for each station, of about 70 bytes. They lead from any signer back to a founder or the operator |

A present or former member can still make up books. Ruling out former members needs the first option.
