# K46: compaction stops at entries that were given up

2027-01-09. **Open.** Found by reading the manual and [the journal](erasing-past-a-loss.md).

**How it showed.** One key kept 50 values after a loss, and 1 in another topic.

**Cause,** from reading. The cleaner does not pass lost entries until they are trimmed or erased.

**To try.** No fix has been built. Pass them, as an erasure does.

**Test.** `TestCompactionPassesEntriesThatWereGivenUp`.
