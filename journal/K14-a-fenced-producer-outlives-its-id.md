# K14: a fenced producer starts again once its ID has expired

2027-01-09. **Open.** Found by reading the tests' excuses.

**How it showed.** A producer that was refused as fenced asks again after its ID has expired, and is given a new epoch. Kafka does the same.

**Cause,** from reading. The epoch is in the ID's row, which [expires](K13-a-commit-after-its-id-expired.md).

**To try.** No fix has been built. Keep the ID's epoch for longer.

**Test.** `TestAFencedProducerStaysFencedOnceItsIDHasExpired`.
