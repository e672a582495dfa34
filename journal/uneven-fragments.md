# One long fragment kept missing its rounds

`starved.toml` broke the delivery bound with no fault at all: p99 4.4 s and at most 21 s, where the
median was 0.2 s. The seals were lumpy, with 9 to 100 updates from 32 stations. My first guess was the
start of the run, since the first late updates were there.

Counting missed offers by fragment showed otherwise: 33% for fragment 0, and at most 0.3% for the other
seven. It holds the output layer, which cannot be split, and so is 27% longer. A parent sets its child's
deadline by the 90th percentile of recent parcels' delays. With one round in eight slow, that percentile
sat right on the edge between the two kinds, and took the slow ones for stalls. A missed update then
waited a whole sweep, only to run the same risk again.

| | |
| --- | --- |
| Deal the strips more evenly | The output layer would still make one fragment the longest, and equal lengths do not mean equal bits. Not built |
| A separate estimate for each fragment | It would learn of a slowed link eight times as slowly. Not built |
| **Raise the percentile with the number of fragments**, up to the second largest of 32 samples | Chosen. One stall still does not move it, and a model of one fragment is not affected |

In a 50 s run afterwards fragment 0 missed 2.9% of its offers, nearly all in the first three sweeps.
Delivery p99 was 1.5 s and the longest 3.9 s. The price is a median of 259 ms instead of 221 ms, since
every fragment now leaves in time for the slowest. (That was `42e2c5c`. The start-up was then covered too,
by a guess from the link's speed until there are 32 samples, and an eighth of a round was added to spare.)
