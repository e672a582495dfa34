# Checking the promises from outside

**The problem.** The lab's audit and the simulator were written with the protocol, and share its
assumptions. The lab has no packet loss, no TCP back-off and no power cuts, and its stations are not
deployed as users deploy theirs. So `checks/` was written from the promises and the docs, with its own
data, baseline and checker. [docs/promises.md](../docs/promises.md) has the results.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| Who witnesses an acceptance? | the station's record at the end; a record kept on a safe disk; a running copy | A copy, every 50 ms. A power cut may erase an update and its line together, and then nothing looks lost. A record on a safe disk would leave the real one untested. Python's receipts and the metrics are second witnesses |
| How late is late? | the lab's formula with the run's longest round; fixed seconds | Fixed: that formula with rounds of 0.1 s. With the run's own longest round, the worst failure below would have excused itself |
| Where is the norm bound measured? | the sealed step, by the station; the weights that a trainer reads | Both. Only the second ever failed |
| What is a region? | a machine; a site | A site, since the docs say "may fail together". Data is skewed by machine |
| Staleness limits | the defaults; 64 and 200 sweeps | Set, so that a cut of 45 s is refused and one of 15 s is down-weighted. The default refuses only after 80 s or more |

## What it found

1. **One seal moved a trainer's weights by 4.9, with a bound of 3** (12 stations, no fault; later 10.1
   among 640). The sealed steps were under 0.6. The look-ahead multiplied them, and nothing measured
   that. See [norm-bound.md](norm-bound.md).
2. **Pausing one voter stopped all sealing** for the 3 s of the pause, though four of five were well. The
   leader spared some members each sum, and still counted on the paused one. Fixed in `52a4470`.
3. **Healing a cut stopped sealing for 43 s.** Two hundred stations replayed 450 seals, and timed each one
   as if it were fresh, against a schedule extended backwards at the *current* length of a round. Longer
   rounds so made longer loops, and those longer rounds: 0.1, 0.33, 1.6, 21 s. It needs more than a tenth
   of the roster to heal at once. Fixed in `a671d43`.
   - First wrong guess: the one-way partition, because the silence was reported under its name.
   - Second: old TCP data arriving at the heal. Third: the rule that stretches rounds for slow links.
   - What settled it: the lengths, times 24, were exactly bins of the histogram of loop times.
4. **A loss of 0.2% made leaves change sponsor all through the run**, about 900 times, each with a wait.
   **A cut left four of seven seats in one region** for good. Both were addressed in `a671d43`.
5. A deployed station's record could not be printed, and a Python station could not take up an
   invitation. Hence `relaywood history` and `relaywood join`.
6. **Delivery missed its limit**, by up to 3.5 s, with a slow disk under the leader or while a leaf waited
   for a new sponsor. Addressed in `d72145b` and `c2062f1`.
7. **Not explained:** on a machine with a load of 250, a rehearsal's council of five, with two just
   killed, sealed almost nothing for the 4 s before the next fault, and its new leader stood down.

### With the second schedule

Each of the first four passes found something new.

8. **Healing a cut made rounds 25 times as long**, for 24 s, and 1,985 updates were late by up to 27 s. Two
   hundred stations each replayed 450 sums, which filled the machines' links. Fixed in `5f2129a` and `844915c`.
   The first guess was the rule for slow links, again. But the lengths were powers of 1.5, which is the
   limit on growth from a long loop.
9. **An image moved 11 trainers' weights by 5.3 to 5.5**, between reads that `status()` put at most a round
   apart. `94dbc18` made it report the model's round, and not that of the books. **The jump is still
   there**, and the docs now count an image as all the seals that it replaces. Gliding to it was rejected,
   since a trainer would work at a wrong place and claim a fresh base.
10. **Alarms with no attacker** tied every leaf for half of the run, and 29 then waited 4.8 s for sponsors that
    they had no need to change. Addressed in `a6b5a89` and `72b7e83`. One such alarm came in the next pass.
11. **After a stall of a second on a slow disk, stations offered 40 rounds ahead**, and five updates were
    0.05 s late. Fixed in `c44f092`. The stalls themselves remain, and were not traced.
12. **An origin did not list 69 of its own refusals**, as it had skipped those rounds. Its record had them,
    and other stations listed them. Fixed in `8fcd808`.
