# Removing each safety rule in turn

A checker that passes proves little until it has been seen to fail. `crates/sim/remove_rules.py` patches
one rule out of a copy of the protocol (`crates/sim/rules.toml` has the patches), and stops at the first
objection: from 200 seeds, from the directed tests, or from more seeds of both families.

**There are 140 rules, and no one run has tried them all.** All 117 were caught before there were [new councils](a-new-council.md). Since then 16 that are new or changed
have been tried again and caught, and two of the new council's own. These eight have nothing that is known to catch them:

- A founder has every seal that those who vouch have. It also waits for the promises, asks again if it has taken more seals, and waits for a council that could go on.
- A member stands only in a ballot that the stations have vouched for, and drops the log of a council that has been replaced.
- The run closes only on a model that is stable.
- No floor is taken below a seal that someone has. Its test no longer notices, and a search of eight minutes found no other.

The other new rules name a test in `caught_by.json` that has not been tried against their removal.

The rest of this page is older.

All 39 removals were caught on the protocol of 40d6382 (`crates/sim/remove_rules.py --seeds 7000`).

| rule removed | caught by | what is seen |
| --- | --- | --- |
| An incarnation is random | seed 9, `exactly_once` | An id is used twice |
| An update is synced before it is accepted | seed 22, `progress` | An accepted update is never sealed |
| An update is synced before it is offered | seed 0, `exactly_once` | A seal names an update that nobody accepted |
| An update that misses its round is offered again | seed 0, `progress` | It waits for ever |
| It is not offered again while its round is open | seed 12, `progress` | 12 of 14 offers miss |
| A restarted origin waits out its window | seed 6, `honest` | It offers a sealed update |
| It counts from the leader's horizon, not a neighbour's | seed 61, `honest` | The same |
| The staleness rule | seed 11, `staleness` | Full weight beyond the bound |
| An origin keeps under the cap | seed 73, `honest` | Its parcel is rejected |
| The leader leaves out what the ledger names | directed test, `honest` | It proposes a sealed update, and rejects its own seal |
| A relay drops what the ledger names | directed tests | A liar spoils 8% of honest offers |
| A relay drops an update that it holds already | directed test | A liar spoils honest offers, where it otherwise spoils none |
| Both ledger checks | seed 59, `exactly_once` | An update is in two seals |
| Both overlap checks | seed 12, `honest` | A manifest repeats an id, and the leader rejects its own seal |
| A dropped parcel from the parent counts in the tally | seed 9, `honest` | A sum does not match its seal |
| A dropped parcel from a child voids the tally | directed test, `honest` | The same |
| A seal never overtakes a parcel | seed 76, `honest` | The same |
| A sender can tell the sum of its first k parcels | seed 21, `honest` | The same |
| An old edge's messages stay out of a new one | seed 1202, `honest` | The same |
| A station that hears no seal changes parent | directed test | It is 30 rounds behind after 3 s |
| A partly trusted station names only itself | seed 5, `same_model` | A victim's update is sealed with the liar's values |
| One that uses two parents is tied to its sponsor | directed tests | It spoils 14% of honest offers, where 1% is allowed |
| A parcel is held to its origins' caps | seed 18, `same_model` | An oversized parcel is sealed |
| A step is slowed to the norm bound | seed 6, `norm_bound` | The weights move too far |
| A member syncs before it votes or acknowledges | seed 17, `same_model` | A round has two seals |
| A restarted member keeps out of Raft until it has rejoined | seed 7, `progress` | It never votes again |
| It votes for no log below the floor | seed 31, `progress` | Sealing stops |
| The floor is the highest log | seed 29, `same_model` | A round has two seals |
| The floor comes from a majority plus one | directed tests, `same_model` | The same |
| The others raise their terms first | directed test, `same_model` | The same |
| A leader commits a barrier before it admits a member | directed test, `same_model` | The same |
| A station that loses its seat keeps its log (removed with the next, which backs it up) | directed test, `same_model` | The same |
| No floor is taken below a seal that someone has | directed test, `same_model` | The same |
| A member votes again only when its disk has reached the floor | directed test, `same_model` | The same |
| A rejoining member waits for its witnesses | directed tests, `same_model` | The same |
| Any council asks them, and not just a lone voter | directed test, `same_model` | The same |
| Two voters wait for a third that may have joined them | directed test, `same_model` | The same |
| A leader forgets what a restarted member acknowledged | directed test, `progress` | The member never rejoins |
| The log is kept back to the member's checkpoints | seed 6, `progress` | Sealing stops |

No trusted station lies in the simulator, so the vouchers behind a catch-up have a unit test instead.

## The station table and the close

These came later, and were removed on the protocol of their time. Runs with `--ending` are searched too.

| rule removed | caught by | what is seen |
| --- | --- | --- |
| The run does not close by itself while a station has not drained | ending 1, `close` | It gives up on a station without an order |
| A station has drained only when its updates have had their verdicts | seed 3, `close` | An update is left without a verdict, and without a word |
| And only once it has stopped training | ending 4, `close` | The same |
| Having drained before the run was extended does not count | directed test, `close` | The same |
| The closing seal names the stations that had not drained | ending 7, `close` | The same |
| A partly trusted station gives only its own row | ending 6, `close` | The same |
| Its updates do not put off the close | ending 8, `progress` | The run never closes |
| Its sample is held near the trusted ones' | seed 108, `settings` | The clip is a millionth of what it should be |
| The leader waits for a trusted station's norm | seed 108, `settings` | The same |
| A partly trusted station's link does not lengthen the rounds | directed test | A setting moves by over a tenth |
| Its updates count only so far towards participation | directed test | The same |

## Rules that cost time here, and not truth

Breaking a tally gives no wrong model, because every station checks the sum's digest before it steps.
It rejects an honest parent instead, and fetches the sum again. The window after a restart, the
sponsor and the single open offer are alike: the ledger keeps the count right, and what is lost is the
merged sums that a second copy spoils. Four removals are caught only by a directed test's own limit on
such costs, and not by one of the checkers.

## The ones that were hard to catch

Three of the first list's 34 went unnoticed.

- **The leader's ledger check** is the second of two, since the leader is a relay too. It is needed when a
  member takes a liar's copy of an update for a later round, the update is sealed, and that member then
  leads. 150 kills at swept times never met this. The test now runs a scenario once to find the moment, and
  again to kill the leader at it.
- **The barrier** guards against a deposed leader that admits a member with an old disk. In the first
  test its connection to that member was still backing off, so it stood down first. It now sleeps for long
  enough to dial afresh.
- **Leaving a cycle at once is not a safety rule**, and has left the list. Without it, 4,000 seeds all pass.
  It stays in the protocol for its speed: their 107 cycles last a median of 47 ms with it and 347 ms without.

Three more had stopped being caught, as newer rules came to cover for them. Budgets stop a parcel that is far
over the cap, so there is now a liar that is only just over it. A liar that repeats itself was in quarantine
before the measuring began. And a parent that withheld seals saw them queue, and let its children go by itself.
So run the list again after a change to the protocol.

## What chance did not find

Raising the terms needs a paused leader that holds a forgotten acknowledgement, a restart of all the
rest, and a partition within a window of a few tenths of a second. 1,500 seeds never came near it. The
first directed test did not either, until its partition was swept across that window.
