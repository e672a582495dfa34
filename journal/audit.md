# What the audit counts, and whom it leaves out

## A billion verdicts

Each station records every verdict that it carries out: 1,000 stations by 1.3 million updates. Checking
each against a table of ids would take minutes. But stations that agree hold the *same* seals. So the
first copy of each round is kept, every other copy is compared with it whole as it is read, and all that
is kept of a station is the order and the times of its rounds. Uniqueness of ids is then checked once.

## Who "stayed up and connected"

Delivery is timed to the last such station. Two readings were open:

- *For the whole run.* It is the kinder one, and after a blackout it leaves nobody to measure.
- *From that update's acceptance to its verdict there.* A station that has just restarted, and is still
  catching up, counts against us. So does one on a slowed link. Chosen.

Either way, a station that is late and then dies drops out of the figure. The check of the delivery
bound therefore asks a different question: was the station clear from the acceptance until the update
was *due*?

## When a repair is over

"The first seal after the fault" flatters, because seals already in flight arrive within milliseconds.
"The first update accepted after the fault" adds a whole trip that has nothing to do with repair. The
audit finds that update, and then takes the end of the longest silence before it.

## The bound

The formula in [lab.md](../docs/lab.md#the-delivery-bound) was fixed before the first run. Its first
three large runs all broke it. The machine was overloaded, but each showed a real weakness too, such as
partly trusted leaves that offered nothing for a minute while their sponsors kept changing.

## Seeing a slow protocol

The bound first used the *longest* round of the run, so whatever slowed the rounds loosened it too. And `bystanders` counted
only steps, which never wait. Every check held in `one-bad-link.toml`, which seals about a quarter of its rounds.

The round now [comes from the scenario](../docs/lab.md#the-expected-round). We expected that to be enough, and it was not:
the bound allows a round for each hop, twice over, and `delivery` still held in `one-bad-link.toml`. The rate of sealed updates is
what catches it. These are shares of the expected rate, from one run each on a machine with a load of 15 to 70 on 32 cores:

| scenario | outside faults | in the worst fault |
| --- | --- | --- |
| one-bad-link | 82% | **27%** |
| demo | 100% | too short to judge |
| outages, hostile, hostile-leader | 100 to 101% | 100% |
| harrowgate and repairs, with 128 stations | 100 to 101% | 100 to 101% |
| deep, with 128 stations | 123% | 108% |
| starved | 125% | no fault |
| starved, with a pause, a lost leader and churn | 122% | 121% |
| lag, for 200 s | 164% | no fault |
| large-many, with 12 stations | 153% | too few to judge |

The expected round errs on the long side where links or latency set it. The first version compared a fault with the usual rate or the
expected one, whichever was less, as the check of steps does. That would have let `lag` lose half of its updates unseen, so a fault is now
compared with the usual rate alone. The limits of 80% and one half were fixed before these runs.

## Two things that the lab got wrong

- **The curve** was the median of three stations drawn at random. With 2 of 16 cut off, it dipped by
  20 points whenever both were drawn, and one dip set the time to the pass mark. It now asks the three
  in the middle by newest seal, which is the median that the sample was meant to estimate.
- **A test** of overlapping faults failed about one time in three, with 200 updates left waiting. It
  rolled back one member of a council of five, wiped the leader, and killed a fixed station for good.
  When that station was a third member, a committed round could have been on none of the disks left, and
  the council was right to wait for an operator. It is now two tests, each of which costs the council
  two disks: the wipe and the rollback, or the wipe and the death.
