# A fenced producer's next abort was called invalid

2027-01-09. Found by the simulator, at seed 343 with `--kafka`, once its clients had learned to give up a batch and abort at once.

**How it showed.** A producer with an epoch for each transaction committed, and was fenced before it heard. It aborted its next transaction, and got `INVALID_TXN_STATE` instead of `PRODUCER_FENCED`.

**Cause.** A fenced producer is told that its commit succeeded, but is given no new epoch. So its next abort looked like a request to abort what had committed.

**A wrong guess.** We first followed the transactional ID that has the client's name. The client was using another.

**Fix.** That abort is answered as fenced. Older producers must add a partition first, and are fenced there.

**Test.** `TestAFencedProducersAbortAfterItsCommitIsToldThatItIsFenced`.
