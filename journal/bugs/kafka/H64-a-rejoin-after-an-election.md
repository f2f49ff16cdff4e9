# H64: every election rebalanced a kafkajs group

**How it showed.** Two kafkajs consumers began a new generation after each handover, against P50. Found by an independent test of the clients.

**Cause.** kafkajs answers `NOT_COORDINATOR` by joining again. The coordinator took any join of the member that assigns as a wish to assign anew.

**Fix.** If that member is a consumer, was loaded from the log, and offers what it offered before, it is given the present generation. Its SyncGroup then decides, as in
[H63](H63-partitions-added-during-a-restart.md). If any member would get other partitions or other user data, or the proposal cannot be read, a rebalance begins. So the only one
that is left out is one that would have changed no assignment. Once it has its assignment from this coordinator, its next join begins a rebalance as before.

**Test.** `TestAJoinAfterAnElectionBeginsARebalanceOnlyForAChange` and `TestAnyOtherJoinOfTheMemberThatAssignsBeginsARebalance`. By hand, two kafkajs 2.2.4 consumers stayed in generation 1
through three handovers.

**Cost.** One more join and SyncGroup for the first rebalance that this member asks for after an election, if its offer is unchanged. kafkajs still sends its own join,
reports `GROUP_JOIN` and resumes from its committed offsets, which no server can prevent. An assignor that deals at random still gets a rebalance.

**Since [groups have coordinators of their own](../../decisions/kafka/group-coordinators.md),** an election is hidden from a group whose coordinator survives it. What is left is a move of the coordinator itself, which has an expected-failure test.
