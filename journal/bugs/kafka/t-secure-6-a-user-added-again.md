# t-secure-6: a Kafka retry is saved twice once its user is removed and added again

2027-01-09. Found by an independent test of a secured cluster, also with stock franz-go. **Fixed for an exact retry of a producer that is in memory.**

**Cause.** A producer's row is kept by `User.Owner`, which is new for such a user. Its producer's ID is still taken, so the retry looks like a first batch.

| options, by reading | what stands in the way |
| --- | --- |
| refuse IDs from before the user was added | Doors hand out spare IDs that were issued earlier. And a client that takes a new ID sends the batch again. |
| answer "unknown" | A stock client retries for ever. |
| keep rows by name | The new user would inherit the old one's producers, and stored keys would change. |

**Fix.** With no row of its own, the planner looks in those of earlier users of that name, and answers an exact repeat as one. Nothing stored changes.

**Test.** `TestARetryIsNotSavedTwiceThoughItsUserWasAddedAgain`.

**Cost.** A producer's first batch to a partition scans the accounts, unless its user is one of the cluster's first. Not measured.

**What is left.** Shelved and forgotten rows are not looked in, and a batch that its client has renumbered is not recognized.

`TestARenumberedRetryIsNotSavedTwiceThoughItsUserWasAddedAgain` shows what is still open, and is expected to fail.
