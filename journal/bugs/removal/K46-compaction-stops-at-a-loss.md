# K46: compaction stopped at entries that were given up

**Found by** reading the manual and [the journal](../../decisions/removal/erasing-past-a-loss.md).

**How it showed.** No pass got beyond the loss.

**Cause.** A pass failed at a lost batch, at a collection's gap for one, and at a lost block of the stream's index. So did the probe that makes a partition due.

**Fix.** The pass rebuilds a lost block, as a reader does, and writes a gap with the cause "lost" into the base. A read still fails there. A hole that may yet be mended still fails the pass.
A lost record supersedes nothing, since its key is not known.

**A leak beside it.** A search for a key in a compacted topic threw away what it had found there, and went by the whole log. If the record's original had been given up, its compacted copy was never erased.
It now takes both, and also reads the whole log if the stream has a loss. `TestAKeyIsErasedThoughOnlyItsCompactedCopyIsLeft` shows it.

**Tests.** `TestCompactionKeepsALossKnownAndHidesNothingElse` reads from every index, with and without a collection first. `TestCompactionPassesEntriesThatWereGivenUp` was the marked test, and **was wrong**.
With the fix it still failed: its base had 53 records and only 51 were new, so the default `min.cleanable.dirty.ratio` rightly held the next pass back. With a ratio of 0.1 it passed, but an independent review found that it then passed without the fix too. So it never showed this bug, and is deleted. The review saw the first test fail without the fix.
The simulator's plans never destroy every copy, so they do not reach this.

**Cost.** No format changes. Each pass over a lost block reads the log beneath it, until the base has passed it.
