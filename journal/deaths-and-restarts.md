# A death, and then a restart

The bare majority that is chosen here has since given way to [a new council](a-new-council.md).

## The problem

One member of a council of three died for good, and another was restarted on its own intact disk. Nothing was ever sealed
again. A restarted member cannot tell that its disk is not old, so it wanted the logs of a majority plus one, which is all three. The simulator
never followed a permanent death with another fault, and so never saw it.

Counting showed a second stall of the same kind. A dead member is replaced, and so ends up outside the council. With four, five, six or eight trusted
stations, a restarted council needs the word of *every* station outside it. So one death stopped the next blackout, however much later that came.

## What cannot be had

Two runs look the same to the members that are left. In one, A is dead and B has restarted. In the other, A and B sealed alone, B then went back to an old
disk, and A is only cut off. To go on in the first is to abandon A's seals in the second. Something must pay: time, the seals that were not stable, or a third station's word.

| the run | options | chosen |
| --- | --- | --- |
| has stations outside the council | wait for ever; go on with a bare majority at once; go on after a wait | **After 5 s of silence.** Those outside keep every stable seal, so only unstable ones are at stake, and their origins offer them again |
| has none | a bare majority anyway; ask the partly trusted stations; take the absent member's vote away beforehand | **Take its vote after 6 s.** A bare majority would undo receipts with one old disk, and a partly trusted station may keep silent. Two voters both hold every seal |
| has dead stations outside | leave it to `relaywood remove`; do without their word after a timeout; stop counting them by a seal | **By a seal, after 25 s.** A timeout at the restart cannot know what became stable with their help |

So "one lost disk abandons no seal" now has an exception, and the simulator's check has the same one (`absence.rs`). Upheaval 96 met it at once.
There also remains a window, of 6 s or about 30 s after a death, in which a small run that loses its leader needs `relaywood recover`.
Two voters have a price too: if one of them dies before the third is back, the run waits for an operator.

## Changing who counts

To strike a station out at once is unsafe. A seal can be stable among those that remain, and a council on old disks, which still counts the struck station,
can be vouched for by none of its holders. So the change is Raft's joint consensus, on the quorums of stable seals and not on Raft's own. We considered letting a pending change
be withdrawn, and found on paper a fork by two successive losses of the council's disks. It cannot be, and so the leader begins none that those present could not complete.

The last station outside the council is never struck out. Five stations with two dead therefore give no receipts, as before. The alternative keeps going, but
ends the guarantee that receipts outlast all of the council's disks, without anyone having decided so.

## What we had wrong at first

Each of these came out of sweeps of 40,000 to 100,000 seeds.

- **That 5 s since the restart is 5 s of silence.** A member that had been away for 2 s was passed over (ending 14400225). It is now each member's own silence.
- **That a member which stores nothing is absent.** After a pause of all three, the leader took a vote away at once, and then died (24904119).
- **That a seat without a vote is always inside the council.** New seats had been serving as witnesses, and several seeds stalled without them. It is so only while it is silent.
- **That a member can always fetch the seal that changed the count.** Its only holder may be the station that it demoted (24903642). The member now takes that as proof that its own entry committed.
- **That an empty disk may count towards a bare majority.** A wiped member, a wiped witness and an absent leader then used one term twice (74701026). It takes a majority of logs.

## Other stalls that were mended

| what happened | the mechanism |
| --- | --- |
| The leader left a seal to Raft for a member that had just been wiped, and no later seal could commit to show the gap (3100037022) | It is sent along the tree when Raft forgets that member. Doing so whenever Raft falls behind was tried first, and was narrowed because it sends sums twice on slow links |
| A station on a longer abandoned history heard nothing until the run passed its round (3100004056) | Heartbeats carry the term. In `Attach` alone it would miss a parent whose term moves later |
| Two orphans took each other for parent in every round trip, and flooded a third with pings (880004014) | A second cycle in a row earns a back-off |
| Only a demoted station had the newest model. This was nine of the thirteen stalls after many lost disks in one sweep | It lends the model while it has no parent |
| The only stations with the newest seals were backing off from slow links, for up to four minutes (44503440) | An orphan serves regardless |
| A witness whose model trailed its metadata claimed the metadata's term for it, and so seemed to be ahead (84405657) | If that model is no newer than the stable round, it claims only that |
| The leader's clock jumped, every row looked old, and a liar's came first and set the clip (34202551) | It waits afresh for a trusted station's norm |

## Checkers that were wrong

- The simulator's idea of a whole model on a disk needed every round in the log, even one that no file lacked (4200006157).
- It took the history that was added to last for the true one, where a later term outranks it (3100042257, 3100047321, 880007294). It now follows the station that
  gives way, and judges that as an abandonment like any other.
- It compared an update's bytes, of which some bits decode to nothing (3100118338). It compares the values.

## Excuses

A run used to be counted as waiting for its operator on the strength of having stopped, and an excused run ended at its fork. Now the wait must follow from what the
faults took, the operator then acts as the docs say, and the run must go on under every checker. After a fork, no station may drop an update without halting. An operator's command no
longer turns the check of stable seals off.

Going on past forks found one real fault. A station compared only the last update that it had let go, which both histories may have, and dropped earlier ones in
silence (ending 74901035). It now compares all since its start.
