# seeds-891: generations outrun a search, and an append starves

2027-01-09. **Open. No fix was tried.** Found by the simulator, at seed 891 with `--kafka` (trace hash 5035899ae367558c at d233386b).

**How it showed.** An append reaches the leader at 38.856 s and has no answer 3 s later. There is no election, and other writes commit.

**Cause.** The append needs the rows of two streams that have left memory, so it steps aside while the files are searched.
`Rows.Fetched` drops a result that was asked for two or more generations ago, since it may be stale. The search still counts as a success,
so the write returns to the queue, lacks its rows, and steps aside again.

This plan's generations hold 1,339 bytes, and 56 pass in those 3 s. The append steps aside 20 times. The 19 waits that end take 44 to 234 ms,
and 17 of them span two generations or more. The other two probably joined an older search, which was not checked.
Each wait opens a new siding with a new `openedAt`, so the refusal after `overloadWait` never comes either.

**66db698d only reshuffled it.** With its rule turned off the seed passes, but the two traces part at 3.22 s, over a client's expiry,
35 s before the append. The rule spares IDs and producers. The append waits only for streams' rows, in code that the commit does not touch.
Whether spared rows change the pace of generations was not measured, and no seed was sought that fails this way without the rule.

**Wrong guesses.** That the append was shed, or waited for its client's row. The last shedding is at 37.35 s.

**No fix.** Taking the late result could give a stale row, and so a wrong offset. Keeping `openedAt` would bring a "busy", but the retry would be in the same race.

**To try.** Put off `turnRows`, for a bounded time, while a write waits for a search that it has had to repeat. That lets the young generation grow
towards `Crowded`, so it needs a sweep. Or have a late search go on in only the files that are newer than those it has read.
Readers use the same `Finder.Await`, and should be checked too.

**Test.** `TestAnAppendIsSavedThoughGenerationsOutrunItsSearch`, marked. The seed still fails in a sweep.
