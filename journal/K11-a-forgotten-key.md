# K11: a forgotten idempotency key's retry is saved again

2027-01-09. **Open.** Found by reading the manual and [the journal](idempotency-keys.md).

**How it showed.** An entry was restored, and its retry was saved anew. The early expiry of very many keys has no marked test.

**Cause,** from reading. A seed keeps no keys.

**To try.** No fix has been built. Keep them in the seed, and shelve them as client IDs are.

**Test.** `TestAnIdempotencyKeyOutlastsARestore`.
