# Rounds too short for the leader

A model of 465,000 parameters in 8 fragments, on the coarse stream, with 16 stations on 4 cores and no fault. The learning wanted rounds of 20 ms. The lead changed
hands up to six times in the first seconds, and a third of the updates were late.

We first blamed the round trip of 120 ms, and then the stream. It was neither: the full stream was worse, and the leader always fell behind at about round 50, when the first
sums came. A round cost it 25 to 40 ms, and more at first, when every step refreshes the preconditioner. It had not yet timed itself, took the queue for a slow link, and resigned in favour of a member that was no faster.

Each row is a run of 25 s, or the range of several.

| rule | changes of leader | delivery p99 | accuracy |
| --- | --- | --- | --- |
| as it was | 3 or 4 | 5.6 to 9.7 s | 44 to 46% |
| shorten by a quarter at most each time | over 10 | 16 s | 47% |
| no round under 50 ms | 1 | 4.1 to 4.8 s | 44 to 45% |
| keep the first length for 40 sums | 0 | 3.3 s | 42% |
| that, and rounds under 100 ms leave the leader half idle | 0 | 0.6 to 0.8 s | 44 to 50% |
| that, with a third idle (**chosen**) | 0 | 1.2 to 1.5 s | 45 to 51% |

A floor would also slow models whose rounds cost nothing. Half idle delivers sooner, but sealed only 41 to 50% of the updates that the lab expects, where it asks for half. A third
sealed 47 to 52%, so on so crowded a machine that check can still fail. Small fragments are not held back at the start.
