# Counting stations by identity

## The problem

Each relay added up its children's reports: a count of stations, and histograms of their figures. A sum forgets who is in it.

- When a relay paused for 2 s, its children were counted through both their old and their new parent. The count reached the
  roster's size while a station was away, and the run closed without that station's accepted updates.
- One partly trusted leaf could attach to every relay, and be counted at each. It then owned the quantiles, and the rate fell to nothing.

No seed had seen either, because the simulator's liars changed only parcels, and its runs closed only in the calm.

## What we chose

**One row for each station** ([the table](../docs/protocol.md#the-station-table)). A row is about 40 bytes, and is sent once a second. At 1,000 stations the
leader's inward traffic rose from 1.14 to 1.33 Mbit/s, and the median station's stayed at 0.09 (`--example scale`, one run each).
Maxima and sets still travel merged, since repeating them changes nothing.

The telemetry already moves notes by identity, and we thought of using it. It is rationed to a share of each link, and may send a
station's note only once in ten minutes. Sealing pauses when too few rows arrive, so it cannot depend on that. We did not build it.

**The close rests on a fact that stays true**: training is over at that station, and it holds no update without a verdict. Being
present, and a quiet spell, were only signs of that. The rule for quarantined stations went away, and a run now closes as soon as the last
row arrives. A trainer can answer a request for an update after training has ended, so such an update is now not accepted.

**Quantiles are regularised towards the trusted stations'.** Counting each station once is not enough. Among four stations, or at the
0.98 quantile of forty, one liar still picks the value, and neighbouring honest values can be many times apart. So the survey finds the *x* at which

    (stations at or under x) + ln(x / the trusted stations' quantile) / ln 1.01

reaches the quantile's rank. One station changes the first term by at most one, and so *x* by at most 1%, for good and not for each round.
It is a quantile with a ridge penalty. We chose it over trusted rows alone because 540 partly trusted stations of 640 should be
believed, and are. The price is that a few partly trusted stations which really are slow get no allowance for it.

## One liar, against a twin run in which it is honest

The worst change in the mean over 40 s, with steps of 0.25 to 2.5 s. The liar attaches to every relay, and claims delays of an hour.
Its step time, loop and norm are each a millionth of the truth, true, or a million times it: all 27 mixes up to 8 stations, and the two extremes beyond.
Pairs are without and with `staleness_bound = 8`. Its parcels are lost in both runs, which leaves the effect of its reports alone.

`cargo test --release -p relaywood-sim --test misreport -- --ignored --nocapture`

| stations | rate | quantisation step | length of a round |
| --- | --- | --- | --- |
| 2 | 0.9%, 3.6% | 1.0%, 1.0% | 0, 1.0% |
| 3 | 1.0%, 5.0% | 1.0%, 1.0% | 0, 1.0% |
| 4 | 0.6%, 3.9% | 0, 0 | 0, 1.6% |
| 8 | 4.3%, 6.6% | 0, 0 | 0, 1.0% |
| 24 | 2.0%, 6.4% | 0, 0 | 0.8%, 0.9% |
| 64 | 3.2%, 3.4% | 0, 0 | 0, 0 |
| 640 | 0.2%, 1.2% | 0, 0 | 0.2%, 0 |
| 24, before | 218%, 100% | a million times | 104 times, 19 times |

Some of the change in the rate is chance: honest runs on different seeds differ by up to 5%. In the lab, `misreport.toml` sealed 610 rounds
and reached 79.0%, against 609 and 79.0% without the attack.

## Where one station still moves a setting by over a tenth

> This section is of the optimiser before [optimiser.md](optimiser.md). With that one, its test passes: padding moves the rate by 1.2% at
> 4 stations, and a delayed quantisation step is 5.7% off at 3, at worst over two seeds.

Our first twin runs failed, and we took it for noise. Part of it was. The rest is real, and is not in the table above.

- **It can delay a new quantisation step.** A leaf's word on its own delay keeps up to 4 s of rounds open, and new terms start after those. With norms that
  double every 5 s, the mean step was up to 21% off, at 3 stations. Believing only 1 s in place of 3 s gave 14%. We kept 3 s, since a leaf that is
  really that far away could otherwise never offer, and real norms change over minutes.
- **It can withhold its updates**, as a leaf with many parents mostly does. The rate rises to make up for them, by up to 11% at 24 stations.
- **It can pad them.** 64 empty updates in each parcel looked like a backlog, and moved the rate by 85% at 4 stations and 26% at 24. Each partly trusted station now
  counts once a round, under a token bucket. That leaves 13%, 1%, 23%, 14%, 4% and 3% at 2, 3, 4, 8, 24 and 64 stations, where a slow station passes for a
  typical one. Counting only trusted stations would end it, but would stall a run whose trusted stations only relay.

## What else a leaf could say

| what | what it did | now |
| --- | --- | --- |
| that its link is slow | made rounds last 300 ms | It is ignored. An honest leaf held to 0.2 Mbit for 30 s fell 22 s behind, and nobody else noticed |
| a norm, before any trusted station had one | set the first quantisation step | The leader waits 10 s for a trusted one |
| offers after `finish` | held the run open for ever | Only trusted stations' updates put off the close |
| that 64 relays had adopted it | crowded other leaves out of the report, so that they got no new sponsor | Each leaf has one place |
| a huge loss, in a run of under ten | set the loss that operators see | The highest and lowest are always left out |

## The simulator now finds these

On the old protocol, 22 of the first 1,000 seeds fail, and over 200 of the first 1,000 with `--ending`. Many of the latter fail because the old closing
seal named nobody after `finish`. Each of the eleven new rules is [caught when removed](removing-rules.md#the-station-table-and-the-close).
