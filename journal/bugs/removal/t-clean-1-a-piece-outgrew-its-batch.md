# t-clean-1: what was left of a batch outgrew the limits

**Found by** an independent test of cleaning and erasure, on three processes with stock librdkafka.

**How it showed.** One batch of 8 MB had 680,000 records, the second with a far-off date. Compaction or an erasure took the first. Uncompressed, the rest was too large for a frame,
and each leader in turn panicked, after restarts too. In gzip it was saved, and no replica could expand it: 679,999 acknowledged records could not be read, and all cleaning stopped.

**Cause.** `Batch.Cut` made a section's times relative to its first record's. Every difference grew from 1 byte to 6 or 9, so 8.2 MB became up to 13.6. Nothing checked the result.

**Fix.** A section's times stay relative to its batch's base. No field of a record then grows, so a section never expands to more than its batch did.
The leader also drops a pack that fits no frame. And a stored gzip batch may expand to 30 MiB, so pieces that 0.1.0 made this way can be read and cleaned again. A producer's limit is still 10.

| option | why not |
| --- | --- |
| End a section at a size | The pieces together still double, and during an erasure they go in one message to a reader. |
| Only refuse the pack | No crash, but that topic is never compacted, and no erasure ends. |

**The same kind.** Only `_all` also codes records anew, and it measures the batch as it goes.

**Tests.** `TestWhatIsLeftOfABatchNeverOutgrowsIt`, `TestAPieceThatOutgrewItsBatchIsReadButNotTaken`. The leader's check has no test, since nothing now makes such a pack.
The simulator's batches are far below these limits.

**Cost.** A piece's header keeps the time of its batch's first record, even if that was erased. Kafka's format allows a base that is no record's time.
