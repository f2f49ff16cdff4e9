# Reading ahead for a replay from the archive

2027-01-08.

**The problem.** At 100 ms and 80 MB/s a request, an independent review got 70 entries a second of a stream that grows by 293, and 14 MB/s of the whole log. A turn was four round trips
in a row: an index block's hashes, the block, the entries' hashes, the entries. It began with 32 batches, and doubled only after a turn of under 300 ms, so never.

**The arithmetic.** Ten times the live rate is 1,750 MB/s of log passed over. For a stream of 1/512 that is 293 requests in flight. For the whole log at 525 MB/s it is about 110 MB, where a reader's credit is 8.

| option | why or why not |
| --- | --- |
| Longer turns | Done, for crowds. A turn cannot outgrow the credit, and its stages do not overlap. |
| Stripes, with a client's window of 256 MiB | Only for Go clients, at their memory's expense. Each stripe walks the index by itself. |
| **The node reads ahead of the credit** (`feed/replay.go`) | Up to 256 MiB for each node, shared by up to eight reads. Messages say that the archive is distant, and the client then does not stripe. |
| Rewriting the archive by stream | The only way for dense streams, and the cheapest. Not built. |

A replay starts after one good turn, and is dropped at any trouble, so every error is still met by the code that handled it before.

**Measured** with a loopback mock at those figures, one node, and 6 GiB of log. The mock, the node and the reader shared four cores of a busy machine. Runs are of 8 to 10 s, once each, and the first 3 to 4 s go to the first walk down the index.

| entries a second, or MB/s | whole log | 1/64 of it | 1/512 |
| --- | --- | --- | --- |
| before, in the review | 12-16 MB/s | | 61-78 |
| read-ahead, with looks of two windows | 71-151 MB/s | 2,000 | 560-650 |
| looks of 16 windows, and block lists loaded ahead | 32 MB/s | 4,570 | 1,400 |
| looks cut off where the prefetch ends | 231 MB/s | 6,410 | 1,480 |
| that, once under way, by the node's own trace | 480 MB/s, or 2.7 times live | 900 MB/s of log, or 5 times | 3,900, or 13 times |
| requests, and KiB fetched, for each entry | 0.011 and 14.9, of 13 KiB | 0.047 and 66 | 1.02 and 17 |

In the first of those builds, a stream of 1/4,096 gave 408 a second, or 11 times, with 1.1 requests each. One of 1/65,536 gave 111, or 48 times, with 2.3 requests and still 135 KiB of hashes for each entry.

**Wrong guesses.** I took a look in the index for two round trips. The index is a binary tree, so it is two for each level: 0.8 s for 1,000 batches, and 1.3 s for 8,000. Only long looks keep up.
Those then made the whole log five times slower. The prefetch judged how far to go by the size of the first frame, fell short, and the walk went on one block at a time.

**Planted bugs.** A skipped entry and ignored credit were each caught in five seeds. One that sent a message before its job was back was not caught in four minutes, and was taken out. I infer that the client
finds it out of order and reads elsewhere, which no check minds.

**Later,** with 12 GiB of log. These are the MB/s fetched in each second once under way, from single runs. The node had 24 cores in the last two rows, and the mock four.

| | whole log | 1/64 |
| --- | --- | --- |
| as above, on four cores | 740-810 | 540-990, with 59% of the node's time in SHA-256 |
| only the blocks that hold wanted entries are hashed | | 910-1,250 |
| more cores | 1,200-1,670, but 360 in two seconds of six | 1,570-1,910, but 600 in two of six |
| looks three times as long, which end those stalls but for the first | 940-1,110 | 1,450-1,590 |

I take the whole log's lower figure in the last row for the busy machine. The first 6 s now go to the index: the client asks again three times during the first walk, and each try starts from the root.

**The start, and dense streams.** The same mock and 12 GiB, on four cores of a very busy machine, one run of 10 s each. A cell is the seconds until entries flow, and then the usual multiple of the live rate in half a second.

| | whole log | 1/64 | 1/512 | 1/4,096: all of it |
| --- | --- | --- | --- | --- |
| before | 6.5; 2 to 3 | 7; 3 | 5; 3 to 10 | 5.4 s |
| bytes are fetched beside their block list, and a fetched part frees its gaps | 4.5; 4 to 5 | 4.5; 8 to 9 | 2.5; 14 | 2.3 s |
| and the first walk is several jobs, and the window is 352 MiB | 3; 4 | 3; 9 to 13 | 1.5; 18 | 2.3 s |