13. **Not fixed:** in one pass, a region still held four of the seven seats 20 s after a cut had healed. It
    had three 10 s later. Losing that region meanwhile would have paused sealing.

### On `40d6382`

Both passes held every check.

14. **Not fixed: rounds still grow for a while after the long cut heals.** They reached 0.27 s in one pass and
    0.84 s in the other, and 0.87 s in the pass on `968277c`. They were back at 0.1 s within 11 s of the heal.
    In the second pass, three partly trusted stations changed parent just then, and nine of their updates took 4.6
    to 7.8 s, of the 10.3 s allowed. The slowest station was given its new sponsor in round 1,469, and offered
    nothing from round 1,468 to 1,475. That fits a [tied](sponsors.md) leaf waiting out the open rounds, whose wait
    grows with their length. That it was tied was not confirmed.

### With stable seals and the preconditioned step

Everything above is of older code. These are from `d944a05`, `2433a6a` and two shorter passes.

15. **Not fixed: one read moved by 13.2 in what `status()` called one round**, 4 s after the long cut healed. The read before
    it spanned 480 rounds and moved nothing. So the jump is a snapshot's, as in finding 9. By our reading, the reported round moves when the
    snapshot lands, but a trainer gets no weights until the fragment has had the later sums too.
16. **Two stations said that they were well on a full disk.** Each had one write refused as the disk filled. The retry
    succeeded, they accepted updates for 3 s more, and they said that they were unwell from the next refusal on.
17. **A power cut took up to 50 s of a record's lines**, where the docs said "the last few". The outbox normally covers for that. It
    showed only at the voters whose outboxes were taken away too. The docs were corrected.
18. **Sealed steps are longer than they were:** up to 1.42 of the 1.5 allowed, against 0.54. Accuracy is 0.3 to 0.8 points lower than
    on `40d6382`, and still above the baseline.
19. Losing all seven voters' disks in a blackout abandoned no seal. So real processes have not yet shown the checker one.

### Before 0.2.0: three workloads, four schedules

The promises were listed afresh. What was new was the coarse stream, the takeover, stations that cease to count, the budget of work
and upgrades, so each got a fault: the schedules `attrition` and `succession`, and the workloads `coarse` and `thin`. These are the
first passes, `storm` on `15bd44e` and the others on `cf2ce4f`. [The docs](../docs/promises.md) have their repeats.

| workload | schedule | accepted | delivery p50 / p99, s | p99 as faults begin, s | accuracy / baseline | checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| full | storm | 1,214,595 | 0.27 / 1.14 | 1.34 | 79.4 / 77.9 | none |
| full | succession | 760,740 | 0.30 / 29.55 | 0.82 | 79.3 / 77.8 | `delivery` (89,628), `repair` (4), `health` (160) |
| full | attrition | 582,642 | 0.22 / 1.33 | 0.72 | 79.5 / 77.8 | `refusals_visible` (3) |
| full | old-disks | 452,625 | 0.28 / 0.69 | 0.49 | 79.3 / 76.8 | none |
| thin | storm | 2,474,748 | 0.42 / 1.48 | 2.59 | 79.1 / 79.9 | `delivery` (60), `sealed_pace` (1) |
| thin | succession | 1,320,036 | 0.85 / 5.70 | 3.34 | 77.2 / 79.3 | `delivery` (103,016), `repair` (360), `sealed_pace` (2), `health` (160), `accuracy` |
| thin | attrition | 1,099,844 | 0.59 / 2.02 | 2.07 | 0.0 / 79.3 | `exactly_once` (284), `same_everywhere` (610), `receipts` (8,307), `refusals_visible` (13), `metadata_kept` (17), `identical_models` (1,281), `no_crashes` (640), `delivery` (108), `losses_are_recent` (284), `sealed_pace` (1), `accuracy` |
| thin | old-disks | 950,599 | 0.94 / 2.86 | 2.93 | 76.4 / 78.9 | `receipts` (1), `delivery` (344), `accuracy` |
| coarse | storm | 933,486 | 0.35 / 2.82 | 9.21 | 79.8 / 79.7 | `delivery` (1,504), `repair` (36) |
| coarse | succession | 505,020 | 0.36 / 4.32 | 5.33 | 78.4 / 79.6 | `health` (18), `accuracy` |
| coarse | attrition | 445,342 | 0.28 / 2.20 | 0.85 | 77.7 / 79.6 | `delivery` (1), `accuracy` |
| coarse | old-disks | 316,828 | 0.35 / 3.15 | 1.88 | 76.8 / 78.3 | `receipts` (1), `accuracy` |

