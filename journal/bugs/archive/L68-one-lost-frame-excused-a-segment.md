# L68: one frame that nobody had made a new replica pass over its whole segment

2027-01-06. Fixed. No release had this form of it.

**How it showed.** An independent test of [L67's fix](../recovery/L67-silent-peers-counted-as-lacking.md) found it on real processes, with two faults in one segment. Its object was deleted, and its only holder's first frame had rotted.
`member replace` then retired that holder, with the last copy of the segment's other frames, in 2 runs of 2. The same happened with two rotten frames in the object, and one of them on the holder.

**Causes.** [H67's fix](../recovery/H67-damage-that-no-peer-could-mend.md) passed a segment over once nobody had its next frame. And each search of the peers began at the segment where the replica was stuck, and took the same answer to mean that they had dropped it.

**Fix** (`upkeep/passing.go`). H67's fix is undone, so the replica waits. A search begins at the oldest segment that a peer may have, wherever the replica has got to.

**Test.** `TestANewReplicaPassesOverNoSegmentForOneFrameThatNobodyHas` fails with either cause. In both of the finder's cases the old disk now stays, and those of L62, H66 and L67 still pass. Another independent test then found [L70](../recovery/L70-a-search-took-a-fillers-answer.md).

**Cost.** H67 is open again.
