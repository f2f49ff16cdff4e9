# H30: a sole voter adopts the directory beneath a mount point

2027-01-05.

**How it showed.** `tideline sim --seed 300688`, at `e42393b`. One replica's archive was unmounted, and the other two were removed. Segment 0 was never archived, though the archive was mounted again.

**Cause.** When its first segment is sealed, the log adopts the marker that a majority of the voters find, and a voter that finds none makes one ([L2](../archive/L2-archive-identity.md)). Beneath their mount points several
voters make different markers, so no majority agrees. But a sole voter is a majority. It adopts the directory beneath its mount point, and when the archive is back, that is "not the cluster's archive".
It then uploads and drops nothing, and logs `archive.failed`. What it archived meanwhile is on its own machine, hidden by the mount, and cannot be read if it was dropped too. The removals matter only in that they leave one voter.

**Why it is not fixed.** An empty mount point and a new archive give the same answers, and a cluster of one must be able to adopt a new archive. Three cures were considered, and none was built:

- Adopt again while the log has archived nothing. The replica cannot tell which of its two places is the true one, so a short unmount just after a right adoption would move it to the wrong one, where it would drop segments.
  It would also cure nothing after the first upload.
- Require the copies of the other members' anchors there. A cluster that was always one replica has none, and one that is given its archive after it has shrunk would never archive.
- Have the operator make the marker. Every existing cluster of one that has yet to seal a segment would stop archiving.

**To prevent it,** make `archive.dir` a directory within the mounted file system. A replica never creates that directory, and takes its absence for an unmount. [The runbook](../../../docs/runbook.md#a-sole-voter) has the remedy.

**Test.** `TestASoleVoterArchivesOnceItsArchiveIsMounted`, which is expected to fail. It also shows that nothing more is dropped, and that the remedy works.

**Since then.** [Drawn identities](../../decisions/recovery/drawn-identities.md) closed what this entry left open, and says which of its tests were replaced.
