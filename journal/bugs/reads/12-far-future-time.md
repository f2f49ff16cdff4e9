# One far-future timestamp broke reads by time

Found at a6f969f, and fixed in 351f09f.

**How it showed.** After one entry with a huge time, every `from_time` read of the whole log began at that entry.

**Cause.** The index holds the latest time so far.

**Fix.** In the whole log's index, a time over an hour ahead [counts as of its saving](../../decisions/writes/repeats.md#a-time-far-in-the-future).

**Test.** `TestAFarFutureTimeCountsAsOfItsSaving`.

**Cost.** None. That stream's own index still believes the time, and entries from before the fix keep their effect.

**Review.** In the first reproducer each later read began at the right entry.
