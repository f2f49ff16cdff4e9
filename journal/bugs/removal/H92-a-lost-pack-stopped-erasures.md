# H92: no erasure ended once a collection's pack was given up

**Found by** reading, when [erasures learned to pass a loss](../../decisions/removal/erasing-past-a-loss.md). It showed in virtual time as an erasure that never ended.

**Cause.** A collection weighs and copies the old base, and both failed at the lost pack. A compacted topic that had lost a pack too could not have its base moved.

**Fix.** A pack that was given up becomes a gap with the cause "lost", in the whole log's base and in such a topic's. Where the topic's base has such a gap, a collection keeps the whole log's copy.

A pack's frame may also hold a block of the base's tree, which leads to 16 or more sound packs.

| option | why or why not |
| --- | --- |
| Call all beneath the block lost | The collection would then delete sound entries, up to the whole base. |
| **Read the log for that pass's packs** (`packs.Relisting`) | They lie between the base's start and the block. Their entries can be read again afterwards. |

**A wrong guess.** The test first damaged only the frames' commands, and the old code passed them: a pack's parts have checksums of their own, and were still on the disks.
A pack that is given up now counts as lost even then, as any other frame does.

**Tests.** `TestAnErasurePassesACollectionsPackThatWasGivenUp`, and `TestCleaningPassesPacksThatWereGivenUpAndKeepsTheOthers`, which requires exactly the other packs' values.

**Cost.** That one pass holds a pointer to each pack in memory, some 200 KB for each GB.

**Left,** from reading. Nothing starts a collection for this alone. Until the next, entries beneath a lost block stay unreadable, and a compaction that needs them waits. Any erasure starts one.
