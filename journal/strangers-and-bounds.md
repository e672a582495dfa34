# Bounding what others can make a station hold

## Callers with no key

The accept loop used to wait up to 2 s for the oldest of 256 handshakes. A stranger who kept 2,200 idle connections open
to each station so held the loop to 128 connections a second, and a restarted station gave up before its turn came. The
monitor had the same fault with 64 sockets.

Now nothing waits, and the question is whom to drop. These were weighed by argument, and only the last was built:

| rule | how it fails |
| --- | --- |
| the oldest | one address that floods pushes out everybody |
| a quota for each address | honest stations behind one NAT, or on loopback, share the stranger's quota |
| whoever has said least | an honest caller has said nothing when it arrives, so strangers who send one byte outrank it |
| separate places for each stage, and within a stage the oldest of the most crowded address | chosen |

The stages are split at TLS's whole first message, and not at the first byte. With five stations on one address and 2,200
hostile connections to each, a restarted station was well within 15 s whether the strangers sent nothing, one byte, or a
whole first message. That was on loopback, where a round trip is too short for the last kind of flood to matter.

There are 1,024 places and not 256, because without the old 2 s of grace a roster that dials one member all at once would
evict itself.

## Decoding

A 5 MB message of empty tensors took about 170 MB once decoded. Checking its direction first stops that message, but
manifests, amendments and Raft entries are lists too, and a limit for each list would be forgotten at the next new field.
The decoder instead counts the bytes that postcard reads singly, which are the tags, lengths and integers. Coded vectors
are taken whole, and do not count. One limit then covers every list.

A parcel of a few bytes can stand for a whole fragment of zeros, so the limit of 100 messages a second was no limit on work.
A price in time would have had to allow for honest bursts after a pause. A count for each open round needs no such allowance.

## The record

It grew without limit, by about 2.4 GB in ten days. Deleting old files alone would break the promise that refusals are on
record. Thinning a file as it expires would need a background thread, and a rewrite that survives a crash. Writing each refusal
twice, the second time to a folder with a limit of its own, uses the same writer and the same reader. The default of 4,000 MB is
enough that a ten-day run deletes nothing.
