# L54: a disk that named an earlier anchor took the vote out of the present one

2027-01-05

**How it showed.** By reading, in an independent review of [L53](L53-a-damaged-rollback-lowers-the-anchors-vote.md), and then on simulated disks. A replica lost its anchor, and was admitted with a new one. It later voted.
Its data disk was then rolled back to just before that admission, and ran long enough to save a manifest. A later snapshot, from before the vote, was restored next. The anchor no longer knew of the vote,
and one index held two entries as in [L51](L51-a-forgotten-vote.md).

**Cause.** A disk that names another anchor is Lost, but is saved as Unproven, so its flushes go to the anchor. It was not held against the anchor's vote, and wrote its old term over the later one.

**Fix** (`store/anchor.go`). Such a disk enters the vote's term too. Now every disk that has a term, and whose flushes go to the anchor, starts at or above the anchor's vote.

**Test.** `TestARollbackToBeforeTheAnchorTakesNoVoteOutOfIt` saw two entries at one index in 5 of its 8 runs without the fix.

**Cost.** None. An anchor that is really missing has no vote, so nothing changes for its disk.

**Review.** An independent review read the fix and found no fault. It only raises a term and spends a vote, as on the other paths, and the disk still starts as Lost.
