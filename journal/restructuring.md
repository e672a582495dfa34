# Safety apart from policy, and the field's names

**The problem.** `crates/proto/src` had 37 entries at its top and 142 constants in 40 files. Nothing showed which files
could lose an update and which could only cost time. The code and the documents had about 95 words of their own, and
never said *heartbeat*, *snapshot* or *quantise*.

**The method.** `relaywood-sim digest` hashes every output of every node, with its time: each message and each write as
bytes, and each event without its prose. A refactoring has to leave that unchanged.

| step | seeds | digest before | digest after |
| --- | --- | --- | --- |
| folders and names, by a script over 227 files | 1,000 | `7256e2c40164299e` | `7256e2c40164299e` |
| the Raft library behind `council/raft.rs` | 300, and 300 upheavals | `b0ead5b82bc5b821`, `67743c7f880d716a` | the same |
| the last imports of policy, `config.rs` and `timers.rs` | 1,000 | `4a79d99d7bc0a6aa` | `4a79d99d7bc0a6aa` |

The digests differ from row to row because other changes came between them. The digest is sensitive: a first comparison
was made by mistake against a build that lacked one small fix, and four of the 1,000 seeds showed it.

**One step had to change bytes.** `Chain::found` ran the tree's planner to name the first sponsors. So a build with a better
planner would have started from other metadata than its neighbours, and rejected the first seal. Passing the plan in as an
argument would have hidden the import and kept that flaw. The sponsors are now chosen once, and written into the genesis.
That changes the run's digest, so the check was weaker: 300 seeds gave the same counts of rounds, updates, elections and the rest.

**What else safety code imported.** The leader owned the rebalancer, and now asks the tree through a trait. The others were
plain data or tools in the wrong folder: the schedule, the reason for a move, a window of recent delays and a few
constants. `tests/layers.rs` counts every file as safety code unless it is listed otherwise, so a new file is covered.

**What the script got wrong.** Renaming *mass* to *weight* collided with existing variables in a few functions, where
Rust would let one shadow the other. The script lists the files that have both names, and each was read. In prose it turned Raft's
terms into round parameters, "books both links" into metadata, and stations that vouch into certificates. Those were found by
reading. Two things that users see have new names: the file `books` is `metadata`, and in JSON `grid`, `mass`, `terms` and
`vitals` are `quant_step`, `weight`, `round_params` and `metrics`.

**What is left.**

- The constants are gathered, and no fewer: 144 in `config.rs` and `timers.rs`. About 45 lengths of time are still written
  into expressions.
- `council/` counts as safety code, and still holds policy: the length of a round, and the timing of elections.
- The [glossary](../docs/glossary.md) has the 35 words that cross pages and modules. Some more, such as *floor*, *tied* and
  *mark*, are defined where they are used.
