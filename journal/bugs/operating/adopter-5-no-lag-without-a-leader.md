# adopter-5: with no leader, `status` said that the archive lagged by 0 s

2027-01-09. Found by an independent test that played an adopter's first week.

**How it showed.** "lags by 20 s" became "lags by 0 s" when two replicas of three died. A restore then kept 1 entry of 21.

**Cause.** Only a leader filled in the figure, and 0 also stood for "not known". A restart of the leader shortened it in the same way.

**Fix.** The status says whether the lag is known. `status` and the live page say "unknown", JSON has `null`, and only a leader exports the metric. A follower's own figure would be a guess, since it may lack
the newest frames and does not know the restore point. See [the figure](../../decisions/archive/how-far-a-restore-reaches.md).

**Test.** `TestOnlyALeaderKnowsTheLagAndARestartDoesNotShortenIt`. **Cost.** One field in the status, and `lag_seconds` can be `null`.
