# What the simulator found

The newest figures are under [the wider simulator](#the-wider-simulator). The rest of this page is about the first, narrower one.

The protocol met the simulator before it met a socket, and passed 196 of its first 200 seeds. No seed
has found an update counted twice or a wrong sum. One bug lost accepted updates, at the close of a run.
Three early seeds forked a run or were about to: one showed a limit that had not been written down, and two
were bugs. The rest stopped or starved
a cluster for good, or for longer than the 60 s allowed. Most needed two or three faults at once.

Each seed below failed at the time. They take other courses now, so [directed tests](pinned-seeds.md)
have replaced them. The [upheavals](../docs/simulator.md#the-world) were added after 3214, because
ordinary seeds so seldom move a seat among old disks. Their first 20,000 gave four panics and a fork. After
the fixes, 30,000 of them passed at 7ab3af8, and so did ordinary seeds 200,000 to 229,999.

## Lost or wrong

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 2493, 2582 | The run closed with an accepted update unsealed | The leader took a few empty rounds to mean that nothing waited. An update can wait longer than that for room under the cap | Reports say whether anything waits. After the operator's order to finish, such a claim is honoured for 40 s, as a liar could make it for ever |
| 14026 | Two seals for round 1 | The run was founded with one member and grew to three. The founder's disk was rolled back to when it was the only voter | None. With its peers out of reach it cannot tell this from its first start. It is a documented limit, and seeds now keep no copy of a disk from that time. It has since been [narrowed](restarts-on-the-council.md#the-lone-founder) |
| 3214 | A leader with a log that lacked ten seals; in a directed test, two seals for one round | A member that lost its seat erased its log, and members with old logs took that for the one lost disk | It keeps the log |
| upheaval 13554 | Two seals for round 4 | A member with an old disk voted again before the entries that it had fetched were synced | It waits for the sync |

## The council

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 122 | Panic in the Raft library | A lone voter with a stalled disk stood down, stood again, and won with its log unsynced | Stand only with a synced log |
| 1557 | Elections for ever | The library's random timeout was replaced by a fixed order, so that seeds replay. Two members that disagreed on who led last held the same rank | A seeded extra wait after a split vote |
| 1129, 1350 | The same, with two voters | The first fix applied to candidates, and a loser among two is a follower at once | Apply it to whoever stood in this term |
| 1930 | No leader after a disk stall | One stall filled the record of sync times, the election timeout grew to match, and with no leader nothing was written to correct it | One sample for each stall, and a cap |
| 4293 | The member with the longest log never stood | Its books had been saved a round ahead of its fragment, so it was not whole. Only a leader could commit the missing round | Stand if the log can rebuild the model |
| 1065 | Members never answered each other | A wiped member had the founding books, and ignored a newer member. It could catch up only from a station with a leader | Catch up from anyone who is ahead |
| 14194 | The same | Everyone who was ahead hung below it, and a station cannot attach to its own child | Leave a parent that is cut off and behind |
| 4150 | A leader that could commit nothing | Its one follower needed a fragment, and had newer books than its parent | Look for another donor |
| 4520 | Two healthy voters, and no leader | One had missed two removals, and waited for answers from the old voters | Use the voters of whoever knows most |
| 30760 | Three voters, one wiped, and no leader | The third's promotion had committed, but commit marks were saved only with the next entry | Save that mark at once |
| 48079 | Three members, and no vote for over a minute | The log that set their floor was wiped. They wait eight election timeouts for it, and the timeout had been fitted to one stall of their disks. With no leader, nothing was written to correct it | A member with no leader times its disk every second while it seems slow |
| upheaval 576 | Panic in the Raft library | A new leader committed its predecessor's proposal to remove it, and led on | It steps down at once |
| 1360 | The lead passed back and forth | The operator had dismissed two members, and each handed over to the other | Other leavers go before the leader |

Reading the first of these showed that a dead voter was removed before its successor joined, which took a
council of three through two. It is now the other way round.

## Starvation and delay

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 224 | One update waited until it was stale | The cap fell by 30% at each change of terms, and a logged update no longer fitted | It falls by a quarter, at most once in a staleness bound |
| 5120 | Whole branches starved | After a clock jump, parcels seemed to take seconds. Children were told to aim beyond the horizon, and so sent nothing that could correct the figure | A cap on that allowance |
| 12070 | Rounds grew to 2.6 s and stayed there | The same jump. The cap was counted in rounds, and rounds lengthened to fit the delay that it allowed | A parcel is timed against the latest ping when that has leapt |
| 373, 2113, 5347, 16776, 21279, 29165 | Restarted and partly trusted stations idle for a minute or more | An outage was measured as a long loop. That opened up to 128 rounds, and lengthened them. Open rounds cannot be closed, and a restart or a new sponsor waits them all out | A burst of late seals is one sample; a seal opens at most 6 rounds; long rounds get a window of at most 36; a quickening is brought forward |
| 54710 | One round lasted 34 s | A single wild report, whose source was not traced, set its length, and a round cannot be shortened once begun | A round is at most four times the one before |
| 40627 | A leader that had paused sealing cut no updates | Its schedule receded as fast as time passed, so the time to cut never came | Cut at least every third round's length |
| 46984 | A backlog kept new updates waiting for over a minute | Updates cut during an outage weigh less, but only if the trainer obeys; their cap did not fall | The cap fades too |
| 3047, 4407 | Deep stations missed most rounds for seconds | Rounds were shortened a little each time, faster than the news travelled | A shorter period is announced ahead |
| 12688 | A leaf's backlog was dropped four times in five | It counted its savings from an offer of refusals, of which its parent took no note | Both open the budget alike |
| 7347, 11742, 21441 | An honest station in quarantine | The operator had made it a leaf, and it still spoke as a relay | Those messages are dropped, and are no offence |
| 2390, 3933 | A member rejected its own log | Old seals were checked against the signer's present trust | Check only its key; the marks vouch for the result |
| 25971 | Over a thousand messages under way on one connection | A wiped station was sent every seal of the run, as all of them fitted in the 4 MB kept | At most 512 are kept for a small model; beyond that it gets the books |
| 43711, 64859 | A station stayed an orphan | The operator had demoted every relay in its old books, and promoted a station that it would not dial | A demoted station hands its books to whoever dials it. The warrant proves them |
| 186 | A finished run never closed | A liar in quarantine counted as a station with updates waiting | The order to finish overrides that |

The fourth row came back four times. Each fix dealt with one way in, and the weakness remains: the wait
after a restart is as long as the worst delay that anyone has reported lately.

## The last seeds

At 3c0b55d, six of seeds 0 to 99,999 failed. Five are fixed:

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 32244 | Sealing stops after a refounding | The lone voter rested, as a leader with a choked link should, and nobody could take over | A lone voter keeps the lead |
| 38821, 71080 | Rounds grow to 3 or 7 s | Rounds were lengthened to fit a staleness bound of 2, which no length can | Only bounds above 2 lengthen rounds |
| 33009 | An honest offer is rejected | A paused leader, since deposed, gave its old horizon as fresh | After a pause it vouches for none until it commits again |
| 55220 | An update is not sealed in time | With the norm bound lifted, it no longer fitted a finer grid | More room under that cap |

At fd90133, 48079 was the only failure among those seeds. At 8fcd808 five of the first 50,000 failed, and at 968277c two of
the 100,000: 42907 and 70462, which are in the next section.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 6370, 45687 | A station misses a dozen rounds in a row | In 6370, after a jump of a clock, the cap on a child's deadline still came from pings before the jump. 45687 was not traced, and passes with the same fix | The cap follows the latest pings (8167b70) |
| 32419, 41216 | Sealing stops for good | The fix for 3214 dropped a leaver's committed entries, though its checkpoints were older. Seated again, left as the only voter and restarted, it could not rebuild the model | It keeps the entries too (968277c) |

## Beyond the first hundred thousand

Any change to the protocol gives every seed a new course, so mending the last two failures only draws again. We went on
to about a million runs of ordinary seeds, up to 600,000, and half a million upheavals, mending as we went. About one ordinary run in
40,000 failed, and about half of those were stalls for good. None lost or doubled an update.

Tracing them led to [two real forks](restarts-on-the-council.md#two-voters), which no seed had met. It also showed that
a lone voter that was demoted could seat and unseat its successor for ever, which no checker minds. With that mended, the changes
of council in 100,000 seeds fell from 87,000 to 39,000.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 42907 | A station misses its rounds for two seconds | We had blamed a member for offering ahead of its parent. In truth, rounds had just been shortened, and the loop's correction for longer rounds made it negative. Taken as zero, it made the true loop look like a jump, so the horizon stayed too near | Correct by the schedule's own rounds, and drop a negative span |
| 70462 | A station cut off for a minute accepts nothing for 3 s | It cut ever more rarely, by design. The checker judges more stations than its comment says, as a later settlement counts as being at work | The checker stays as it is. A station logs every second until 256 sweeps wait |
| 333040, 336390 | The books outgrow their limit | That longer backlog drained one fragment at a time, and each update left a gap in the ledger | With several fragments an offer has at most 16 updates |
| 14581 | Offers miss, with `relaying = once` | A deadline was put back after the relay had sent its one parcel | It may send again |
| 106939 | A leaf starves for good | After a clock jump it was told to aim eight long rounds ahead, further than the horizon moves for a leaf | At most 2 s, or two rounds |
| 197701 | A liar's parcel is sealed, a billionth over the cap | The allowance for rounding | None for a lone origin |
| 153853, 166442 | An honest station in quarantine | Just demoted, it still passed on its children's census notes | That is no offence |
| 470406 | Two wiped stations never find the run | A demoted station hands over its books when dialled, and had not yet known that it was demoted | It does so again when it learns |
| 199614 | Honest books are rejected | Their signer was leaving, and unknown to a very old roster | [Wait for the next leader's](restarts-on-the-council.md#whose-books-to-believe) |
| 115831, 144591 | Elected again and again, and nothing sealed | The only member with the whole log was resting, and stood down before it had sent anything | It first commits an entry |
| 548989 | A recruit never gets its vote | On a slow link it was spared entries, fell behind, queued, and was spared again | Learners are not spared |
| upheaval 5209, and 499534 | No leader | The only one that knew a removal had committed was the member removed | It says so when it asks to rejoin |
| 182504, 197340 | The same | One of two voters had no log, or one from before its invitation, and so never voted | It takes a floor and votes |
| 90287, 97662, 168681, 186917 | The same | Our own fix for a fork: the floor was a learner's log | That learner may stand |
| upheavals 35849, 43480 | A leader that can commit nothing | A member found a donor for the model, and at once went back to its planned parent | Not to one that is behind its books |
| upheavals 89420, 103099, 133759, 155107 | The same, or no leader | [State that is ahead of the log](restarts-on-the-council.md#state-that-is-ahead-of-the-log) | See there |

The fix for 70462 is a special case, and has a price. The other way was to let the checker excuse a station that has long
had no seals, which would have loosened it. So a cut-off station now logs work that will mostly be refused: its longest gap in
the outside check fell from 2.7 to 1.0 s, and the refusals in `outages` rose from about 790 to 1,150.

**At 40d6382, all of seeds 0 to 99,999 pass** (`relaywood-sim run 100000`, under 6 minutes on 28 threads), with 43.4 million
accepted updates, 1.35 million faults and 130,000 lost disks. So do upheavals 0 to 99,999, with 2.1 million faults and
225,000 lost disks. But we mended whatever failed among those. **Of 100,000 seeds that nothing had seen
(`--from 1000000`), two fail**, both by delay. That is the fairer figure.

## Still open

These failed on the way, and were left. None is a wrong model or a lost update of an honest station.

| seed | symptom | cause |
| --- | --- | --- |
| 1055726 | A station misses 13 rounds in a row, with `relaying = once` | Not traced. It then changes parent, and everything drains |
| 1097514 | Twelve sweeps take over 60 s | Rounds are still 2.7 s long after the faults, and some station reports a slow link. Not traced further |
| 140274, 588285 | A finished run does not close within 60 s | A liar spoils half of its own offers, and the leader waits while any of them still arrive. Closing sooner would strand the backlog of an honest station that was wrongly accused. The operator can remove it |
| 435193 | Offers miss for nearly two seconds | After every link had been at 4 kbit/s, a relay blamed the leader for its misses, and had no other parent to take |
| 341124, 353854 | `cut_off` objects | Rounds had grown to about 3 s, and a station cuts once a round. The checker supposes that they last at most 0.5 s |
| 494597 | `exactly_once` objects | A liar sent a copy of its offer to a later round, and then reported the wrong round for it. The seal was right. The checker holds liars to the truth |

A reviewer found one more by hand. If a lone voter is first promoted and then demoted, and its only possible successor is
far behind with the founding roster, that successor never catches up. The run goes on under the demoted leader.

**A pinned seed proves less than a directed test.** It takes a new course with each change, and may no longer reach the bug
that it once found. [We measured that](pinned-seeds.md), and list there the fixes that have no test of their own.

## The wider simulator

The simulator now also loses any number of disks, flips bits, lies in reports, ends runs during faults and draws hundreds of
fragments. Those were added side by side, each with its fix, and this was the first sweep of all of them together. Every row
is a fresh range of seeds, from 1,300,000,000 up, so no row counts a seed that had been mended.

| code | ordinary | upheaval | ending | many fragments | wrong | stalled | waited | excused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 05f664b | 21,800 | 10,800 | 10,800 | 110 | 22 | 26 | 862 | 2,900 |
| ba03a00 | 17,000 | 8,600 | 8,600 | 90 | 3 | 21 | 648 | 2,231 |
| 7bb3e38 and the next three fixes | 1,800 | 800 | 800 | 10 | 0 | 0 | 74 | 223 |
| 693304c, with the new choice of a parent | 1,000 | 600 | 400 | 0 | 0 | 0 | 38 | 145 |
| 6411dcc | 3,800 | 1,800 | 2,000 | 20 | 0 | 6 | 153 | 517 |
| 239a581 | 9,400 | 4,800 | 4,600 | 50 | 1 | 5 | 362 | 1,238 |
| 79512cb, with written promises | 3,200 | 1,600 | 1,800 | 20 | 0 | 1 | 112 | 422 |
| 8a6d7b1 | 7,800 | 4,000 | 3,800 | 30 | 1 | 4 | 309 | 954 |
| b6513cc | 11,200 | 5,400 | 5,600 | 60 | 1 | 6 | 411 | 1,435 |
| 9d36ad1 | 13,200 | 6,600 | 6,600 | 70 | 0 | 5 | 528 | 1,572 |
| b77f21f, with the last fix to a checker below | 8,000 | 4,200 | 4,000 | 40 | 0 | 3 | 327 | 976 |
| all | 98,200 | 49,200 | 49,000 | 500 | 28 | 77 | 3,824 | 12,613 |

No one commit has had 200,000, and all of these came before the optimiser preconditioned the sealed sums.

*Waited* and *excused* runs are not passes. They lost more disks than any promise covers, and were
[judged only until then](../docs/simulator.md#lost-disks). The new choice of a parent did no visible harm, though other fixes came with it: 21 of 34,290 seeds
stalled before it, and 11 of 28,470 after it and before the written promises. [The stalls that remain](../docs/known-issues.md#what-the-latest-sweep-found) are listed.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| ending 1300001426, and 8 more alike | The run closed without an accepted update | Its origin had drained in seals that were then abandoned, and its row still said so | Only rows of the leader's own term count. Draining has since come to wait for stable seals too |
| 1300014226, 1300015092 | A stable round was sealed again | A disk from just before the first election passed for a founding, which needs nobody's word | Only a first start does |
| upheavals 1300006009, 1300006164 | No whole model anywhere after a blackout | A checkpoint could be ahead of the log of seals, on a disk that had been counted towards a stable round | The write-ahead rule: a checkpoint waits for the log |
| ending 1300024104 | An honest snapshot was rejected | It was measured from a round that had been abandoned | Measure from the stable round |
| 1300063969 | A receipt named the wrong round | After a jump the origin took its last offer for the one sealed, and a leader on an old disk had let it offer too early | It names no round for an earlier start's update |
| 1300067291 | 0.4 s of work counted for nothing | The trainer's clock went back when rounds got shorter during an overdue step | The limit is fixed when the step begins |
| 1300055512 | One fragment starved for 20 sweeps | [It took every turn](many-fragments.md#one-fragment-took-every-turn) | See there |
| 1300097528 | No leader, with every station well | A founder on its first disk asked eight stations, as at a founding, and needed twelve | Once one shows a seal, it asks all |

Five more forks at 05f664b were of round 1 or 3, like the second row's, and were not traced one by one. No fork has been seen since.

One fix failed. We had a station take a demoted station's metadata only if they named a member that it did not know. That
cured none of the five seeds that we tried, and was dropped. The stall needs a way for members to give up
metadata that nobody has a model for.

The other wrong answers were the simulator's own:

| seed | what was wrong | now |
| --- | --- | --- |
| 1300040658, 1300041112, ending 1300014992 | A disk was taken to hold the newest seal in its log, even with no metadata to replay it on | It holds the round to which its files can really be brought |
| upheaval 1300106846 | That replay missed seals that were logged out of order | It sorts them |
| 1300018508, 1300044434, ending 1300036664 | A flip was noted under the metadata's round, and the fragment was ahead of that | Under the fragment's own round |
| 1300066291 | `weight` did not know that a station takes a jump of its clock for a pause | It allows one more step for each jump |
| ending 1300141671 | Two seals with the same predecessor and the same sum were taken for one | Their states must match too |
| ending 1300161953 | An update was called lost, though its origin kept it as sealed in an abandoned history | Such a station's kept updates count |
| ending 1300078689 (a stall) | `checkpoints` missed the end of the faults when nothing was sealed then | It reads that time from the scenario |

A seed costs 75 ms of processor. With `CARGO_PROFILE_RELEASE_LTO=fat`, one codegen unit and `-C target-cpu=native` it costs 55 ms.
A fifth of the 75 is hashing and a tenth is the coder's tables. Both are the protocol's own work, and no checker takes even 1%.

## With a new council

About 100,000 seeds just before there were rollbacks and new councils gave no wrong answer. These came after both.

| code | ordinary | upheaval | ending | wrong | stalled | waited | excused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 95d46d8, with a checker that excused too much | 41,000 | 11,000 | 6,000 | 0 | 9 | 433 | 4,198 |
| 0e34c05, the same protocol | 13,000 | 4,000 | 2,000 | 0 | 3 | 146 | 1,398 |
| ed91abe | 49,000 | 14,000 | 7,000 | 4 | 4 | 467 | 5,009 |

No one commit has had 200,000. A seed took about 140 ms on a busy machine. [What is still open](../docs/known-issues.md#what-the-latest-sweep-found) is listed, and these were mended:

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 5002000546, and one in 2,500 | A receipt said "full" of a refused update | After a jump the origin reports the verdict that it offered, and a rollback overrules that | It reports none if a rollback may have |
| 5001005214, and eight more | No leader | [A catch-up cost the last whole model](the-last-whole-model.md) | See there |
| 6000051013 | A station stayed behind for ever after a slow link | A seal overtook the last sum that it was owed. The parent thought it done, and the child had asked already | The parent goes on |
| 5000000504 | A station trained on after a fork | It waited for the run to reach its stable round | It halts at once |
| 5340029148, 5340006141 | Half of the stations never joined a new council | They had applied a demotion that was abandoned. The command could not be given again until seals were stable, which needed them | They give up a change of trust that is not stable, for a signer whom both rosters trust |
| 5004013429 | The same | The old council had demoted the new one's founder | A council that may have been replaced demotes nobody |
| 5003004197, 5004001682, 5006001625 | A new council dropped seals while the old one could have gone on | Stale answers, and a seat without a vote that did not count | [There](a-new-council.md) |

The checker was wrong three times. It gave a rollback 60 s, though the way back can be as long as the way out (10000920). It missed a takeover that was due (5006010620). It did not excuse an old council's
return after ten of twelve disks were wiped (5006005973). Our first mend of that last one also excused every harmless seal of a replaced council, which a directed test noticed.

We found no small mend for the slow backlog. Letting new updates go first only delays the old ones, and letting a partly trusted station save up gives an attacker the same burst.

## Where the simulator was wrong

Each of these changed a test after it had failed, so each is listed.

- **A slow link outlived its fault** (seed 68). Transfer times were fixed when a message was queued, at the
  slow rate. They now speed up when the fault ends.
- **`cut_off` judged a station that had restarted behind the partition** (seed 12). Such a station waits
  for the leader's horizon before it accepts anything. That is by design, and is a limit of promise 2.
- **Three seats were taken for three voters** (seed 443), so a disk was wiped in a council of two.
- **`honest` excuses a rejection over rights** when the operator changes that station's trust.
- **Greedy trainers run with `scrutiny` off.** They push at the cap for ever, to test the norm bound, and
  that is the very attack that scrutiny was later added to catch.
- **A lone founder's old disk**, above.
- **A withholder saw its own queue**, and so let its children go. It no longer does ([leaving-a-parent.md](leaving-a-parent.md)).
- **The trainer stopped while a fragment caught up** (seed 311395). A real one keeps its old weights, and now this one does.
  That alone would have hidden a node that never gives weights again: with such a bug put in, 118 of 150 seeds had failed,
  and now none did. So a recovery must now bring fresh work for every fragment, and 117 fail. Two reviewers found that gap
  and its remainder.

## Speed

A quarter of a node's time went to finding quantiles of recent delays, so those are kept sorted now,
for real stations too. Most of what is left is pings and heartbeats.
