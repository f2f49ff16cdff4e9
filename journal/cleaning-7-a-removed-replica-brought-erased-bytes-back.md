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
