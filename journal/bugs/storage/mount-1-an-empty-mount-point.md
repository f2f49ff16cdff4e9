# mount-1: an empty mount point revived a replaced cluster

2027-01-09. Fixed. Found by reading what uses the archive, and shown on real processes.

**The wrong guess.** `checkMounted` only asks whether the directory exists, so it seemed that segments could be uploaded beneath a mount point, and then dropped.
They cannot: uploads, drops, purges and the scrubber all look for [the marker](../archive/L2-archive-identity.md). `TestNothingIsArchivedToAnEmptyMountPointOrDropped` now shows that on a real directory, and passed with no change.

**How it showed.** A replica that [a successor's pulse had stopped](../archive/b-rescue-2-a-replaced-cluster-was-restarted.md) was started with an empty directory in the archive's place, as after a reboot with a failed mount. It served again, beside its successor.

**Cause.** It found no record of a successor there, took that for the operator's deletion of the record, and removed its file `superseded-CLUSTER`.

**Fix.** "No successor" counts only if the place has a marker, before the search and after it.

**Test.** `TestAnEmptyMountPointDoesNotReviveAReplacedCluster`. Without the fix the replica serves.

**Cost.** Two more listings, at the start of a replica that has the file.

**What is left.** Any marker will do, since the replica has not yet read its log. So another cluster's archive passes.
The pulse, the anchor's copy and a running replica's search for a successor do not look for the marker. For those an empty mount point is an archive out of reach (C2 and K7),
except that they log no warning, and the anchor is copied again only when it next changes.
