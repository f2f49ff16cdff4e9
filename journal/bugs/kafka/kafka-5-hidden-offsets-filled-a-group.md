# kafka-5: deleted topics' offsets filled their group

**How it showed.** An independent test of the Kafka door created topics of 1,000 partitions, committed in them and deleted them. The 33rd commit got `INVALID_COMMIT_OFFSET_SIZE`, while the group listed no offsets.

**Cause and fix.** Those of [kafka-4](kafka-4-a-deleted-topics-offsets-came-back.md). The offsets are now removed and refunded.

**Tests.** `TestATopicsOffsetsGoWithIt` and `TestATopicsOffsetsLeaveTheShelfToo` check the charge.

**What is left.** A shelved group's dead offsets count toward its user's quota until that group next commits or is deleted. They cannot fill the group itself, since a commit loads it first.
Those that an earlier release hid stay charged until OffsetDelete, the group's deletion or the topic's creation.
