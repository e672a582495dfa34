# A council whose disks may be old

**Problem.** Raft assumes that a disk never forgets. Ours may come back rolled back or empty, the member
cannot tell the first from a normal restart, and all members may restart at once.

## Which library

`raft` (raft-rs) is driven by ticks and has no I/O, so the simulator can run it unchanged. `openraft` is
better maintained, but asynchronous. We took `raft`, replace its random election timeout with our own so
that a seed replays, and convert its messages to our own encoding so that network bytes never reach
protobuf 2. Neither was benchmarked: a commit costs one round trip either way.

## Options for a returning member

1. **Every start is a new member.** Simple, but after a blackout there is no quorum left to admit anyone,
   and choosing who starts the new group is itself a consensus problem.
2. **Trust any live leader to bring it up to date**, as the starting design had it. Not enough: a deposed
   leader in a minority can count a rolled-back member that has forgotten the newer term, and commit.
3. **The leader first commits an entry without the member.** That proves the leader current, and leaves
   any candidate that holds a forgotten vote with too short a log. Chosen. It costs one round trip, and
   covers an empty disk as well, so a wiped member needs no new identity.

With no leader, the design took the highest term and log among a majority plus one. That leaves a gap: an
entry that the member acknowledged and forgot can still commit *after* the others have answered. So the
member first has them all raise their terms, by 2²⁰ so as to pass any term it may have voted in, and only
then takes their logs. It copies no log; it only refuses to vote below the highest.

The simulator shows that both the raised terms and the barrier are needed: without either, a round gets two seals
([removing-rules.md](removing-rules.md)).

## The price

A change of leader takes 0.4 s after a kill and 0.8 s after a pause, with 80 ms between regions. With
seven members, recovery from a blackout needs five to return.

## Two disks that we lost ourselves

The tolerance is one old or empty disk at a time. The simulator twice found a fork within it, and each
time the protocol had made the second loss.

- **A member that lost its seat erased its log.** Two others, one long away and one rolled back, still
  counted it as a voter, and took its empty answer for the one lost disk. It now keeps the log, answers
  from it, and starts from it if it is seated again.
- **A member voted again as soon as its log reached the floor in memory.** It so looked recovered, another
  disk was lost, and it lost power before its own had synced. It now waits for the sync.

## The lone founder

A disk from when its station was the only voter says that it may seal alone. Can that limit be removed?

| option | |
| --- | --- |
| A lone voter waits for every station that could have been seated | Safe, if it knows them all. But one station that never comes would stop the run for good at the founder's first restart. Not built |
| It asks up to eight others, and waits about a second for them | Chosen. Any newer list of voters, or any seal that its log lacks, keeps it out. It then catches up like any station |

So the limit is narrower, and not gone. A founder that reaches none of those stations cannot tell its old
disk from its first start, and one whose old roster names nobody else has no one to ask. It forks the run if
it also has a third of that roster with it.

At first only a lone voter asked. A council of three with three old disks then sealed round 30 twice, while three
other stations that knew better stood by. Now every council asks, and that one stays down. It costs a restarted council
up to a second, when one of the eight is away. A witness is believed only about its last round: in the first version
its answer was filed with the members', so one liar could have named the voters.

## Two voters

A council passes through two voters when it grows from one, or when the operator removes one of three. We had
checked that a majority plus one shares two disks with every majority of the *same* voters. Across a change of one seat
that holds too, for every size but this one: two voters share only one disk with a majority of three.

That was found on paper, while tracing a stall, and no seed had met it. One voter stores the entry that adds the third
and hears no more, the other two seal on, and the first meets one of those with an old disk. A directed test, which
tries a cut every 4 ms, then **forked the run with one old disk and three voters**, inside the stated tolerance.

| option | result |
| --- | --- |
| Two voters also wait for a third that their logs would add, and count its log | No fork. But 4 seeds of 200,000 stalled for good: the third had the longest log, and as a learner could not stand |
| The same, and that learner may stand. It needs both votes, which is a majority either way | Chosen |
| Go from one voter to three in one joint change | Not built. A run with two stations present would still have two voters |

**A wrong guess.** Nothing commits without both of two voters, so we let either one go on when the other's disk was
empty. A reviewer forked that in 24 of 26 timings, where it had stalled before. Just after three voters become two, a
leader with a slow disk still commits with the one that is leaving. The shortcut is in b905e10, and its
refutation is now a test. With an old disk in place of the empty one, that case forks with or without the shortcut,
unless a witness answers. It remains a limit: with two voters, no member's disk may be lost. An operator's order used to
take a council of three through two even with spare stations at hand. It now waits for the successor's vote.

## State that is ahead of the log

A commit is written to the log only with the next entry, to save a sync in every round. The books and the fragments are
saved on their own. So after a blackout any of them can be ahead of what every log knows to be committed. A new leader
normally settles that with its first commit. But a member that is far behind takes no entries until it has the model,
and nobody serves a model that does not match its books. Six upheavals stalled for good in that circle.

| option | |
| --- | --- |
| Sync every commit | It doubles a member's syncs, and other stations' books can still be ahead. Not built |
| Let a member take entries before it has the model | A majority could then hold a log that none of them can replay. Not built |
| Take an entry for committed if its seal is in our books | Built (eea8215), and dropped before it met a failure. A leader can propose the very same seal in two terms, and Raft would then have committed the wrong entry |
| Replay such entries into the model, and leave Raft's marks alone. A new leader also takes newer books from others | Chosen |

## Whose books to believe

A station that has been away may know none of the present members, so it took books on the signature of
any trusted station. One trusted liar could hand it a made-up model.

| option | |
| --- | --- |
| Keep every seal that changed the council | Exact, but it grows without bound. Not built |
| Require that sender and signer differ | No new state. But two liars defeat it, and a station whose only relay is the leader could never catch up. Not built |
| The leader signs a *voucher* when it first seats a station, and the books keep it | Chosen. At most one for each station, of about 70 bytes. They lead from any signer back to a founder or the operator |

A present or former member can still make up books. Ruling out former members needs the first option.

A leader that the operator has demoted signs until it has handed over, and a station with a very old roster may never
have known it as trusted (seed 199614). We first let its voucher stand in for that (03c6ea5). A reviewer then made up books with
two partly trusted stations, one of them a former member. Now such books are neither taken nor held against the sender,
and the station waits for the next leader's.
