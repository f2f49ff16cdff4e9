# Replays are paced by how long commits take

2027-01-08

Waits are p50 / p99 in ms, with all data on tmpfs. Unless they say EPYC, figures are single runs on 24 cores of a crowded Xeon, of workloads cut to 14 to 18 s.

## The problem

[The disk's scheduler](disk-scheduler.md) bounds what is queued at the device. It does nothing for the rest of a replay's cost: hashing, copying, decoding the index, garbage, and the reader itself.
In backfill.toml 400 readers came level in a second, at 30 times the log's rate, and that second set the whole run's append p99. The target asks for only three times.

## Designs

| option | verdict |
| --- | --- |
| Idle priority for replays' threads | Not built. A Go thread that gets no core holds up every stop of the world. A trace already had stops of 12 ms on a follower, whose readers' pollers run at nice 3, and 1 ms on the leader. |
| A rate in the disk's scheduler | Not built. Steps of all jobs take turns there, so all would end late together, and the node would take the archive for dead. It also misses S3. |
| A rate at which the host starts jobs | Not built. A seek would wait 1.4 s behind a replay's 44 jobs, and the simulator would not run it. |
| Each read moves at a fixed multiple of the log's rate | Not built. One quiet stream of a long log would take hours, and costs nearly nothing. |
| **A read rests between turns, in the feed** (`feed/pace.go`) | Built. It is then just a slow reader, which everything else already handles. |

The signal (`feed/strain.go`) is the time from a frame's arrival to its commit, which every node sees, and which includes whatever is short. The node's replays share an allowance of bytes a second.
That starts at 128 MiB, grows by an eighth in each 100 ms, and falls by a third when commits take a quarter longer than they did without replays.
No read rests while it is slower than four times the log, or within 5 s of the end, or on a quiet log.

## Measured

| | appends | the crowd comes level in | the peak memory, MiB |
| --- | --- | --- | --- |
| backfill.toml before, on the EPYC, whose calm seconds had a p99 of 5.3 | 2.8 / 14 | 1.1 s | 1,340 |
| with rests, on the Xeon, whose calm seconds had 5 to 6 | 2.3 / 7.6 | 7.2 s | 960 |
| the final code, on the EPYC with 2.1 cores stolen, whose calm seconds had about 6 | 4.5 / 13 | 11.3 s | 949 |
| on the Xeon while it was so busy that calm seconds were no better | 3.4 / 13; 3.9 / 18 | 7.1 s; 7.2 s | 951 |
| rebuild-day.toml, without its fault, before | 12 / 73 | over 12 s | 1,346 |
| with rests | 9 / 59 | 7.8 s | 1,402 |
| and the four changes below, which were not timed apart | 3.6 / 25 | 4.1 s | 1,127 |

**Rests alone did little for a large crowd.** Each of 375 reads on a node was entitled to four times the log's rate, which none reached, so none rested. A follower allocated 1.2 GB/s, and collected 4.5 times a second.

- While a convoy is under way, those who go alone may together cost one more scan. So they wait for it, and it is no longer slowed by them. Pacing thus made the crowd *faster*.
- A turn is charged for the bytes that it read, with the gaps and the index, and not only for what it sent.
- On an archive that answers at once, more than three reads share a convoy. Eight readers of busy streams had each scanned all of it.
- A crowd's first turns are spaced out. They had left a spike of 60 ms.

## What is left

The convoy is not paced. It runs at about five times the log's rate, so there is little to take. Each follower scans and hashes the whole log for its own share of a crowd, and serves the riders on its turn.

A replica that fills in old log keeps its own pace. It moved about 300 MB/s, which at Harrowgate's load is no more than the target's twice the log's rate.
