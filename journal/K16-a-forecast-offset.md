# K16: a transactional Produce is told too low an offset

2027-01-09. **Open.** Found by reading the manual and [the journal](transactions.md).

**How it showed.** Another writer's record took the offset that a staged batch had been told.

**Cause,** from reading. A batch gets its place at the commit, so the answer is a forecast.

**To try.** No fix has been built. Answer -1 unless it is known.

**Test.** `TestATransactionalProduceIsToldItsTrueOffset`.
