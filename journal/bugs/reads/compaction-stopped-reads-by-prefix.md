# Compaction stopped reads by prefix

**Current.** Each loss in a collected gap says whether compaction took it, so such entries stop no read by prefix, by shard or of the whole log.

2027-01-10. **Found by** an independent stress test. A job by prefix lagged behind a compacted topic. An erasure of another stream had the log collected, and the job got 410. By the topic's name it went on.

**Cause.** A collection recorded everything that it dropped as trimmed, so that neighbouring gaps would merge.

| option (the others by reasoning) | why or why not |
| --- | --- |
| Give the gap the cause "superseded" | One line. But gaps merge only if their causes agree, so a compacted topic beside one with retention would leave two items for each pair of batches, for ever. |
| Ask the stream's own base at each loss | No change of format, but a look at the disk for each loss of each read, and a shortened name has no base. |
| Promise it only for reads by name | A job by prefix could never be left behind a compacted topic. |
| **A flag in each loss** | The gap stays one item. A stream has at most two losses where it had one. |

A loss is only a hull, so a superseded one can enclose a trimmed entry of another stream. The feed cuts the superseded range around the others. Without that, the joining of overlapping ranges would have let it swallow the trim, in silence.

**Cost.** A byte for each loss. An unfiltered read now decodes a pack's list once to see whether it has any superseded loss, and goes by the losses only then.

**Left.** What 122d1224 has already collected is still recorded as trimmed. A read by prefix or shard [finds out better](../../decisions/reads/an-inquiry-before-gone.md), but one of the whole log stops there.

**Tests.** `TestCompactionStopsNoReadOfACollectedLog` and `TestASupersededLossIsNeverJoinedWithAnother`. The simulator requires that a read which is refused as gone has ahead of it an entry that was trimmed or erased, and not merely superseded.
A planted bug survived 200 seeds, and I blamed too few readers behind a collection. In fact the search had used plans without Kafka's clients, which have no cleaner. The ledger now also checks each loss in a pack (`compaction-passes-for-a-trim` and `trim-passes-for-compaction`).
