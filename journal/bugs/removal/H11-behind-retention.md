# H11: a Kafka consumer behind retention never read again

**How it showed.** librdkafka reset to offset 0 twice a second, for ever. Java's consumer was sent from follower to follower.

**Cause.** A fetch gave a start of the log that ignored retention. And the leader redirected a consumer without looking whether its offset
was deleted, which Java believes only from the leader.

**Fix.** `OFFSET_OUT_OF_RANGE` now comes with the true start, which the door reads first. Once anything is deleted, other fetches give -1.
A partition is redirected only after a read at its offset has succeeded.

**Tests.** `TestWhatRetentionHasDeletedMisleadsNoConsumer` and `TestAConsumerBehindRetentionIsNotSentToAFollower`.

**Cost.** With `delete_old`, a new consumer stays at the leader for a second longer, and its fetches show no start of the log.

**Review.** An independent review found that the start could be too high. If nothing was left of a partition, it was the end as of the fetch that carried the error, which may
come after new appends. A client that reset to it skipped them. It is now the end from before the search (`TestTheStartOfAnEmptiedPartitionPassesNoLaterRecord`).
librdkafka, kafkajs and Java's consumer then read all that was retained, from a deleted offset and from the earliest. With a start of -1, only librdkafka's cached
low watermark is unknown, and a query gives it.
