# L49: without a checkpoint, a young cluster's archive was not used

2027-01-05

**How it showed.** In story 801687. A cluster that began from a seed had no state in the archive, and its survivor had lost its checkpoint. `force-restart` left out archived, committed segments.
It reported `DAMAGE`, but asked for a segment that was there.

**Cause.** Only a state said under which earlier clusters the archive has the start of the log, so the replay found no start.

**Fix** (`logForLineage`). With no checkpoint, that is taken from the survivors' frames, if they reach this cluster's first.

**Test.** `TestTheArchiveOfAYoungClusterIsFoundWithoutACheckpoint` lost 20 entries without it.

**Cost.** With an archive and no checkpoint, the survivors' logs are read once more.
