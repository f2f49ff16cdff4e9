# W6: seeks by time were wrong after deletions

**How it showed.** After retention had deleted a record from a fast clock, a Kafka seek for a later record said that there was none. In a
topic that was created again, every seek gave the first offset. And `from_time` passed over deleted entries with 200.

**Cause.** The index keeps the latest time so far, which includes deleted and hidden records. The door read the one batch that this led to.

**Fix.** A read from a time whose first entry is deleted is refused as gone, as one from an index is. The Kafka door then reads on from the
partition's start until a record matches, as it does when the batch is hidden or has no match (`kafka/broker/search.go`).

**Tests.** `TestASeekByTimePassesOverHiddenRecords` and `TestWhatRetentionHasDeletedMisleadsNoConsumer`. The simulator no longer lets
a read from a time begin after deleted entries.

**Cost.** Such a Kafka seek reads the partition up to its answer, and is refused with `REQUEST_TIMED_OUT` after 20 s ([and then resumed](H5-a-long-seek.md)). Once an entry from the
future has been deleted, `from_time` on its stream answers 410 for every time up to that entry's.
