# H91: a stream of a collected log replayed one block at a time

2027-01-10.

A collection leaves streams' trees pointing into deleted segments. Each block is then found by a walk of the whole log's base, a pack's directory and the block itself. The prefetch passed over such pointers, so a
look read them one after another, and ended after four round trips. At 100 ms that was 1,130 batches a second for a stream with 1/7 of the log, and 201 for one with 1/68.

| option | verdict |
| --- | --- |
| Have the collection write new trees | Not built. It would cost the state a root for each stream, which collections were designed to avoid. |
| Read every directory, and pick the stream's items | Not built. It needs no tree, but a rare stream would pay for 3% of the whole log. |
| **Give the prefetch a memo that forwards** (`feed/forwarder.go`) | Built. Each step takes every wanted block and batch as far as what is known allows, and reads all that they lack in one round trip. |

The test's 1,000 blocks take 124 round trips, where its limit is 250. With one replica, a mock of S3 at 100 ms, and a very busy 32-vCPU VM, in batches a second from the first entry on:

| a stream's share of 600 MB | 1/7 | 1/68 | 1/512 |
| --- | --- | --- | --- |
| before, for 14 s | 1,411 | 395 | 78 |
| after, to its end, which took 5 to 11 s | 11,454 | 1,653 | 346 |

Each is one run. So short a log is mostly the replay's own descent. By the node's trace the first two then went at about 30,000 and 4,000. The limit is 8,192 batches or 1,024 packs for each round trip.

**The first build was slower than none,** at 801, 1 and 4 batches a second, on a starved machine. A trace of a later run showed a look that was cut off before the stream's first batch. It found nothing, which ends a replay,
and the next replay began its descent again. The forwarder now reports nothing as covered until a batch is.

**Left.** A descent takes two or more round trips for each level, and a replay repeats the one of its first turn, so the first 5 s or so bring little. More than eight such replays on a node take ordinary turns, at the old speed.
