# W29: a reverted leader said that the cluster had lost committed entries

**How it showed.** In the round `resealed`, with seed 11103. A leader was reverted with its memory, sealed other frames, restarted and met the new leader.
It exited with "this replica holds committed entries that the cluster has lost", and blamed the others' disks. Its frames had never been committed,
and the runbook for that message says to append them again.

**Cause.** Every order to stop that was no removal or replacement had that one explanation. Since [L22](L22-reverted-with-its-memory.md), a leader also stops
a follower that has another frame under one of its marks, and so does a snapshot, whether or not that frame is committed.

**Fix** (`raft/rival.go`). The follower remembers where it differed, and claims a loss only if that is within what it has committed.
That alone would hide a true loss: the logs are first compared at the follower's end, so a holder whose tail differs too would see only the tail.
The leader therefore shows it the digest at its commit position, and stops it only after the answer. The replica stops in every case, and says one of three things:

| what it knows | what it says |
| --- | --- |
| A frame that it has committed differs. | It holds committed entries that the cluster has lost, as before. It no longer says that the cause was a disk. |
| Its last committed frame is the leader's, and a later one differs. | It has other frames, and does not know that they were ever committed. |
| A later one differs, and the leader no longer has the digest of that one in memory, or a snapshot showed the difference. | The same, and that its committed frames could not be compared and may be lost. |

It never says that the frames were not committed. A follower of the true leader that had not heard of the commit has the same disk and the same messages.
The operator knows which machine was reverted, so [the runbook](../../../docs/runbook.md#a-replica-with-other-frames) decides by that.

**Tests.** `TestARevertedLeaderDoesNotSayThatCommittedEntriesAreLost` fails without the fix. `TestAHolderOfLostEntriesIsToldSoThoughItsTailDiffersToo` fails without
the leader's extra comparison. `tideline sim --mistakes` used to forgive the false message after any revert of a leader, and now fails on it.

**Cost.** Two more round trips and one resend interval before such a replica stops. No format changed, and no other run sends anything new.
The replica must still be emptied by hand, since its frames may be the only copy of acknowledged entries.
