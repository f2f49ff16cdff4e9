# W35: the checker missed a stale read that is within the exception

2027-01-05

**How it showed.** `tideline sim --mistakes --seed 500161` broke "a linearizable read reflects every append acknowledged before it".
Replica 2 was cut off as the leader's memory was snapshotted, and heard nothing more. The leader committed on with replica 1, was reverted, and then reached only replica 2.

**Cause.** The read was stale, and is [the exception](../recovery/L13-unwitnessed-rollback.md#under-strict-recovery): a majority had not heard the leader since the snapshot, and had none of the frames that it lacked.
The checker's rule for that was wrong. Replica 2 had acknowledged frames from before the snapshot, which the reverted leader had yet to commit. So its answers to heartbeats
[waited](../recovery/W24-a-revert-between-two-pulses.md), and counted when those frames were committed again. The checker judged an answer only as it came, and so excused the read one heartbeat after it was served.

**Fix** (`sim/memory.go`). The checker keeps each answer, and counts it once the leader has committed what the follower had acknowledged. In two ways the rule is narrower than it was:
the answer must be of the leader's term, and for every follower of the majority, the leader must lack a frame that was committed before that follower's answer came. The replica is unchanged.

**Tests.** `TestAStaleReadIsExcusedThoughItsConfirmationCountedLate` is that seed, and failed before. `TestOnlyAnAnswerThatCountsForAStaleReadExcusesOne` has the rule's bounds, with no seed.

**Cost.** None. Such a read stays possible, under L13.
