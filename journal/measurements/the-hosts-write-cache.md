# Why the main job collapses on some virtual disks

2027-01-08.

**The problem.** With five replicas and the archive on one disk, `harrowgate.toml` fell tens of seconds behind on the AMD EPYC VMs. [The disk was blamed](what-the-disk-rewards.md), and later runs seemed to clear it.
The job also collapsed with the archive on tmpfs, the floor held for a minute, and a plain writer reported over twice the rate needed.

**It is the disk, and a plain writer fails there too.** On a Xeon VM's disk the whole minute holds.

## The experiments

A C program wrote five rings at 182 MB/s each, direct and synced, and took on Tideline's habits one at a time. Each row is one run, of 20 to 63 s. A, B and C are three VMs.

| VM | each ring, in MiB | and | furthest behind | the device, in MB/s |
| --- | --- | --- | --- | --- |
| A | 1,000 | at 1,000 MB/s each | 1 s | 4,200 to 5,200 throughout |
| A | 2,000 | nothing, as in the floor | 8 ms | 0.1 ms a write |
| B | 2,600 | nothing | 0.7 s | one short stall |
| A | 4,000 | nothing | 5.4 s, and growing | 480 after 12 s |
| A | none | fresh blocks at 1,200 MB/s | 9.8 s | 470 to 700 after 11 GB, and quick again at 28 s |
| B | none | fresh blocks at 600 MB/s, and 18 busy cores | 0.3 s | kept up for 27 GB |
| B | **2,000** | **the archive, read twice** | **1.2 s** | 930, from 27 to 33 s |
| B | 2,176 | the archive, not read | 3.9 s | 760 |
| B | 2,176 | the archive, read twice; a rest first; 17 busy cores | 3.6 s | 740 |
| A | 2,500 | the archive, read twice | 4.5 s | 590 to 990 |
| A | 2,500 | the archive, and every byte zero | 0.8 s | 780, briefly |
| C | 2,368 | the archive; one request at a time, as below | 17 s | 450 to 550, and about 3,000 for 9 GB twice a minute |
| C | 2,368 | that, with segments shuffled; reversed; each ring in one piece | 20; 21; 22 s | the same |
| C | 2,048 | that, on fresh blocks, discarding the oldest | 13 s | the same, after the first 8.5 GB |

**What fits them all.** The host takes a budget of *distinct* blocks at the speed of memory: about 13 GB on A and B, and 9 on C. To write one of those again is free. Beyond the budget a write goes at about 480 MB/s,
and a ring that no longer fits soon misses on every write. The budget comes back about every 35 s. I infer a cache that is written back on a timer. It cannot be seen from inside.

| distinct GB in 35 s | | on 13 GB | on 9 |
| --- | --- | --- | --- |
| the floor | 10.5 | fits | no |
| Tideline with the archive elsewhere, before | 12.4, and up to 13.8 for good after a backlog | at the edge | no |
| now | 12.1, and back to 12.4 | just fits | no |
| the bare entries, with the archive | 15.9 | no | no |
| Tideline, with the archive | 18.5 | no | no |

## Wrong guesses

- **That we do not really reuse blocks.** A trace of the block layer over the minute shows 1,100 MB/s written, of which 180 are fresh: the archive's, and no more.
- **Flushes, reads, discards, formatting just before the load, or a CPU quota shared with the device.** The writer fails without each. Busy threads alone lose 1 to 3 cores to the host, with the disk idle.
- **That our writes queue behind the host's write-back,** since five logs that were formatted together sweep the disk in one direction. I built formatting in a scattered order (`20e65546`), and took it out. It collapsed as before, and so did C's three other orders.
- **That the plain writer had cleared the disk.** It ran flat out and reported a mean, in which one quick spell hides a slow one. It now keeps the run's pace, and reports how far it fell behind.

## The options

| | |
| --- | --- |
| **Format one file fewer, and give back those that a backlog added** | Built. They went round for ever, so one hiccup could push a log over the edge and keep it there. It matters only with the archive elsewhere. |
| Retain exactly 2,000 MiB, with no spare files | The bold row. It is not enough. |
| Let the archive yield for longer | The retention lasts 11 s. After that five logs need fresh blocks, in place of one archive. [It was worse](what-the-disk-rewards.md#the-trap). |
| In a slow spell, write only a majority's copies | They need 546 MB/s, of 480. Not built. |
| Drop a segment as soon as an archive on the same device has it | It would fit, by ignoring `retain_mb`. That changes the workload, and leaves no copy to mend the archive from. Not built. |

## Tideline, over the whole minute

| | saved a second | append p50 / p99 in ms |
| --- | --- | --- |
| Xeon, unchanged, with the archive on the disk: before; now. Other programs were running | 150,000 in each | 4.0 / 22; 5.1 / 21 |
| EPYC, archive on tmpfs, before | 135,000 to 153,000 | p99 1,200 to 26,000 |
| the same now, three runs on a fourth VM; the first with 2.5 cores stolen | 150,000 in each | 19 / 102; 6.5 / 28; 6.1 / 23 |
| that VM, archive on the disk, **changed** to retain 500 MiB | 150,000 | 7.9 / 24 |
| B, archive on the disk, **changed** to retain 1,600 MiB | fell behind after 42 s | |
| A (35 s) and C, unchanged, before | 93,000; fell behind at once | p99 50,000 |

The old code was not run on the fourth VM, whose budget I did not measure. So the smaller footprint's own gain is inferred. Its disk held 12.2 GB in two runs and 12.5 in the other.

In the Xeon's first run another program deleted 11 GB, and the device's writes took five times as long for those 12 s. Before that the p99 was about 9.

`lone.toml` gains nothing from used blocks there: its median was 0.74 ms without formatting and 0.81 with it, in 2 s each.

To repeat the bold row without its reads, and the floor's:

    go run ./internal/tools/bench/probe/plainwriter -dir DIR -mb-s 182
    go run ./internal/tools/bench/probe/plainwriter -dir DIR -mb-s 182 -archive=false

## Three runs on a quiet Xeon

`bin/tideline bench workloads/harrowgate.toml`, unchanged, with all on one disk. These are the only three that were made, and each passed its audit.

| appends a second | append p50, p99, worst | delivery p99 | the replicas' cores | the most MiB | stolen cores |
| --- | --- | --- | --- | --- | --- |
| 150,090 | 2.95, 11.4, 205 | 16.6 | 12.1 | 938 | 0.02 |
| 150,025 | 3.45, 17.2, 27 | 24.5 | 12.7 | 934 | 0.39 |
| 150,069 | 3.01, 6.4, 16 | 13.3 | 11.9 | 933 | 0.01 |

The floor was meant to run between them. It hung in `sync`, behind a dead mount of an earlier test, so they have none beside them.

Earlier peaks of 1,060 MiB were first put down to that day's changes. Then a replica had 1,061 under `smoke.toml`, beside peers with 220 to 380: a GiB and a little.
To ask for huge pages a replica allocates a GiB at its start, and if any page of that had been used before, Go cleared it all. It now takes memory that is not cleared.
