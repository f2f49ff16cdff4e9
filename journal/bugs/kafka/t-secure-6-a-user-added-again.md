# t-secure-6: a Kafka retry is saved twice once its user is removed and added again

**Current.** A producer's first batch under a user who was added again is judged by the earlier users' rows, wherever those are.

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

## 2027-01-10: the rest

A namesake's row is now taken off the shelf before the batch is decided, as the user's own would be, and what was forgotten of a namesake's producers counts as forgotten of the user's.
A renumbered batch is screened against that row by the usual rule, so one that may be a copy fails as unknown and one with later dates is saved.

One step of that rule is left out. For a client that dates each try anew, the door reads the saved batches back and compares them, and it may not read another user's. Such a producer has up to five batches fail as unknown instead, and then goes on.

`TestARenumberedRetryIsNotSavedTwiceThoughItsUserWasAddedAgain` now has both kinds of retry, with the row in memory, on the shelf and forgotten.
