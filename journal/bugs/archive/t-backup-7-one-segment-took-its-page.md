# t-backup-7: one lost segment took 63 whole ones with it

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** The objects `0000000063.*` were deleted. Segments 0 to 62 could not be read, and `give-up` gave up all 64.

**Causes.** A page of hashes is filed with its last segment, and was computed again only from all 64 block lists. And the scrubber and the filler both took "cannot be checked" for "is lost".

**Fix.** Two rules.

1. A hash that no list or object gives is taken from its `ArchivedSegment` record, in the segments that follow (`recallHashes`). Those are read unchecked. That is safe, since they only suggest a page, which must still match its hash.
   The same goes for a segment that has rotted, or been edited, together with its list.
2. If the page still cannot be computed, nothing beneath it is served, as before. But what is *lost* there is then measured by the frames' CRCs, so a whole object is listed as damaged and never offered.

| other options (by reasoning) | why not |
| --- | --- |
| Check the others by their signatures | A removed replica's key signs too. Its holder could delete two objects, and then have a forgery served. |
| Keep the pages in the state | It would grow with the log. |
| A second copy of each page | It helps only if it is far from the first by name and by age. That is a new object for uploads, purges and rescues. It is the next thing to try for what is left. |

**Tests.** In `replica/lost_page_test.go`: `TestASegmentThatIsLostWithItsPageCostsOnlyItself`, `TestASegmentThatRotsWithItsListAndPageCostsOnlyItself`, `TestAnEditBeneathALostPageIsNoticed`
and `TestWholeSegmentsWhoseHashesAreLostAreNeitherServedNorOffered`. The simulator's plans never destroy every copy, so they do not reach this.

**Cost.** The search reads as many segments as the archive then lagged by, usually one. If it succeeds the page is put back. If not, each job that needs the page repeats it. No format changes.

**Left (H3).** A run of lost segments takes the records with it, and a segment that was hashed after an upgrade or by a rescue has no such record. The others of that page then stay unreadable, and a replica that must keep them waits,
until `mend` or a backup gives the lost ones back, or a forced restart starts the hashes afresh. They can also fill the list of 64 damaged segments, which hides other damage.
