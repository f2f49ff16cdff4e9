# H63: a static consumer missed the partitions that were added while it was down

**How it showed.** The member that assigns had a `group.instance.id`. It was stopped, its topic grew, and it started again within its session. Nobody read the new partitions
until something else caused a rebalance, and no error said so. Found by an independent test of the clients, with confluent-kafka.

**Cause.** A restart with the same topics causes no rebalance. The member dealt out all the partitions in its SyncGroup, and the coordinator, whose group was stable,
threw that away. The member had seen the growth already, so it never asked again.

**Fix.** The coordinator reads that proposal (`internal/core/kafka/group/proposal.go`), and begins a rebalance if it has a partition that no member holds. So does a new coordinator,
if an election came between the join and the SyncGroup. Another way of dealing the same partitions still causes none.

**Test.** `TestARestartedMemberBeginsARebalanceOnlyForNewPartitions`. The simulator's consumers have a format of their own for assignments, so it does not reach this.

**Cost.** The group's assignments are decoded once for such a restart, if their bytes differ. Assignments that are not in the consumers' format are kept, as before.
