# H7: each candidate undid the last one's election

**How it showed.** With every disk slow and the leader cut off, an election could take over 30 s.

**Cause.** A candidate asks for no vote until it has saved its own, which took seconds. Its voters could not tell that from a failed election, and granted the next pre-vote.
The later term undid the earlier, and was just as slow. Also, an idle disk reports no time for its flushes, so it passed for quick. A voter beside it then called its own disk hung, and ignored the request for its vote.

**Fix.** While a majority reports flushes of 0.7 s or more, and for 0.7 s after, no pre-vote is granted in a term whose election may still be waiting for a flush (`raft/slow_disks.go`).
For 5 s after such reports an idle disk does not count as quicker. A slow minority sets off neither rule.

| runs of 100 with no new leader in 15 s, by the time of a sync | 300 ms | 450 ms | 600 ms | 800 ms | 1,200 ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 4 | 8 | 17 | 34 | 66 |
| now | 0 | 0 | 0 | 0 | 18 |

At 1,200 ms a flush takes 3.6 s, and an undisturbed election needs up to four in a row, which is about those 15 s.
`TestALeaderIsElectedThoughEverySyncTakesOverASecond` shows such misses, and is expected to fail.

Seven misses were traced. In five, two candidates stood within 0.2 s, before any disk was known to be slow, and a further election followed, in most of them while a ballot or a request still waited for its flush. In the other two the
election was won after 11 and 12 s, and its first commit came too late. Calling a disk slow after 0.3 or 0.4 s changed nothing (17 and 18 misses in 100, against 17). To meet 15 s a candidate would have to ask for votes
while it saves its own. That was not tried: the simulator's check of one vote in a term counts a request as a vote, and would have to be weakened.

**Test.** `TestALeaderIsElectedOnVerySlowDisks`, with the plan and seeds that failed before.

**Cost.** If a majority's disks recover during such an election and a peer's does not, the next election can begin up to 1.2 s later: those 0.7 s, and the 0.5 s for which the last slow flush is reported.

**Review.** An independent review found that the majority was one of disks, not of seats. Two slow voters and a joining replica were enough. After one failed election the three sound voters then granted no pre-vote for as long as those disks
stayed slow, which broke promise 5. Seats are now counted, and `TestSlowDisksAreCountedBySeat` failed before. Stale reports did no such harm: in 450 runs in which a majority's disks recovered during an election, and two stayed slow or hung, the longest pause was 2.3 s.
