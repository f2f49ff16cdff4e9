# A full archive trims itself

2027-01-08.

**The problem.** The round `points-rows` [filled an archive](../../reviews/audit-of-the-shelf-and-users.md#a-full-archive) that had a retention, and it stayed full. Two waits each need a write there.
A deletion waits for a restore point that this leader has seen go up, and its purge waits until the archive has the deleting frame and a later state. So to set a retention on a full archive, which is what an operator would try, did nothing.

| option | why or why not |
| --- | --- |
| Keep an object as ballast | The deleting frame lies behind the whole backlog, so no size is enough. |
| Remove only old states | That would cure the round, whose archive was full of them, and no usual archive. |
| Purge at the commit, and say nothing | A restore would report the segments as lost, and the operator would have to give them up. |
| **Go by a restore point that is there, and leave a note** | It needs about a hundred bytes, and a signature. |
| That for every purge, in place of the wait | One mechanism fewer, but collections need the wait anyway, and every restore would change a state without a frame. Not built. |

Only the chosen one was built. When its own upload finds no room, the leader reads the newest [two copies of states](../../bugs/archive/K3-trimmed-behind-one-copy.md) whose log is all archived, and may delete what both list as archived. It writes `N.deletion`, and purges.
If even the note does not fit, it purges first and writes the note in the same job. A disaster between the two makes a restore report segments as missing that were rightly deleted.
Segments that only a collection deleted stay, since the copies of their live entries may not be archived.

A rescue follows a note only up to the last segment that is really gone, and wants it signed. So a forged note deletes nothing by itself, and hides no loss.

A directory is full by `ENOSPC` or `EDQUOT`, and a bucket by one of four error codes. Only a mock has given those. A store with other words for it stays full, as before (H90b). `TestABucketIsFullThoughItsStoreHasAnotherWordForThat` shows that, and is expected to fail.

**Tests.** `TestAFullArchiveTrimsItself` and its neighbours. The simulator fills two in three of the archives that have a retention, and wants a true note for each early removal.

**Left (H90).** Every state that goes up is the present one, so the next restore point lies behind the whole backlog. If that exceeds the room that was freed, the archive fills again.
The cure is to skip the upload of segments that retention has already passed, but the hash tree and every rescue take the archive for one unbroken run.
