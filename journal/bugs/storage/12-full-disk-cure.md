# The runbook's cure for a full disk did not work

Found at a6f969f, and fixed in 351f09f.

**How it showed.** On five full ext4 volumes, a lower `retain_mb` and a restart left appends refused.

**Cause.** Dropped files were recycled and not deleted, and retention counted segments and not bytes.

**Fix.** [Files are deleted while room is short](../../decisions/storage/full-disk.md), and the state records each segment's size. [H1](H1-full-disks.md) has later cases.

**Test.** `TestDroppingSegmentsAfterARestartCuresAFullDisk` and `TestRetentionCountsBytesWhenTheSegmentSizeChanges`.

**Cost.** The sizes of up to 65,536 segments in the state.

**Review.** In the first reproducer appends resumed, with 163 to 227 MB free on each volume.
