# H74: a rehearsal told the operator to move the live cluster's segments out of the archive

**How it showed.** Beside a live cluster with an upload outstanding, `restore --rehearsal` said to move the segments behind that hole away. Once that was done, their entries could not be read until
they were put back. Found by an independent test of the fixes. No release had it.

**Cause.** [H70's](H70-a-restore-that-never-ended.md) advice was part of the report, which is printed for a rehearsal too, and when no seed is written.

**Fix.** It is printed only once a real seed has been written. A rehearsal says to leave the segments where they are.

The same test saw that segments from a rejected one on were given up, but not listed as `UNUSED`, so the new cluster archived nothing. A restore from a state that is ahead now lists them.

**Tests.** `TestOnlyARealSeedHasSegmentsMovedOutOfTheArchive`, and one more check in `TestARestoreFromAStateThatIsAheadEndsAtADamagedBlockList`.

**Cost.** None.
