# H69: a static cooperative consumer that restarted left partitions with nobody

**How it showed.** A consumer with `cooperative-sticky` and a `group.instance.id` was killed while it gave up partitions, and started again within its session.
Nobody had those partitions 45 s later, and no error said so. Found by an independent test of [H63](../kafka/H63-partitions-added-during-a-restart.md)'s fix, with confluent-kafka.

**Cause.** A cooperative rebalance takes two generations. The first takes partitions away, and is stable with those unassigned. The second begins when a member that gave some up
joins again. The restarted member had forgotten that it owed that join, and the coordinator took its new one for an ordinary restart. H63's check reads only the member that assigns.

**Fix** (`owesAJoin`, in `internal/core/kafka/group/proposal.go`). The subscription of the member's earlier run lists what it owned when it joined. If nobody holds one of those partitions,
its restart begins the rebalance that it owed. Subscriptions are logged with the roster, so a new coordinator decides the same. Any other restart still causes none (P50).

**Test.** `TestARestartEndsACooperativeRebalanceThatWasHalfDone` fails without the fix. In the finder's script every partition now has an owner: in four runs of this case, and in its two controls.
The simulator has no static members, so it does not reach this.

**Cost.** The group's assignments are decoded once at the restart of a member that had listed partitions. No format or protocol changes.
A subscription or an assignment that is not in the consumers' format begins no rebalance, as before.

**Review.** An independent test staged four cases and twelve random restarts, and each held.
