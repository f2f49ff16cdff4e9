# An erasure passes what was given up

2027-01-08.

**The problem.** A collection refused to pass a part of the log that was given up. So after one lost frame, or a restore that gave up a tail, no erasure ever ended and no room came back.

Two things stood in the way. The lost indexes need a place in the packs, and must not come to look removed, or readers would pass them.
And a lost frame usually holds blocks of some streams' indexes. A reader rebuilds those from the segments, which the collection deletes, so sound entries would be hidden for good.

| option (the others by reasoning) | why or why not |
| --- | --- |
| Call the lost entries erased | Kafka's consumers would skip a loss in silence. |
| Rebuild every lost block during the collection | Nothing says whose they were, short of a walk of every stream's index. |
| **A gap with a cause of its own, and rebuild a block from the packs when a reader needs it** | It costs nothing until then. A rebuild reads the directories that the block spans, one at a time. |

The collector rebuilds only the whole log's index, for its times. A stand-in takes in each surviving block in place of what that covers, so it stays small.

Packs do not say whose entries a gap had. Beneath a lost block, a stream's offsets leap over entries that may have been lost or removed. They count as lost if any loss lies between their neighbours,
and their range of indexes may be too wide. So a read there can be refused as lost or gone where none of its own entries was. It is never given a wrong entry, and skips none.
`TestAfterAnErasurePastALossNoReadFailsThatLostNothing` showed that (K20). Since 2027-01-10 the rebuilding [goes by the losses that a pack names](../reads/an-inquiry-before-gone.md), and the test passes.

**A wrong guess.** Such a hole first began at the loss. An erased entry just before it was then skipped in silence, in 4 of 16 trials.

**Test.** `TestAnErasurePassesWhatWasGivenUpAndHidesNothingElse` gives up a fifth of the older frames, erases twice, and reads from every index by the whole log and by its stream. `-loss-seeds` tries more.
The simulator's plans never destroy every copy, so they do not reach this.

[Lost packs](../../bugs/removal/H92-a-lost-pack-stopped-erasures.md) and [compaction](../../bugs/removal/K46-compaction-stops-at-a-loss.md) came later.
