# Removing each safety rule in turn

A checker that passes proves little until it has been seen to fail. `crates/sim/remove_rules.py` patches
one rule out of a copy of the protocol (`crates/sim/rules.toml` has the patches), runs seeds until one
fails, and runs the directed tests.

These results are from 95c37c6, where the protocol as it stood passed the same 1,500 seeds. Rows marked *
were run again on later commits, after their tests or checkers had been sharpened. The whole list has
not been run again since.

**31 of the 34 removals are caught. Three are not.**

| rule removed | caught by | what is seen |
| --- | --- | --- |
| An incarnation is random | seed 9, `exactly_once` | An id is used twice |
| An update is synced before it is accepted | seed 37, `progress` | An accepted update is never sealed |
| An update is synced before it is offered | seed 0, `exactly_once` | A seal names an update that nobody accepted |
| An update that misses its round is offered again | seed 0, `progress` | It waits for ever |
| It is not offered again while its round is open | seed 3, `progress` | 19 of 25 offers miss |
| A restarted origin waits out its window * | seed 12, `honest`, and a directed test | It offers a sealed update, and offers to one round twice |
| It counts from the leader's horizon, not a neighbour's * | seed 47, `honest` | It offers a sealed update |
| The staleness rule | seed 11, `staleness` | Full weight at age 6 |
| An origin keeps under the cap | seed 3, `honest` | Its parcel is rejected |
| The leader leaves out what the ledger names | **nothing** | See below |
| A relay drops what the ledger names | directed test | A liar spoils honest sums |
| A relay drops an update that it holds already | directed test | A liar spoils honest sums |
| Both ledger checks | seed 59, `exactly_once` | An update is in two seals |
| Both overlap checks | seed 9, `honest` | A manifest repeats an id, and the leader rejects its own seal |
| A dropped parcel from the parent counts in the tally | seed 4, `honest` | A sum does not match its seal |
| A dropped parcel from a child voids the tally | seed 21, `honest` | The same |
| A seal never overtakes a parcel | seed 44, `honest` | The same |
| A sender can tell the sum of its first k parcels | seed 1, `honest` | The same |
| An old edge's messages stay out of a new one | seed 297, `honest` | The same |
| A station that hears no seal changes parent | seed 1030, `progress` | 20 of 22 offers miss |
| A station leaves a parent whose path leads back to it | **nothing** | See below |
| A partly trusted station names only itself | seed 2, `same_model` | A victim's update is sealed with the liar's values |
| Only a sponsor takes such a station's offers * | directed test | A leaf with two parents spoils 1.1% of honest offers, where 1% is allowed |
| A parcel is held to its origins' caps | seed 8, `same_model` | An oversized parcel is sealed |
| A step is slowed to the norm bound | seed 7, `norm_bound` | The weights move too far |
| A member syncs before it votes or acknowledges | seed 16, `same_model` | A round has two seals |
| A restarted member keeps out of Raft until it has rejoined | seed 60, `progress`, and directed tests | It never votes again |
| It votes for no log below the floor | seed 748, `progress` | Sealing stops |
| The floor is the highest log | seed 292, `progress`, and a directed test | Sealing stops |
| The floor comes from a majority plus one | seed 1076, `same_model`, and directed tests | A round has two seals |
| The others raise their terms first * | directed test | A round has two seals |
| A leader commits a barrier before it admits a member | **nothing** | See below |
| A leader forgets what a restarted member acknowledged | seed 7, `progress` | The member never rejoins |
| The log is kept back to the member's checkpoints | seed 15, `progress` | Sealing stops |

## Rules that cost time here, and not truth

Breaking a tally gives no wrong model, because every station checks the sum's digest before it steps.
It rejects an honest parent instead, and fetches the sum again. The window after a restart, the
sponsor and the single open offer are alike: the ledger keeps the count right, and what is lost is the
merged sums that a second copy spoils. The sponsor's test is close to its limit, with 12 stations and one
liar, so it is weak evidence.

## The three that nothing catches

- **The leader's ledger check** is the second of two. The leader is a relay too, and has already dropped
  such a parcel. To get past that, a liar would have to offer one update to two rounds across a change of
  leader. With both checks gone, an update is sealed twice within 60 seeds.
- **Leaving a cycle at once** is only a short cut. A station never chooses a parent whose path holds it, and
  a cycle that forms all the same hears no seals, which breaks it a moment later.
- **The barrier is reasoned, and not shown to be needed.** It guards against a deposed leader that has been
  paused, and admits a member with an old disk before it learns of its fall. In the directed test that
  leader does send the admission without the barrier, but its connection to the member is still backing
  off, and it stands down first.

## What chance did not find

Raising the terms needs a paused leader that holds a forgotten acknowledgement, a restart of all the
rest, and a partition within a window of a few tenths of a second. 1,500 seeds never came near it. The
first directed test did not either, until its partition was swept across that window.
