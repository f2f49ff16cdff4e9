# A Go client drained its backlog at 8 KiB a round trip

2027-01-09. Found by the whole check, under the race detector at a load of 100 on 32 cores. **One cause is fixed.**

**How it showed.** `TestStrictRecoveryWaitsOutAnUnwitnessedRollback` resumed after 10.2 s, and `TestPartitionIntoMinoritiesHeals` after 5.4 s. Four copies of both, beside four busy loops on four cores, repeated the second failure.

**A wrong guess.** That 10 s was a timer, or the election. In the slow runs one election was won after 1 to 2.6 s, and its leader stayed. The rest was each writer's backlog of 64 appends, behind which the first new one waits.

**Cause.** A trace of the clients showed commits of 0.1 to 0.7 s, and writes through proxies of two to four times that. No result reports a wait for a processor. So three rules for quick machines misfired:

| rule | effect |
| --- | --- |
| A new route that saves nothing for 250 ms has stalled | Clients went from node to node, and sent everything again. |
| A move after 250 ms without progress follows an outage | Each move cut the window to one or two appends. |
| An unexplained 200 ms is a queue in the network | The window stayed at 8 KiB, or seven appends. |

**Fix** (`caller/window.go`). Those limits now follow the commit time that results report. A delay of up to four commits, and at most 1 s, says nothing against a route. A stall is still noticed within 600 ms.
That time counts only what the disks explain, so full links do not raise it. Nothing changes while commits take under 31 ms.

| seconds to resume, in that setting | before (16 runs) | after (8 runs) |
| --- | --- | --- |
| after the partition | 2.1 to 11.3, and seven over 5 | 1.6 to 3.8 |
| after the rollback | 1.0 to 3.8 | 0.9 to 1.6 |

**Tests.** `TestSmallBacklogDrainsThoughLittleOfEachWaitIsExplained` and `TestAWriterStaysOnARouteThatIsNoSlowerThanItsCommitsExplain` fail without it. The two tests on real processes are unchanged.

**Cost.** While disks are slow, a client leaves a dead route up to 350 ms later, lets a queue in the network grow to 1 s, and keeps its window across a failover of under 2 s.

**What is left.** The rollback's 10.2 s was not repeated. Its slowest traced run showed the same three rules at work, but there may be another cause. On such machines the election alone can take half of the 5 s.
