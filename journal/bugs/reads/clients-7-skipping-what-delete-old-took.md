# clients-7: `OnRemoved` and `skip_removed` did not pass over what `delete_old` removed

**Found by** an independent test of the Go client and HTTP. Both failed as gone, though the stream had a later entry.

**Cause.** The walks refused anything below the log's floor without asking whether the read skips.

**Fix.** A read that meets the floor, and may pass it, makes its next pull by views, which give the deleted part as a gap like any other. It asks for that by `SkipDeleted`.
`SkipRemoved` could not serve: every resumed read from the oldest has it, as do Kafka's `_all` and searches by time, and those would then have skipped in silence.

**A mistake on the way.** A read of the whole log from a deleted time took the gap for a frame, and its replica panicked. The test found that.

**Tests.** `TestReadsUnderDeleteOldFailOnlyIfTheyMayNotSkipWhatTheyMissed`, and from every index and offset, `TestAReadThatSkipsDeletedEntriesGetsAllThatIsLeftFromAnyStart`.

**Cost.** A flag in the request. Nothing says whose entries the deleted segments had, so a read by prefix is told of them all.
