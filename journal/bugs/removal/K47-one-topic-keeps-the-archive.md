# K47: one topic stopped the archive's retention

**Current.** Fixed: such a topic is [carried](../../decisions/removal/carrying-a-topic.md), and keeps nothing else.

2027-01-09. Found by reading the manual and [the journal](../../decisions/archive/archive-retention.md).

**How it showed.** For one compacted record the archive kept every segment: 1,000 MiB against a limit of 64. With the limit set, no compacted topic could be created, so Connect and Streams could not start.

**Cause.** Retention deletes only a prefix of the log.

**Test.** `TestOneLongerRetentionDoesNotKeepTheWholeArchive`.
