# K3: a full archive was trimmed behind a state with one copy

2027-01-09. Found by reading the manual and [the journal](../../decisions/archive/a-full-archive.md).

**How it showed.** With one bad bit in that state, a restore found no log.

**Cause.** An ordinary purge waits for a second, later state. A full archive can take none, so its purge went by the newest alone, even one that the log had never recorded.

| option | why or why not |
| --- | --- |
| Write the second copy once the purge has made room | There is one copy meanwhile, and for good if other writers take the room. |
| Upload every state twice | It does nothing for an archive that is full already. |
| **Keep two starts at all times** | The newest state and its copy if that fits, or else the newest two. It needs no write. |

**Fix** (`pointSearch`). A state counts only if a later frame has its hash. After each purge the search runs again, since the copy may fit then, and the trim goes further.

**A wrong guess.** To bound the deletion was thought enough, and the test still failed. The ordinary clearance had already let the log delete behind one state, and the purge of a full archive took all that was deleted. The purge is bounded too.

**Tests.** `TestAFullArchiveThatIsTrimmedOutlastsOneBadState`, which now also requires that something was trimmed. The simulator's check is [strict again](../../reviews/changed-tests.md#a-restore-point-that-the-log-does-not-record).

**Cost.** An archive that has nothing before its second newest state, and no room for a copy of the newest, stays full until the operator makes room for one state.
