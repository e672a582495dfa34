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

Its weak point is that it uses the *longest* round of the run. One stall that stretches a round to a
second raises harrowgate's bound from about 4 s to about 29 s, for the whole run. Read it beside
`delivery_ms`.

## Two things that the lab got wrong

- **The curve** was the median of three stations drawn at random. With 2 of 16 cut off, it dipped by
  20 points whenever both were drawn, and one dip set the time to the pass mark. It now asks the three
  in the middle by newest seal, which is the median that the sample was meant to estimate.
- **A test** of overlapping faults failed about one time in three, with 200 updates left waiting. It
  rolled back one member of a council of five, wiped the leader, and killed a fixed station for good.
  When that station was a third member, a committed round could have been on none of the disks left, and
  the council was right to wait for an operator. It is now two tests, each of which costs the council
  two disks: the wipe and the rollback, or the wipe and the death.
