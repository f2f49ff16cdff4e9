# What is in flight is sized by measured delay

2027-01-08

Waits are p50 / p99 in ms. Figures are single runs of 3 to 9 s on 24 cores of a crowded Xeon, on tmpfs unless they say. [docs/performance.md](../../../docs/performance.md) has the EPYC's.

## An overload

Light writers pass the leader's queue, and still had a p99 of over 100. A throwaway build had the client split each of their waits by the times in its result. These are ranges of the medians of each 0.4 s of overload.toml's backlog.

| | to and from the leader | in its queue | in flight, and its p95 | saved a second | the light writers | the heavy ones |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2 to 18 | 6 to 15 | 23 to 47; 44 to 86 | 356,000 to 472,000 | 30 / 124 | 284 / 2,736 |
| with `flow/standing.go` | 3 to 8 | 3 to 9 | 12 to 16; 21 to 44 | 359,000 to 618,000 | 3 / 72 | 108 / 1,869 |

So the inference held. The rate rose too, and memory fell from 1,339 to 980 MiB. Why the rate rose was not traced.
It did not repeat: on later code and a busier machine the light writers had 13 / 86 and 19 / 98, and the heavy ones a p99 of 2,500. Two thirds of these runs is backlog, against a quarter of the whole file.

[A small fixed target](windows.md) had collapsed on jittery machines, because it took stalls for its own queue. The new limit differs in three ways.
It holds only while a backlog waits. It goes by the quickest flight of each period, which stalls do not lengthen. And its least size is one at which the baseline is measured again, so others' traffic comes to count as the path.
A window of the best recent rate times a fixed delay was not built: on paper it is marginal for Harrowgate on links whose commits take 25 ms.

## Large writes beside small ones

Their window aimed at the baseline and 5 ms, but the baseline was measured behind 2 MiB of them. Now they pause once in 32 flights' time, the flight that finds the path empty times it, and the window is what fills that, and 1 MiB (`flow/large.go`).

| neighbours.toml | the small writers | the importers, thousands a second |
| --- | --- | --- |
| before | 11 / 23 | 520 |
| fixed at 2 MB | 4.3 / 8.7 | 376 |
| fixed at 1 MB | 3.2 / 7.3 | 285 |
| **by the empty path** | 5.8 / 13 | 365 |
| on the disk, before | 17 / 28 | 215 |
| **on the disk, by the empty path** | 9.3 / 18 | 204 |

**The price** is 5% of the importers' rate on the disk, and 30% on tmpfs, where the leader's turn is the limit and likes large batches. It is paid only beside small writes.
With later work on the turn, the same window had 4.4 / 12 and 4.2 / 9 at 530,000 a second. The small writers alone had 1.0 / 1.8.
A fixed window does better here, but would hold a path of 12 ms to 170 MB/s. The package's model keeps 90% of each path from 1 to 150 ms.
On the disk the log's own writes had a p99 of 11 ms, and a small append waits for one that is under way and then for its own. No window cures that.

## Who waits after an outage

[Equal windows](queueing-delay.md#what-is-left) left the backlog to the busiest writers. On the EPYC a pause of 594 ms became waits of 2,048. A window that grows with its backlog's age would reward an overload.
So the least window is now a quarter of a second of the client's rate *before* anything queued (`caller/habit.go`). On the Xeon, which has more room, the worst p99 after a pause of 600 ms was 651 with it and the standing limit, and 782 with neither.
It changes who waits, and not how long the backlog lasts.

**It may lengthen pauses, and that was not tested.** In one quiet run on the EPYC the worst wait fell to 971, but a handover, a kill, a freeze and a cut paused writers for 58, 182, 628 and 791 ms, against 39, 133, 588 and 594 before.
The usual p99 was 18 against 11, and much else had changed. The busiest writers now send their whole window after one success, so those who find the new leader last may wait behind them.