In `thin` under `attrition` the run had not closed 50 s after its end, and was stopped. Hence the score of 0 and most of that row. The 284
"lost" updates were the pusher's, and were still in its log (finding 24).

20. **With rounds of 20 ms, the lead changed six times in six seconds,** with no fault, among 16 stations on 4 cores. Mended in `fce3468`.
21. **A new leader sealed nothing for 9 s** when three of seven voters could hear and not be heard. It was on the coarse stream alone.
22. **After a takeover, a few partly trusted leaves had no parent for a minute.** They looked only among their neighbours on the roster,
    who were partly trusted too. Mended in `cac00c9`. In one pass the founder also resigned after 2 s.
23. **On thin links, rounds grew from 61 ms to 0.5 s after a heal, and to 1.7 s after a takeover,** and stayed long for 20 to 35 s.
24. **The close waited for a quarantined pusher's backlog,** which drained at one or two updates a second.
25. **Three refusals were not listed at their origins,** which had jumped over the seal twice in a second while catching up.
26. **On the coarse stream, accuracy missed by 1.2 to 2.5 points** under every schedule but `storm`. The full stream never missed.
27. **The smaller side of a partition says that it is well** for more than 5.9 s if it has the council, since it goes on sealing for 4 s.

On the repeats, at `95d46d8`, findings 22 and 24 were gone, and the silence of finding 21 was 3.6 s. Findings 23, 25 and 27 remained, and 26 was worse: up to 3.9 points.

28. **Two honest leaves were quarantined within seconds of a takeover,** one for "heavy updates that keep pushing uphill". The first passes had
    none. Since `41de910` a station in a long quarantine makes no updates, so one of them gave nothing for the rest of the run. Not mended.

## Changes to the checker

- Before the first large run: delivery counts from when the last station first started. It had blamed
  stations that were still importing torch.
- After the first: `repair` looks at the whole run, and not only at faults. It had seen just half of
  finding 3. This is stricter.

- The rehearsal in the test suite failed three ways on an overloaded machine.
  - Importing torch took so long that the run closed before its faults. Stations now wait for it.
  - Updates that had waited 10 to 16 s, mostly without a quorum, went with a destroyed disk. The suite now
    counts the rounds that passed them over. The limit in seconds is unchanged, as `losses_are_recent`, but
    only `judge` applies it.
  - Some doctorings depended on the real run's figures. They are now made up whole.

- Before the second schedule, the promises were listed afresh, and five checks were added.
  - `acceptance`: a station that accepted nothing would have passed every other check.
  - `faults_bit`: so would a fault that missed its aim, or did nothing.
  - `health`, `offices`, and `export` against the final model: the docs claim these.
- After finding 12, a station's count of refusals must include its own from rounds that it skipped. Someone
  who did not write that change found it as strict. A line that is printed twice is still not noticed.
- Before the passes on `40d6382`, `keeps_logging` was added, since the docs now say that a cut-off station logs
  about once a second. Its limit of 2 s was set beforehand. The evidence from `968277c`, which made no such claim,
  fails it with 2.7 s. Both passes had 1.04 s. More updates are logged in the long cut, and so more are refused:
  15,300 to 15,400, against 13,200.

- For stable seals, `receipts_are_final` and `backlogs` were added, and the checker learnt of old disks and abandoned seals.
  The first short pass then failed five checks. Four were changed, and the same evidence was judged again. Nobody else has reviewed these changes yet.
  - `receipts_are_final` objected to 44 receipts from the last 0.1 s before a power cut, which had also stopped the copying of the
    record. Within a second of a power cut it now asks whether *any* station had the seal. The pass on `d944a05` had 13 such objections, which this also removed.
  - `metadata_kept` missed 1,000 lines at the seven voters (finding 17). An old disk now excuses that, as a destroyed one did.
  - `pace` and `acceptance` expected steps after training had ended, because the stations that were cut off went on.
    They now stop at the planned end. The pass on `d944a05` keeps both with or without this.
  - `faults_bit` found no down-weighted update. It was left alone, and the second short pass has one more cut.

