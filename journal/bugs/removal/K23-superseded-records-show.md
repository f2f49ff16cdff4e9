# K23: a read by a prefix shows compacted records

2027-01-09. **Open.** Found by reading the manual and [the journal](../../decisions/removal/trims.md).

**How it showed.** One key had 50 values by a prefix, and 1 by its topic's name. Earlier releases' deletions have no marked test.

**Cause,** from reading. Only a read of the topic uses its compacted copy.

**Tried.** A collection leaves superseded records out, so one was made due after every removal. Kept to small logs, as after a deletion, that did not cure the test. With no such limit it did.
That was undone. It would copy all live entries after each compaction, and the records would still show until it had finished, and always under `delete_old`.

**To try.** Filter the reads. An erasure's filter needs only the state, but which records compaction kept is known only to the stream's base, on disk. So a read's job would have to join its batches with
that base, as `collector.sift` does, and a batch in the cache would need a job too. That was not built.

**Test.** `TestAReadByPrefixShowsNoRecordThatCompactionHasSuperseded`.
