# A producer that named no member was aborted for nothing

**How it showed.** An independent test of the Kafka door found it by reading. A producer names no member, and sends offsets for partitions of two. Any save of the roster then aborted its transaction, though no partition had moved.

**Cause.** All of the offsets were credited to the holder of the first.

**Fix.** Such a change carries the roster's holders, and each offset is credited to its own. No earlier command has both, so those replay as they did.
One change for each holder would have needed nothing new, but would let a request cost thousands of writes.

**Test.** `TestANamelessProducersOffsetsForTwoMembersOutlastARebalanceThatMovesNeither`, on real processes.

**Cost.** About ten bytes in that command for each of the group's partitions.
