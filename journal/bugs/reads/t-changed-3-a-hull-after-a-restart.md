# t-changed-3: after a restart, a repeated erasure stopped a job

2027-01-09. Found by an independent test of [the last fix](../removal/b-final-3-erasing-what-is-gone.md), on real processes.

**How it showed.** A key with nine scattered entries was erased, a cursor was set to 0, and one of them was erased again. The cursor's read got 200, and after a rolling restart 410.

**Cause.** Snapshots kept an erasure of over eight ranges as one that enclosed them, which cannot show that a later one took nothing. Nor did they keep a log's first removal at all.

**Fix.** They keep every range, of which a command has at most 64. And the log's first outset is planned when an erasure asks which transactions to wait for, and so before it.

**Tests.** `TestARestartedNodeKnowsThatARepeatedErasureTookNothing`, `TestALogHasAnOutsetBeforeItsFirstErasure`.

**Cost.** By arithmetic, up to about 2 MB in a snapshot, after 4,096 erasures of 64 ranges each.
