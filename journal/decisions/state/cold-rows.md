# A hundred million streams: rows in sorted files

2027-01-08

**The problem.** Every stream's row was in memory, in every checkpoint and in every snapshot. An independent review measured 2 GB and a join of 11 s at 10 million,
which breaks promise 5, and computed 15 GB at 100 million.

    go test ./test/streams -run - -bench Carrier -benchtime 1x -timeout 1h -millions 1,10,100

## Where the cold rows live

Weighed on paper. Only the last was built.

| option | for | against |
| --- | --- | --- |
| an embedded store, such as Pebble or bbolt | years of tuning | It has goroutines, clocks and files of its own, so no seed could drive it. Its bytes differ between replicas, so a peer cannot mend a block, the log cannot name a hash, and a replica that joins needs all of it before it counts |
| runs in the log, as [index blocks](../reads/stream-index.md) are | replication, repair, the archive and rescues come free | Every merge would cross the leader's links and stay in the archive for good. All rows would have to be written again each time that retention turns the log over. An emptied replica would have its rows only with the whole log |
| one replica builds each file, and the others fetch it | no builder need be deterministic | the same traffic, four times over |
| **every replica builds the same files, and the log names their hashes** | Nothing crosses the network as a rule. Any copy mends any other, and a majority checks each builder | needs its own repair, archiving and rescue: 1,300 lines |

## The decisions

- **Applying never reads.** The leader logs a cold row (`LoadRows`) ahead of the write that needs it. That costs about 100 bytes of log, and spares every follower, relay and restore
  a read. The alternative was for each to prefetch from the frames that it holds, and one slow disk would then stall its replica's readers.
- **Two generations, and no eviction.** A change moves a row to the young table. The older table never changes, so it is a file's content, and a replica that joins by snapshot
  can still build that. To drop it is one assignment. The price is that a busy row is written again with each generation, and that the leader decides nothing for one commit while they turn.
- **A write is sifted as it is decided,** and not as it arrives, since the generations may turn in between. Its connection's later writes stand aside with it.
  A look-up of a row that is not known fails an assertion, so a path that forgets to sift stops the process rather than begin a stream again.
- **Merges are tiered, four runs at a time, and logged file by file.** Levels would read less, but would write each row some 25 times at this size, against 5. With filters a search reads one leaf either way.
- **A search borrows blocks.** To copy 7 GB before leading would break promise 5. Hashes down from the state make any peer's bytes as good as the disk's.
- **A file is archived ahead of the segment that adopts it,** so a restore needs no change to its replay. To wait for the archive before adopting would have let its outage fill memory.
- **The partitions of created topics are pinned.** Retention, the cleaner and transactions look them up in the middle of a turn, and there are at most 262,144.
- **A named client ID that is idle is shelved in the same files,** under a name that no stream can have, once memory has 65,536 of them. The leader logs the row's bytes,
  since replicas that were upgraded at different times can disagree on parts of it that no decision reads. A write under an unknown ID waits for a search. [Other rows followed](the-shelf.md).

## Measured

Five real replicas and the load on 24 cores of a Xeon that other work shared at a lower priority, with all data on tmpfs. 150,000 appends a second of 512 bytes for 15 s, of which a tenth began a stream.
Each cell has two runs: one before [the last three changes to the turn](../../measurements/what-a-cold-row-costs.md#the-changes) and to checkpoints, and one after. Every audit passed. Times are p99s in ms, unless they say otherwise.

| streams | 500 | 1 million | 10 million | 100 million | target |
| --- | --- | --- | --- | --- | --- |
| appends | 6.8; 6.9 | 13.5; 10.9 | 16.1; 14.1 | 24.2; 25.1 | 1.5 times that on 500: **missed** |
| a condition on a cold stream | | 6.2; 12.9 | 12.0; 9.6 | 23.2; 14.1 | 25 |
| reading a cold stream's 20 entries | | 8.0; 9.3 | 8.9; 9.4 | 13.5; 9.4 | 25 |
| a page of a listing | | 3.5; 4.7 | 1.9; 3.4 | 4.4; 4.9 | flat |
| the first page, which sorts memory's rows | | 165; 188 | 242; 274 | 457; 396 | |
| a restarted replica serves, s | | 1.1; 0.3 | 0.7; 0.8 | 0.8; 1.1 | 5 |
| appends resume with one far behind, s | | 1.5; 0.8 | 1.4; 1.2 | 1.1; 1.3 | 5 |
| the largest replica's peak, MiB | | 1,047; 1,119 | 1,231; 1,327 | 1,429; 1,453 | 2,048 |
| one replica's files of rows, MiB, with 3 million more streams | | 182 | 631 | 4,709 | |

A million streams fit in memory, so none was cold there. The audit checks every stream's acknowledged offsets, and the listing and stale conditions of a sample.
A run takes 12 minutes and 55 GB of tmpfs. An earlier attempt filled 80 million and ran out of room.

On a 32-core EPYC VM, before new streams took the usual path, one run gave 6.9 ms on 500 streams and 12.9 at a million. **At 10 million it fell behind,** with a p99 of 792 ms.
The host took some processor time during that run, and it was not repeated.

On that machine's real disk, with 4 million streams and 100 bytes, in one run of 6 s: appends 14.1, cold conditions 13.7 and cold reads 13.7. No larger number was timed on a disk.

## What went wrong on the way

- A listing's cursor was the last name looked at, which would have shown a user names that it has no right to.
- The results of searches were kept in maps of 32,768 rows, which missed the processor's cache. They now hold 4,096. That change, prefetching for wide appends and a pool of sidings were not timed apart.
- A leader that had been deposed settled rounds of its old term, and failed an assertion. The simulator found it.
- A wide append is sifted once and decided over several turns. If the first file was adopted in between, its new streams were no longer known to be new, and the leader failed the assertion above. The simulator found that too.
- Sifting first cost every append some statements. `test/cost`'s crowd ran 913 in the state, and 801 once a cluster with no second generation skipped it.

## Not built

- An ended stream's name stays for good. `total_stream_mb` bounds those, and 15 million a day use up its default within three weeks.
- Nothing gives up a file that is lost from every replica and backup. Its range of names stays refused.
