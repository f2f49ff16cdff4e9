# What the leader's one thread was waiting for

2027-01-04

## The problem

An earlier profile showed the deciding thread as 19% of the leader's time, with no hot spot, and I read that as "not the
limit". Timing each turn of the loop said the opposite. With Harrowgate's 2,000 producers and no consumers it was busy
for 990 ms of every second: 110 taking events in, 625 deciding, sealing and applying, and 250 handing out replies.

That is 6.6 µs an append, for a few hundred instructions. The time was in the first look at each object. Requests are
written by other processors, and on this VM a cache line takes 200 to 400 ns to move. It feeds on itself: once there is a
backlog nothing is still in the cache when its turn comes, so a run that fell behind stayed behind.

## Wrong guesses

With the thread full, neither 16 frames in flight instead of 3 nor longer turns helped much (p99 76, 63 and 59 ms).
Collecting garbage a third as often gave 68 ms.

## What was changed

| change | why |
| --- | --- |
| Replies go to their sessions from another goroutine (`f949cc4`). | 250 ms of each second became 30. |
| The planner keeps planned numbers by the rows' slots (`167ac1e`). | One search of a map for each name, in place of five, and nothing to undo. |
| Writes get a line for each connection only when the leader is behind. | No map at all otherwise. |
| Coming requests, and a frame's coming commands, are prefetched (`a6fa7e3`). | The waits overlap. It is a dozen lines of assembly, and does nothing on other processors. |
| Twelve frames may be in flight. | With three, each frame was large and spent a millisecond in each of six stages. |
| `prewarm` touches 800 MiB at the start, and never gives it back. | A first touch took up to 10 ms a megabyte, on this thread. Cold replicas took 10,000 to 77,000 appends a second at first, and began a run five seconds behind. |

Together they took the thread to 450 to 520 ms of each second. I did not measure them apart, except the first.

## Going round the leader, on one machine

Followers that pass frames on and take in appends are what separate machines need. On one machine they only add hops.
The whole of harrowgate.toml for 12 s, alternating, on one quiet VM:

| | p50, ms | p99 of a usual second, ms | the leader's cores |
| --- | --- | --- | --- |
| producers go through followers, and two copies are sent | 22 | 30 to 63 | 2.1 |
| producers come directly, and two copies are sent | 14, 11, 11 | 17 to 37 | 4.5 to 4.9 |
| producers come directly, and four copies are sent | 8.5, 12 | 13 to 26 | 5.0 |

The wait matters more than the leader's cores, so `spare_leader` is off on loopback. Choosing by measured round trips
would need no setting, but under load they are as long on one machine as on five.

## What is left

A linearizable read touches no disk, and still takes 6 ms at the median under that load. So most of an append's wait is
now a dozen hand-offs between threads, each waiting for a processor or for the next round. Asking the kernel for short
time slices showed nothing, but that trial met a host which took five cores from the VM.

Not tried: having the pollers lay requests out as a frame, so that this thread copies nothing; and reusing the requests'
memory, which is half of the garbage. (That was done later: see [where-an-append-waits.md](../../measurements/where-an-append-waits.md).)
