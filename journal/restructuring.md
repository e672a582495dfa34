# Safety apart from policy, and the field's names

**The problem.** `crates/proto/src` had 37 entries at its top and 142 constants in 40 files. Nothing showed which files
could lose an update and which could only cost time. The code and the documents had about 95 words of their own, and
never said *heartbeat*, *snapshot* or *quantise*.

**The method.** `relaywood-sim digest` hashes every output of every node, with its time: each message and each write as
bytes, and each event without its prose. A refactoring has to leave that unchanged.
