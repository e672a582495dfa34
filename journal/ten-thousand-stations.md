# Ten thousand stations, simulated

`cargo run --release -p relaywood-sim --example scale -- 10000`, at b770eaa. Eight regions, links of 20
to 500 Mbit, 0.3 to 4 steps/s, all trusted, default settings, no faults, and a model of 1,024
parameters. Five virtual seconds to settle and two measured, with every checker on. One run each.

| stations | depth, median and greatest | leader's children | updates a round | sealed manifest | leader in, out (Mbit/s) | leader's messages/s | median station in (Mbit/s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 3, 3 | 69 | 284 | 363 B | 1.3, 16 | 3,989 | 0.26 |
| 10,000 | 3, 4 | 101 | 1,928 | 2,719 B | 3.9, 118 | 10,665 | 1.15 |

Both sealed 15 rounds in the two seconds, and every station hung from the leader. The large run took
755 s of processor and 25 GB, because each of its stations keeps books on all the others.

**The tree stays shallow, and a sealed manifest takes 1.4 bytes an update.** What grows is traffic: 6.7
times the stations put 7 times the bytes on the leader's link, though it has only 1.5 times the children.
With so small a model, the likely cause is the manifests of unsealed parcels, which name each update in
full where a seal packs them against the ledger. A leaf's 1.15 Mbit/s is 10 bytes for each update in the
run, which fits. Beside a fragment of a million parameters that is 3%, so it was left alone.

The leader's processor time was not measured: nodes take none in the simulator. Handling 10,000
messages a second is the figure to check on a real one.

## Again, at 8fcd808

| stations | depth, median and greatest | leader's children | updates a round | sealed manifest | leader in, out (Mbit/s) | leader's messages/s | median station in (Mbit/s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 3, 4 | 101 | 1,876 | 2,373 B | 3.5, 24 | 5,615 | 0.24 |

One run, of 15 rounds in the two seconds, with every station under the leader. It took 374 s of processor and
25 GB. The leader sends a fifth of what it did. The likely cause is that unsealed sums now go outward only
where the seal is far off ([relaying.md](relaying.md)); that was not measured apart.

## What had to change

Planning the tree tried every relay for every station, and every station plans it twice at its start.
At 10,000 that is some 10¹² comparisons in one process. Each region now keeps its relays in a heap, by
when they could serve another child.
