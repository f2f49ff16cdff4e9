# t-go-7: a topic's deletion stopped a stream that was not its partition

2027-01-09. Found by an independent test of the Go client and HTTP, on real processes.

**How it showed.** After the topic `o` of two partitions was deleted, appends to the live stream `o#77` were refused.

**Cause.** `checkPolicies` refused every stream that is named like a partition of a topic that awaits its creation.

**Fix.** It refuses only partitions that a topic of that name has had.

**Test.** `TestATopicsDeletionStopsNoStreamThatWasNotItsPartition`. The first case holds now.

**Cost.** One lookup, for appends that were refused before.
