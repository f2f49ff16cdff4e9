# access-7: quotas refuse the use of what exists

2027-01-09. **Open.** Found by an independent test of security, on real processes.

**How it showed.** At its quota of streams, a user's first append to a partition of its own topic was refused. At its quota of partitions, so was a retention for its own stream: 3 runs of 3. The manual says that to use what exists is never refused.

**Cause,** from reading. A later partition is charged as a stream only at its first append. A topic that an append implied is charged only when it is first configured.

**To try.** No fix has been built. Charge both at creation, or let both pass.

**Test.** `TestAUserAtItsQuotaAppendsToEachPartitionOfItsTopic`, `TestAUserAtItsQuotaConfiguresItsStream`.
