# t-backup-9: a lost pack hid a compacted topic whose records were whole

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** A segment with a compaction's packs, and none of the topic's records, was given up. The topic could not be read again, and no erasure ended.

**Cause.** The stream's base went on pointing there, and takes the place of its index.

**Fix.** After a give-up the cleaner searches the bases, and replaces any that has lost a pack with an empty one, by an ordinary `Pack`. The stream is then read, and compacted, from its own index.
All of the base goes, since its later packs may lack the tombstones of values that come back.

A collection may have freed the superseded records and the index's blocks. Readers rebuilt such blocks already, and now the compactor does. The gaps would have been reported as erasures, which stop a read,
so a base remembers how far the lost one reached (`FormerEnd`).

**What failed.** First the state hid such a base at once, with no command. But it does not know where the packs beneath a block lie, so for a base of over 16 packs it had to guess.
The safe guess left the topic unreadable after any collection. The test's "beneath a block" showed that.

**Test.** `TestATopicWhosePackIsGivenUpIsReadAndCompactedAgain`. The simulator's plans never destroy every copy, so they do not reach this.

**Cost.** A field in a base, in state format 6. No earlier log sets it. Reads fail until the cleaner has looked. Superseded records come back until the next compaction, or for good if the topic is no longer compacted.
Records that were erased beneath the lost base stay gone, but are passed like superseded ones, with no word. If some of the topic's own records were given up too, their copies in the base's other packs go.

A collection's packs are the only copy of their entries. If one of those is lost too, the stream's base [keeps its other packs](../removal/H92-a-lost-pack-stopped-erasures.md), since it may have the last copy of some.
