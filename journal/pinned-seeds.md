# Seeds that once failed are not regression tests

**Problem.** The tests replayed 83 seeds that had each found a bug. But a seed's run depends on every message, so each
change to the protocol sends it down a new course. We suspected that they had become 83 more random seeds.

## What we measured

We took 20 of the old fixes out, one at a time, and ran the pinned seeds. **They noticed 2.** We then wrote a test aimed at
each fix, and ran it with and without that fix. Those tests notice 14, the same 2 among them. So the seeds are gone.

The new tests are in `crates/sim/tests/recovery.rs`, except for three unit tests of a child's deadline. Each test in this table
fails without its fix. [The stories](what-the-simulator-found.md) are filed by seed.

| seeds | the test is that |
| --- | --- |
| 1360 | two members that are both dismissed do not pass the lead back and forth |
| 32244 | a lone voter with a choked link keeps the lead |
| 548989 | a recruit on a slow link gets its vote |
| 115831, 144591 | a resting member that alone can be elected passes on its log |
| 7347, 11742, 21441, 153853, 166442 | a relay that has not heard of its demotion is not quarantined |
| 43711, 64859, 470406 | a station whose known relays have all been demoted finds the run |
| 2390, 3933 | members replay the seals of a leader that has since been demoted |
| 224 | the cap falls by a quarter at most, and once in a staleness bound (two fixes) |
| 373, 2113, 5347, 16776, 21279, 29165 | a sudden delay opens new rounds only a few at a time |
| 38821, 71080 | a staleness bound of two does not lengthen the rounds |
| 5120, 106939 | parcels that seem to take a minute move a deadline by two seconds at most |
| 12070, 6370 | a deadline follows a jump of our clock within a second (two fixes) |

Other seeds' bugs have a test elsewhere. We matched these by reading, and did not take their fixes out.

| seeds | where |
| --- | --- |
| 1065, 4150; upheavals 35849, 43480 | the table of tests for the choice of a parent |
| 1930, 48079, 3214, 14026; upheavals 576, 13554 | `crates/sim/tests/council.rs` |
| 186, 2493, 2582 | `crates/sim/tests/close.rs` |
| 25971, 70462 | `crates/sim/tests/repair.rs` |
| 46984, 50710915 | `crates/sim/tests/fragments.rs` |
| 42907; 3047, 4407 | the unit tests of the latency estimate, and of the schedule |

## Dropped with no test of their own

| seeds | why |
| --- | --- |
| 122; 1129, 1350, 1557; 4293; 14194; 33009; 54710 | These are the six fixes that nothing noticed. We wrote a test for each, and it passed without the fix, so we did not keep it. Later changes may have made some of these rules needless |
| 4520, 30760, 32419, 41216, 90287, 97662, 168681, 182504, 186917, 197340, 499534, 71001541; upheavals 5209, 89420, 103099, 133759, 155107 | All are about how a member rejoins the council, most of which [has been rewritten](stable-seals.md). `council.rs`, `amnesia.rs` and the upheavals test that as a whole |
| 311395 | The bug was in the simulator's trainer |
| 626, 12688, 14581, 40627, 55220, 197701, 199614, 333040, 336390 | No test has been written yet. Random seeds are their only guard |
