# operator-1: after a `give-up`, nothing that was archived later could be restored

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** Segment 24 was lost and given up. 500 appends were then archived, and `status` showed no lag. A restore ended at segment 24.

**Cause.** No replay passes a hole. A state went up for that only if the segment had yet to be archived, and the next regular one can be hours away. The same held from the loss until the `give-up`,
and for the replacement of a damaged state, which on a quiet log stayed ahead of the archive.

**Fix.** [One figure for how far a restore reaches](../../decisions/archive/how-far-a-restore-reaches.md). `give-up` does not wait for the restore point, as was proposed: the scrubber has usually had one made by then, and the lag shows if not.

**Test.** `TestARestoreGetsPastALostSegmentAndTheLagShowsUntilItDoes`, which holds the figure against a real restore.
