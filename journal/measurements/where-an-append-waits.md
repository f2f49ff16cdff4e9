# Where an append waits

2027-01-04

## The problem

At Harrowgate's load on one 32-core VM, an append took 12 ms at the median and 25 at the p99 in a good hour, and we could not
say where. So a throwaway build had every process note the time of each step in shared memory. Medians, in ms:

| | before | after |
| --- | --- | --- |
| the frame reaches a second follower | 0.4 | 0.25 |
| it is durable there | 3.3 | 1.7 |
| the leader has committed it | 5.6 | 2.6 |
| from a session taking the append to its result | 7.9 | 3.4 |
| at the client | 11.9 | 5.8 |
| the p99 at the client | 25 | 13.5 to 16, in three runs of 10 s |

No stage was slow. Each was about 70% busy, and an append queued at every one. The "after" build had rounds of 250 µs, which
were later given up.

**How to compare on a noisy host.** Runs of the same build differed tenfold. So that build changed its settings every 250 ms
within one run, in all processes at once, and sorted the waits by setting. That shows half a millisecond at the median.
It says little about the p99, of which each setting gets only two or three seconds.

## What was kept

| change | why |
| --- | --- |
| Applying and serving readers yield to the write path (`4c686ed`). | They were most of a follower's turn, and each append waited out four turns. 8.7 ms became 7.4, within one run. |
| Settled appends' memory is used again (`73b7c41`). | The leader's garbage fell from 585 to 310 MB/s. |
| The replica starts its own collections (`eb63ff2`). | Followers had stalled for 30 to 50 ms, probably touching pages that Go had given back. That stopped. It costs 70 to 90 MiB. |
| Six pollers, each kept on one thread while busy (`5a947e5`). | Each is 50% busy and not 73%. The thread's effect is doubtful: the p90 fell from 15.5 to 11.9 ms in one run, and not in the next. |
| Uploads take their frames from memory (`06ac3df`). | A seventh of the shared disk's traffic. A review found that they then went unchecked, which `3f023bf` mends. |
| Uploads wait during a deep backlog (`aae9dbb`, `1e61488`). | See below. |

## What failed

- **Spinning in place of sleeping** gave the best times inside the leader, and took the cores that the load needed: 8.1 ms against 6.8.
- **Pinning** the generator's threads, with or without keeping the replicas off their cores: 15 to 20 ms against 12.
- **Short time slices,** and serving readers in steps of 2 ms: nothing that could be told from noise.
- **Rounds of 200 to 250 µs** gained 0.6 ms at the median for a fifth of a core, and nothing certain in the tail (`73b7c41`, undone in `0e87552`).

## The archive during a backlog

With the load doubled for 2 s in every 10, the archive took disk time that the backlog needed. Three alternating runs of 20 s:

| uploads wait while this much is uncommitted | appends a second, of 180,000 | p99 |
| --- | --- | --- |
| never | 152,885; 157,946; 163,612 | 17.2; 9.6; 19.4 s |
| 4 MiB | 179,831; 180,872; 179,631 | 3.2; 2.3; 3.1 s |
| 16 MiB, on another VM | 179,804; 179,898; 177,042 | 1.2; 3.6; 3.4 s |

I raised the threshold on a guess that catching up on uploads was causing the next backlog at the steady load. Measuring did not
bear that out: p99s of 210, 1,152 and 266 ms at 16 MiB, 135, 335 and 838 at 4, and 10,002, 188 and 294 with no waiting. It stays,
since it puts the archive off less often. The price is an archive that is up to 32 segments further behind during an overload.

## What is left

**The host's disk sets the p99 of any run longer than about ten seconds.** It takes 2.5 GB/s at first, and then falls to about
550 MB/s for seconds at a time, while five replicas and the archive need 1,000. I suspected retention, which begins at about the
same moment. But the fall also came while idle replicas were only formatting their files, and with `retain_mb = 500`, where
retention begins at once, it never came: p99s of 38 and 65 ms over 20 s, against 918 and 4,940 with 2,000, all on one busy host. So
it seems to depend on how many different blocks have lately been written, as a cache in the host would. We found no remedy.

Short of that, the leader's collections make much of the tail. There is one every 1.8 s, and its thread then stands still for 5 to
8 ms, apparently without a core. Three fifths of the garbage is now the frames themselves. Reusing those means counting the
readers, links and jobs that hold each one, and has not been tried.
