# seeds-891: generations outrun a search, and an append starves

2027-01-09. **Fixed.** Found by the simulator, at seed 891 with `--kafka` (trace hash 5035899ae367558c at d233386b).

**How it showed.** An append reaches the leader at 38.856 s and has no answer 3 s later. There is no election, and other writes commit.

**Cause.** The append needs the rows of two streams that have left memory, so it steps aside while the files are searched.
`Rows.Fetched` dropped a result that was asked for two or more generations ago, since it may be stale. The search still counts as a success,
so the write returns to the queue, lacks its rows, and steps aside again.

This plan's generations hold 1,339 bytes, and 56 pass in those 3 s. The append steps aside 20 times. The 19 waits that end take 44 to 234 ms,
and 17 of them span two generations or more. The other two probably joined an older search, which was not checked.
Each wait opens a new siding with a new `openedAt`, so the refusal after `overloadWait` never comes either.

**66db698d only reshuffled it.** With its rule turned off the seed passes, but the two traces part at 3.22 s, over a client's expiry,
35 s before the append. The rule spares IDs and producers. The append waits only for streams' rows, in code that the commit does not touch.
Whether spared rows change the pace of generations was not measured, and no seed was sought that fails this way without the rule.

**Wrong guesses.** That the append was shed, or waited for its client's row. The last shedding is at 37.35 s.

**Fix** (`carryFetched`). A row changes only in memory, and leaves only at a turn. So results are no longer dated. Each turn spoils only the searches for rows that are leaving,
and brings fetched copies of those up to date. It forgets no fetched row while a search is out, or an append to two streams could lose each row while it waited for the other.
Readers on any node use the same searches, so it covers them.

**Not chosen.** Putting off `turnRows` would help only the leader, and let memory grow.

**Cost.** One more small table, and a pass over the fetched rows at each turn. Not measured.

**Test.** `TestAnAppendIsSavedThoughGenerationsOutrunItsSearch` turns three generations during one search.
