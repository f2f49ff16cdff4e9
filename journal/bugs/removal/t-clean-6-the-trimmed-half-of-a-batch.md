# t-clean-6: an erased key was still sent in the trimmed half of its batch

**Found by** an independent test of cleaning and erasure, by reading, and then shown on three processes.

**How it showed.** A batch's first record was trimmed, and then its key was erased, while a replica was down. A Kafka fetch of the next offset still carried the record's bytes. They went only with the collection.

**Cause.** A batch that is trimmed halfway is sent whole, and readers drop the start. The search for a key does not see that part, so the erasure names no offset in it.
The collection goes by the erasure's `Start` too, but the feed went only by its ranges.

**Fix.** While an erasure is unfinished, the feed also cuts the one batch that straddles its `Start`. That part still counts as trimmed, so no reader passes it in silence.
To cut at every trim would cost retention's readers a copy each second.

**Test.** `TestAnErasureHidesTheTrimmedPartOfABatch`.

**Cost.** One more batch for each such stream is cut as it is read, until the collection.
