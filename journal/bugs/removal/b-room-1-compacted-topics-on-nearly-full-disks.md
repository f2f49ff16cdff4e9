# b-room-1: a compacted topic keeps nearly full disks full

2027-01-09. **Fixed** by [a reserve for removals](../../decisions/storage/a-reserve-for-removals.md). Found by an independent test of collections, on real processes with no archive.

**How it showed.** Disks of 100 MB had segments of 4 MB. Ten keys of a compacted topic, 1 MB in all, were overwritten until about 4 MB were free.

- Left alone for 165 s, it was not compacted, and no lack of room was logged, in 2 runs of 2. With room added it was compacted and collected.
- An older topic of 40 MB was deleted. 125 s later nothing was freed, and a collection had been given up, in 2 runs of 3. Beside a topic that is not compacted, both runs freed it.

Before the fix of t-txn-2 neither case freed anything either.

**Cause,** from reading. The leader admits no pack of a first compaction in the last room. That pack probably also holds up the collection's, which was not traced.

**To try.** Give up a starved compaction too, with a warning, and let a small one use the last room.

`TestATopicIsCompactedOnNearlyFullDisks` failed before that.
