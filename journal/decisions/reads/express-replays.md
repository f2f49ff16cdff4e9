# Replays of the whole log go express

2027-01-10. All figures are single runs on a 32-vCPU EPYC VM, quiet unless it says otherwise, with five replicas and the load on it, data on tmpfs and 2 ms syncs.

## The problem

The pacer allows a replay four times the log's rate. In `workloads/rebuild-views.toml` four replays got 2.3 times, and were level after 26 to 28 s. Beside 400 other replays and readers that freeze (`rebuild-crowd.toml`) they never were.
The targets were 12 s for the first, to catch up at all in the second, and twice Harrowgate's rate from an archive 100 ms away. Meanwhile the append p99 should rise by at most half.

## The roofline

The four are 3.8 million entries behind a log that grows by 110,000 a second. To be level in 12 s each needs 427,000 a second, which is 3.9 times the log, or about 330 MB/s.
A byte from the archive is read, hashed by SHA-256, checked as a frame, copied into a message and sent. A follower that served 770 MB/s used about 2 more cores, so a core moves about 400 MB/s, and four replays need 3.3 and as many for their readers.
The machine has 10 idle. So the hardware allows about 6 s, and **the limit was the policy.** From 100 ms away, 350 MB/s is about 90 MB in flight, which read-ahead already had.

## What was wrong

Counters on each node showed it.

- A convoy was always under way, for the twelve slow readers, at 25 MB/s. Beside a convoy, all who read alone share the cost of one scan, in equal parts.
- A replay that is quick gets striped, and each stripe counts as a read and is paced at half. Nodes with a convoy gave stripes 40 to 110 MB/s in all. The one without gave 600, but a striped read goes at its slowest node's pace.
- Beside 400 others, a reader of everything got one part in a hundred, which was 9 to 50 MB/s for all of them on a node. The convoy went to the crowd, as it should, and left them behind.

## Options

| option | verdict |
| --- | --- |
| Weigh each read's part by its demand | Not built. Its turn would still wait in a lane behind hundreds, and be cut to their size. |
| A second convoy | Not built. It would hold the four together, and help only when they start together on one node. |
| **Read ahead for up to four readers of everything on each node, outside the lanes** | Built (`feed/replay.go`). It is the archive's read-ahead, which now goes on over the disk. On a crowded node its messages ask the client not to stripe. |
| That, with no pacing at all | Quickest, below. Not kept, since nothing would bound it on a real disk, or at a load that leaves no cores idle. |

| | level after, s | the p99 of each second before, ms | and during |
| --- | --- | --- | --- |
| rebuild-views for 24 s, before | 17.3, and one not by the end | 9 to 18 | 11 to 26 |
| express, at four times the log; 0.6 cores withheld, and a profiler | 12.3 to 12.7 | 12 to 19 | 15 to 45 |
| express, not paced | 7.6 to 7.9 | 9 to 13 | 12 to 20 |
| rebuild-crowd, before | none of the four; the 400 in 7.5 | 9 to 15 | 12 to 44 |
| express, at four times the log | 12.7 to 16.1; the 400 in 11.6 | 9 to 27 | 26 to 70 |
| Harrowgate and an archive 100 ms away, express: 17 s behind | 13.0, at 390 to 450 MB/s | 14 to 22 | 21 to 37 |

Four times the log is too near the 3.9 that is needed, and going slower did not lower the p99: it only made the rise last longer. At Harrowgate's load the replay went at 2.5 times, and the median second's p99 rose from 15 to 24.
So the second attempt gives an express replay a fixed 400 MiB/s, within 2.25 to 5 times the log's rate. That is 4.5 times in the first workload, and 2.3 in Harrowgate. It also bounds their read-ahead at 256 MiB, since a node with three had peaked at 1,234 MiB.

**That pace has been run only on a starved host,** so its gain is not known. By arithmetic the four are level in 10 s.

| | cores withheld | level after, s | the p99 of each second before, ms | and during |
| --- | --- | --- | --- | --- |
| rebuild-views for 24 s | 5.7 | 16.5, and two not by the end | 31 to 84 | 28 to 245 |
| rebuild-crowd | 2.0 | 22.2 to 23.9; the 400 in 22.9 | 22 to 174 | 52 to 362 |
| Harrowgate and the distant archive | 4.9 | not by the end | 177 to 5,510: the load alone fell behind | up to 14,750 |

The p99's target is missed by both attempts, and by replays that are not paced. In a profile at Harrowgate's load a seventh of the machine was idle, SHA-256 took 0.8% and the mock 0.7 cores, so no one cost stands out.
I infer that the follower which serves the replay is late more often, and a commit in one sync waits for all five. A replay from a relay would test that.

## What went wrong on the way

**At first any reader of everything went express.** Two tests with a disk of 2.5 times the log's rate failed: the replay took the disk from a crowd that had just left the cache, and readers that stood together no longer shared a scan.
Now it must be 5 s behind. And it falls back to an equal part while a convoy of lately live readers reads at under twice the log's rate.

**An express replay could have given out erased bytes.** When an erasure ends, the feed fails the reads whose jobs began before its collection, and it found those in the lanes. An express replay is in none. That was seen by reading, before it was released, and
150 ordinary seeds and 120 with Kafka had not shown it. `TestAnExpressReplayGivesNothingThatWasErasedMeanwhile` does.

**A relay took the log's rate for 0.** The rate was measured only in periods with timed commits, and every frame reaches a relay committed. So on a relay whose tail was late a replay had no least pace. Seed 1373 failed for that, with or without
express replays: a reader went from 322 entries behind to 416. The rate is now measured in every period in which the log grew.

**Left.** A read of one dense stream, or of a wide prefix, is still one of the crowd. Beside a crowd an express replay has one node's link, where stripes had several.
