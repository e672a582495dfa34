# Old disks on the council, and stable seals

## The problem

After a blackout, a council of seven came back on disks that were 20 s old, and the other 57 stations came back 8 s later.
The council waited a second for eight witnesses, heard nothing, and sealed those rounds again. The others later took its
books, because the round was higher. The run closed normally without 3,766 of 7,657 updates that had been reported as
applied. The simulator never saw this, because it let only one member at a time lose its disk.

## The options

- **Wait for every station before sealing.** One dead station would stop the run.
- **Apply a seal only when most stations have it on disk.** No seal would ever be undone, but each round would cross the
  tree three times before any trainer saw it. Delay is what costs accuracy, so we did not build this.
- **Apply at once, and let go later.** This is what we chose. It is the *stability* of group communication: a sender keeps
  a message until it knows that enough others have it. [protocol.md](../docs/protocol.md#stable-seals) has the rules.

At first receipts did not wait for stability, since that adds seconds to each one for the sake of a rare disaster. But then an
update could be reported as applied, and be lost after all with its origin's disk. Nothing waits for a receipt, so those
seconds cost no accuracy, and receipts now wait. Delivery is still timed to the seal's application.

## What we had wrong at first

- **That checkpoints would do as "on disk".** Each fragment is saved at its own round, so after a blackout only the council's
  log made a whole model of them. Hence the log of seals, at the price of writing every sum on every trusted station.
- **That a majority of vouchers was enough.** Two bare majorities can overlap in the council alone.
- **That a station with abandoned seals should halt.** It holds the updates, so it can offer them again. It halts only if it
  has let go of one that the run lacks.
- **That a sum means the same on both branches.** Seeds 650 and 952 sealed a wrong sum, from a station that
  offered under its abandoned branch's grid. A parcel now carries its terms, and such seeds pass.
- **That books are a claim worth waiting for.** A station with books and no model held the council up for a minute
  (seeds 95 and 327). It now claims only what it could hand over.
- **That seals beyond the logs always mean forgetting.** A recruit that got each new leader's first seal before that leader's
  next answer deposed one leader after another (seed 71001541). It now asks afresh first.
- **That any longer history is a reason for doubt.** Six stations of 24 came back with 28 abandoned rounds, just after the council
  had gone on. Their metadata made the leader step down, and everyone attached to them, for good. The later term now wins
  whatever the rounds, and the loser is told.
- **That any round on most disks is stable.** It is the mistake of Figure 8 in the Raft paper. We found it by reading, and no seed had.

## The promise

Asking most trusted stations, and starting a log from the newest seal among them, is the first phase of Paxos. We first left out
its promise, and the simulator showed both things that it is for. Stations that vouched and then received the abandoned seals could not
know that those would never become stable, so a run could stay split between two histories (upheavals 72000005 and 73001091).
And a council that forgot twice used a term twice, so that two histories looked like one.

A station that vouches now writes down the council's term. Three details took some thought:

- **A station that has a leader promises nothing.** Otherwise one old disk, which remembers a council that has since changed,
  could have every station desert the real one.
- **The term must be chosen after a quorum has answered.** Members ask at the same time, so each must accept a promise that
  was made to another. A promise therefore cannot show that its term is new, and only reading them all first can.
- **A station does not give up its seals at once**, though it now could. It holds no model while it fetches the new one, and
  if most did that together, a second loss of the council's disks would leave no copy.

## Small runs

At first the guarantee needed four times as many trusted stations as seats. To close that gap, a stable seal and those that vouch must share a
station outside the council, and either side can pay for it. If only those that vouch pay, a run of up to 15 cannot restart with one
station down, and there is still no guarantee where the council is a majority. If each takes half, a run of 16 gives no receipts once five have died,
since the council refills its seats and the dead collect outside it. Receipts are needed every second and restarts seldom, so a
stable seal takes a third of those outside, and vouching takes the rest and one more. These figures are by counting, not by experiment.

We expected that to shrink the share of seeds that the simulator excuses. It hardly did: 90 of 2,000 ordinary seeds before and 91 after, and 13.5% and
12.5% of upheavals. In 240 of 246 such runs, no station that may relay had a copy of the seal left, and no rule can help that.

## An abandoned command to finish

A station refused all metadata with fewer of the operator's commands than its own, so that no seal could bring back an older roster. In ending
1300161953 the command was to finish, its seal was abandoned, and one station held to it for ever, with an update that nobody else had.
Metadata with fewer commands is now taken if the roster is the same. We did not extend that to other rosters on the word of a
trusted signer, because one hostile member could then undo the removal of another.

## Two more stalls

- **A doubt that nothing settled** (upheavals 1300190992 and 1300136399). A station that has been shown another history neither serves nor stands
  for election. Only a new seal ended that, so if the other history was given up in its turn, no member ever stood. The doubt now lapses
  five seconds after its last evidence. That is safe because a restart has always cleared it.
- **A leader with a fragment from the future** (upheavals 1300175733 and 1300177574). A station that catches up saves fragments before the metadata.
  If all other copies were then lost, it could start the council's new log, and lead without a model to seal on. It now leaves that to the others.

The tests of both replay a seed. A schedule of the second written by hand, in 78 timings, did not bring it about.

## What is left

A member whose term is raised by another's question may be elected in it without asking for itself. That is safe while there is one
council. Two councils with no member in common, of which one is a memory of old disks, are kept apart by the promises only if that question was answered.

The rules by which a member earns its vote back all stay. They are why no seal at all is abandoned when only one disk is
lost, and they are the only protection in a run whose trusted stations all sit on the council.
