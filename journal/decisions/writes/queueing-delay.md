# A client's window follows the queue, and nothing else

2027-01-08

## The problem

Falling behind fed itself. A client halved its window whenever an answer took 200 ms longer than its quickest, whatever the cause. Five kinds of memory then tried to tell a queue from a longer way,
and could not when the followers became distant ([H27](../../bugs/reads/H27-a-longer-way.md)). At 0.7 of failover.toml's rate a freeze of the leader left a p99 of 7 s, and was never made up.

## What was built

- **The nodes say what was a queue.** Each result has the time that its write waited its turn, at the leader and at any proxy. The window moves toward the size at which that is 100 ms, and no lower than 32 KiB.
  A commit's time does not count. Only the network's queue is still inferred, by one rule (`caller/way.go`). That fixed H27.
- **Appends gather while they are queued,** for half of that time and at most 50 ms. A profile of an overload had a fifth of all the machine's time in socket calls, and more around them. Appends that leave together are read, answered and heard together.
- **The leader's window** aims at 75 ms beyond the path's time, where it aimed at 75 ms in all. Large writes no longer go by the path's time, which they lengthen themselves.
- **A leader sends its clients to proxies** only when frames take 20 ms to arrive, not 5. On a busy machine they take 2 to 5 ms on average with no link to fill, and proxies cost every node more.
  The price, not measured: beside small writes, large ones that fill a fast link keep its queue shorter than that, and so stay on the leader.

## Measured

Single runs on 32-core EPYC VMs, with the archive on tmpfs. Other work on the turn and the sockets also lies between the first column and the rest. The last two columns differ only in the gathering. Waits are the p99 in ms.

| | `a84026cb` | `29d246e8` | that, without gathering |
| --- | --- | --- | --- |
| bursts.toml | 172 | 102 | 117 |
| overload.toml: everyone | 5,382 | 4,960 | 5,030 |
| its light writers | 183, in an earlier run | 115 | 97 |
| neighbours.toml: the small writers | not reported apart; 83 with the importers | 24; 79 with them | |
| failover.toml | 7,045 at 0.7 of its rate | 9,093 at all of it, with 3.4 cores stolen | |

**So the gathering's own gain is not shown,** and the targets for these rows are missed. In the overload the generator itself ran 1.4 to 1.9 s late. In failover.toml the backlog drained too slowly, so each fault
added to the last. What limits both is the processor time of an append and its deliveries, in the generator as much as in the replicas. On 24 cores of a Xeon, with a RAM disk, the light writers had 69 ms, bursts.toml 59, and a freeze at the full load was made up in 1.6 s.
There slow-follower.toml had an append p99 of 19 ms, and of 13 to 28 while a follower was slow, with no long wait after it recovered. At half of Harrowgate's rate with `--kafka`, producers paused for 49, 97 and 1,499 ms at a handover, a kill and a freeze,
and some consumers for 5.5 s. Neither long pause was traced.

## What failed

- A least window of 20 KiB, so that 2,000 full ones would stay within a user's 64 MiB. The end of a burst was then refused in a test where it had been saved.
- Sending in clumps only when the window was full (`b4814edc`). Few windows are ever full, so most appends still went alone. It twice left a restarted window with no room at all, which the sweep caught both times.
- Ignoring late successes, which cannot be timed. A client that kept moving then never left its first window.

## What is left

In an overload up to 7% of appends still go through proxies. A trace suggests clients whose own process is late, and which take that for a slow way to the leader.

Equal windows put a whole shortfall on the busiest writers. After a pause of 0.7 s at Harrowgate's load they wait 1.3 to 1.7 s, where one line for all would make everyone wait 0.7.
A window that grows with the age of its client's backlog would share that out. It would also favour whoever causes an overload, and was not built.
