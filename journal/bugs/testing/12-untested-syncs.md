# No test noticed when the real code stopped syncing

Found at a6f969f, and fixed in 351f09f.

**How it showed.** A review removed syncs from the disk and the archive, let replies overtake each other, and ended a broken HTTP read cleanly. Every
test passed.

**Cause.** The simulator has its own disk, and a killed process loses nothing that the kernel has cached.

**Fix.** Tests [watch the system calls](../../decisions/storage/testing-real-syncs.md), and keep only what was synced. They found three missing syncs.

**Test.** `TestSyncedWritesSurviveAPowerLoss` and the others in that entry's tables, `TestRepliesNeverOvertakeEachOther` and
`TestAReadThatMeetsAnEditedArchiveNeverEndsCleanly`.

**Cost.** Those tests need Linux and `ptrace`.

**Review.** Three syncs were weakened again, one at a time: a file's, the data directory's and the archive's folder's. Each made a test fail. So did
replies that overtake, and a broken read that ends cleanly.
