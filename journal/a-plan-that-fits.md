# A plan that fits the links

**Problem.** The plan gave each station the parent that would bring it a vector soonest, and priced only the way out. With the coarse
stream a leaf needs 24 s a sweep at 400M. The leader would have needed 40 s to send six members their entries, and longer to take
in sixteen regions' sums. And demoting one relay planned the whole tree afresh.

**Kept: the same greedy rule, with a budget.** A relay takes a child only if both directions of its link have room. The time that a round
may take rises from the slowest leaf's until everyone fits. Small models never meet the budget, so their trees are as they were.
We did not build a separate plan for large models, or a fixed cap on the leader's children. Four is what the budget gives.

These are forecasts for 640 stations on 20 to 500 Mbit, over ten rosters, at `61d4b03`. [large-models.md](../docs/large-models.md) has what was measured.

| | |
| --- | --- |
| a sweep, whichever member leads | 23.6 to 23.9 s, which is the slowest leaf's |
| the leader's children, and the depth | 4, and 7 to 9 |
| stations that move for a new leader | 2 to 7 |
| for a demoted relay, among the 60 most central | 6 as a rule, and 14 at most. The sweep grows to 26.5 s at worst |

What went wrong on the way:

- **A branch's sum is priced before the branch exists.** We guess that the relay in place *k* heads a *k*th of the run. That alone gave
  27 s for one roster, and 32 s after a demotion. A relay that turns out overloaded is now priced again, and gives up some children.
- **The least load is a chain.** Seven equal links made two lines, and one death put everything on the leader. Depth is now at most log₂ *n*.
- **That limit moved 207 stations for one demotion,** as an orphan's whole branch went a level down. It now binds only those that must move anyway.
- **The tree is not the plan.** Orphans go to the leader, which then fell behind, resigned, and handed the same load to the next. It now prices
  the children that it really has.

## Entries from member to member

The leader sends a feeder the append without its data, and the feeder fills that in from its own log. We chose this over sending the data
apart from Raft, since a member then never holds an entry without its data, and a loss on the way is an ordinary gap.

Tight links showed three kinds of waste that roomy ones had hidden:

- A member that had once caught up got every sum twice, for as long as that edge lasted. It is now for two seconds.
- A member that had been left out for ten seconds was sent all that it had missed at once. Commits queued behind that, and the leader resigned.
  Such a member now has at most four appends on their way.
- A leader of a split model had never resigned for its link, so one slow link at the centre set everyone's pace. Once it could, it did so after
  every election, for the burst of overdue rounds. It now resigns only when it is four rounds late, or has had to double them.

**Left.** Where all links are equal, no relay has room to spare. A failed feeder's children then go to the leader, and rounds are up to 60% longer until it is demoted.

## One profile

"Large" meant 8M parameters to the protocol, and more than eight fragments to the optimiser. It now means the second everywhere, so the simulator's
runs of many fragments take the large paths. The length of a round is one function with a table of tests. A link's speed has one gauge, and the rules about jumps and
about links that longer rounds hide are gone. But queues are still watched apart from it: for the children, for the parent and for the members.
We had hoped that this would
delete code. It did in `congestion.rs` and the sealer, but the plan and the passing of entries add far more.
