# Restores and reads, after the leap

**Current.** An independent test found no entry lost or skipped across a leap. It found four false figures or verdicts and one stale read, and all are fixed.

2027-01-10. It used real processes on loopback: three replicas, and where reads were compared with a model, a relay and an edge too.

## What it found

| fault | cause | fix and test |
| --- | --- | --- |
| After a restore, the metrics and the live page gave a cursor a lag of 2,000,000,036,319, where `tideline cursors` gave 36,319. | The join of a listing's pages dropped the rescues. | `TestACursorsLagLeavesOutALeapWhereverItIsShown` |
| In a log that was never restored, a span of 500 billion entries or more could count as none, or too few. That reached groups' lags, topics' counts, an erasure's count, the pacing of late readers and when compaction is due. It was found by reading. | Every count took the remainder by the leap's unit. | `Floor.Between` does so only from below a floor. The answer to `End` now carries the floor. `TestOffsetsAreCountedAcrossALeapAndOverAnySpanWithoutOne` |
| `bench --addr` failed its audit on a restored cluster, by both protocols. | New streams had to begin at 0. | A stream's first entry may be at the floor. Where entries have indexes, those must have leapt too. `TestABenchPassesItsAuditOnARescuedCluster` |
| The live page's headline called the next index a number of entries. | | It now says what it is. |
| A follower that woke from a pause passed its old copy for the whole log. | [U5](../bugs/reads/U5-an-old-copy-passed-for-whole.md) | `TestANodeThatWakesFromAPauseDoesNotPassItsCopyForWhole` |

The first fix of `bench --kafka` was not enough. Its reader of the whole log counts offsets from 0, and Kafka's protocol does not say where the floor is. So on a log that ends beyond 10^12 it now reads topic by topic.

## What held

- **A model.** 122d1224 wrote a log with compaction, an erasure and a trim. It was restored twice, with appends lost each time, and then had erasures and trims across the leap, retention by size, and a replica rebuilt.
  About 1,700 reads by stream, offset, prefix and index, from and until places around and inside the leaps, all matched. So did librdkafka on topics and on `_all`. `read --last` matched, and `verify` agreed.
- **Prefixes.** With 12,000 to 36,000 streams, packs of 122d1224, a restore or a forced restart, erasures and `delete_old`, no read passed a loss in silence and none was refused needlessly.
- **Kafka's clients.** Java's, librdkafka's and kafkajs's consumers stayed running through a restore, having read two records that were then lost. Each got every new record once.
  Kafka Streams, with exactly-once processing, counted truly from its old directory and from an empty one. A transaction of 12 MB that spanned the rescue was refused and left nothing, and the next committed.
- **A replaced replica** that learnt of its successor by dialling named the two entries that it lacks, and `inspect` exported them.
- **Plain reads** were right at a leader that woke from pauses of 1 to 6 s, and none failed during an election. A lone node refused them, and gave a new Kafka connection no false end.

Not tried: sarama, reads by shard, the archive's retention after a restore, and the live page in a browser.

## Changed tests

- **b-reads-8's test is weaker.** It required that the read go on, and now requires a refusal that says "unsure". That is no longer a wrong answer, but the read is still stopped though it lost nothing.
  [topics.md](../../docs/topics.md#what-readers-see) lists that limit.
- **The simulator's check of "gone"** now counts the batch that a cursor stands in. That is right, since the rest of that batch is lost to the worker, and it counts only if it matches the filter.
