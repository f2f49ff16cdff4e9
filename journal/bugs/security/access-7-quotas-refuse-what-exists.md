# access-7: quotas refuse the use of what exists

2027-01-09. Fixed. Found by an independent test of security, on real processes.

**How it showed.** At its quota of streams, a user's first append to a partition of its own topic was refused. At its quota of partitions, so was a retention for its own stream: 3 runs of 3. The manual says that to use what exists is never refused.

**Cause.** A later partition is charged as a stream only at its first append. A topic that an append implied is charged only when it is first configured.

**Fix.** Both pass, and are still counted (`isGrantedPartition` and `checkTopicQuota` in state/quota.go), in a transaction too. To charge them at creation would change what old commands do.

Letting them pass with no bound would open two holes. A user could grow, fill and delete its topics in turn, for any number of streams. So one that has no room for a stream gets no more partitions.
And a user could configure enough streams to take all 262,144 partitions from the others. So a first setting passes the quota only while half of those are free.

**Cost.** A user can pass its quota of streams by the partitions that exist. At that quota it can no longer grow a topic, or create a deleted one again with several partitions. No format changes.

**Tests.** `TestAUserAtItsQuotaAppendsToEachPartitionOfItsTopic` and `TestAUserAtItsQuotaConfiguresItsStream` fail without the fix. `TestAUserAtItsQuotaOfStreamsIsGrantedNoMorePartitions` shows the first bound.
