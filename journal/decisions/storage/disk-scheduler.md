# One scheduler for each disk

**Problem.** Three mechanisms kept other work out of the log's way, and none knew of the others. A [turnstile](yielding-to-the-log.md) bounded the steps in flight, but counted steps and not bytes.
[Strides](used-blocks.md) grew a step that had waited, up to 4 MiB, so the turnstile's bound failed just when the device was busy ([which showed](../../measurements/the-archive-in-the-tail.md)). Checkpoints slept on a timer, outside both.
The sign of a backlog was one very large write, which [several flushes in flight](../writes/one-write-commits.md) no longer make.

| option | verdict |
| --- | --- |
| Admit nothing while a flush is in flight | At Harrowgate's load one nearly always is, so the archive would stop and the disk fill. Not built. |
| A rate for each kind of work | Measured before: it is the queue that the log waits behind, and not the rate. |
| The kernel's I/O priorities | They order only what waits in the kernel, and a few steps go straight into a device's queue. Not tried. |
| **Steps of at most 256 KiB, a window of bytes that follows the log, and fair queueing among four classes** | Built (`server/disk/scheduler.go`). It has no timer and no rate. |

The window is eight steps while the log is quiet, three while it writes, and one while it has 4 MiB in flight. Three is the turnstile's measured figure. The other two, and the shares
(catch-up 4, archive 2, checkpoints 2, replays 1), are judgement, and were not varied.

## Measured

A 32-core VM, with five replicas and the archive on one disk. Three runs of six were void, since the host withheld 15 cores. So this is one run before and two after. The one before still had growing reads.

| | before | after |
| --- | --- | --- |
| `backfill.toml`, cut to 7 s and half the prefill: append p99 in ms | 26.8 | 26.8, 21.7 |
| its two whole replays, entries a second | 240,000 | 296,000, 373,000 |
| `harrowgate.toml` for 8 s: appends a second | 137,000, with the leader's turn full | 148,000, 150,000 |
| its append p99 | 7,254 | 110, 505 |
| the p99 of its log writes | 16 | 45, 64 |

The archive kept up in all three. Harrowgate's collapse had another cause, so its rows show no gain of the scheduler's.

**It does not take the archive out of the tail.** With no uploads the log writes' p99 was 8 to 11 ms in other runs, and with the old pacing 16 to 90. A replica's scheduler sees only its own work, and here five
share a device that carries about 1.4 GB/s, and measured 1.3 to 2.8. The next things to try are a window of one step for writes to fresh blocks, and uploading from the frames in memory.

Later single runs with the scheduler had a log-write p99 of 23, 45 and 128 ms. The last came with an append p99 of 2.9 s.
In one run of `neighbours.toml`, which fills the disk, the small writers' p99 was 281 ms, against 116 before that day's changes to the whole write path. Four flushes in flight are a suspect, and were not tested alone.

## Catching up

A follower used to take one window for each flush. Now a flush is at most a quarter of the window, and each is acknowledged as it lands, so the window slides. That was not timed on a real disk.
With `strict_recovery = false` a window still waits for its seal: the plan `catch-up-by-repairs`, whose window is two frames, misses in 2 of 30 seeds, against 5.

## The whole minute

With the archive on the logs' disk, `harrowgate.toml` collapses 8 to 16 s in, which runs of 8 s had hidden. These are single runs of 25 or 30 s.

| suspect, and what was changed | thousands a second | append p99 |
| --- | --- | --- |
| nothing | 148, 118 | 7 s, 20 s |
| Every replica reads a segment back before a drop: wait 15 s for one | 104 | 16 s |
| and a backlog starves the archive: keep three steps | 123 | 12 s |
| and too many syncs: one flush in flight, seals every 100 ms | 111 | 18 s |
| The archive's steps queue ahead of the log: one at a time | 149, 109, 106 | 0.45 s, 19 s, 23 s |
| The logs run out of recycled files: 16 more, alone and with the last | 101; 97, 100 | 25 to 27 s |
| **The archive on tmpfs,** for 25 s and for 60 s | **150, 150** | **65 ms, 100 ms** |

I believed the fifth suspect after one lucky run, and then the sixth. But in the collapses the device stayed at about 450 to 500 MB/s of the 1,050 needed, even while the logs wrote only recycled blocks and the archive had all but stopped.
So a short script made the writes without Tideline: five direct synced writers of 175 MB/s, each going round 2.4 GB that it had written before.

| MB/s | the first 12 s | from 16 to 30 s |
| --- | --- | --- |
| those five | 876 | 876 |
| and a sixth, writing fresh blocks (two runs) | 913 to 1,147 | 480 to 942 |

**This virtual disk cannot carry the job with its archive.** I take the cause for the host's cache of writes filling up, which cannot be seen from inside. No scheduling cures that, so the archive needs another device.
Tideline does get less from the slowed disk than the script does, and its waits then grow to tens of seconds. [A later study](../../measurements/what-the-disk-rewards.md) found one reason. [Another](../../measurements/the-hosts-write-cache.md) found that both get about the same, and that the logs alone were at the edge of that cache.
