# The weight of a backlog

**Problem.** A station that heard no seal for three rounds multiplied each update by (grace / silence)². We called it
fading. With 385 fragments three rounds are 1% of a sweep, and a cut of under one sweep gave 300 updates with a mean
mass of 0.02. All were recorded as `full`, and no record had the mass. That breaks promise 3 in spirit: a loss of
weight for age is a down-weight, and must be on record as one.

Two smaller losses were just as silent. An update could stand for at most two steps and two sweeps, however long the
station had been kept from logging. And the cap could shorten a heavy one. The log also held 4,096 updates, which is
under eleven sweeps of such a model.

## Options

1. **Keep the fading**, and record it. A partition far shorter than the staleness bound would then be down-weighted,
   which is not what the bound tells a user.
2. **Remove it**, and change nothing else.
3. **Remove it, and let a backlog count as age.** Age is counted in rounds, and while nobody can seal none pass. But the
   k-th sweep of a backlog is applied after k others, which is what staleness means. So an update is at least as old
   as the work that its origin had logged since it last heard a seal, and the one rule does the rest.

We ran the lab with 32 stations, `speedup = 5`, a council of one and the default limits, on seeds 1 and 2. A *stall*
pauses the only voter. Each cell is the lowest accuracy in the 12 to 25 s after the fault ends, which is the second
of two in its run except for the 8 s ones. Before the 8 s faults it was 71 to 74, and before the others 76 to 78.

| fault | 1: fading | 2: none | 3: backlog as age |
| --- | --- | --- | --- |
| a quarter cut off for 8 s | 73.4, 72.3 | 73.3, 71.7 | 73.3, 71.5 |
| the same for 20 s | 75.5, 74.1 | 75.7, 74.0 | 75.9, 74.0 |
| a stall of 8 s | 74.1, 73.9 | **66.8, 66.8** | **68.2, 67.3** |
| a stall of 20 s | 76.7, 77.5 | 74.5, 75.9 | 76.3, 75.9 |
| a stall of 90 s | 76.3, 77.6 | **69.1, 67.4** | 76.3, 76.4 |
| final accuracy after the 90 s stall | 78.1, 79.2 | 77.7, 78.5 | 78.5, 78.8 |
| final accuracy in `outages.toml`, with 48 stations | 80.7, 81.6 | not run | 81.2, 81.7 |

Fading bought nothing in a partition, where the rounds go on and the rule already worked. It mattered only in a stall.

## Choice

Option 3. It has a price: a stall that is shorter than the staleness bound now costs about five points for a few
seconds early in a run, because everyone's backlog arrives at full weight, as the bound promises. Final accuracy did
not show it. How far one heavy round may push is the optimiser's business, and the place to soften this.

An update's mass is now the time for which its trainer worked. The old limit was there for pauses, so the clock simply
stops when a step is long overdue. The record has each update's `mass`, its `backlog`, and whether it was `capped`.

A cut-off station lets an update stand for up to a quarter of its backlog, as far as the cap has room. An update that is sure
to be down-weighted has more room, since the cap holds for what is offered. By calculation ten days at 400M then take
about 45 sweeps of log, and the log holds 64.

## The budget, and seed 50710915

In that seed two stations starved for a minute after a stall. Their trainers were at the clip, and the clip fell
sixteenfold while the backlog waited. Savings were counted in sweeps of *today's* clip, so each old update cost a dozen
rounds, and the three fragments shared one budget: the two with cheap updates kept spending what the third needed.

- **Wrong guess: the sharing was all of it.** We made the other fragments leave what one is saving for. The seed still
  failed, since the whole backlog was too dear. So did seed 46984, which fading had once cured by hiding the cost.
- **Offering the newest update first** would end the starving, but leave the backlog a quarter of a clip a sweep. Not built.
- **Chosen:** savings are kept as a norm, and a trusted origin may save up to 32 sweeps more than a cap. That alone cures
  the seed on the old code. A trusted station that turns hostile can spend those savings once, a cap at a time, and its
  long-run rate is as before. A partly trusted one gets no more than it had, so it still needs the first fix.
