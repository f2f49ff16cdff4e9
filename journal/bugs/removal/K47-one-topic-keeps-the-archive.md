# K47: one topic stops the archive's retention

2027-01-09. **Open.** Found by reading the manual and [the journal](../../decisions/archive/archive-retention.md).

**How it showed.** For one such record the archive kept every segment.

**Cause,** from reading. Retention deletes only a prefix of the log.

**To try.** No fix has been built. Copy the live entries forward, and delete the rest.

**Test.** `TestOneLongerRetentionDoesNotKeepTheWholeArchive`.
