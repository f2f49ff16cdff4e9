# L24: a Lost holder that had forgotten its promotion abstained

2027-01-05

**How it showed.** By reading, in an independent review, and then in package `raft`'s rig. 4 replaced 2, and saved a frame with 1. 1 was rolled back whole. The data disk of 4
went back to when it was a learner, and its anchor did not. 3 won an election by all without the frame, under strict recovery.

**Cause.** A Lost replica refuses a log that is worse than one which it has held ([L21](../recovery/L21-old-disk-beside-a-damaged-holder.md)), but a learner was let off, since no commit rests on one.
It judged that by what was left of its own log. Damage, or a rebuild that has got only so far, can leave the same.

**Fix** (`raft/forgotten.go`). Any Lost replica refuses. Its warning no longer waits for a voter that a peer says has been removed.

**Test.** `TestStrictRecoveryHeedsAHolderThatHasForgottenItsPromotion`.

**Cost.** Beside an even number of voters, a true learner that is Lost, and alone had the last frames, now prevents an election by all, as a voter would.
That is listed as open (`TestStrictRecoveryResumesWithoutAFrameThatOnlyALearnerHad`).

**Review.** An independent review found no way round the fix, and saw the test fail without it. A new learner is Lost while it fills in, and may alone have the last frame at a power cut.
That stops nothing, since the voters borrow the frame. Only one that has lost the frame again can hold up an election.

**Why it stays open.** The voters cannot vouch that it was only a learner. Those that knew of its promotion are the ones that may have been rolled back, and the frames that it has lost may be that
promotion and a commit after it. To let it off on their word would bring back the loss above.
