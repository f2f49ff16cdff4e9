# L66: one damaged state made a restored cluster's segments unrestorable

What this leaves open was ended by [the scrubber](../../decisions/archive/one-scrubber.md).

**How it showed.** A cluster that began from a seed had archived nine segments and one state. With one bit of that state flipped, `restore` said that the archive held no log
of the cluster. Found by an independent test of the operator's tools.

**Cause.** Only a state said under which clusters the earlier segments are filed.

**Fix.** Without one, the restore traces that back (`internal/core/storage/rescue/lineage.go`). The cluster's first segment gives the mark of the frame before it, and the folder whose segment ends in that frame
is the forebear's. A forebear's signatures then count only if the replay goes on into the cluster's own segments. If the trace fails, the error says that a state is needed.

**Tests.** `TestARestoreFindsTheForebearsWithoutAState`, `TestATracedForebearsTrueArchiveDoesNotPassByItself`.

**Cost.** Such a restore reads up to one more segment of each cluster in the archive, for each step back.

## A second copy

No replay reaches the state that goes up after a deletion or a give-up, so that one goes up twice, and a restore reads the copy if the first is damaged
(`TestAStateThatNoReplayReachesHasASecondCopy`). That costs one more object each time, under a name that earlier releases ignore.

## What is left

After a deletion or a give-up a restore still needs one whole state from later on. If it has none, it names the damaged ones and the segments that cannot be kept
(`TestARestoreNamesTheDamagedStateThatItNeeds`). The restore cannot do better: the streams' offsets and index, the topics and the clients' numbers come from frames that are gone.
Only the live cluster could, by scrubbing the states and uploading a new one. It does not, so until the next state goes up, usually 16 segments later,
two damaged objects are enough. So is one, if e42393b uploaded it, or if the plain name is lost and not just damaged.
`TestARestoreAfterADeletionSurvivesDamagedStates` is expected to fail.
