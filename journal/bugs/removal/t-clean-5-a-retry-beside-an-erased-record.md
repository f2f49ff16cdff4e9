# t-clean-5: a retry was saved twice beside an erased record

**Found by** an independent test of cleaning and erasure, by reading. It was reproduced in virtual time, and not with a real client.

**How it showed.** A producer that dates its retries anew, as sarama does, raised its epoch and sent a saved record again. The first record of one of its last five batches had been erased. The retry was saved.

**Cause.** The door's [comparison](../kafka/W12-late-copy-of-a-renumbered-batch.md) took `Gone` to mean that retention had deleted that batch and all before it. An erasure gives `Gone` too.

**Fix.** Within the producer's window an erased record counts as a compacted one does: the new batch may repeat it, so it fails as unknown. To compare only what is left would let a retry bring an erased record back.
Beyond the window the records are anybody's, so the search steps over one that is gone, within its ten reads.

**Tests.** `TestARedatedRecordIsNotSavedTwiceBesideAnErasedOne`, which also shows that the producer goes on, and `TestARetryThatWasOvertakenIsFoundBehindAnErasedRecord`.

**Cost.** Such a producer, if it has no receipt, can have five new batches fail as unknown after an erasure in its window. That was already so after compaction, and is left so, since the truth is not known.

**Left,** from reading. A batch that is trimmed halfway counts as wholly deleted, so its rest is not compared. A read past the trim could reach another user's batch, which a user who may only append must not learn about.