The changes of one row were not timed apart. In the last, the dense stream stalled twice for half a second, for its second and third looks. It averaged 10 after those, and 5 over the whole 10 s.
I had blamed the client for the first retry. It was the node: one job walked the whole index, and after 0.9 s without a finished job the read was refused, as if the archive had hung.

**Left.** Streams denser than about 1/128 are read as the whole log is, and ten times their rate is 14 Gbit/s into one node. A rare stream still fetches a whole block list for each entry.
More than eight replays on one node take turns, or share the convoy, which reads only 16 MiB at a time.

## A reader that stops

The simulator found a read that was sent nothing for 1.5 s, in one of 1,573 `--kafka` seeds. Another reader had stopped when its replay held all of the node's read-ahead.
The second replay could start no job, and waited until the first was dropped for its silence. A replay that has no room for even one job now ends, and none begins, so the read takes ordinary turns.
To let each replay always have one job would be as short, but the node's bound would then no longer hold.

## Under load, and the densest stream

`test/distant` was written to measure all this under Harrowgate's load. Its densest stream is 1/7 of the log, in batches of one entry, and none of the above had tried that.
Ten times its rate is 1,700 blocks of the index a second, and each look began at the roots.

| option | verdict |
| --- | --- |
| **A replay keeps its blocks, and each look reads one more level** | A look is one round trip. Looks that grow, and the giving up of slow ones, were deleted. |
| One horizon for all subtrees, of 6 looks | Every second or third look found nothing, at the foot of a deep subtree. |
| **A subtree is entered as many looks early as it has levels** | Slower at first, 3.4 times against 6.6. It reached 150 segments ahead, so looks took 3 to 6 round trips for hashes that had left the cache. |
| **With that, a cache of 256 hash objects that keeps pages longer** | Looks take 110 to 210 ms. |
| Narrow first looks, for a quick start | They starved the deep subtrees. Removed with the last change, and not timed apart. |
| A head start of 128 blocks in the first descent | No gain: the next subtree is as deep, and has not been entered. Never committed. |

The window also grew from 352 to 576 MiB, since a job takes up to 200 ms, and gaps of 256 KiB are now bridged, which halves the requests of a stream of 1/68.
On an idle cluster and 24 cores of a busy Xeon, with 10 GB of Harrowgate's log, in multiples of the live rate. A cell is the first 8 s with the start, and then the usual quarter second. Each is one run, but the dense stream's last.

| | whole log | 1/7 | 1/68 | 1/204 |
| --- | --- | --- | --- | --- |
| before | 3.8; 6 to 7 | 0.5; mostly 0 | 4.5; 9, with stalls | 7.5; 13, with a stall |
| one horizon, the window and the gaps | 4.6; 6 to 7 | 6.6; 0 to 24 | 9.8; 12 to 19 | 10.9; 12 to 21 |
| by depth, and the cache | | 8.2 and 9.0; 10 to 19 | 12.7; 13 to 24 | |

**The client was the other half.** Under load the whole log replayed at 0.4 and 0.5 times the live rate, with stalls as long as a descent. I infer that the reader took its own queue for a slow node, and kept moving. A heavy replay now stays.
And a descent of over 1.5 s was begun again on another node. The node now sends `Seeking` at each level.

A search by time briefly looped for ever at a lost block, on which each job spent its one round trip. `TestALostSegmentCostsOnlyItsOwnEntries` found that, and 400 seeds had not.

**Under Harrowgate's load the targets were missed.** Both runs had the replicas, the load, the mock and the reader on one 32-core EPYC, which the load alone nearly fills.

| multiples of the live rate | whole log | 1/7 | 1/68 | 1/204 | 1/512 | 1/3,400 |
| --- | --- | --- | --- | --- | --- | --- |
| the first change alone, start included | 0.5, 0.4 | 3.7, 4.0 | 5.9, 6.2 | 8.6 | 9.3 | 42 |
| all of them, from the first entry, on a starved host | 1.1, 1.1, 0.9 | 0.7, 0.6, 0.7 | 1.3, 1.9, 1.5 | 2.0, 5.2, 2.1 | 20, 20, 17 | 78, 45, 54 |

In the second the host withheld 3.6 cores on average, and appends were up to 56 s late. Neither run finished its audit.
Its dense streams stalled for about a descent, and fetched three or four times what they needed. I infer that the client still leaves a late node before its replay counts as heavy.
The next thing to try is to keep every distant read where it is, and to measure with the load on another machine.
