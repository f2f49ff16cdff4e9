# mark-1: `mark-archive` gave an old archive a new marker

**Current.** Fixed: where the place has the cluster's log, the command puts back the marker that this log has adopted.

**How it showed.** An independent test deleted a running cluster's marker. `mark-archive` said that no restart was needed, and archiving stayed stalled.

**Cause.** The command always drew a fresh ID, and the replicas look for the one in their log.

| option | verdict |
| --- | --- |
| Ask the running cluster for the ID | It needs a login, and would mark an empty mount point as the true archive. |
| Let the cluster adopt the new marker | Replicas would take a place without the old segments for the archive. |
| **Read the ID from the archived log** | Chosen. Only a place that has the log can get its marker. |

**What is left.** The log records the ID after its first segment. If the marker is lost before the next is archived, the command draws a new one, and says that such a cluster will not use it. `status` names the object to make.

**Test.** `TestARunningClusterArchivesAgainOnceItsLostMarkerIsPutBack`.
