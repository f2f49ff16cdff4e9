# H7: slow disks, and a client's own backlog

2027-01-05

**How it showed.** With every disk slowed by 300 ms, commits took about 2 s. A client that offered 200 KB a second fell ever further behind.

| cause | fix |
| --- | --- |
| The client took the wait for the disks for a queue, and held its window at 32 KiB. | A result says how much of its time the disks explain (`CommitTime`). That is no queue, and it raises the least window at once. |
| Idle nodes reported one sync as their latency, though a write waits for two. So the client went from node to node, and sent all again at each. | They report two. The window outlasts such a move. |
| A proxy gave a write up after 2.4 s, before those disks could have committed it. | It allows four syncs, so long as it still answers within 5 s. |

Any time that a commit took was first counted, and not only the disks'. That enlarged the windows on full links, and halved what was saved there.

**Tests.** `TestANewAppendDoesNotWaitLongBehindItsClientsBacklog` (all of 20 seeds pass), `TestSlowDisksAreWaitedForWithinFiveSeconds`, and `overload.txt` in internal/core/caller.

**Cost.** A field of a result, in protocol 7. While disks are that slow, a client may have up to 1.3 MB in flight from the first answer, and a lost write is given up later.

## Beside it

**Appends left a long backlog too late,** and were saved but reported unknown. The client now refuses one that has less time left than twice what answers
have lately taken, up to half of its timeout. It used to be an eighth, and a move forgot the answers. That is in `overload.txt` too.
