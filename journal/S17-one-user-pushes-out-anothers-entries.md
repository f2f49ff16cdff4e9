# S17: under `delete_old`, one user's entries push out another's

2027-01-06

**How it showed.** It was found by reading the documents, and not by a run. [security.md](../docs/security.md#what-this-does-not-do) listed it as a limit, and it had no test.

**Cause.** Retention deletes the oldest segments of the one log, whoever wrote them, and no quota bounds what a user appends while the disks have room.
So any user who may append decides how long every other's entries last.

**It is open.** No fix was tried. Segments hold all users' entries, so to keep one user's takes compaction, or else a limit on each user's rate, and Tideline has neither.
With an archive in place of `delete_old`, nothing is deleted.

**Test.** `TestOneUsersEntriesDoNotPushOutAnothers` is expected to fail.
