# Five thousand quiet connections

2027-01-04

## The problem

The baseline moved 270,000 entries a second over 40 busy connections, and could not hold 150,000 over 2,000 quiet ones.
With no consumers at all its p99 was still 4 s. In a profile of the leader, 30% was Go's scheduler looking for work, and
16% the thread that decides. At just 1,000 appends and 1,000 reads a second, the leader used 1.4 cores.

A small C program gave the reason, on a 32-core VM under other load:

| write 1 KB to loopback | read it | read that finds nothing | wake a thread | be woken | first touch of 4 KiB |
| --- | --- | --- | --- | --- | --- |
| 8.6 µs | 2.2 µs | 0.9 µs | 15 µs | 16 µs | 2.4 to 12 µs |

Waking costs more than the message, and a goroutine for each connection wakes several for each.

## What was tried

Single runs of 5 or 6 s on a quiet machine, so only large differences mean anything.

| design | harrowgate's append p50, p99 | |
| --- | --- | --- |
| a goroutine for each connection | 108 to 326 ms, 0.2 to 2.4 s | one run of three never caught up |
| the same, with `GOMAXPROCS` 4 and the load at 12 | 99 ms, 224 ms | the leader's four were full; delivery p99 4.6 s |
| a few pollers that sleep between rounds | 764 ms, 6.2 s | **worse**; two more runs never caught up |
| pollers, and huge pages for the heap | 46 ms, 168 ms | |
| the same with 6 pollers in place of 3 | 241 ms, 4.5 s | never recovered from its warm-up |

I expected the pollers to be the cure, and alone they were not. With them I had also let the heap grow larger between
collections, and fresh memory costs this machine up to 3 ms a megabyte. So a run fell behind in its first seconds, and
clients that were behind added load by searching for a leader. I did not separate those two effects. At half the load,
huge pages took the p99 from 179 ms to 33 ms.

What was kept: four pollers, huge pages, a smaller heap, and 20 ms instead of 10 between messages to a reader that is
keeping up. Over three alternating runs against the baseline, the p99 went from 294 ms, 936 ms and a run that never caught
up, to 65, 123 and 161 ms. The client's window and fair queueing came in between those commits too.

The pollers only borrow work from a connection's goroutines, which still do whatever may block. That keeps one path for
limits, deadlines and TLS, at the price of a net.Conn of our own.

## The disk stalled once a segment

In catchup.toml the p99 jumped to 50 ms in five seconds of every six, from the moment that retention began. A segment
filled every 1.2 s. Deleting one, and syncing one to the archive, each gave the device 64 MiB of work at once. Doing both in
steps of 1 or 2 MiB, at 150 MB/s from 40 clients, three alternating runs each:

| | p50 | p99 |
| --- | --- | --- |
| at once (`08eb128`) | 6.0, 6.2, 5.9 ms | 50, 75, 86 ms |
| in steps (`1609ba0`) | 7.7, 8.5, 7.7 ms | 22, 23, 24 ms |

The median pays 2 ms for it. Reusing old segments' files should avoid both costs, and has not been tried.
(It was later: see [used-blocks.md](../storage/used-blocks.md).)

## Where the time goes now

At full load the machine is about 80% busy, and threads spend half as long or more waiting for a core as running. Of the
leader's 4.2 cores, 63% is the pollers, half of that in the kernel; 19% is the deciding thread, spread evenly over map
look-ups, copying and applying; 9% is sending to followers. There is no single hot spot left.

Not yet tried: taking writes in at every replica and passing them on in batches, which would divide the leader's system
calls by five and is probably what separate machines need; followers forwarding to followers; buffered against direct
writes; and reading a replay ahead, without which a reader of everything that falls out of the cache is slow to return.

*Later:* [the-one-thread.md](the-one-thread.md) found that the deciding thread was the limit after all, and tried going
through followers. [read-path.md](../reads/read-path.md) replaced the fixed 20 ms, and reads a replay ahead.

The first three have since been built: see [deputies.md](../consensus/deputies.md) and [passing-frames-on.md](../reads/passing-frames-on.md).
