# L66: one damaged state made a restored cluster's segments unrestorable

**How it showed.** A cluster that began from a seed had archived nine segments and one state. With one bit of that state flipped, `restore` said that the archive held no log
of the cluster. Found by an independent tester of the operator's tools.

**Cause.** Only a state said under which clusters the earlier segments are filed.

**Fix.** Without one, the restore traces that back (`internal/rescue/lineage.go`). The cluster's first segment gives the mark of the frame before it, and the folder whose segment ends in that frame
is the forebear's. A forebear's signatures then count only if the replay goes on into the cluster's own segments. If the trace fails, the error says that a state is needed.

**Tests.** `TestARestoreFindsTheForebearsWithoutAState`, `TestATracedForebearsTrueArchiveDoesNotPassByItself`.

**Cost.** Such a restore reads up to one more segment of each cluster in the archive, for each step back. Nothing scrubs the archive's states, so after a deletion or a give-up one of them is still needed.
