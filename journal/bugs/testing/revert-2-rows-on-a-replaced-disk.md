# revert-2: a file of rows on a disk that was then replaced

2027-01-10. **A false alarm.** The leader adopted each file only after a majority had synced it.

| seed with mistakes | what happened |
| --- | --- |
| 8667278, at de2a6b2f | 1 and 2 sync file 33 at 1.64 s, and the leader, 1, proposes it. 1 is reverted 7 ms later. The frame commits under the next leader, at 2.04 s. |
| 8649214, at de2a6b2f | 1, 4 and 5 sync file 32 by 6.97 s. 4's disk is replaced by its twin's at 6.982, and the frame commits at 6.985. |
| 3464069927, at 1deff116 | 1 and 3 sync file 28 at 17.90 s. 1 is reverted at 17.95, and the frame commits at 17.97. |

The check looks at the disks as the frame commits. No protocol can keep a disk from being replaced between its last word and that moment, and to replace it a moment later leaves the same disks.
So the check already counted any disk that a fault had harmed. Reverts and twins exchange a disk by another path, and it was not told of those.

It now remembers the files that such a disk had synced, and counts it for those alone. To count it as harmed would have excused every later file too.

The first two runs then go on to their ends on their own build, with every other check. The scenario `reverted-after-building-rows` reverts a replica just after its report. Three of its first 40 seeds raised the alarm before.
