# cleaning-8: after one erasure, Go's plain read of that topic always failed

**Found by** an independent test of erasure. One key of 5,000 was erased, and each later read gave 2,842 entries and `ErrGone`.

**Cause.** The client took any removal after a stream's first entry for one that had overtaken it. That is true only of trims.

**Fix.** [The node says](../../decisions/removal/which-removals-a-read-is-told-of.md) whether the removal is later than the read's start.

**Test.** `TestAReadFromTheOldestFailsOnlyAtAnErasureThatOvertakesIt`, which also erases behind the reader while an old erasure lies ahead.
