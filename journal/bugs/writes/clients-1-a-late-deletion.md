# A late copy of a request undid later ones (clients-1, clients-2, kinds-1, kinds-4 to kinds-6)

**Found by** independent tests of the Go client and of the HTTP and Kafka doors.

**How it showed.** The node that a client wrote through was paused for half a second. The call was tried at another node and succeeded, later calls succeeded too, and then the paused node forwarded the first try.

| ID | the late copy of | did this |
| --- | --- | --- |
| clients-1 | a topic's deletion | deleted its successor, with 100 acknowledged entries |
| clients-2, kinds-1 | `retention.ms=1000` | overrode -1, and retention deleted the entries |
| kinds-4 | a creation | brought back a deleted topic |
| kinds-5, kinds-6 | a cursor's creation, or a claim | brought back deleted cursors |

**Cause.** These requests named no more than a topic or a cursor, and the caller repeated them as harmless. The Go client also applied an edit of users a second time after a lost answer.

**Fix and cost.** [Tickets](../../decisions/writes/tickets.md). The Go client's guesses at whether a user was its own earlier try are gone.

**Tests.** `TestALateCopyDoesNothing` and the others in its file. The simulator had driven the very case, but threw the outcomes away, and let one request to delete excuse every deletion.
Its ledger now ties each such command to a call, which must not have been answered, taken effect before, or been overtaken by a later one.
The Kafka door's creations, deletions and beginnings of producers are held to what its clients were answered in the same way, and every change to any topic must have a call.
Its clients also send late copies, and three planted bugs are caught.

**Wrong guesses.** At first all three survived 150 seeds, because the workloads that make such calls run only with `--kafka`. And the first form of that fault copied any try, even one that a node had
refused. `--kafka --seed 19` then showed a call that timed out as refused, after every try had been turned away, and took effect by the copy. No node passes on what it has refused, so the fault was wrong, and now spares refused calls.
