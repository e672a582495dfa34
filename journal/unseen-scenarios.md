# Scenarios that nobody designed

**Problem.** Every scenario that we ship was written by someone who knew what the system does well.

`scripts/random_scenarios.py` draws them instead: 30 to 90 s, up to five faults of any kind on any target, odd
links, limits and models, and sometimes data in any units with shards of 1 to 2,000 rows. We ran about 120 of
those, and 70 awkward ones written by hand. We expected faults in the protocol. Nearly all failures were of accuracy.

## What was found

Lab figures are single runs on a busy machine, with about 24 stations.

| found | cause | fix | before → after |
| --- | --- | --- | --- |
| up to 27 points under the baseline, with unequal shards or faint features | the L2 penalty | 5413192 and 42b90a8: [weight-decay.md](weight-decay.md) | see there |
| models with no hidden layer, 1.5 to 7 points under | rounding noise fed the whitening | ae66544 | |
| `path:3` stopped all sealing | in a shallow tree it is three members, and there were five | seven seats from 16 relays on (a6f06e1) | repair 5.1 → 0.5 s |
| every link at 1 Mbit for good: 838 updates never sealed | each leader took its own link for the bad one, until all rested | members carry on when most would rest (d8b70c5) | none lost in three runs, but p99 is 16 s |
| a leader that lies or withholds seals | its children waited a second before asking a member, and theirs moved to the leader itself | ae9fc22 | p99 in faults 3.1 → 0.8 s (lies), 1.4 s (withholds) |
| a leaf stayed under a relay in quarantine | it was saving its moves | ae9fc22 | 3.7 → 0.8 s |
| a station on a slowed link changed parent four times a second | its own queue made each parent seem silent | a second such move waits a second (df5da9d) | 5.1, 4.1, 1.8 → 2.1, 1.4, 1.2 s |
| a wiped station took 10 s to catch up | it replayed up to 512 sums, where the state is as long as twenty | a parent keeps 64 sweeps (5f2129a) | in the simulator, 169 rounds behind → at most 2, after 1.5 s |
| `refuse_after = 3` alone refused 93% of updates | only the staleness bound lengthened the rounds | 7f4ba68 | 4% |
| the gossip baseline held up the end of a run | | only with `--gossip` (ce58927) | |

Lengthening the rounds for a bound of 2 as well took accuracy from 11% to 51%, but in the simulator's seed 38821 one
stall of the disks then left rounds at 7 s. It was taken out, so **a staleness bound under 3 does not train**.
The tests are in `crates/sim/tests/repair.rs` and `rules.rs`. The longer shunning of a withholder, the leaf's move
and the wait before a second move have only these lab runs behind them.

## Sixty fresh ones

`python3 scripts/random_scenarios.py DIR 1001 1060 --jobs 5` at 4941082: 8 to 128 stations, with files in memory,
on a machine that was busy with other runs. **50 passed.** Of 650,094 updates none was applied twice. The 1,624 that
count as lost are all from the two runs whose council could not go on, and were waiting in live logs.

| seed | broke | what happened |
| --- | --- | --- |
| 1030 | exactly once, delivery | three of five members were wiped together. That needs an operator |
| 1058 | exactly once, pace | 90% were partly trusted, so the council was one station, and its disk was rolled back |
| 1025 | delivery (8 updates), pace | three of seven members were wiped while a fourth was dead, and nothing was sealed for 22 s |
| 1012 | accuracy, by 6.6 | faults left no leader for the last 19 s of 45 |
| 1019 | accuracy, by 9.5 | five of eight stations were gone for good by half-time |
| 1029, 1044 | accuracy, by 5.3 and 3.5 | 30 and 45 s with a loop of over 1.5 s, in deep trees |
| 1026, 1041 | accuracy, by 2.4 and 1.5 | 300 and 450 baseline steps in 30 and 45 s. One had a norm bound of 0.5, and in the other every link was slowed |
| 1038 | pace (86%) | up to 200 steps/s, and the lab warned that the machine was too busy. Not traced |

The median run's p99 in faults was 0.9 s. Twelve were over 3 s, the worst 28 s, and seven of those had a slowed link.
`scenarios/hostile-leader.toml`, seeds 21 to 23, kept every promise, with a p99 in faults of 1.2 to 1.3 s.

## Seen, and left

- **Data that stays away is forgotten.** With 3 of 16 stations cut off for the second half, accuracy fell from 75% to
  71%, against 77%. The model should perhaps stop rather than take the smaller turnout as usual.
- The baseline has a free network. A run that has fewer lags than the baseline has steps often ends under it.
- A link left at 0.02 Mbit cannot catch up within the lab's 60 s. At 0.1 Mbit it can, and delivery to it takes up to 50 s.
- A station that restarts while there is no leader does not step, and so lowers the bystanders' pace.
- For a rollback whose target depends on the tree, the lab copies every disk in turn. With 320 stations on a saturated
  machine, that made faults 5 s late.
