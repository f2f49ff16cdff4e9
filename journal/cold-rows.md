# A hundred million streams: rows in sorted files

2027-01-08

**The problem.** Every stream's row was in memory, in every checkpoint and in every snapshot. An independent review measured 2 GB and a join of 11 s at 10 million,
which breaks promise 5, and computed 15 GB at 100 million.

    go test ./test/streams -run - -bench Carrier -benchtime 1x -timeout 1h -streams 100000000

## Where the cold rows live

Weighed on paper. Only the last was built.

| option | for | against |
| --- | --- | --- |
| an embedded store, such as Pebble or bbolt | years of tuning | It has goroutines, clocks and files of its own, so no seed could drive it. Its bytes differ between replicas, so a peer cannot mend a block, the log cannot name a hash, and a replica that joins needs all of it before it counts |
| runs in the log, as [index blocks](stream-index.md) are | replication, repair, the archive and rescues come free | Every merge would cross the leader's links and stay in the archive for good. All rows would have to be written again each time that retention turns the log over. An emptied replica would have its rows only with the whole log |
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
  since replicas that were upgraded at different times can disagree on parts of it that no decision reads. A write under an unknown ID waits for a search.

## Measured

Five real replicas on one busy Xeon, with their data on tmpfs. Each figure is from one run. **100 million was not reached.**

| millions of streams begun | 10 | 20 | 40 | 60 | 80 |
| --- | --- | --- | --- | --- | --- |
| the largest replica's peak, MiB | 988 | 1,039 | 1,061 | 1,095 | 1,117 |
| that of an earlier run | 1,062 | 1,062 | 1,138 | 1,138 | |
| seconds, on four cores for everything | 68 | 127 | 276 | 430 | 664 |

Both runs were stopped when tmpfs had taken too much of the machine's memory, so neither was timed under load or audited. In the longer one the archive's files
of rows were deleted as they came, 15 GiB of them: the archive keeps a merged file for 1,024 segments, which so thin a log never reaches. On 32 EPYC cores the streams had not all begun after 400 s.

With 6 million streams, on 24 cores, under 100,000 appends a second of 300 bytes, of which a tenth began a stream:

| | p50 / p99 / max, ms |
| --- | --- |
| appends | 3.7 / 15.0 / 48 |
| a condition on a cold stream | 2.7 / 5.8 / 7 |
| reading a cold stream's 20 entries | 2.8 / 7.3 / 8 |
| a page of a listing | 1.5 / 1.9 / 390 |

The largest replica took 1,094 MiB. A restarted one served after 0.65 s, appends that needed one that was far behind resumed after 1.16 s, and the audit passed.

`shipments.toml` still misses its aim of 1.25 times the p99 on 500 streams: 19.1 ms against 5.6, with equal deliveries. That is 3.4 times, and was [3.3](measurements-before-bundles.md).
The leader's turn takes 6.9 µs an append against 3.8. In its profile a quarter is planning and absorbing index blocks, and under a tenth is prefetching rows.

## What went wrong on the way

- A listing's cursor was the last name looked at, which would have shown a user names that it has no right to.
- The results of searches were kept in maps of 32,768 rows, which missed the processor's cache. They now hold 4,096. That change, prefetching for wide appends and a pool of sidings were not timed apart.
- A leader that had been deposed settled rounds of its old term, and failed an assertion. The simulator found it.
- A wide append is sifted once and decided over several turns. If the first file was adopted in between, its new streams were no longer known to be new, and the leader failed the assertion above. The simulator found that too.
- Sifting first cost every append some statements. `test/cost`'s crowd ran 913 in the state, and 801 once a cluster with no second generation skipped it.

## Not built

- Kafka's producers, issued client IDs and groups' offsets stay in memory, within their quotas.
- A checkpoint still has both generations whole. That is bounded, at about 100 MB, but is more than what changed.
- An ended stream's name stays for good. `total_stream_mb` bounds those, and 15 million a day use up its default within three weeks.
- Nothing gives up a file that is lost from every replica and backup. Its range of names stays refused.
