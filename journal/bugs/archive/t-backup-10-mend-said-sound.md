# t-backup-10: `mend` said "sound now", and had mended nothing

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** One byte of an object's padding was wrong. `mend` exited with 0, and reads of the segment went on failing.

**Causes.** The disk had stopped before the segment was archived, so it had no hash, and checked only the frames' CRCs. And the command gave that opinion as the cluster's.

**Fix.** With no hash, any byte that differs from the disk's copy is damage. That alone would not make the message true, since a disk with a hole takes those frames from the archive unchecked.
So the command now calls a segment sound only once the cluster has stopped listing it, and fails after 30 s in which no segment left the list.

**Tests.** `TestMendComparesASegmentThatWasArchivedAfterItsDiskStopped`. The wait is run on real processes in `test/disposal_test.go`, and no test makes it time out.

**Cost.** `mend` waits some seconds for the scrubber.
