# clients-8: `read --last 5` printed a whole topic

**Found by** an independent test of the command line, on a compacted topic whose last writes had one key. It printed all 101 entries.

**Cause.** It looked at the last N offsets, and if those held fewer than N entries it started from the oldest.

**Fix.** It doubles the span until it has N entries or has reached the start, and passes over removals of every cause. That replaces a second try for trims.

**Test.** `TestTheLastEntriesAreFoundBehindRemovedOnes`.
