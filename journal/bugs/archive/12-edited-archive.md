# An edited archive was served as true

Found at a6f969f, and fixed in 351f09f.

**How it showed.** "PAY 000100" became "PAY 900100" with its CRC kept. It was served, and `verify` agreed. A crafted frame made `restore` panic.

**Cause.** Only CRCs covered the archive.

**Fix.** The log records a [SHA-256 hash](../../decisions/archive/archive-hashes.md) of each archived segment, and every read is checked against it.

**Test.** `TestAnEditedSegmentIsNeverServed`, `TestACraftedFrameEndsARestoreWithAnExplanation` and
`TestAReadThatMeetsAnEditedArchiveNeverEndsCleanly`.

**Cost.** A new command, and more objects to write and read. Older segments have no hashes, and `restore` cannot detect a rewrite of the hashes too.

**Review.** In the first reproducer the edit got 503, `verify` failed, and `restore` did not panic.
