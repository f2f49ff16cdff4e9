# cleaning-7: a removed replica put erased segments back in the archive

2027-01-09. Found by an independent test of erasure.

**How it showed.** A paused replica was removed so that an erasure could end. When it went on it mended the archive, as every removed replica does, and uploaded three purged segments with 18 erased values.

**Cause.** To a replica with an old state, purged looks like lost. So it does to one that is cut off, to one that was paused in an upload, and to a dead cluster's replicas after their successor's erasure.

| option | verdict |
| --- | --- |
| Mend only what the live cluster calls damaged, as was proposed | The cluster no longer trusts a removed replica's key, and it would cure only the first of the four. |
| Purge again now and then | The bytes would be back meanwhile. |
| **A fence in the archive** | That is the one thing which every such writer reaches. |

**Fix** (`store/archive_fence.go`). A purge first writes how far it goes, in the folder of the cluster and of each forebear. An upload or a mend reads its own cluster's fence before it writes, and again afterwards, when it takes back
what it wrote. Each side writes before it reads, so one sees the other. A fence that is wrongly high stops uploads, and makes nobody remove an object that was there.

**Test.** `TestAnOldDiskPutsBackNoPurgedSegment`, with both orders.

**Cost.** One more object, and two small reads for each upload, beside requests that it made anyway.

**Limit.** If a removed replica is paused between its first look and its write for a whole purge, and then dies before its second look, the object stays until the next purge or election.

## A regression: the fence outlived its successor (b-backup-4)

Found by an independent test of the fix. A successor purged once and was given up, by deleting its record as the runbook says. The old cluster then archived nothing, for good.

**Cause.** The successor raised the old cluster's fence to its own figure, and the fence did not say whose it was.

**Fix.** A successor's figure is kept beside the cluster's own, under its ID, and counts while its record stands. One figure with one ID was proposed, but the cluster's own purges would then fall with the successor's.
A successor whose seed was made without the archive has no record, and raises the plain figure: to give that one up, delete the object that the stall names.

**The same kind.** A forced restart's `putBack` never looked at the fence, so from an old disk it uploaded purged segments. It now leaves them out, and reports them as absent.
It still comes before the check for a live cluster, where it adds only committed segments that are absent and not purged. It does not look at the fence a second time.

**Tests.** `TestASuccessorsFenceFallsWithItsRecord`, `TestAForcedRestartPutsBackNoPurgedSegment`. **Cost.** The records are read when a successor raises a fence, and by an upload behind one.
