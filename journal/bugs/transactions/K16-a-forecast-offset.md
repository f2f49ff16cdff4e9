# K16: a transactional Produce is told too low an offset

**Current.** A transactional Produce is told no offset, except in a stream processor's changelog, where the commit keeps what was told or is aborted.

2027-01-09. Found by reading the manual and [the journal](../../decisions/kafka/transactions.md).

**How it showed.** Another writer's record took the offset that a staged batch had been told.

**Cause,** from reading. A batch gets its place at the commit, so the answer is a forecast.

**To try.** No fix has been built. It is never known before the commit, so the answer would always be -1. Streams makes its checkpoints from these offsets, and nobody has shown that it does without them. So the forecast stays.

**Test.** `TestATransactionalProduceIsToldItsTrueOffset`.
