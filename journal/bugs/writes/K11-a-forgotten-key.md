# K11: a forgotten idempotency key's retry is saved again

2027-01-09. Fixed, but for the limit at the end. Found by reading the manual and [the journal](../../decisions/clients/idempotency-keys.md).

**How it showed.** An entry was restored, and its retry was saved anew. Keys also expired after five minutes when memory held too many.

**Cause.** A key passed for an issued ID, which a rescue ends. But unlike one, it was never shelved.

**Fix.** A rescue treats keys as it does named IDs. A key whose entry was lost is lost with it, so its retry is rightly saved. A replay still drops them where the next cluster's first frame has no `Rescued`, as earlier releases did:
their logs may use a key again. So found a seed, and let it commit, under the release that made it.

Keys now go to the shelf, and end there after their day. To refuse new ones instead would allow about 20 a second, by arithmetic.

**Cost.** A count in state 6. While any key is shelved, each new one costs a search of the row files, as a new stream does. That was not timed.

**Tests.** `TestAnIdempotencyKeyOutlastsARestore`, which was marked, and `TestMoreKeysThanMemoryHoldsLastTheirTimeAndThroughARescue`.

**Left.** Keys still expire early once their user has half of its `client_ids`, or a third of its room on the shelf. Beyond that they would have its Kafka producers forgotten.

`TestAnIdempotencyKeyLastsItsTimeThoughTheShelfIsFull` is marked, and shows what is open of K11.
