# seeds-2787: a half cut-off leader that cannot read writes is kept

2027-01-09. **Fixed.** Found by the simulator, at seed 2787 with `--kafka`, at d93ecbac.

**How it showed.** An append was tried five times in 3 s, through two proxies, and was not saved. The leader's queue was nearly empty.

**Cause.** The leader was outside the sound majority. It heard only two of its four followers, and most of their bundles came malformed.
It ignored their probes, as it should. But it looked busy, so each stray result excused that, and the two never distrusted it at the same time.
It would have stepped down by itself if a majority's bundles had been malformed, and two of five are none.

**Fix** (`cannotReadAMajority`). It steps down when at least two members' bundles are malformed, and those that it both hears and can read are no majority.

**Cost.** Two followers that send malformed bundles can set off elections while a third is down. One alone still cannot, so a busy leader of three that hears only such a follower is left to that follower's judgement.

**Test.** The scenario `half-cut-leader-that-cannot-read-writes` failed under 28 seeds of 30, and now under none. With 30 writers, syncs of 15 ms and half of the bundles forged,
30 and 2 missed its 2 s: both followers' bundles must be malformed between two of their probes.

**Wrong guesses.** That it was seeds-891 again. That chores crowded out the writes.
