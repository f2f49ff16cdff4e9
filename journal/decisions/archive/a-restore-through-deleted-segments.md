# A restore depended on segments that retention had deleted

2027-01-08. Found by seed 2795 at `b92e020b`.

The archive's latest state was in segment 17, and retention had deleted the log before 19. Segments 17 and 18 had rotted in the archive. Nobody checks or mends a deleted segment, and the replicas
had dropped theirs. But a restore replays from the latest state, so it stopped at 17, and could not reach the live segments 19 to 23.

| option | verdict |
| --- | --- |
| Upload a state once a deletion passes the latest | Built first, in `d17a61ab`. The gap was shorter and not closed: `TestARestoreNeverNeedsADeletedSegment` restores at the moment of each deletion, and kept nothing at the first. |
| Go on checking and mending deleted segments until they are purged | Replicas would have to keep them, and an erasure must stop their repair at once. Not built. |
| **A deletion waits for a restore point beyond it** | The archive must have a state that lists those segments as archived, and every segment up to that state. The purge already waited in just that way, so both now share it. |

A collection deletes segments too, and had the same gap, so its last pack waits likewise. That costs it one state and one early seal. The leader notes each restore point as it comes, so on a busy log,
which has one every 16 segments, retention of any usual length waits for nothing. A quiet log is given one after ten minutes, and keeps its entries that much longer. A new leader begins with none, but on full disks it [reads the last one back](../../reviews/full-disks-under-test.md#a-restore-point-in-the-last-segment).

## A false alarm after a purge

A replica that started from an old disk checked the archive for segments that had since been purged, and warned of `archive.damaged`, which pages. It cannot know of the deletion until it has caught up.
So until then it only says `archive.failed`, whose alert needs 15 minutes. A full disk still warns, since the damage may be why it has no leader. The scrubber's own warnings are the leader's, and were always current.