- A review found two of those changes too loose, and both were narrowed. Each has a doctoring that the loose form misses.
  - `receipts_are_final` lets other stations' seals stand in only for a receipt that came *after the station's last copied line*. A
    `settled` line is itself copied, so it is never excused.
  - `metadata_kept` excuses a line at a station with an old disk only if it came after the record's last sync, and no later line of
    that life survived. A sync cannot be seen from outside, but the docs promise one before each compaction of the outbox, so the witness
    now notes when that file is replaced. A second is allowed between the two. The large passes have not been judged again, as their
    evidence lacks those notes.

- Before 0.2.0, `backlogs_in_full` was added, so that an understated backlog is noticed. `refusals_visible` had come to accept any
  total that was large enough (`fb325c7`). It now counts round by round, which also notices a line that is printed twice.
- The first `succession` was the first pass to abandon seals, and showed the checker wrong in four ways. The same evidence was judged
  again, and findings 22 and 23 remained.
  - `receipts_are_final` and `backlogs` overlooked the abandoned seals that a station had itself applied.
  - `repair` gave a takeover its 15 s only if the silence began within a second. Now it must end within 15 s of the fault.
  - `sealed_pace` expected updates after training had ended.

The seed, the workload and the limits were never changed. The first schedule's exact times had not been kept,
so the second was rebuilt from its faults and their lengths. It adds a slow disk under the leader, aims
four faults at the leader, and makes the leader's power cut silent. One start of the first was abandoned
after a minute, because the witness could not read the stations' metrics.

Which two sites had which round trip had not been written down. For `40d6382` it was worked out from when seals
reached each site in the pass before, and it is now in the docs.

A trial of the deployment, with 24 stations on three machines, failed the pace check once, at 94.6%. That
fault fell while a wild trainer's steps were being left out, which is probably why. The check was left as it is.

## Other tests that were changed

The history of the simulator, the audit and `scenarios/` was read for anything loosened.

| change | outcome |
| --- | --- |
| The lab's test of overlapping faults spared a council seat (`7f0afd9`) | The old test was beyond the documented limit, but the new one never lost a seat. There are now two cases |
| The suite's seeds fell from 600 to 400, and the council tests' storm from 40 s to 20 s | Both were for time, and both were restored |
| A lone founder's disk was never rolled back (`8770720`) | It hid a real fork. Narrowed in `215e4f8`, and documented as a limit |
| Python's test of a kill ends by `finish`, and not by the clock | As strict. The hang behind it got its own test |
| The 83 pinned seeds gave way to [directed tests](pinned-seeds.md) | All 83 still passed just after the new optimiser came, so no failure was hidden. The new tests catch more, but some old fixes now have no test |
| The optimiser's test of sharpness began at 0.3, not 0.1 | It passes at 0.1, which was restored |
| Its two tests of participation have looser limits | They describe a weaker brake, and are not as strict: a quarter of the stations may now travel 25% as far, not 1%. The brake has since been strengthened, and both limits restored |
| A sum's whole effect through momentum is no longer held to the norm bound | Weaker. We ran twins for 500 rounds of noise, with no feedback, and gave one a single sum of ten times the size. With a bound of 0.01, which slowed every step, they drew 8 bounds apart under SGD and 16 under Adam. With 0.3 it was 2.3 and 3.5, and with 3 it was 0.2 and 0.4. Sums are [now clipped](norm-bound.md#one-sums-share-of-the-momentum) |

### From `17b7489` to 0.2.0

Every change to an existing test, checker or scenario was read. Where reading was not enough, a bug was planted or the old test was run again.

