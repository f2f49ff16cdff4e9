# C22: a default read passes over removed entries

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** A Go read with no `From` begins at what is left, and says nothing of what was removed. A cursor does not hold back retention. A job's cursor at 0 [now stops as gone](clients-3-a-new-job-skipped-in-silence.md).

**Cause,** from reading. A `From` of zero means both "the start" and "the oldest that is left". See [which removals a read is told of](which-removals-a-read-is-told-of.md).

**To try.** No fix has been built. Give the two meanings a value each.

**Test.** `TestADefaultReadTellsOfEntriesThatWereRemovedAheadOfIt`.
