# Founding again overwrote the archive

Found at a6f969f, and fixed in 351f09f.

**How it showed.** With every disk lost, `found` and `serve` with the old configs replaced the archived segments, which were the only copy.

**Cause.** An upload took an object that differed from its own for a damaged one.

**Fix.** `found` refuses an archive that has objects of its cluster, and a cluster's first upload refuses to replace other frames
([details](../../decisions/archive/archive-hashes.md#what-surprised-me)).

**Test.** `TestFoundingAgainDoesNotOverwriteTheArchive` and `TestPlantingASeedAgainDoesNotOverwriteTheArchive`.

**Cost.** `found` needs the archive to be reachable.

**Review.** In the first reproducer all five `found` commands were refused, and no new log began.
