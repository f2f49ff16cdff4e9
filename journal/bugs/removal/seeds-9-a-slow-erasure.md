# seeds-9: an erasure takes over ten minutes

2027-01-09. Found by the simulator: `--kafka` 920000533 and 920007031, at 0290201e. **Fixed** by [the pipeline](../../decisions/removal/the-cleaner-is-a-pipeline.md): the test below now passes.

**How it showed.** "Erasure 13 has not ended", ten minutes after all was healed.

**Cause.** It is slow, and not stuck: with the limit lifted for a trial, 920000533 passed after 21 minutes. An erasure needs a collection of the whole live log, and one that comes during a collection needs a second.
Those seeds draw packs of 709 and 537 bytes for megabytes of live entries, nearly all of which are only in the archive. The collector's reads follow one another, and one pack is in flight at a time.
In 920000533 a read takes 28 ms, and the first collection ended after 445 s.

**What failed.** Each step walks the index from its root, and most reads were of the same few blocks. Keeping the last walk's blocks let the first collection cover 3,394 segments by 411 s, against 1,615 by 445 s.
Both seeds still failed, so that was taken out. The second collection walks the old base in the same way, and 920007031 is slow with an archive of 1.4 ms.

**Not tried.** Several packs in flight, and reading the old base ahead. A limit that follows the work would be less strict, so the check is unchanged.

**Test.** `TestAnErasureInTinyPacksEndsInTenMinutes` has a hand-written plan without faults, since the seed's did not shrink.
