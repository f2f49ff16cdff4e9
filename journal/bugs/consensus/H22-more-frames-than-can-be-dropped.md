# H22: a follower with a short log stayed full

**How it showed.** Its disk filled during a burst, and it never recovered.

**Cause.** It had queued more frames than it had segments to drop.

**Fix.** While its log is short it takes frames only for allocated files.

**Test.** `TestAFollowerIsCuredThoughItTookMoreFramesThanItCanDrop` fails without it.

[H1](../storage/H1-full-disks.md#h22-more-frames-than-can-be-dropped) has the cost.
