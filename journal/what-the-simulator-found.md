# What the simulator found

The protocol met the simulator before it met a socket, and passed 196 of its first 200 seeds. No seed
has found an update counted twice or a wrong sum. One bug lost accepted updates, at the close of a run.
Three seeds forked a run or were about to: one showed a limit that had not been written down, and two
were bugs. The rest stopped or starved
a cluster for good, or for longer than the 60 s allowed. Most needed two or three faults at once.

Each seed below failed at the time. The ordinary ones that were fixed are in `crates/sim/tests/seeds.rs`,
though they take other courses now. The [upheavals](../docs/simulator.md#the-world) were added after 3214, because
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

## Still open

At fd90133, 99,999 of seeds 0 to 99,999 passed, and 48079 did not. At 8fcd808 a sweep was stopped after
seeds 0 to 49,999, of which five failed. None lost an update or sealed anything wrongly.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 6370, 45687 | A station misses a dozen rounds in a row | In 6370, after a jump of a clock, the cap on a child's deadline still came from pings before the jump. 45687 was not traced, and passes with the same fix | The cap follows the latest pings (8167b70) |
| 32419, 41216 | Sealing stops for good | The fix for 3214 dropped a leaver's committed entries, though its checkpoints were older. Seated again, left as the only voter and restarted, it could not rebuild the model | It keeps the entries too (968277c) |
| 42907 | A station misses its rounds for two seconds | A member deep in the tree has each seal from Raft before its parent has it. It offers at the very horizon, and the parent does not know yet that the round is open | **None.** It ends when the window grows |

At 968277c, **99,998 of seeds 0 to 99,999 pass** (`relaywood-sim run 100000`, 6 minutes on 24 threads), with
41.4 million accepted updates, 1.4 million faults and 130,000 lost disks. Neither failure loses an update or stops
the run. One is 42907. In 70462, a station that has had no seals for a minute cuts an update only every 4 s, by
design, and is then partitioned; the checker wants one within 2.4 s. Why the checker took it for a station at work
is not traced, and neither side has been changed.

**One directed test is kinder than it looks.** A message that `Harm::Withhold` drops is never reported as sent,
so a culprit with several children takes its own link for slow, and lets them go. With `Harm::Swallow`, which does report them,
`nobody_goes_back_to_a_parent_that_withholds_seals` fails: a leaf moves under the culprit 9.7 s into the
fault. The culprit's children there were members, which have their seals from Raft and so stay away from it for
only 5 s at first. That test still uses `Withhold`, as the cure is a change to the protocol.

**The pinned seeds prove less than they did.** A liar now draws from six attacks rather than four, and a quarter of
the seeds have gained a slow disk, so a seed may no longer reach the bug that it once found. The suite runs 900 seeds
rather than 600, so that each old attack is tried as often as before.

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

## Speed

A quarter of a node's time went to finding quantiles of recent delays, so those are kept sorted now,
for real stations too. Most of what is left is pings and heartbeats.
