# The journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses. Figures
are from the code of the time. [results.md](results.md) has the latest ones. A † marks what has been superseded.

**Where we stand**

- [results.md](results.md): every scenario, on several seeds
- [race.md](race.md): against synchronous training, and how the rival was nearly weakened
- [since-v0.1.0.md](since-v0.1.0.md): the first whole version, and the gain since
- [soak.md](soak.md): half an hour at a hundred times the churn
- [outside-check.md](outside-check.md): what an independent check found on separate machines

**The protocol**

- [deadlines.md](deadlines.md): closing rounds without ticks or synchronised clocks
- [relaying.md](relaying.md): prompt relaying, against one parcel per edge per round
- [fragments-move-alone.md](fragments-move-alone.md): catching up without a whole snapshot
- [uneven-fragments.md](uneven-fragments.md): one long fragment kept missing its rounds
- [restarts-on-the-council.md](restarts-on-the-council.md): Raft, on disks that may be old († a council that has forgotten too much is now [replaced](a-new-council.md))
- [a-slow-leader.md](a-slow-leader.md): a slow disk or link at the centre, and where a failover's time goes
- [slow-disks.md](slow-disks.md): when every disk is slow
- [slow-links-and-crowded-machines.md](slow-links-and-crowded-machines.md) († its longer rounds gave way to [falling behind alone](falling-behind-alone.md))
- [gauges.md](gauges.md): measuring a slow link rather than its queue
- [falling-behind-alone.md](falling-behind-alone.md): one slow link no longer sets the pace, and what happens when all are slow
- [a-plan-that-fits.md](a-plan-that-fits.md): a budget for each link, and entries that go from member to member
- [rare-delays.md](rare-delays.md): why the slowest deliveries doubled
- [choosing-a-parent.md](choosing-a-parent.md): one scored function and one back-off, against the rules that they replaced
- [leaving-a-parent.md](leaving-a-parent.md): a relay that swallows sums, and two needless moves
- [limits-in-sweeps.md](limits-in-sweeps.md): why `outages` refuses updates and down-weights none
- [the-weight-of-a-backlog.md](the-weight-of-a-backlog.md): work that was scaled to nothing off the record, and what replaced that
- [many-fragments.md](many-fragments.md): a slightly slow disk, an election that never ended, and a simulated day
- [restructuring.md](restructuring.md): safety apart from policy, and the field's names for things
- [roles.md](roles.md): roles that own their state, and their invariants
- [operator.md](operator.md): admin commands, the close of a run, and recovery
- [counting-by-identity.md](counting-by-identity.md): an early close, and one liar that stopped all learning
- [census.md](census.md): how any station answers for the whole run

**Learning**

- [ridge.md](ridge.md): for a user of SGD, a penalty in place of SGD's slowness
- [users-settings.md](users-settings.md): for a user of Adam or Muon, their own length, decay and time
- [optimiser.md](optimiser.md): today's optimiser, which preconditions the sealed sums († the length of its step, by the two pages above)
- [two-designs.md](two-designs.md): preconditioning at the origins or at the seal, tried on a GPT
- [look-ahead.md](look-ahead.md): none, DANA, or a forecast for each station
- [stale-gradients.md](stale-gradients.md): what limited the race, and four changes that took 40% off it († the first optimiser's figures)
- [link-bound-learning.md](link-bound-learning.md): staggered fragments and local steps († by [thin-links.md](thin-links.md))
- [habits.md](habits.md): schedulers, edited weights, validation, and what else PyTorch scripts do
- [task-and-baselines.md](task-and-baselines.md): what we are measured against
- [whitening.md](whitening.md), [speed-not-rate.md](speed-not-rate.md) and [weight-decay.md](weight-decay.md): † the first optimiser, replaced by [optimiser.md](optimiser.md). The study's flags for it are gone

**Hostile stations**

- [work.md](work.md): one station that spoilt the model with a short vector, and a budget for the work that it does
- [colluders.md](colluders.md): many attackers at once, the honest stations that were taken for them, and a shared allowance that was dropped
- [a-liar-among-few.md](a-liar-among-few.md): step times, recovery and the ledger, when most stations are partly trusted
- [sponsors.md](sponsors.md): why a partly trusted station no longer waits at a repair
- [strangers-and-bounds.md](strangers-and-bounds.md): idle callers, decoding, and the size of the record
- [flipped-bits.md](flipped-bits.md): a leader that checks its own work, and bad state that stops a station
- [norm-bound.md](norm-bound.md), [budgets.md](budgets.md) and [flip-defence.md](flip-defence.md)

**Scale, and real models**

- [station-costs.md](station-costs.md) and [ten-thousand-stations.md](ten-thousand-stations.md)
- [pytorch-front.md](pytorch-front.md), [large-model-memory.md](large-model-memory.md) and [large-model-rounds.md](large-model-rounds.md)
- [hardware.md](hardware.md): BatchNorm's statistics in the closing seal, GPUs, DDP and trainers
- [coarse-stream.md](coarse-stream.md): rounded changes outward, and an optimiser that only the council keeps
- [large-model-preconditioner.md](large-model-preconditioner.md): what the new step cost a large model, and rounds that were too short
- [averaging.md](averaging.md): our own coder, threads, and the race with gloo and hivemind
- [long-runs.md](long-runs.md): upgrades without a stop, and the way back to a checkpoint

**Testing**

- [stable-seals.md](stable-seals.md): old disks on the council, and how long an origin keeps an update
- [a-new-council.md](a-new-council.md): how most stations go on when the council is lost or cut off
- [deaths-and-restarts.md](deaths-and-restarts.md): a restart after a death, and stations that cease to count († its bare majority, by the page above)
- [the-last-whole-model.md](the-last-whole-model.md): a catch-up that left no station with a model to go on from
- [short-rounds.md](short-rounds.md): rounds too short for the leader's arithmetic
- [what-the-simulator-found.md](what-the-simulator-found.md) and [removing-rules.md](removing-rules.md)
- [pinned-seeds.md](pinned-seeds.md): why seeds that once failed are no longer tests, and what replaced each
- [unseen-scenarios.md](unseen-scenarios.md): random scenarios, what they found, and what still fails
- [audit.md](audit.md) and [lab-network.md](lab-network.md)
- [rivals.md](rivals.md): the race against torchft and hivemind, and how they were tuned
- [suite.md](suite.md): real workloads, and honest rivals

## Old words

Pages keep the words of their time. Those from before [the restructuring](restructuring.md) use these.

| then | now | then | now |
| --- | --- | --- | --- |
| pulse, beat | heartbeat, ping interval | census, vitals, bulletin | telemetry, a station's metrics, run summary |
| books, image | metadata, snapshot | conduct, scrutiny | rate limiter, poisoning detector |
| terms | round parameters | grid, cut, mass | quantisation step, flush, weight |
| order, warrant | admin command, its signature | loop, lag | commit latency, gradient delay |
| voucher | membership certificate | whitening, cooling | preconditioning, decay |
| steward, bench | rebalancer, demote | turnout, hint | participation, learning rate |
| strain | congestion | rest, shun | back off |
