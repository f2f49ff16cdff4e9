# clients-9: a resumed read was not told of what it missed in a deleted topic's other partitions

**Found by** an independent reading of the feed, and then shown on real processes. A topic was deleted and made again with fewer partitions. A read that resumed by index went on without a word, though it had lost entries.

**Cause.** A read subscribes to the partitions that its topic has now. One that stayed open kept the others, and was told.

**Fix.** A read from an index also takes each former partition that is wholly trimmed and ends beyond its start. One that has since been written to as a plain stream is no part of the topic, and is left out.

**Test.** `TestAReadIsToldOfWhatItMissedInAPartitionThatItsTopicNoLongerHas`.

**Cost.** Such a read fetches those streams' rows when it opens.

**b-reads-6.** An independent test of that fix found that a read from a time still went on in silence, since only starts by index were looked at. It now takes each former partition whose latest time has reached its own.
Test: `TestAReadFromATimeIsToldOfWhatItMissedInAFormerPartition`.
