# L15: advice to empty the only copy

**How it showed.** A survivor was started between the edit of its config and `found`. The error said to give it an empty
directory. Every `found` then succeeded, and all the entries that the forced restart had kept were gone.

**Cause.** One message served every directory of another cluster, and the seed did not know which disks it rested on.

**Fix.** The message says not to empty the directory, and what to run. The seed lists each survivor that has a frame which the
archive lacks, with the last such frame. No seed is written unless those replicas are among the new members, and `found` refuses
a directory for one of them that lacks that frame. The runbook no longer says that emptying is always safe.

Nothing can refuse an `rm` of the survivor's directory after it was founded. Until the others have filled in, `status` shows it.

**Tests.** `TestNoErrorAdvisesEmptyingASurvivor`, `TestTheOnlyCopyCannotBeLeftOutOfTheNewCluster`.

**Cost.** The seed's format is 4, so an older seed must be made again. A survivor can be replaced only after the restart.
