# A partly trusted station should not wait for a new sponsor

**Problem.** The design lets one *sponsor* take a partly trusted leaf's offers, since a leaf with two parents
can put one update into two sums, and one of those must then be dropped whole. A new sponsor had to wait
until every round that the old one could have taken was sealed. So an honest leaf paid for a report to the
leader, a seal and the whole window at every repair. Whenever we traced a late update, in the
[soak](soak.md), with [slow disks](slow-disks.md) or on [separate machines](outside-check.md), this was
nearly always the cause. The window is longest just when things go badly, and one leaf waited 85 s.

## What we tried first

Five patches made the wait rarer or shorter: a second sponsor inherits the first one's wait; a leaf goes
back if its sponsor answers within 200 ms; no sponsor is asked for in the first 250 ms; a leaf is more
patient when the window is long; rounds are held short while the horizon is far. Runs still broke the bound.
Our guess at a cure was for the old sponsor to say which round it last took. That cannot work in the case
that matters, where the old sponsor is dead or paused.

## Options, on paper

The wait cannot be under one loop as long as a leaf *must not* be able to spoil a sum. The old sponsor
learns of the change a trip after the leader does, and has sent sums inward until then.

| option | an honest leaf waits | why not |
| --- | --- | --- |
| two sponsors, for odd and even rounds | nothing | one update can still go into two rounds |
| unsponsored offers travel unmerged | nothing | once one is sealed, its twin spoils the sponsor's sum |
| the leader names a sponsor with no wait | a loop | allows the same attack as the next two, and is slower |
| no sponsors; quarantine whoever offers twice | nothing | honest repairs also bring sums twice, and a wrong quarantine breaks promise 1. A hundred liars could take turns |
| free until in doubt, and then the old rule | nothing | **built** |

So a leaf may use any parent. It is tied to its sponsor, under the old rule, if it moves more than 8 times
in quick succession, which is what two parents look like to the leader. And when a relay drops a sum in
which only partly trusted stations' updates came twice, an *alarm* ties every leaf for 1,024 rounds. Being
wrong about either costs only the old wait. Three of the five patches went.

## Numbers

`cargo test -p relaywood-sim --test repair partly -- --nocapture`: 48 stations, half of them partly
trusted, and a relay paused. The longest wait from acceptance to seal, over six seeds:

| | trusted origins | partly trusted origins |
| --- | --- | --- |
| always sponsored (`48e23af`) | 340 ms | 1,240 ms |
| free until in doubt (`c2062f1`) | 340 ms | 340 ms |

The price: a leaf that ambushes a second parent spoils honest sums in one or two rounds, and can do so
again 1,024 rounds later (`--test rules two_parents`). Before, it spoiled none. Each free move can also gain
a liar one loop's allowance.

## What went wrong on the way

- **A relay was blamed for its leaf.** A sum that names a sealed update had been an offence. Now a leaf can
  get an update sealed through one parent while the other holds its twin. The relay keeps such an offer
  back if it still can, and is not accused if it cannot.
- **An honest station was quarantined** (simulator, seed 38). It had just lost its trust, and its sums from
  when it was a relay were judged as a leaf's. The old wait had hidden that. A new leaf now starts tied.
- **False alarms on separate machines**, each a round after the plan changed. We put them down to relays
  that moved to the leader by choice and sent their sums again, and stopped that. One alarm in the next
  pass, after a one-way partition healed, is still unexplained. In the simulator, 1 of 351 runs with
  partly trusted stations and no liar raises one.
