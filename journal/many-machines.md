# 400M parameters on 24 machines

The first user's model had been run on four processes of one machine. [`bench/many_machines.py`](../bench/many_machines.py) runs it
on separate ones. [Large models](../docs/large-models.md) has the set-up and today's figures. This page has the way there.

## Twenty-four that stand for 640

The old benchmark made the sums as wide as 640 stations' by a fine quantisation step. That makes each leaf's update wide too, 3.1 bits
among 24, and on the coarse stream a 20 Mbit leaf's own update would then set the pace. In the field it takes 0.8 bits.

So a machine on 200 Mbit or more has gradients as loud as the sum of 57 stations' rounded updates, and the others stand for
themselves. The sums then took 5.39 bits, and a slow leaf's updates 0.75.
Since [rounding has followed the links](thin-links.md#rounding-by-the-link), it is 69 stations, 5.7 bits and 0.5. Giving all machines the same gradient would have done for the whole sum, but
a branch of six would have been only as wide as 36 stations make it, and not 160.

## Each run found the next limit

| the code | a sweep | what was wrong |
| --- | --- | --- |
| the full stream, `d176246` | 147 s | the 20 Mbit link. A leaf took 0.35 of a core, 14.3 bytes a parameter and 25 TB |
| the coarse stream, with rounds forced to 60 ms | no progress | the leader had eleven children. There were 31 terms in 80 s, and each origin had 1,000 updates waiting |
| a plan that fits the links | 87 s | the plan took a leaf's update to be the sum's width less half a bit for each halving, and so 3.1 bits |
| the same, forced to 75 ms | no progress | the leader needed about 100 ms, resigned for being late, and each successor inherited a wider backlog |
| a leaf priced at 0.9 bits | 38 to 46 s | rounds took 86 ms for two thirds of a sweep, and 110 to 150 ms for the rest |
| those fragments spread out, and a lattice of seven steps | 35 to 38 s, once 56 | rounds fell to 63 ms, and the council went through seven terms in 15 s |
| rounds that follow the leader's processor | 36 to 74 s | 17 leaders in four minutes |
| timeouts for four rounds' work | 32 to 73 s | fewer elections, but the leader still fell silent for over two seconds |
| one overdue round at a time | about 33 s, and 46 on slower machines | the leader's processor, we thought. [It was three other things](#the-leader-was-not-doing-arithmetic) |
| freed memory kept, and waits for a processor not counted against links | 38 to 42 s | the heap's trimming stalled the leader, and each stall lengthened rounds for seconds |
| trimming only after growth, and overload only if it lasts | 26.6 s | the 20 Mbit link |
| half a bit on the slowest links | 25.5 to 33 s | the leader's processor |

**The leaf's price** looked like an artefact of the benchmark, and is not. Gradients that agree within a region widen the sum to 7 bits and
leave each update as it is, so the field would have had sweeps 2.5 times too long.

**The slow third of a sweep** was the fragments that hold one strip of 256 × 4,096. One thread steps a strip, so those took 44 to 52 ms
where four strips of 256 × 1,024 took 12, and the strips were dealt longest first. Now they are spread over the sweep, and their large products
are shared between threads, which took them to 36 to 46 ms on three cores. Cutting them into four would have been quicker still. But their blocks would
then be 8 wide, and narrow blocks cost learning.

**The elections** came of two habits that suit a small model. The driver handed the node one vector in each turn, so that pings would not
wait. And the leader sealed all overdue rounds in one go. So a leader that was a little late could seal sixteen rounds without reading
anything. The rounds went without their sums, the members heard nothing, and the next sweep's offers were twice as wide. Longer timeouts alone
did not cure that. They were kept, because a member also works through a burst of entries at once. We did not try the last step without them.

## The leader was not doing arithmetic

We meant to move the optimiser's step off the node's thread, and to pipeline it. A profile on the leader's own machine came first, and made that unnecessary for 30 s.

- **Half of its time was in the kernel.** A round makes and drops some hundred megabytes, and glibc handed them back at once. With `mallopt`, page faults fell
  from 37% of a core to under 4%. Trimming every 5 s then brought stalls of half a second, so the heap is now trimmed only once it has grown.
- **Links were blamed for processors.** A seal carried the time at which the sender's turn began, which was up to 40 ms before it left. So 20 Mbit links seemed
  to need 55 to 70 ms for a change that takes 47, and rounds were 90 ms long. A ping that waited behind one change counted three times over, too.
- **One stall made rounds long for seconds.** It sent a burst down every link, a third of the stations reported overload, and rounds went to 200 or 300 ms.

A round then took 43 to 55 ms, of which the step is 22. Coding the vectors beside the other work gave about 3. Taking the step once, and not twice, would save processor
time but little waiting, since the two run side by side. For 15 s the pipeline is needed after all, or members that share the fragments between them. Late in a run, an eighth
of the node's thread was in `malloc`, searching a fragmented heap. We left that.

## A council that came apart

In one run, stations stalled for up to five seconds in the first sweep. We think that their hosts were slow to back fresh memory. The leader's entries were late, so it took
its link to be slow and resigned. The next leader *spared* it, as a member with a slow link. With no entries it lost its optimiser's state, and then its seat. Its successor had to fetch
4 GB, which filled links and touched more memory, and the next leader was late too. That fed itself for as long as we watched.

A large model's member is now spared only if entries really queue for it. The next run also stalled, and kept one leader throughout. But it had other regions too, so
that shows little.

## A leaf's arithmetic

At 4 steps a second, nearly all of a leaf's time went on adding up 1.6 billion gradient values a second. Each was checked, copied, squared
for a norm that only the first step needs, and added. In a loop of its own, on one core:

| | ns a value |
| --- | --- |
| copied in pieces of 2,048 to a million values, and added | 0.36 to 0.45 |
| added where it lies | 0.22 |
| the same with AVX-512 | 0.23 |
| the check that it is finite | 0.17 |

It is now added where it lies. What is left is the speed of memory. The check could share that pass, but then a gradient with one NaN would be half added, and
there is no taking a huge value out of a bf16 sum again. It stays, and such a leaf still needs over a core.

## Memory, and two things that did nothing

Without Python, leaves grew from 14.3 to 20.9 bytes a parameter, because only the Python front gave [glibc's holes](large-model-memory.md#the-creep)
back. The station does that itself now.

- **mimalloc** left the leader at about 170 ms of processor time a round, and leaves held 8.4 to 10 bytes a parameter, against 7.5 to 8.
- **Multiplying matrices without first packing the left one** was no quicker than the noise: 18.7 and 19.3 ms a step, against 19.8 and 15.4.

The coder was left alone. It is a fifth of the leader's processor time and a tenth of a fast leaf's, and at these widths it is within
0.05 bits of the entropy, which `the_size_is_close_to_the_entropy` checks.

## A faint layer was rounded away

Origins boost each strip towards the power of its *fragment*. A large model's fragment may hold one matrix alone, so nothing evened out the
layers, and they share one quantisation step. `crates/optim/tests/faint_layers.rs` trains two layers that differ only in the size of their
gradients, with 32 origins on a step of five times an update. This is the share of its way that the faint one had left after 300 sweeps:

| its gradients' size | 1 | 0.1 | 0.01 | 0.001 |
| --- | --- | --- | --- | --- |
| boosted towards its fragment's power | 0.04 | 0.05 | 0.75 | 1.00 |
| towards the whole model's | 0.04 | 0.04 | 0.04 | 0.04 |

The leader now puts that power in the seal. A quantisation step for each fragment would have needed a norm for each from every station.
