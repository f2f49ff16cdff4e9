# mount-3: an unmount during an upload left a segment beneath the mount point

2027-01-09. Fixed. Found by an independent test of the operator's tools, on real processes, in 2 of 11 aimed unmounts.

**How it showed.** The archive was unmounted just after an upload's hashes had appeared, and was back 2 s later. An erasure then succeeded, while the segment lay on the replica's own file system with the erased values.

**Cause.** An upload looks for the marker before and after all its objects. Each write in between asked only whether the directory existed, which a mount point does.

**Fix** (`server/archive/directory.go`). Once a directory has shown a marker, no object is written there while the markers' folder is absent. That is checked again when the file is open and still empty,
and an open file stays on its file system. It covers every writer that looks for the marker first.

Two ways were not taken. To remove the objects afterwards could hit the true archive, if that is back by then, and a crash would skip it.
To demand a marker for every write would stop the anchors' copies of a log from before markers.

**Test.** `TestNothingIsWrittenBeneathAMountPointOnceTheMarkerWasFound`.

**Cost.** Three more `stat` calls for each object.

**What is left.** Empty files and folders can still appear beneath a mount point, as can the pulse and the anchor's copy, which hold no entries. An unmount, a mount, and another unmount around those checks would pass them.
Segments that an earlier release left there stay: look beneath the mount point, and delete them once the archive has them.
