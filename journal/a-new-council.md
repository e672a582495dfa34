# A new council

## The problem

In `council-gone.toml` four leaders die in a row. 124 of 128 stations were well, and nothing was sealed until an operator acted. Around that
hole had grown three partial ways back: a bare majority after 5 s, empty logs made up for by witnesses, and a new log on a fetched model. Each
needed the old members to answer.

## The options

| option | |
| --- | --- |
| Raft among all the trusted stations, with no council | One layer in place of two. But every cut-off leader would undo seals, an even split would stop the run, and it is a long rewrite. Not built |
| Have the stations start an epoch, as `recover` does | An epoch starts its terms afresh, so the promises would not carry over, and it rests on the operator's signature. Not built |
| Send every leaderless restart through a takeover | It would retire the floor and the raised terms too. But a blackout would then abandon seals that had committed and were on no other disk yet, and restart the council from one voter. Not built |
| **Keep the floor for a council that is whole, and replace it in every other case** | Chosen. The vouching and the promise were the first phase of Paxos already. Any station may now run it, and the three partial ways are gone |

## Which side goes on

Before, a council with a third of the roster sealed on through any partition. Once the other side can take over, all of that would be undone at the
healing, and its stations would have trained on a history that never was. So the leader pauses if the stations that it misses could vouch. The price is that
losing between half and two thirds of the trusted stations at once now stops sealing, where it used to go on without receipts. Nothing can tell that from a partition.

The smaller side still undoes about four seconds of seals. A shorter wait would pause healthy runs on slow links, and no wait can make it none,
since one seal can always be in flight.

## What two councils break

Several things were safe only because there had never been two councils at once. All were found on paper, before any seed.

- **A member could be elected in a term that another had raised,** with nobody vouching. A cut-off council that restarted often enough would have
  outranked its successor. A member now stands only in a ballot that it knows was vouched for.
- **Members shared a promise,** which Raft then made unique. Two founders have no Raft between them. Writing the founder's name in the promise fails if a disk is
  wiped in between, so the name is part of the term. A council raises its ballot only within its own generation.
- **A seat made an absent station count,** so an old council could have seated its way to a majority. So could an operator who added
  stations on its side, or distrusted several on the other.
- **The stable round was told without its term.** A longer branch of an older council would have passed for having it, if its only holder in the quorum was catching up.
- **A plain majority forks with one old disk.** A station that has restarted is in doubt until it has heard a leader, as in
  restart-rollback quorums (Dinis et al., 2023). That is applied to the takeover only. To apply it to stable seals too would stop the receipts of three stations after one death and one restart, so
  a disk that goes back *after* it has promised remains a limit.

A founder also fetches first and asks afterwards, and an answer cannot outlive its connection. Those are the two other ways in which a model checker had forked a design like this one.

## What we had wrong at first

| guess | what happened |
| --- | --- |
| Silence counts from the first question | A station that had itself been cut off took over within a second of its return (ending 5000103). It now counts from when a quorum answers |
| Any station that asks should hold the others back | Two without a model took turns for ever, and the one that had it never asked (upheaval 5001942) |
| A leader that seals has nothing to look for | A council of one sealed on by itself after the healing, since nobody dialled it (ending 6000354). It now asks whenever nothing becomes stable |
| Promises to a founder that gave up do no harm | They take those stations out of every later count, and one death then stopped the run (seed 96). The leader now gives way early |
| Answers stay true for the length of an attempt | A founder mixed a new claim with an old log, and replaced a council that had just elected a leader (5003004197). Answers now expire, and the case must hold for a second |
| A seat without a vote can stand as a witness outside the council | Just after a takeover there is one voter. It and two such seats went back to old disks, and lost a stable seal (ending 8000849). This was the only seed that did. Every seat is now inside |
| An orphan soon finds any relay | It tried its neighbours on the roster. On 640 machines those were all partly trusted, and a few leaves had no parent for a minute |
| Most empty disks may start the run again | They did, while the only stations that had it were paused. With no seal at all, every station must answer |

Seeds shift with the code, so these no longer show it.

## Whose word makes a founder

Stations take metadata only from one that has provably had a seat. A founder may never have had one. The signatures of its whole quorum would be
21 kB at 640 stations, in metadata that is hashed at every seal. It shows one, from another trusted station. That stops a lone liar, but not two.

## The close

Stations exit on the closing seal, which may not be stable. To make them wait for that would strand a run whose stations die just then. The leader instead waits until
the last round that moved the model is stable, so any successor has the same weights. In every simulated case that we tried, the wait for receipts had already seen to that,
so no test notices if this rule is removed.

## Figures

One seed each, in the lab, at 03c27f0. Every run passed all ten checks, with nothing lost or doubled and identical models.

| run | stations | no seals for | seals abandoned | accuracy (baseline) |
| --- | --- | --- | --- | --- |
| `council-gone.toml` | 128 | 9.0 s | not counted | 80.4 (76.1) |
| `council-cut-off.toml` | 64 | 10.0 s | not counted | 80.2 (75.9) |
| `council-wiped.toml` | 64 | 9.9 s | not counted | 79.7 (75.9) |
| five members and 21 others cut off for 40 s | 64 | 9.0 s | 39 | 79.8 (75.9) |
| the same, on the coarse stream | 64 | 9.0 s | 40 | 80.0 (75.9) |

With 640 simulated stations, sealing resumed 10.7 s after four members died, and 10.9 s after all seven did. The second of waiting for
fresh answers came later. It runs alongside the wait for silent stations, and so adds to these only if everyone answers.

The code did not shrink. `council/` has about 4,060 lines where it had 5,440, but only because 2,000 that are about the contents of a seal, or about who counts, moved out. The takeover
is some 600 lines more than the special cases that it replaced.
