# What a partly trusted station's word is worth

Three places believed such a station too little, or too much.

## Step times, with few trusted stations

Three trusted stations stepped four times a second, and 21 others once in 3.3 s. Marking the 21 as partly trusted cost 6 to 9
points. Each may move a quantile by 1%, so the leader tuned the run for the three, and took the rest for missing.

| option | why not |
| --- | --- |
| more influence for each | 21 stations must move the median thirteenfold, so one would move it by 13% |
| influence that grows with the square of the count | still only 2.2-fold here, and three liars together would gain much |
| plain quantiles of what is said, without the outer two ranks | three liars could claim a step of a million seconds |
| plain quantiles of the gaps between sealed updates | a gap cannot show a step that is shorter than a sweep, an outage looks like a slow step, and among four stations one that pads its updates moves a whole rank |
| **each station lies between what it says and its gap, and the quantile is kept within those, give or take two ranks** | chosen |

These were reasoned through, and only the last was built. What is said limits an outage's effect, and the gap limits a lie. Two stations
still have only their 1% each. Every relay times the gaps, so a new leader has them at once.

Four runs of each kind, on real stations for 120 s, then scored 70.0 to 70.9 with three trusted, and 68.9 to 71.0 with all 24. With SGD's later
step the means were 70.0 and 70.8. Norms, losses and latencies are still held near the trusted stations' own.

## Recovery

`recover` asks every station how far it has come, and one that answered "epoch 99" made it give up. Ignoring partly trusted stations
would be simplest. But one of them may be the last to have heard that a round was stable, and then `recover` should refuse to lose it.
So one that claims more than any trusted station is asked for its newest seal, and is believed as far as that is genuine.

## The size of the ledger

A leaf's limit on spans was checked against sealed rounds alone, so it could add 64 more in each open round. The limit also grew
for ever, and the decoder's did not. 176 liars made the metadata too long to receive.

The first idea was for the parent to count what it holds. But a free leaf can give each open round to another parent. The rule now
needs no memory: an offer to the *d*-th open round may open 128 / *d* spans. That adds up to 645 at most, and an honest backlog, at
the usual *d* of under ten, hardly feels it. The limit stops at 512, and the decoder has room for every leaf at its worst: 17 kB each.
