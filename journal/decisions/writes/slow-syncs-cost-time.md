# Slow syncs cost time, and not rate

**Current.** While a majority's syncs take 50 ms or more, 64 MiB may be uncommitted, each follower may have all of it in flight, and a full flush never waits for another.

2027-01-10.

## The problem

With syncs of 300 ms, Harrowgate saved 22,000 appends a second of 150,000, and their p99 was 9.8 s. The disks had lost no bandwidth. By Little's law, 170 MB a second for one sync and a little more is 56 MB in flight.
Five bounds were each less than that, and each hid the next.

## What each step gained

The model, with Harrowgate's bytes in a quarter as many appends. These are single runs of one seed, and each row includes those above it.

| | share of the load that is saved | append p99 |
| --- | --- | --- |
| before: a follower's window of 16 MiB lasts until its anchor, so for two syncs | 22% | 6.2 s |
| 64 MiB may be uncommitted or in a follower's window, and a full flush starts beside the four in flight | 62% | 3.5 s |
| A disk may have 64 MiB unwritten, and 128 MiB unanchored | 62% | 2.4 s |
| A follower's window counts those two apart as well | 95% | 0.6 s |

**A wrong guess:** that the clients' windows would be next. The leader's queue never emptied.

## On real processes

Five replicas and 100 writers shared four cores of a crowded machine, on tmpfs. They offered 10,000 appends of 6 KB a second, and syncs took 300 ms for 6 s. These are three alternate runs of each, all audited, with no election and no floor.

| | saved a second meanwhile | append p99 of the run |
| --- | --- | --- |
| without the widening | 3,500 to 4,500 | 5.5 to 8.2 s |
| with it | 9,300 to 9,500 | 0.69 to 0.90 s |

That is a third of Harrowgate's bytes. The whole of it has been run only in the model, where it fills the 64 MiB.

## Why only while syncs are slow

A follower that is slow by itself keeps its window's frames in the leader's memory, so a window of 64 MiB for all would quadruple H65. And an overloaded disk's syncs are slow too. There the flow window still decides, as [before](one-policy-for-overload.md).

It costs up to 128 MiB of frames in memory, which the cache's bound already allowed for. Segments under 32 MiB get none of it. An erasure seals one or two more segments, since a deposed leader may have been further ahead. An older leader does not allow for that, so the widening waits for format 9.