| change | outcome |
| --- | --- |
| `receipts_are_final`, `metadata_kept`, and the optimiser's two tests of participation | Restored. Each excuse is now no wider than what a power cut takes |
| `must_wait` and `has_lost_stable_model` | Stricter than ever: the wait must follow from what the faults took, and the run must then go on |
| The simulator and the lab's `check_abandoned` let one lost disk abandon a seal, if another member was away (`47ae488`, `ef5f316`) | Looser, and removed. Unstable seals may now go only at a takeover that was due, and only the old council's. That is a narrower promise than before, which the takeover needs |
| The simulator's patience with a cut-off station, and its limit on the outbox, followed the product's own figures | Looser, and restored in `e332461` |
| The test of a flood was given more data | Looser: it passed with the brake removed, at 0.54 of a limit of 1. The limit is now 0.25 |
| The test of a large model was given another gradient (`ca8b7af`) | It hid a fault: the original took 115 s of its 120. Mended in `fc3be53`, and the test restored |
| The soak runs for 8,000 s, not 2,000 (`edeb580`) | Changed after a failure, but as strict. At 2,000 s, 12 seeds scatter from 0.90 to 1.12 about a limit of 1.1. The crashes are as many, and a steady leak has four times as long to show |
| The simulator's trainers report a loss of 10⁹ (`49e7fc7`) | So random seeds do not try the budget of work on honest stations. The lab and `hostile_leaf.rs` do |
| The test of revised gradients has a fifth of the rate | As strict. Adam's step is longer now, and at the old rate the revision meets its own bound |
| The plan's test model shrank tenfold; a hung write excuses its file (`0d08c06`); bystanders are judged until a blackout (`ed94986`) | As strict or stricter. The plan's tests pass at the old size too |
| A fragment's file may take 20 bytes a parameter, not 16; the lattice's remainder may be twice as large; the rate returns sooner after a high loss | These follow changes of design, and say what the docs say |
| The forecast for 640 stations may be 31% over the slowest link's need, not 4% | Looser. The limit fell from 25 s to 21, but the need fell from 24 to 16. The test was renamed to claim less (`b4d21a4`) |
| The simulator excuses an old council's return, if most stations have lost their promises (`d368ac0`, narrowed in `0e34c05`) | Looser. It is a new limit of the design, and the docs state it |
| Five directed tests of lost disks cut off half of the stations, not a minority | Their old set-ups now end in a takeover. The assertions are the same |
| `scenarios/` | Only `push.toml` was added |

## The passes before the coarse stream

All are of the workload `full` under the schedule `storm`. All but the last two had another optimiser, and no stable seals.

| commit | accepted | lost, doubled | accuracy | p99, s | overdue | other failures |
| --- | --- | --- | --- | --- | --- | --- |
| `75a5c42` † | 1,067,888 | 0, 0 | 79.1 | | 598 | two rounds of 21 s after the cut healed; reads moved by 10.1 |
| `5cba1ab` † | stopped early | | | | | a round of 25 s after the cut healed |
| `c16d73d` † | 1,199,560 | 0, 0 | 79.1 | | 18 | |
| `f3de2b4` † | 1,196,571 | 0, 0 | 79.4 | 5.3 | 1,607 | |
| `59bf55f` † | 1,197,322 | 0, 0 | 79.2 | 1.5 | 0 | |
| `48e23af` | 1,151,177 | 0, 0 | 78.8 | 2.50 | 1,985 | rounds of 2.55 s after the cut healed |
| `3b2c139` | 1,205,490 | 0, 0 | 79.2 | 0.88 | 55 | 11 reads moved by up to 5.5 |
| `90af07f` | 1,192,578 | 0, 0 | 79.5 | 0.90 | 5 |  |
| `d8b70c5` | 1,187,292 | 0, 0 | 79.6 | 0.99 | 0 | 69 refusals not listed at their origin |
| `8fcd808` | 1,194,002 | 0, 0 | 79.6 | 0.93 | 0 |  |
| `8fcd808` | 1,196,927 | 0, 0 | 79.4 | 0.90 | 0 |  |
| `8167b70` | 1,196,336 | 0, 0 | 79.5 | 0.99 | 0 |  |
| `968277c` | 1,192,642 | 0, 0 | 79.6 | 0.96 | 0 |  |
| `40d6382` | 1,195,218 | 0, 0 | 79.45 | 0.93 | 0 |  |
| `40d6382` | 1,181,667 | 0, 0 | 79.35 | 0.94 | 0 |  |
| `d944a05` | 1,194,641 | 0, 0 | 78.7 | 1.00 | 0 | two stations were well for 3 s of a full disk |
| `2433a6a` | 1,194,788 | 0, 0 | 79.0 | 0.87 | 0 | one read moved by 13.2 |

† An earlier schedule, with one slow disk, and only one fault aimed at the leader.
