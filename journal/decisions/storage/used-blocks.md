# Write only to blocks that were written before

2027-01-04

## The problem

With a mere 40 clients at Harrowgate's rate, a flush took 1 ms at the median and 20 to 55 ms at its worst, every second.
Segments were allocated ahead, so I had assumed that the disk had nothing left to prepare.

A small C program said otherwise. It had five writers, each taking 165 MB/s and syncing whatever had gathered, and timed
the third copy of each piece. Two seconds a run, on a 32-core VM, all runs shown:

| the files | p99, ms |
| --- | --- |
| newly allocated | 2.4, 12, 14, 29, 44, 57, 120 |
| written once before | 0.8, 0.8, 0.9, 0.9, 0.9, 0.9, 1.0, 2.1, 2.4, 2.5, 20 |
| newly allocated, on a second such VM | 3.1, 4.7 |
| written once before, on that VM | 2.8, 41, 104 |

So on the first VM a block's first write is the cost, presumably because the host must find room for it. The second
shows that the host's other tenants can outweigh that. `O_DSYNC` in place of a separate sync changed nothing (0.85 ms).

On [some virtual disks](../../measurements/the-hosts-write-cache.md) a block is cheap only if it was written in the last half minute, and then the number of files that go round matters too.

## What was built

**A dropped segment's file becomes a later segment** (`dd9cdbf`). Frames and stamps name their positions, so old
bytes are harmless, with one exception. A block in a gap can be the middle of an old frame, which is a client's value, and
a client can shape that like a slot. The hole was there before, for a conflicting suffix, and reuse would have made it easy
to hit. Zeroing the file would double the writes. Clearing it when a gap opens could destroy a needed copy. So each slot
now carries a seal made with the directory's secret, and nothing in a gap counts without one.

**With `prewarm`, a new replica formats its first segments while idle.** Harrowgate reuses files for all but its first
four hours, but a one-minute benchmark would spend its first 13 s on new blocks. The benchmark waits for the formatting,
and says so. It is off in `tideline dev`, where it would write 7 GB to a laptop.

## The archive was the rest

On one machine the archive shares the log's device, and it can only write new blocks. Harrowgate's producers alone, single
runs of 8 to 12 s on a quiet VM, so only large differences mean anything:

| the archive's writes | append p50, p99 | an upload takes |
| --- | --- | --- |
| no archive | p99 of single seconds 8 to 16 ms | |
| through the cache, 1 MiB and a sync at a time | 23, 59 ms | |
| direct, 256 KiB, resting as long as each took | 9.3, 18 ms | 0.9 s |
| the same, allocated first | 8.9, 43 ms | 0.9 s |
| allocated, with no rest | 11, 65 ms | 0.6 s |
| allocated, 1 MiB, resting 1.5 times as long | 17 ms, 1.7 s | 0.7 to 2.3 s |
| allocated, 128 KiB, resting twice as long | 6.0, 12 ms | 1.1 s |

I took the last, without the allocation, and it was wrong. With the consumers running, each small step waited behind a
flush, an upload took 2 s, and the archive fell behind the log, which then had no files to reuse. What was kept
(`f84b6a7`) fixes the *rate* instead: a step is as small as will keep up 150 MB/s, so it grows when the device is busy.
Uploads then took 0.8 s in most runs. An archive on another device gets 4 MiB steps and no rest.

## Not tried

Uploading from the frames in memory, which would save a third of the archive's traffic. A second flush in flight.
