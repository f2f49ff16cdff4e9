# t-secure-2: a transaction committed offsets of a group that its user had lost

2027-01-09. Found by an independent test of a secured cluster, on real processes.

**How it showed.** librdkafka staged offsets, its user lost the group, and the commit moved the group 5 s later.

**Cause.** A commit was judged by its streams alone.

**Fix.** The view that a commit reads names the groups too, and the broker fails the transaction if the user lacks one. A commit with no append has no version to show that its view was stale, so it reads again, linearizably.
A check in the planner was not built: it would put the groups in two more messages.

**Test.** `TestATransactionCommitsNoOffsetOfAGroupThatItsUserHasLost`.

**Cost.** A field in a message. One linearizable read for a commit of offsets alone, or of a large transaction, by a user who lacks some groups.
