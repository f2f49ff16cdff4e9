# H20: after an upgrade, `delete_old` kept up to twice `retain_mb`

**How it showed.** An independent review upgraded three replicas from a6f969f, with `retain_mb = 24` and segments of 4 MiB. Nothing was deleted
while the directories grew to 59 MiB. With segments of 64 MiB the pause lasts for nearly all of `retain_mb`. A disk that was sized for the
retention fills first, and appends then stop for good, since only more of them would allow a deletion. The runbook's cure, to set `segment_mb`, did nothing here.

**Cause.** a6f969f recorded no sizes of segments, and [a deletion must not guess](L3-deletion-needs-consent.md). So each old segment counted as 1 MiB.

**Fix.** The leader reads those segments from its disk, newest first, and counts what it finds (`upkeep/measure.go`). A damaged one counts as far as its damage.

**Test.** `TestDeletionKeepsPaceAfterAnUpgrade`, which failed before. The first case was run again, and segments were deleted as fast as they were written.

**Cost.** Each replica that leads reads the old log once in each run, a chunk at a time, for as long as any of it is left. Deletion can pause for that long, and
while the leader tries to fill a gap there. No format changes.

**Review.** An independent review found no way to delete too much: only frames that the history holds are counted, each once, and the totals are
set aside if a snapshot brings another list. But a gap that no replica could fill, such as one flipped bit under a sole voter, stopped the measuring for good,
and the bug was back. The leader now passes over a segment with a gap that it has searched for in vain. `TestDamageInAnOldSegmentNeitherHastensNorStopsDeletion`
failed before.

**A repaired segment** still counted short until that leader restarted, so the disks kept that much more. The leader now remembers where each such reading stopped, and tries one of them again every 5 s.
It goes on from there, so no frame is counted twice. `TestARepairedOldSegmentCountsInFull` failed before. The cost is one read of a chunk every 5 s while any is damaged.
