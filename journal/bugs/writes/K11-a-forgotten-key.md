# K11: a forgotten idempotency key's retry is saved again

**Current.** A key always lasts its day, and a user with no room for more is refused new ones.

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

## 2027-01-10: refuse what is new

The figure of 20 a second was for memory alone. With the shelf it is millions a day, and a refusal loses nothing, where a forgotten key doubles an entry in silence.

| when to refuse a new key | verdict |
| --- | --- |
| When its user's share of the shelf is full | Kafka's producers can hold more than that share for ever, so some users could never use a key. |
| When the ordinary quota on memory does | Keys would then keep their user from beginning a producer or staging a batch for a day. |
| **When the shelf is full, and rows that can expire have half of the memory or IDs that are left** | Chosen. It is the test by which such rows used to go early. |

Until then a key that the shelf has no room for stays in memory. Transactional IDs follow the same rule. A new key costs one more lookup of its user's account.

**Tests.** `TestAnIdempotencyKeyLastsItsTimeThoughTheShelfIsFull` and `TestNewIdempotencyKeysAreRefusedBeforeTheyTakeAllOfAUsersIDs`. The simulator's clients use no keys.

## 2027-01-10: a burst took all of the memory

The rule above asked whether the shelf had any room left, but rows go there only once they are idle. With `state_mb = 1`, an independent test saved 10,380 keys, which took the whole quota, and the user could then begin no Kafka producer.
If the shelf had been nearly full, that would have lasted for the keys' day, or for a week with transactional IDs. Before keys were kept, they could go after six minutes.

The rule now supposes that the shelf has taken all that it can, and asks whether the rest would have half of the memory. With a full shelf that is the old rule. The same burst now ends after 8,652 keys, and producers begin.

**Test.** `TestABurstOfKeysOrIDsLeavesHalfOfTheMemoryOnceTheShelfHasTakenItsShare`.
