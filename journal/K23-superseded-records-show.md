# K23: a read by a prefix shows compacted records

2027-01-09. **Open.** Found by reading the manual and [the journal](trims.md).

**How it showed.** One key had 50 values by a prefix, and 1 by its topic's name. Earlier releases' deletions have no marked test.

**Cause,** from reading. Only a read of the topic uses its compacted copy.

**To try.** No fix has been built. Filter other reads, as an erasure does.

**Test.** `TestAReadByPrefixShowsNoRecordThatCompactionHasSuperseded`.
