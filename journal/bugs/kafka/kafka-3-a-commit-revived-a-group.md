# kafka-3: a transaction's commit brought back a deleted group

**How it showed.** In an independent test of the Kafka door, a group was deleted while a transaction had an offset for it, and the transaction committed. OffsetFetch gave the offset, and ListGroups no group.
Ten minutes after a consumer had come and gone, the coordinator deleted the group as idle, with that offset.

**Cause.** The commit made the group's row again, and its coordinator was not told.

**Fix.** A group's deletion [voids the offsets that are staged for it](outside-5-a-commit-took-back-a-later-offset.md), and a commit touches no group for which it has only void ones. That is what Kafka answers.
To refuse the deletion would let a dead producer hold a group for up to a day. To fail the transaction would fence a producer that Kafka lets commit.

**Test.** `TestACommitDoesNotBringBackADeletedGroup` failed before.

**Cost.** None beyond outside-5's.
