# L53: a rollback that was also damaged took the vote out of the anchor

2027-01-05

**How it showed.** By reading, in an independent review of [L51](L51-a-forgotten-vote.md), and then on simulated disks. A voter's data disk was rolled back over its vote, and came back with a damaged frame.
It ran long enough to save a manifest. The same snapshot was then restored again, whole. The anchor no longer knew of the vote, and one index held two entries as in L51.

**Cause.** A disk that is Lost only for damage still votes, so its flushes go to the anchor. But only an undamaged disk was held against the anchor's vote. The damaged one wrote its old term over the later one.

**Fix** (`store/anchor.go`). Such a disk enters the vote's term too.

**Test.** `TestADamagedRollbackTakesNoVoteOutOfTheAnchor` saw two entries at one index in 5 of its 8 runs without the fix.

**Cost.** None.

**Review.** An independent review found one more disk that did the same: see [L54](L54-a-disk-of-an-earlier-anchor-lowers-the-vote.md). By reading, the anchor's vote can still go down when a leader admits a rebuilt disk,
when a founder with no term votes in a first election, under an earlier release, and when the anchor is itself damaged or rolled back. It found no wrong term for a sound disk, whose manifest is written before the anchor,
nor after a restore or a forced restart, whose new cluster ID finds no vote.
