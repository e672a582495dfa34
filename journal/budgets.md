# Budgets, offences and quarantine

## Why a cap is not enough

The cap must fit the slowest station's update. In `hostile.toml` that made it 14 to 28 clips, and a fast liar
could have sent that in every round.

- *A bucket per edge* needs the size of the branch, which the child reports itself. Not built.
- *Debt:* take an offer whenever the balance is positive. A new sponsor then gives away one cap. Not built.
- *A bucket per origin, at every station inward,* with a parcel paid for by its origins together. Chosen. A
  leaf is the case of one origin, and a new sponsor can open its bucket from the ledger.

Overspending is no offence, because an honest backlog does it. The parcel is dropped and offered again.
An origin keeps the same budget for itself, or it would take the drops for a bad parent.

The first allowance was exactly the clip. In the simulator, a station that is always at the clip then never
drained a backlog, small updates kept passing a large one, and the gaps swelled the ledger (1 seed in
4,000). Now the allowance is a quarter more, and the oldest update goes first.

## Wrong guesses

- **That a child may accuse its parent.** The lab's first flipper rejected its honest parents' remainders,
  because its own tally held the true sum. A wrong sum does not say whose fault it is. A parent is left, and
  only a child is accused.
- **That terms could end with the training clock.** On a starved machine that clock fell 20 s behind, and
  releases came late in the drain. They now come as soon as the stations stop.
- **That a lying leader would be voted out.** Members get their seals through Raft, and see a lie only if
  it is in a parcel. Its other children left it, found nobody within a second, and went back: their updates
  took 10 s. A known liar is now tried only after the members.

## The runs

All on one shared machine. No run that drained lost or duplicated an update, and none quarantined an honest
station.

| scenario | commit | accuracy / baseline | largest move / bound | checks that failed |
| --- | --- | --- | --- | --- |
| `hostile` | d427249 | 40.5 / 78.1 | 0.30 / 2.9 | four. The machine was starved, sealing stopped for 20 s, and 2,856 updates were still waiting after the drain |
| `hostile` | before the scrutiny | 80.1 / 78.1 | 0.28 / 2.9 | none |
| `hostile` | about 411d860 | 79.9 / 78.1 | 0.29 / 11.7 | delivery, for 6 updates of one leaf |
| `hostile` | 5cba1ab | 80.3 / 78.1 | 0.36 / 5.8 | none |
| `unbounded` | 1f20e3d | 55.9 / 78.1, and 29 at its worst | 0.24 / none | accuracy, as intended |
| `hostile-leader` | 5cba1ab | 79.3 / 77.3 | 0.35 / 5.8 | delivery, for 9 updates |

In the third, a stall made a leaf move twice, and it waited out the open rounds once for each sponsor. The
second sponsor now inherits the first one's wait. The last is still open: while the leader drops, one
station's updates take 9.5 s against a bound of 8.9. A run of 32 stations in which seven random ones attacked to the end,
among them a trusted flipper that was never convicted, missed the accuracy mark: 74.0 against 75.7.

## What the fuzz targets found

| target | input | effect |
| --- | --- | --- |
| `node` | a pulse that echoes a ping from the future | the child attached and left for ever, without sleeping |
| `disk` | a council log with learners and no voters, or a commit beyond its end | a panic at the start |
| `disk` | a record that names a huge origin | over a gigabyte allocated |

The vector decoder was narrowed before any fuzzing, from reading it: it now takes only the one mode that we
write, in few chunks.

After those fixes each target ran for 20 minutes with no finding: 14.3 million inputs for `wire`, 1.8 million for
`disk`, and 63,000 for `node`, each of whose inputs is a whole cluster's run.
