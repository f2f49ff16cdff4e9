# H23: a full replica refused the frame that replaced its last

**How it showed.** It restarted with a full disk and an uncommitted frame at the end of a segment, and stayed full.

**Cause.** It took frames only for segments that it had allocated since its start.

**Fix.** It also takes them for earlier segments.

**Test.** `TestAFullReplicaGivesUpAFrameThatEndedASegment` fails without it.

[H1](H1-full-disks.md#h23-a-frame-that-ended-a-segment) has more.
