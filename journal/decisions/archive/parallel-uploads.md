# Uploads by the backlog

2027-01-08.

**The problem.** Against a store with 100 ms and 80 MB/s a request, an independent review measured 43 MB/s of the 175 that Harrowgate writes. Three segments went up at once,
each as 26 requests in turn. The target is 525 MB/s, or eight segments a second.

**The arithmetic.** One PUT of 64 MiB takes 0.94 s, so nothing under eight in flight can do. The gains are computed, each on top of the last:

| change | an upload takes | in flight | MB/s |
| --- | --- | --- | --- |
| before | 4.5 s | 3 | 45 |
| five for each follower, which holds at most 320 MiB | 4.7 s, with the note | 20 | 285 |
| the read-back in four lanes, and the small objects together | 2.55 s | 20 | 526 |
| eight lanes | 2.25 s | 20 | 597 |

The leader orders every sealed segment at once, as far as followers have room, so the number in flight follows the backlog: about six at Harrowgate's load.
A segment that finishes a page of hashes still waits for those before it, but later ones now pass it. That is why the window is 48 and not 20.
Three voters have two followers, and so half the rate.

**A second limit, which the review had not reached.** Before a drop one replica reads the segment back, and the others wait 1.2 s for its word. That read took 2.7 s, so all five
read everything, each at 1.5 segments a second, and the disks would have filled beside an archive that kept up. The reads are now of 16 MiB, and the wait is three times the replica's own last read.

**The trap.** A restore took a hole more than three segments from the end for lost objects, and any nearer one for a crash.

| option | why or why not |
| --- | --- |
| Raise that to 48 | The newest 48 segments could be deleted unnoticed, which is 16 minutes of a quiet log. |
| Look for the hole's record in the later segments | It reads gigabytes, and shows nothing when only the block lists are left. |
| One object that says how far the archive has come | It would be overwritten by several replicas at once, and its bytes could rot. |
| **An upload that is three or more ahead first leaves an object whose name says by how many** | Old archives and quiet logs keep the old rule, and it takes no read. It costs three small requests. |

The planted `overtakes-unnoted` survived 600 seeds of rehearsed restores, since those come after the backlog has drained. So the simulator now checks the objects themselves as the log grows.

**Not built.** Streaming each segment from the disk would bound memory at a few MiB, but reads it twice from the device that the log waits for, since the hashes go up first.
The S3 client did lose its copy of each segment, which had doubled the memory.

**Measured,** with a loopback mock ten times slower in latency and rate, on four busy cores. At a tenth of Harrowgate's load, 25 of 29 segments were archived at the end, against 10 in the review.

At the true speeds on a quiet 32-core machine, a backlog of 120 segments drained at 492 MB/s, in one run. That is 2.8 times the live rate and short of 3, though its 16 s include about 2 in which the first uploads have yet to finish.
With four lanes and the slow mock it was 476, over 80 segments. The 45 failures in each of those runs are from the time for which the mock was frozen to build the backlog.

**Six uploads for each follower, and sixteen lanes,** compute to 716 MB/s and then 767. With the slow mock, 60 segments drained at the equal of 598 MB/s, or 3.4 times the live rate, start included.
That is one run, in which the leader uploaded too, since the frozen mock had made the followers fail.

## Under load

`test/distant` refuses uploads for 20 s under Harrowgate's load, on one 32-core EPYC with all on tmpfs.

| | the backlog drained at, times the live rate | appends' worst p99 in those rounds |
| --- | --- | --- |
| six for each follower | 2.9, 2.9 | 18 s, 9 s |
| eight, and in an outage only the oldest three are retried; the host withheld 3.6 cores | 2.6, 2.3, 2.9 | 15 s, 9 s, over 30 s |

I blamed the late appends on the retries, each of which reads and hashes a segment. The second run does not bear that out, and was too starved to refute it. No gain was measured for either change.
Another suspect is that replicas can reuse no file during an outage, and this VM is slow to give new memory. The lag was at most 6 s, and an emptied replica voted after 2.7 to 5.1 s in five trials.
