# t-ops-4: offsets that 0.1.0 only hid come back with an append

2027-01-09. **Open.** Found by an independent test of the upgrade, at 4e4c1647.

**How it shows.** Under 0.1.0 a group commits 10, and its topic is deleted at 20. After the upgrade an append brings the topic back, and the group has 10 again: 9 of 10 runs, and none of 5 if
this release did the deleting. That lies before the topic's start, so a consumer goes by its reset rule, and one that has none should fail. Seen once, too, after growing a topic that 0.1.0 had made again with fewer partitions.

**Cause.** That release only hid such offsets. [This one](kafka-4-a-deleted-topics-offsets-came-back.md) drops them when a topic is created, but an append or a growth is no creation.

**No fix was tried.** Old commands must replay as they did, or replicas that were upgraded from different checkpoints would differ. So the leader would have to log the drop, ahead of such an append or growth.

**Test.** `TestAnAppendBringsBackNoOffsetOfAStreamThatAnEarlierReleaseDeleted`, which is expected to fail.
