# Roles, and a node that only dispatches

**The problem.** `Node` had over 33 fields, and its methods were spread over 15 files, any of which could change any
field. A change of parent reset eight parts by hand. Eleven places asked whether the run was in lock-step.

**What we chose.** Nine roles own their state, and `Node` has one field for each and one for the `Context` that it lends
them. A role may read another. What concerns several, it returns: the follower gives a `Change`, the tree a `Moved`, and
`Node` tells each role in turn. Lock-step and timed rounds are two forms of one `Policy`.

Two other shapes were considered, and not built.

- *A queue of events that every role sees.* The order of outputs within a pass matters, and a queue would hide it. Direct
  calls leave it in plain sight in `Node::advance`, and the compiler shows who may change what.
- *One struct of references to all the roles, passed to each.* Its signatures are shorter, but it is the old `Node` under
  another name. The price of refusing it is that some methods take six or seven arguments.

**The check.** The [digests](restructuring.md) were the same before and after: on 200 seeds of each of the four families, and
again on 120 and on 60 as other changes came in. The seeds never run in lock-step, and the digest does not cover what the
trainer sees. So a throwaway build folded each `View` and `Status` into the reported loss, switched the checkers off, and
could force lock-step. That gave equal digests on 250 seeds in lock-step, and on 270 with timed rounds.

**Invariants.** Each role has an `assert_invariants`, which the simulator calls whenever a node has nothing more to say.
Debug assertions would have been off in the release builds that run the seeds. A Cargo feature would have leaked into the
station whenever the workspace is built as a whole. A method that only the simulator calls has neither flaw.

**What is left.**

- `node.rs` has about 750 lines. It holds every public method, and we preferred one long file to a type spread over several.
- Five places outside `pacing/` still read `Place::is_timed`. Each skips a measurement of delay that means nothing in lock-step.
- In a few places one role changes another that it is lent, rather than return an event: pacing has the relay send, the
  origin and the relay pay the guard, and the leader consults the tree's rebalancer.
