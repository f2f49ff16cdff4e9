# H45: entries that had been put back stayed unreadable for an hour

2027-01-05

**How it showed.** In story 1100010. An index block had been given up, and an archived segment beneath it was damaged. A replica mended that segment, and another went on saying that its entries were missing.

**Cause.** The [stand-in](L17-lost-segment.md) for the block was made while the segment was damaged, so it had a hole there. It was kept for an hour.

**Fix** (`lookAgain`). A read that meets a hole in a stand-in which is over 30 s old has it made anew. That read still fails, and the old stand-in serves meanwhile, so none waits.

**Tests.** That story, and `TestASegmentThatIsPutBackIsSoonReadThroughAStandIn`. Both fail without it.

**Cost.** A reader that keeps asking for lost entries causes a rebuild every 30 s, one at a time.
