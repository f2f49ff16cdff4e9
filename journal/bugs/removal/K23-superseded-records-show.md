# K23: a read by a prefix shows compacted records

**Current.** This is no wrong answer: the whole log gives true history, which folds to the same table, and an upgrade removes nothing.

2027-01-09. Found by reading the manual and [the journal](../../decisions/removal/trims.md).

**How it showed.** One key had 50 values by a prefix, and 1 by its topic's name. Earlier releases' deletions have no marked test.

**Cause,** from reading. Only a read of the topic uses its compacted copy.

**Tried.** A collection leaves superseded records out, so one was made due after every removal. Kept to small logs, as after a deletion, that did not cure the test. With no such limit it did.
That was undone. It would copy all live entries after each compaction, and the records would still show until it had finished, and always under `delete_old`.

**To try.** Filter the reads. An erasure's filter needs only the state, but which records compaction kept is known only to the stream's base, on disk. So a read's job would have to join its batches with
that base, as `collector.sift` does, and a batch in the cache would need a job too. That was not built.

**Test.** `TestAReadByPrefixShowsNoRecordThatCompactionHasSuperseded`.

## 2027-01-10: closed

A superseded record was really appended there, and a Kafka consumer sees such records too until the cleaner has passed. What matters is that every way of reading gives the same table.
The marked test was replaced by `TestACompactedTopicFoldsToTheSameTableHoweverItIsRead`, which has tombstones, and reads before and after a collection.

**Older deletions.** An independent review proposed that the leader log real trims for what releases before 0.1.0 only hid from Kafka's clients. That was not built.
Those releases went on serving such entries by Go and HTTP, and the tests of upgrades require that they are all still there. An upgrade that destroyed them could not be undone, whereas a trim by hand is always possible. topics.md says so.

## 2027-01-10: the trims were built, and taken out

[The attempt](K23-trim-old-deletions.patch) is a leader's chore of 15 lines. It works, and `TestAnUpgradeKeepsEverything` then fails for the data of all three releases before 0.1.0: 490 entries of 498 are left.
Those releases served the other eight by Go and HTTP, and stored data must open whole. So the two rules cannot both hold, and the one that destroys nothing stays.
