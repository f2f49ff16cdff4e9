# W13: a rehearsal filed its own entries in the live cluster's archive

2027-01-05

**How it showed.** By reading, in an independent review, and then on simulated disks. A forced restart was rehearsed from a former leader's disk, whose uncommitted tail ended a segment.
The rehearsal archived that segment before the live cluster had sealed its own. The live cluster then archived nothing more. A real restore reported no damage, and
kept entries that had never been committed, at the indexes of acknowledged ones.

**Cause.** A segment is filed under the cluster that sealed it, which is right only if that cluster is dead. A rehearsal that had given up a part of a segment could have replaced its object too.

**Fix** (`store/rehearsal.go`). The jobs of a rehearsal's replicas write only in its own folder of the archive, and may make a marker. They still read, and compare with, the live cluster's objects.
The command that makes the seed still puts back absent segments that are committed, which have the same bytes whoever writes them.

**Test.** `TestARehearsalPutsNothingInTheLiveClustersArchive`.

**Cost.** A rehearsal archives nothing until the live cluster has archived the segments that its seed rests on. If those differ, or it was given a copy of the archive that lacks them, it never does, and keeps its log on its disks.

**Review.** An independent review saw the test fail without the fix, and found no other write of a rehearsal's replicas in the live cluster's folder. Their anchors are filed under their own ID.
