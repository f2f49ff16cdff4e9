# K33: a restore undoes the latest removals

2027-01-09. **Open.** Found by reading the manual and [the journal](archive-retention.md).

**How it showed.** A topic that was deleted 5 s before the disaster came back. Users have no marked test.

**Cause,** from reading. A removal is archived only with its segment.

**To try.** No fix has been built. Seal and archive at once after such a change.

**Test.** `TestARestoreBringsBackNoDeletedTopic`.
