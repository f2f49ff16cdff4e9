# K15: readers see part of a large transaction

2027-01-09. **Open.** Found by reading the manual and [the journal](transactions.md).

**How it showed.** A partition ended after one of a transaction's two records.

**Cause,** from reading. Such a commit is published in pieces, each a plain append.

**To try.** No fix has been built. Hide them until the last.

**Test.** `TestReadersSeeALargeTransactionWholeOrNotAtAll`.
