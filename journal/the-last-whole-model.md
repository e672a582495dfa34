# A catch-up that cost the run its last whole model

## The problem

About one seed in 6,000 ended with nothing being sealed. We traced eleven. In nine, a trusted station had newer metadata than its model, and the
only disk with that model had been lost. Such a station can hand over neither the new model nor its old one, and a small run cannot do without its word.
It took no lost disk outside the council, so it broke a promise.

There were three ways into that state.

| how | the mend |
| --- | --- |
| A station took newer metadata, saved it over the old, and lost its source before the fragments came | It leaves its disk alone until the new model is whole. If it is an orphan with nothing new for 10 s, it restarts from that disk |
| It had the whole model in memory again, but its log of seals had a gap. Its files were then saved one by one, up to 10 s apart | After any gap they are all saved at once |
| A demoted station in that state showed its metadata to every orphan that dialled it, and so passed the state on | It does so only with a whole model |

## Options

| | cost | |
| --- | --- | --- |
| two sets of files, and a switch between them | twice the disk, and a new format for every reader | not built |
| never save during a catch-up | a restart loses the whole catch-up, which is minutes at 400M | no |
| hold back only while the disk's model is as new as the stable round | nothing in a run whose receipts go on without this station, since the stable round soon passes it | **chosen** |
| go back in memory, with no restart | the origin's offers and every checker would have to allow a chain that goes back | no: a restart is a crash, which all of them know |

The files are still written one by one, so a crash in the time that takes leaves a mixed disk. That is milliseconds for a small model.

## Wrong guesses

- **That only a snapshot makes a gap.** So do seals whose sums come late, and a spell as a leaf. The rule is now that a gap is any time without a whole model, or without the right to relay.
- **That going back is enough.** Stations went back, and at once took the same metadata from the station that could not go back, every 10 s for ever.
