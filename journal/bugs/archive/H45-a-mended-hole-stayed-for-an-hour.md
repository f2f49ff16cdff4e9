# H45: entries that had been put back stayed unreadable for an hour

2027-01-05

**How it showed.** In story 1100010. An index block had been given up, and an archived segment beneath it was damaged. A replica mended that segment, and another went on saying that its entries were missing.

**Cause.** The [stand-in](L17-lost-segment.md) for the block was made while the segment was damaged, so it had a hole there. It was kept for an hour.

**Fix** (`lookAgain`). A read that meets a hole in a stand-in which is over 30 s old has it made anew. That read still fails, and the old stand-in serves meanwhile, so none waits.

**Tests.** That story, and `TestASegmentThatIsPutBackIsSoonReadThroughAStandIn`. Both fail without it.

**Cost.** A reader that keeps asking for lost entries causes a rebuild every 30 s, one at a time.

**Review.** An independent review found that the fix had a fault of its own. If a sound segment was absent just while a stand-in was made anew, the new one had a larger hole, and replaced the old.
Entries that could be read before were then refused for another 30 s after the archive had recovered. Now a stand-in is replaced only by one that mends some hole (`StandIn.Mends`).
`TestAStandInIsNotReplacedByAWorseOne` fails without that. A further review [found no fault in it](../../reviews/changed-tests.md#two-changes-that-came-with-the-review-of-h45).

## The first read

The read that set off the rebuild failed as `unavailable`, however long the segment had been back. It now waits for the rebuild: `TestTheFirstReadOfASegmentThatWasPutBackSucceeds`.
That holds up one read of lost entries in 30 s, by at most 0.6 s. If the rebuild takes longer it is told to try again, which is true, and not that the entries are missing.
A stand-in that mends one hole while another segment is briefly absent does replace the old one, and its own hole is then mended in the same way.
