# cleaning-6: cleaning enlarged a partition, and `retention.bytes` deleted live records

**Found by** an independent test of compaction and erasure, on three processes.

**How it showed.** With `retention.bytes=1000000`, librdkafka sent 590 KB of zstd batches in all. After compaction 33,500 of 60,000 keys had lost their only value.
Erasing one device of ten from a topic of 360 KB deleted 23,800 of the others' records.

**Cause.** `Batch.Cut` makes a batch of each run of survivors, with a header of 61 bytes, and compresses none under 512 bytes. Retention counted those lengths.
It also took each piece for a batch. So even at equal sizes it could trim the first pieces of the batch at the limit, which it would have kept whole.

**Fix.** The cleaner records each piece's *excess* in the pack's directory, so that a batch's pieces count for their own bytes or for what the batch counted, whichever is less.
That holds through any number of cleanings. Retention joins the pieces again by `Item.Was`, the place where their batch was first saved, and trims them together.

| option | why not |
| --- | --- |
| A share by the number of records, from the original pointer | Compaction frees that pointer. And one large record among 99 small ones would count for a hundredth of its size. |
| The whole weight on the first piece | The next cleaning may take that piece, and the rest would weigh nothing. |
| Keep one batch with gaps, as Kafka does | Every reader derives indexes from places in a batch. And gzip of the survivors can still outgrow the producer's zstd. |

**Test.** `TestCleaningNeverMakesRetentionDeleteMore`. The simulator's ledger had been taught to count "each piece as the packs have it" (changed-tests.md), which is the bug.
It now counts no more than was sent, and nothing for the rest of a trimmed entry's own batch.

**Cost.** A byte or two for each item, at the end of a directory. A cleaned partition can take several times its `retention.bytes` on disk.

**Left.** Pieces that 0.1.0 cut have no excess on record, and count as they did there. Under `delete_old`, `retain_mb` leaves out a collection's copies but counts compaction's packs,
as it does every other command. To leave those out too would unbound the disk: a few new records can have a large base copied every hour, and nothing else frees a log under `delete_old`.
That was read and not run.
