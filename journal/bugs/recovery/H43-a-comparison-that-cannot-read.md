# H43: a producer was stuck while its earlier batches could not be read

**How it showed.** An independent review of [reading back](../kafka/W12-late-copy-of-a-renumbered-batch.md#records-that-are-dated-anew-in-other-batches) found it by reading. It was never released.

**Cause.** In a quiet partition the batches to compare may be only in the archive. While that was down, or their segment was lost and not yet given up, each batch of a new epoch got `NOT_ENOUGH_REPLICAS`.
Nothing was saved, so the next needed the same reads, and such refusals do not count toward the five failures after which a producer goes on.

**Fix.** The batch fails as unknown, which does count. To save it unread could double a record.

**Test.** `TestAProducerGoesOnThoughItsLastBatchCannotBeRead` fails without the fix. It stages the refused reads, and has no real archive.

**Cost.** A batch fails for good even if the read would have worked a moment later. Five fail for each that is saved, until the comparison no longer reaches what cannot be read, which is 15 batches back at most.
A producer that writes too seldom to fail five times goes on only when the read works again. That is listed under W15.

**Review.** A second independent review found that those failures could vouch for a retry that they had overtaken. That is [W43](../kafka/W43-unread-batches-vouched-for-a-retry.md).
