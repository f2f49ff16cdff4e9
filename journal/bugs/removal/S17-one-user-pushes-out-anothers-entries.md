# S17: under `delete_old`, one user's entries push out another's

2027-01-06

**How it showed.** It was found by reading the documents, and not by a run. [security.md](../../../docs/security.md#what-this-does-not-do) listed it as a limit, and it had no test.

**Cause.** Retention deletes the oldest segments of the one log, whoever wrote them, and no quota bounds what a user appends while the disks have room.
So any user who may append decides how long every other's entries last.

**Fix (2027-01-08): a least age.** `delete_old` gives up no segment that is younger than `retain_hours`, by the [milestones](../../decisions/removal/retention-by-a-majoritys-clocks.md).
The log then outgrows `retain_mb`, and the shares of the disk, which existed already, refuse whoever has written most.

| option | verdict |
| --- | --- |
| Keep each user's entries apart | Needs compaction, which does not exist. |
| A limit on each user's rate | Needs a number for each user, and wastes the room of idle ones. |
| A least age for every cluster | A cluster without security has one user. Its bounded disk would start to refuse appends, and protect nobody. |
| A least age once the state has any named user | `TestWhatRetentionHasDroppedCountsAgainstNobody` rightly wants a sole user never to be refused. |
| A flag in the state, set when a second user appends | Replicas that upgrade from different checkpoints would disagree on it. |
| **A least age with security, or once two users have rows** | Chosen. Rows alone miss a user who writes without a client ID to another's topic. |

The cost: a secured cluster whose disks hold under a day must lower `retain_hours`. The leader's value counts, as with quotas.

**Tests.** `TestOneUsersEntriesDoNotPushOutAnothers` was an expected failure, and passes with the same workload.
`TestTheHeaviestWriterIsRefusedUntilEntriesAreOldEnoughToDelete` shows the refusal, and that it ends.
