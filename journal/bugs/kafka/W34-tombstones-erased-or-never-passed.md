# W34: a tombstone could be erased, or stop a producer

**How it showed.** An independent review of [W30](W30-a-late-copy-after-a-purge.md) found both with tests of the planner.

**Cause.** A producer that was forgotten twice in one epoch kept only its second tombstone. If that row was the shorter, a late copy from the first was saved again.
And a tombstone refused without end. A client that gives a failed batch's number to the next one, and keeps its epoch, failed for as long as its dates were no later than its old ones.

**Fix.** Tombstones of one epoch are merged. A tombstone yields after five different batches have failed on one connection, on the same terms as [every other doubt](W2-forgotten-producers.md).

**Tests.** `TestAShortRowDoesNotEraseTheTombstoneOfALongerOne` and `TestATombstoneDoesNotStopAProducerThatKeepsItsEpoch` fail without the fix.

**Cost.** None added. Such a client still has five batches fail for each that is saved, until its numbers or its dates pass the old row's. No format changes.

**Review.** By reading, an independent review found no way for a late copy to pass: a count of failures lapses before any row can expire, and does not vouch for a batch that is among them.
It found one limit, below.

## After 2^30 records

**Cause.** A tombstone covered the 2^30 numbers before its end. So if the first row had come further than that, the merged tombstone did not cover the lowest numbers of the second, and a late copy of one was saved again.

**Fix.** A tombstone records its lowest number too, and a merger keeps the lower of the two.

**Test.** `TestAVeryLongRowDoesNotHideTheTombstoneOfAShortOne` fails without the fix.

**Cost.** Eight bytes of memory for each tombstone. No format changes, and nothing differs for a producer that has stayed below 2^30 records.
